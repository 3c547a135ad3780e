package gateway

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/inprocess"
	"github.com/tevora-clearing/tessera/label"
)

type testPage struct {
	Receipts     []struct{ ID string }
	Events       []json.RawMessage
	ReceiptCount *int   `json:"receipt_count"`
	NextCursor   string `json:"next_cursor"`
	Inexact      bool
}

func newFixtureWithPartSize(t *testing.T, sdk *client.Client, profile identity.Profile, partSize int) *fixture {
	g := newGateway(t.Context(), sdk, profile, "token")
	g.memory.maxPartReceipts = partSize
	t.Cleanup(func() { requireNoError(t, g.settler.store.Close()) })
	mux, log := g.newMux(), startRequestLog(t.Context(), io.Discard, g.metrics)
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { log.observeRequest(mux, response, request) })
	return &fixture{gateway: g, t: t, ctx: t.Context(), handler: handler, token: "token"}
}

func (f *fixture) getPage(target string) (listed testPage) {
	request, response := httptest.NewRequestWithContext(f.ctx, http.MethodGet, "/v1/"+target, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+f.token)
	f.handler.ServeHTTP(response, request)
	if err := json.Unmarshal(response.Body.Bytes(), &listed); err != nil || response.Code != http.StatusOK {
		f.t.Fatalf("%s: status is %d with body %s", target, response.Code, response.Body)
	}
	return listed
}

// listInTurn gets each page from the next of gateways, and calls betweenPages after each.
func listInTurn(gateways []*fixture, target string, betweenPages func(index int)) (items []string, isInexact bool) {
	for index, cursor := 0, ""; index == 0 || cursor != ""; index++ {
		listed := gateways[index%len(gateways)].getPage(target + "&cursor=" + cursor)
		for _, found := range listed.Receipts {
			items = append(items, found.ID)
		}
		for _, event := range listed.Events {
			items = append(items, string(event))
		}
		cursor, isInexact = listed.NextCursor, listed.Inexact
		betweenPages(index)
	}
	return items, isInexact
}

func TestGatewaysServeListsInTurn(t *testing.T) {
	const receiptCount = 120
	sdk, profile := inprocess.StartLedgers(t, devnet.Options{LedgerCount: 2})
	_, err := profile.CreateKey("alice")
	requireNoError(t, err)
	for ledger := range label.LedgerID(2) {
		for sdk.CheckRoute(t.Context(), sdk.BuildEndorse(ledger, nil, client.Options{})) != nil { // This waits for the ledger to start.
			requireNoError(t, t.Context().Err())
		}
	}
	whole, small := newFixtureWithPartSize(t, sdk, profile, 2*receiptCount), newFixtureWithPartSize(t, sdk, profile, 20)
	var lines, ids []string
	for index := range receiptCount {
		lines = append(lines, formatTrade(fmt.Sprint("T", index), "issue", formatIssue("alice")))
	}
	for id, result := range whole.postBatch(lines...) {
		if id != "" {
			ids = append(ids, whole.requireResult(result, "SAVED").Receipts[0].ID)
		}
	}
	slices.Sort(ids)
	moveCounts := map[string]int{}
	moveReceipt := func(id string) {
		moveCounts[id]++
		whole.postOperation("transfer", "", fmt.Sprintf(`"receipts": [%q], "to_ledger": %d`, id, moveCounts[id]%2), "SAVED")
	}
	for _, path := range []string{"owners/alice/holdings", "ledgers/0/exposure"} {
		for _, gateways := range [][]*fixture{{whole, small}, {small, whole}, {small, newFixtureWithPartSize(t, sdk, profile, 30)}} {
			// The last receipt of a page moves, or the first of the next.
			listed, isInexact := listInTurn(gateways, path+"?limit=17", func(index int) { moveReceipt(ids[min(17*index+16+index%2, receiptCount-1)]) })
			if !slices.Equal(listed, ids) || isInexact {
				t.Errorf("%s has the receipts %v and inexact=%t, expected exactly %v", path, listed, isInexact, ids)
			}
		}
		short, long, summed := whole.getPage(path).ReceiptCount, small.getPage(path).ReceiptCount, small.getPage(path+"?totals=true").ReceiptCount
		if short == nil || *short != receiptCount || long != nil || summed == nil || *summed != receiptCount {
			t.Errorf("%s has the counts %v, %v and %v, expected %d except in a long list without totals", path, short, long, summed, receiptCount)
		}
	}
	history := "receipts/" + ids[16] + "/history?limit="
	listed, _ := listInTurn([]*fixture{whole, small}, history+"3", func(int) {})
	if expected, _ := listInTurn([]*fixture{whole}, history+"1000", func(int) {}); len(listed) < 4 || !slices.Equal(listed, expected) {
		t.Errorf("the history has the events %v, expected %v", listed, expected)
	}
	for _, id := range ids[:3] {
		moveReceipt(id)
	}
	first := whole.getPage("owners/alice/holdings?ledger=1&limit=1")
	if rest, all := small.getPage("owners/alice/holdings?cursor="+first.NextCursor), whole.getPage("owners/alice/holdings?ledger=1"); !slices.Equal(rest.Receipts, all.Receipts[1:]) {
		t.Errorf("the second page of ledger 1 has %v, expected %v", rest.Receipts, all.Receipts[1:])
	}
	checkInexactLists(whole, small, ids)
}

