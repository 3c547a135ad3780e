package query

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFeedHasDisputesOfItsOwnerOnly(t *testing.T) {
	f := newFeedFixture(t, session.RoleAuditor)
	// The ID starts like the seller's key, so a search for that key finds the dispute.
	state := receipt.State{ID: receipt.ID(seller[:]), Version: 3, Kind: "copper/A", Owner: buyer, Backing: receipt.Backing{{Quantity: 1}}}
	dispute := (&message.Event{Kind: message.EventDisputed, Ledger: 2, Versions: []message.ReceiptVersion{{ID: state.ID, Version: 3}}}).AppendTo(nil)
	notice := message.Event{Kind: message.EventDisputeNotice, Ledger: 2, Receipts: []message.ReceiptView{{Status: message.StatusActive, State: state}}}
	f.events[1] = codec.AppendBytes(codec.AppendBytes(nil, dispute), notice.AppendTo(nil))
	f.commitBlock(seller)
	for owner, isExpected := range map[receipt.PublicKey]bool{buyer: true, seller: false} {
		var result api.EventsResult
		f.sendQuery(api.QueryFeed, api.FeedQuery{OwnerAccess: api.OwnerAccess{Owner: owner}, FromHeight: 1, ToHeight: 1})
		f.takeResult(&result)
		if len(result.Events) != 1 || bytes.Equal(result.Events[0].Event, dispute) != isExpected {
			t.Errorf("events of %v are %v, expected one, with isDispute %t", owner, result.Events, isExpected)
		}
	}
}

// Before rules version 2, a dispute had no notice, and so no key in the index of owners.
func TestFeedHasDisputeWithoutNotice(t *testing.T) {
	knownbug.ExpectFailure(t, "event count is 1,", func(t *testing.T) {
		f := newFeedFixture(t, session.RoleAuditor)
		state := receipt.State{ID: receipt.ID{1}, Version: 3, Kind: "copper/A", Owner: buyer, Backing: receipt.Backing{{Quantity: 1}}}
		for _, event := range []message.Event{
			{Kind: message.EventIssued, Warrants: make([]message.WarrantDetails, 1), Receipts: []message.ReceiptView{{Status: message.StatusActive, State: state}}},
			{Kind: message.EventDisputed, Ledger: 2, Versions: []message.ReceiptVersion{{ID: state.ID, Version: state.Version}}},
		} {
			f.events[f.committedHeight+1] = codec.AppendBytes(nil, event.AppendTo(nil))
			f.commitBlock()
		}
		var result api.EventsResult
		f.sendQuery(api.QueryFeed, api.FeedQuery{OwnerAccess: api.OwnerAccess{Owner: buyer}, FromHeight: 1, ToHeight: 2})
		f.takeResult(&result)
		if len(result.Events) != 2 {
			t.Errorf("event count is %d, expected the arrival and the dispute", len(result.Events))
		}
	})
}
