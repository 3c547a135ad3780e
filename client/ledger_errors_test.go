package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestOneLedgerFailsNoResultOfOthers(t *testing.T) {
	t.Parallel()
	const height = 5
	network := startFakeNetwork(t)
	owner, ledgers := Owner{PublicKey: network.owner.PublicKey(), Signer: network.owner}, label.NewSet(sourceLedger, thirdLedger)
	network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
		switch {
		case query.Kind == api.QueryActivity:
			return encodeQuery(api.ActivityResult{Height: height, Owners: []api.OwnerActivity{{Owner: owner.PublicKey, Height: height}}})
		case query.Kind == api.QueryHeight:
			return encodeQuery(height)
		case replica.Ledger == thirdLedger:
			return nil
		case query.Kind == api.QueryHoldings:
			return encodeQuery(api.HoldingsResult{IsLastRange: true})
		}
		event := message.Event{Kind: message.EventExported, Versions: make([]message.ReceiptVersion, 1)}
		return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: height, Event: event.AppendTo(nil)}}})
	}})
	for name, seenHeight := range map[string]uint64{"lower height": height + 1, "error": 0} {
		position := FeedPosition{Network: network.client.Network(), Owner: owner.PublicKey, Heights: FeedCursor{thirdLedger: seenHeight}}
		page, err := network.client.WaitForFeed(t.Context(), owner, ledgers, &position, 10, hangTimeout)
		if err != nil || len(page.Events) != 1 || !page.Unavailable.Contains(thirdLedger) || position.Heights[thirdLedger] != seenHeight {
			t.Errorf("%s: %d events end at %v with error %v, expected 1 event and ledger %d unavailable", name, len(page.Events), position.Heights, err, thirdLedger)
		}
	}
	_, unavailable, err := network.client.ListHoldings(newContext(t, hangTimeout), owner, ledgers)
	if err != nil && !errors.Is(err, ErrTaintUnverified) || !unavailable.Contains(thirdLedger) {
		t.Errorf("holdings lack ledgers %v with error %v, expected ledger %d", unavailable, err, thirdLedger)
	}
}

// A reader gets its alerts only at the end of the feed.
func TestFaultyLedgerCannotPostponeEndOfFeed(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.client.faults.addProvenFault(thirdLedger)
	answers := map[string][]byte{api.QueryHeight: encodeQuery(1 << 30), api.QueryFeed: encodeQuery(api.EventsResult{NextHeight: 2})}
	answers[api.QueryActivity] = encodeQuery(api.ActivityResult{Height: 1, Owners: []api.OwnerActivity{{Owner: network.owner.PublicKey(), Height: 1}}})
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte { return answers[query.Kind] }})
	page, err := network.client.ReadFeed(t.Context(), Owner{PublicKey: network.owner.PublicKey(), Signer: network.owner}, label.NewSet(thirdLedger), nil)
	if err != nil || page.HasMore || page.Next[thirdLedger] != 1 || !page.Unavailable.Contains(thirdLedger) {
		t.Errorf("page is %+v with error %v, expected a last page at height 1 that lists ledger %d as unavailable", page, err, thirdLedger)
	}
}
