package e2e

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// feedReplay derives an owner's holdings from the gateway's feed alone, as docs/http-api.md describes.
type feedReplay struct {
	gateway runningGateway
	owner   receipt.PublicKey
	cursor  string
	// locations maps each state that the owner has gained to its controller, or to the destination of its export.
	locations map[stateVersion]label.LedgerID
	isEnded   map[stateVersion]bool
}

type stateVersion struct {
	id      receipt.ID
	version uint64
}

func newFeedReplay(gateway runningGateway, owner receipt.PublicKey) *feedReplay {
	return &feedReplay{gateway: gateway, owner: owner, locations: map[stateVersion]label.LedgerID{}, isEnded: map[stateVersion]bool{}}
}

func (r *feedReplay) fetchResource(t *testing.T, resource string, result any) {
	response := r.gateway.sendRequest(t, "/v1/owners/"+r.owner.Address().String()+resource, "")
	requireNoError(t, json.Unmarshal([]byte(strings.TrimPrefix(response, "HTTP 200 ")), result))
}

func (r *feedReplay) readEvents(t *testing.T) {
	for hasMore := true; hasMore; {
		var page struct {
			Events     []display.Event
			NextCursor string `json:"next_cursor"`
			HasMore    bool   `json:"has_more"`
		}
		r.fetchResource(t, "/events?limit=64&cursor="+r.cursor, &page)
		r.cursor, hasMore = page.NextCursor, page.HasMore
		for index := range page.Events {
			r.applyEvent(&page.Events[index])
		}
	}
}

func (r *feedReplay) applyEvent(event *display.Event) {
	for _, input := range event.Inputs {
		switch state := (stateVersion{input.ID, input.Version}); event.Type {
		case "exported":
			r.locations[state] = *event.Destination
		case "settled", "reclaimed", "retired":
			r.isEnded[state] = true
		}
	}
	for state, location := range r.locations {
		if event.Type == "retired" && len(event.Inputs) == 0 && location == *event.RetiredLedger {
			r.isEnded[state] = true
		}
	}
	for _, output := range event.Receipts {
		state := stateVersion{output.ID, output.Version}
		if _, isKnown := r.locations[state]; !isKnown && event.Height > 0 && output.Owner != nil && *output.Owner == r.owner {
			r.locations[state] = *output.Controller
		}
		if event.Type == "restored" {
			r.isEnded[stateVersion{output.ID, output.Version - 1}] = true
		}
	}
}

func (r *feedReplay) requireHoldings(t *testing.T) {
	t.Helper()
	r.readEvents(t)
	var holdings struct{ Receipts []display.Receipt }
	r.fetchResource(t, "/holdings", &holdings)
	replayed := maps.Clone(r.locations)
	maps.DeleteFunc(replayed, func(state stateVersion, _ label.LedgerID) bool { return r.isEnded[state] })
	isMissing := func(held display.Receipt) bool {
		_, isReplayed := replayed[stateVersion{held.ID, held.Version}]
		return !isReplayed
	}
	if len(replayed) != len(holdings.Receipts) || slices.ContainsFunc(holdings.Receipts, isMissing) {
		t.Errorf("the feed adds up to %d receipts, expected exactly the %d of the holdings", len(replayed), len(holdings.Receipts))
	}
}