// checkInexactLists replaces some of ids, the receipts of alice, during lists.
func checkInexactLists(whole, small *fixture, ids []string) {
	_, err := whole.wallet.Profile.CreateKey("bob")
	requireNoError(whole.t, err)
	takeID := func() (id string) {
		id, ids = ids[0], ids[1:]
		return id
	}
	split := func(id string) string {
		return whole.postOperation("split", "", fmt.Sprintf(`"receipt": %q, "quantities": ["1kg"]`, id), "SAVED").Receipts[0].ID
	}
	sell := func(id, seller, buyer string) string {
		whole.postOperation("transfer", "", fmt.Sprintf(`"receipts": [%q], "from_owner": %q, "to_owner": %q, "to_ledger": 0`, id, seller, buyer), "SAVED")
		return id
	}
	for name, test := range map[string]struct {
		gateways       []*fixture
		change         func()
		expectsInexact bool
	}{
		"split in a cached list":        {[]*fixture{whole}, func() { split(takeID()) }, false},
		"split in a long list":          {[]*fixture{small}, func() { split(takeID()) }, true},
		"split before a second gateway": {[]*fixture{whole, small, whole}, func() { split(takeID()) }, true},
		"sale":                          {[]*fixture{small}, func() { sell(takeID(), "alice", "bob") }, false},
		"split by another owner":        {[]*fixture{small}, func() { sell(split(sell(takeID(), "alice", "bob")), "bob", "alice") }, true},
	} {
		for _, path := range []string{"owners/alice/holdings?suspect_first=true&", "ledgers/0/exposure?"} {
			_, isInexact := listInTurn(test.gateways, path+"limit=50", func(index int) {
				if index == 0 {
					test.change()
				}
			})
			if isInexact != test.expectsInexact {
				whole.t.Errorf("%s: %s ends with inexact=%t, expected %t", name, path, isInexact, test.expectsInexact)
			}
		}
	}
}

func TestListCacheKeepsLatestListsWithinItsSize(t *testing.T) {
	cache := listCache{maxBytes: 10}
	for _, id := range strings.Fields("a b c c") {
		cache.storeList(listCacheKey{id: id}, id, 4)
	}
	cache.storeList(listCacheKey{id: "d"}, "d", 11)
	for id, expected := range map[string]any{"a": nil, "b": "b", "c": "c", "d": nil} {
		if actual := cache.findList(listCacheKey{id: id}); actual != expected {
			t.Errorf("list %s is %v, expected %v", id, actual, expected)
		}
	}
}
