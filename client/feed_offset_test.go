package client

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFeedOffsetSurvivesChangeOfRelease(t *testing.T) {
	newEvent := func(height uint64, name byte, isForeign bool) api.ArchivedEvent {
		event := message.Event{Kind: message.EventRejected, ID: receipt.OrderID{name}, Reason: message.ReasonExpired}
		return api.ArchivedEvent{Height: height, Event: event.AppendTo(nil), IsForeign: isForeign}
	}
	events := []api.ArchivedEvent{newEvent(1, 'a', true), newEvent(1, 'b', false), newEvent(1, 'c', false), newEvent(2, 'd', false)}
	network := startFakeNetwork(t)
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		return map[string][]byte{api.QueryHeight: encodeQuery(2), api.QueryFeed: encodeQuery(api.EventsResult{Events: events})}[query.Kind]
	}})
	ctx, _ := WithFailFast(newContext(t, hangTimeout)) // It omits the activity queries.
	// Offset 4 is from replicas that list further events at the end of block 1.
	for offset, expected := range []string{"bcd", "bcd", "cd", "d", "d"} {
		position := FeedPosition{Offsets: map[label.LedgerID]int{sourceLedger: offset}}
		page, err := network.client.ResumeFeed(ctx, Owner{}, label.NewSet(sourceLedger), &position, 3)
		requireNoError(t, err)
		var names []byte
		for _, event := range page.Events {
			names = append(names, event.Details.ID[0])
		}
		if !slices.Equal(names, []byte(expected)) {
			t.Errorf("events after offset %d are %q, expected %q", offset, names, expected)
		}
	}
}
