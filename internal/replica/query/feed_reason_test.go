package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A client fails on a page with an unknown reason, so its cursor could never pass that event.
func TestFeedHasOnlyReasonsThatItsClientDecodes(t *testing.T) {
	f, state := newFeedFixture(t, session.RoleAuditor), prooftest.NewState(0, 1)
	order := message.Request{Kind: message.RequestOrder, Order: receipt.Order{Items: []receipt.Item{receipt.NewTransfer(&state, buyer)}}}
	rejection := message.Event{
		Kind: message.EventRejected, ID: order.ComputeID(f.service.config.Keyring.Network()), Reason: message.ReasonIssuerUnresponsive, Ledger: 1,
	}
	f.commitBlock()
	f.index[indexkey.ForOwner(state.Owner[:])] = []uint64{1}
	f.service.feedBlocks.Add(1, &feedBlock{requests: [][]byte{order.AppendTo(nil)}, events: &blockdata.Events{List: [][]byte{rejection.AppendTo(nil)}}})
	for lastReason, expected := range map[message.Reason]message.Reason{0: message.ReasonNotConfirmed, message.LastReason: rejection.Reason} {
		var result api.EventsResult
		f.sendQuery(api.QueryFeed, api.FeedQuery{OwnerAccess: api.OwnerAccess{Owner: state.Owner}, FromHeight: 1, ToHeight: 1, LastReason: uint8(lastReason)})
		f.takeResult(&result)
		if len(result.Events) != 1 {
			t.Fatalf("the feed has %d events, expected 1", len(result.Events))
		}
		event, err := message.ParseEvent(result.Events[0].Event)
		if err != nil || event.Reason != expected {
			t.Errorf("with last_reason %d, the reason is %v with error %v, expected %v", lastReason, event.Reason, err, expected)
		}
	}
}
