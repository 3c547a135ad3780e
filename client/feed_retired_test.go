package client

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFeedEndsEachExportToARetiredLedger(t *testing.T) {
	newExport := func(height uint64, name byte, destination label.LedgerID) api.ArchivedEvent {
		event := message.Event{Kind: message.EventExported, Ledger: destination, Versions: []message.ReceiptVersion{{ID: receipt.ID{name}}}}
		return api.ArchivedEvent{Height: height, Event: event.AppendTo(nil)}
	}
	events := []api.ArchivedEvent{newExport(1, 'a', destinationLedger), newExport(1, 'b', thirdLedger), newExport(2, 'c', destinationLedger)}
	script := fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		var parameters api.FeedQuery
		if query.Kind != api.QueryFeed || json.Unmarshal(query.Body, &parameters) != nil {
			return map[string][]byte{api.QueryHeight: encodeQuery(2)}[query.Kind]
		}
		return encodeQuery(api.EventsResult{Events: slices.DeleteFunc(slices.Clone(events), func(event api.ArchivedEvent) bool { return event.Height < parameters.FromHeight })})
	}}
	// The client learns of the retirement after earlierCount pages of one event. "Retired" alone ends the exports in those.
	for earlierCount, expected := range map[int]string{
		0: "[Exported a Exported b Retired a Exported c Retired c Retired]",
		1: "[Exported a Exported b Retired a Exported c Retired c Retired]",
		2: "[Exported a Exported b Exported c Retired c Retired]",
		3: "[Exported a Exported b Exported c Retired]",
	} {
		network := startFakeNetwork(t)
		network.setScript(script)
		ctx, _ := WithFailFast(newContext(t, hangTimeout)) // It omits the activity queries.
		var position FeedPosition
		var actual []string
		for pageIndex := range 8 {
			if pageIndex == earlierCount {
				network.client.adoptRetirements([][]byte{proof.NewRetirement(network.authority, network.client.Network(), destinationLedger, "test").AppendTo(nil)})
			}
			page, err := network.client.ResumeFeed(ctx, Owner{}, label.NewSet(sourceLedger), &position, 1)
			requireNoError(t, err)
			if len(page.Events) > 1 {
				t.Errorf("page %d has %d events, expected at most 1", pageIndex, len(page.Events))
			}
			for _, event := range page.Events {
				actual = append(actual, event.Details.Kind.String())
				for _, version := range event.Details.Versions {
					actual = append(actual, string(version.ID[:1]))
				}
			}
		}
		if fmt.Sprint(actual) != expected {
			t.Errorf("after %d earlier pages, events are %v, expected %s", earlierCount, actual, expected)
		}
	}
}
