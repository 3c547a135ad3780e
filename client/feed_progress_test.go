package client

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func encodeFeedEvent(height uint64) []byte {
	event := message.Event{Kind: message.EventExported, Versions: make([]message.ReceiptVersion, 1)}
	return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: height, Event: event.AppendTo(nil)}}})
}

func TestFeedPageSlowerThanItsTimeoutArrives(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	owner := Owner{PublicKey: network.owner.PublicKey()}
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		switch query.Kind {
		case api.QueryHeight:
			return encodeQuery(1)
		case api.QueryFeed:
			time.Sleep(feedTimeout + time.Second)
			return encodeFeedEvent(1)
		default:
			return nil
		}
	}})
	var position FeedPosition
	for ctx := newContext(t, hangTimeout); ctx.Err() == nil; {
		// The fake answers no activity query, which ResumeFeed would wait for.
		page, err := network.client.advanceFeed(owner, label.NewSet(sourceLedger), &position, 10, func(page *FeedPage) error {
			network.client.readLedgerFeeds(ctx, owner, label.NewSet(sourceLedger), page)
			return nil
		})
		requireNoError(t, err)
		if len(page.Events) == 1 && position.Heights[sourceLedger] == 1 {
			return
		}
	}
	t.Errorf("the cursor is at %v after %s, expected one event and height 1", position.Heights, hangTimeout)
}

func TestWaitingReaderAdvancesItsCursor(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	owner := Owner{PublicKey: network.owner.PublicKey(), Signer: network.owner}
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		if query.Kind != api.QueryActivity {
			return nil
		}
		return encodeQuery(api.ActivityResult{Height: 100})
	}})
	ledgers, cursor := label.NewSet(sourceLedger), FeedCursor{}
	follower, err := network.client.followOwner(t.Context(), owner, ledgers, cursor)
	requireNoError(t, err)
	for ctx := newContext(t, hangTimeout); ctx.Err() == nil; {
		if _, advanced := network.client.waitForChange(newContext(t, 2*cursorAdvanceInterval), follower, ledgers, cursor); advanced[sourceLedger] == 100 {
			return
		}
	}
	t.Error("the cursor is still at height 0, expected 100")
}

func TestOnlyAConnectionWithoutProgressIsStalled(t *testing.T) {
	for name, test := range map[string]struct {
		receiveRate, acknowledgeRate uint64
		hasBacklog, isStalled        bool
	}{
		"slow upload":    {acknowledgeRate: 1000, hasBacklog: true},
		"slow download":  {receiveRate: 1000},
		"dropped upload": {hasBacklog: true, isStalled: true},
		"dropping proxy": {acknowledgeRate: 1000, isStalled: true},
	} {
		detector, isStalled := new(stallDetector), false
		for index := range uint64(stallTimeout / progressSampleInterval) {
			isStalled = detector.addSample(index*test.receiveRate, uploadSample{index * test.acknowledgeRate, test.hasBacklog})
		}
		if isStalled != test.isStalled {
			t.Errorf("%s: isStalled is %v, expected %v", name, isStalled, test.isStalled)
		}
	}
}
