package query

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFeedIgnoresInputsWhoseSignatureAnotherSourceChecks(t *testing.T) {
	request := message.Request{Kind: message.RequestOrder}
	request.Order.Items = []receipt.Item{
		{Type: receipt.Transfer, Inputs: []receipt.Input{{ID: receipt.ID{1}, Owner: buyer, Source: 0}}, Owner: buyer},
		{Type: receipt.Transfer, Inputs: []receipt.Input{{ID: receipt.ID{2}, Owner: seller, Source: 1}}, Owner: buyer},
	}
	for ledger, expectedCount := range []int{0, 1} {
		filter := ownerFilter{ledger: label.LedgerID(ledger), owner: seller}
		filter.selectRequests(receipt.NetworkID{}, [][]byte{request.AppendTo(nil)})
		if len(filter.inputs) != expectedCount {
			t.Errorf("ledger %d attributes %d requests to the seller, expected %d", ledger, len(filter.inputs), expectedCount)
		}
	}
}

func TestSubscriptionEndsWithItsSignature(t *testing.T) {
	f := newFeedFixture(t, session.RoleParticipant)
	f.sendActivityQuery(0, api.FollowedOwner{Owner: seller, Expiry: f.host.Loop.WallTime().Add(time.Minute), CertificateKey: receipt.PublicKey{9}})
	f.expectActivity()
	f.sendActivityQuery(1)
	f.expectActivity()
	f.host.AdvanceTime(time.Minute)
	f.sendActivityQuery(2)
	f.client.ExpectError(t, api.ErrorCode_NOT_FOUND)
}

func TestCertifiedReadIsNoOwnerActivity(t *testing.T) {
	state := receipt.State{Owner: seller, Kind: "copper/A", Backing: receipt.Backing{{Quantity: 1}}}
	for kind, expectedCount := range map[message.EventKind]int{message.EventReadResult: 0, message.EventIssued: 2} { // The second key is indexkey.Stock.
		event := message.Event{Kind: kind, Warrants: make([]message.WarrantDetails, 1), Receipts: []message.ReceiptView{{Status: message.StatusActive, State: state, Label: label.New(0)}}}
		if keys := archive.AppendOwnerKeys(nil, nil, codec.AppendBytes(nil, event.AppendTo(nil))); len(keys) != expectedCount {
			t.Errorf("an event of kind %v has %d owner keys, expected %d", kind, len(keys), expectedCount)
		}
	}
}
