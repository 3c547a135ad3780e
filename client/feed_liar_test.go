package client

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// setFeedScript gives thirdLedger one recent event of the owner. answerAsLiar answers the feed queries of sourceLedger.
func (n *fakeNetwork) setFeedScript(answerAsLiar func(tag, fromHeight uint64, response *api.ResponseBatch)) {
	heights := [...]uint64{sourceLedger: 1 << 30, thirdLedger: 1}
	n.setScript(fakeScript{exchange: func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		for _, query := range batch.Queries {
			var feed api.FeedQuery
			var result any
			switch height := heights[replica.Ledger]; {
			case query.Kind == api.QueryHeight:
				result = height
			case query.Kind == api.QueryActivity:
				result = api.ActivityResult{Height: height, Owners: []api.OwnerActivity{{Owner: n.owner.PublicKey(), Height: height}}}
			case query.Kind != api.QueryFeed || json.Unmarshal(query.Body, &feed) != nil:
				continue
			case replica.Ledger == sourceLedger:
				answerAsLiar(query.Tag, feed.FromHeight, response)
				continue
			case feed.FromHeight > height:
				result = api.EventsResult{}
			default:
				result = api.EventsResult{Events: []api.ArchivedEvent{newArchivedExport(height, 1<<40)}}
			}
			response.Queries = append(response.Queries, &api.QueryResult{Tag: query.Tag, Body: encodeQuery(result)})
		}
		return nil
	}})
}

func newArchivedExport(height uint64, blockTime receipt.Timestamp) api.ArchivedEvent {
	event := message.Event{Kind: message.EventExported, Versions: make([]message.ReceiptVersion, 1)}
	return api.ArchivedEvent{Height: height, Time: blockTime, Event: event.AppendTo(nil)}
}

func TestClaimOfPruningFollowsEventsOfOtherLedgers(t *testing.T) {
	t.Parallel()
	network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
	network.setFeedScript(func(tag, _ uint64, response *api.ResponseBatch) { addError(response, tag, api.ErrorCode_PRUNED) })
	network.connectToLedgers(t)
	var position FeedPosition
	eventCount, prunedCount := 0, 0
	for eventCount == 0 || prunedCount == 0 {
		page, err := network.client.ResumeFeed(ctx, Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger, thirdLedger), &position, 10)
		eventCount += len(page.Events)
		if errors.Is(err, ErrPruned) {
			prunedCount++
		}
		if ctx.Err() != nil || position.Heights[sourceLedger] != 0 {
			t.Fatalf("%d events and %d ErrPruned end at %v, expected both, and height 0 of the pruned ledger", eventCount, prunedCount, position.Heights)
		}
	}
}

func TestInventedEventsCannotFillEveryPage(t *testing.T) {
	t.Parallel()
	network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
	network.setFeedScript(func(tag, fromHeight uint64, response *api.ResponseBatch) {
		result := api.EventsResult{Events: []api.ArchivedEvent{newArchivedExport(fromHeight, 1)}, NextHeight: fromHeight + 1}
		response.Queries = append(response.Queries, &api.QueryResult{Tag: tag, Body: encodeQuery(result)})
	})
	network.connectToLedgers(t)
	var position FeedPosition
	for range 8 * rotationPeriod {
		page, err := network.client.ResumeFeed(ctx, Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger, thirdLedger), &position, 1)
		requireNoError(t, err)
		if slices.ContainsFunc(page.Events, func(event Event) bool { return event.Ledger == thirdLedger }) {
			return
		}
	}
	t.Errorf("the cursor is at %v, expected the event of ledger %d", position.Heights, thirdLedger)
}

func TestCursorThatCannotAdvanceEndsTheWait(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	owner, ledgers := Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger)
	// Replica 0 has restarted and pruned the cursor's blocks, so it reports activity. Replica 1 does not serve.
	network.setScript(fakeScript{query: func(replica proof.ReplicaID, _ *api.Query) []byte {
		result := api.ActivityResult{Height: 100}
		switch replica.Index {
		case 0:
			result.Owners = []api.OwnerActivity{{Owner: owner.PublicKey, Height: result.Height}}
		case 1:
			return []byte("invalid")
		}
		return encodeQuery(result)
	}})
	follower, err := network.client.followOwner(t.Context(), owner, ledgers, FeedCursor{})
	requireNoError(t, err)
	changed, advanced := network.client.waitForChange(newContext(t, hangTimeout), follower, ledgers, FeedCursor{})
	if changed != ledgers {
		t.Errorf("ledgers to read are %v with the cursor at %v, expected %v", changed, advanced, ledgers)
	}
}
