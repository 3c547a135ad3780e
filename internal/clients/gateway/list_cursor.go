package gateway

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/label"
)

var errCursorExpired = errors.New("the list cannot be resumed; start again without a cursor")

// listParameters select or order a list. Its cursor keeps those of the first page.
var listParameters = []string{"ledger", "as_holder", "suspect_first"}

// listCursor is the whole position in a history, holdings or an exposure, so any gateway can resume from it.
// It grants nothing: each page checks the token again.
type listCursor struct {
	// ID names the listing in a listCache. It is empty for the first page.
	ID       string         `json:"id"`
	PathHash uint64         `json:"path"`
	Query    string         `json:"query,omitzero"`
	Part     api.ListCursor `json:"part,omitzero"`
	// After is the last receipt of the earlier pages, if that is in Part.
	After *receiptPosition `json:"after,omitzero"`
	// IsSuspectPass is set while only suspect receipts are listed, and HasSuspects once there was one.
	IsSuspectPass bool `json:"suspect_pass,omitzero"`
	HasSuspects   bool `json:"has_suspects,omitzero"`
	// SuspectHash is the sum of the hashes of the suspect receipts in the first pass, less those in the second.
	SuspectHash uint64 `json:"suspects,omitzero"`
	// EventCount counts the events of the earlier pages of a history, and EventHash identifies the last.
	EventCount int    `json:"events,omitzero"`
	EventHash  uint64 `json:"event,omitzero"`
}

// listRequest is a request for one page. Its query has the listParameters of the first page.
type listRequest struct {
	*http.Request
	cursor      listCursor
	limit       int
	isFirstPage bool
}

func parseListRequest(request *http.Request) (*listRequest, error) {
	list := &listRequest{Request: request}
	limit, err := parsePage(request, &list.cursor)
	if err != nil {
		return nil, err
	}
	list.limit, list.isFirstPage = limit, list.cursor.ID == ""
	query, pathHash := request.URL.Query(), xxhash.Sum64String(request.URL.Path)
	if list.isFirstPage {
		kept := url.Values{}
		copyListParameters(kept, query)
		list.cursor = listCursor{ID: rand.Text(), PathHash: pathHash, Query: kept.Encode()}
		return list, nil
	}
	kept, err := url.ParseQuery(list.cursor.Query)
	if window := list.cursor.Part.Window; err != nil || list.cursor.PathHash != pathHash || window.End != 0 && window.End <= window.Start {
		return nil, fmt.Errorf("%w: the cursor is of another list", errCursorExpired)
	}
	for _, name := range listParameters {
		if value := query.Get(name); value != "" && value != cmp.Or(kept.Get(name), "false") {
			return nil, wallet.NewInputError("%s is %.64q, expected %.64q as for the first page", name, value, kept.Get(name))
		}
	}
	copyListParameters(query, kept)
	list.Request = request.Clone(request.Context())
	list.URL.RawQuery = query.Encode()
	return list, nil
}

func copyListParameters(target, source url.Values) {
	for _, name := range listParameters {
		target.Del(name)
		if source.Has(name) {
			target.Set(name, source.Get(name))
		}
	}
}

// getCacheKey has everything that selects the part at the cursor, and the token, so a forged cursor gets nobody else's list.
func (r *listRequest) getCacheKey() listCacheKey {
	return listCacheKey{r.cursor.ID, r.URL.Path, r.cursor.Query, getCall(r.Request).tokenName, r.cursor.Part.Window, r.cursor.Part.Unavailable}
}

// checkSameLedgers keeps a later page from omitting a ledger that the first page did not name as unavailable.
func checkSameLedgers(earlierUnavailable, unavailable label.Set) error {
	failed := unavailable.Subtract(earlierUnavailable)
	if failed.IsEmpty() {
		return nil
	}
	return outageError{fmt.Errorf("%w: ledgers %v did not answer; repeat the request, or start again without a cursor", client.ErrUnavailable, failed), failed}
}
