package message_test

import (
	"reflect"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/testkit/messagetest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func listViews() []message.ReceiptView {
	retired := receipt.State{ID: receipt.ID{1}, Version: 300}
	return []message.ReceiptView{
		{Status: message.StatusActive, State: messagetest.NewState(1), Label: label.New(messagetest.Issuer), Confirmed: true},
		{Status: message.StatusOutgoing, State: messagetest.NewState(1), Label: label.New(messagetest.Issuer), TaintedBy: label.NewSet(9), MovedTo: 2, OrderID: receipt.OrderID{3}},
		{Status: message.StatusUnknown, State: receipt.State{ID: receipt.ID{1}}},
		{Status: message.StatusMoved, State: retired, MovedTo: 2},
		{Status: message.StatusConsumed, State: retired, MovedTo: 2},
		{Status: message.StatusRedeemed, State: retired},
	}
}

func listEvents() []message.Event {
	id, views, versions := receipt.OrderID{1}, listViews(), []message.ReceiptVersion{{ID: receipt.ID{1}, Version: 2}}
	input := message.SettledInput{ReceiptVersion: versions[0], OwnerPrefix: [12]byte{9}, Source: 1, SourceHeight: 500, FirstOutput: 1, OutputCount: 1}
	warrant := newRequest(message.RequestIssue).Warrants[0].Details()
	return []message.Event{
		{Kind: message.EventSettled, ID: id, Receipts: views[:2], Inputs: []message.SettledInput{input}, Ledgers: label.NewSet(4)},
		{Kind: message.EventRefused, ID: id, Reason: message.ReasonConflict},
		{Kind: message.EventRejected, ID: id, Reason: message.ReasonTainted},
		{Kind: message.EventRejected, ID: id, Reason: message.ReasonIssuerUnresponsive, Ledger: 3},
		{Kind: message.EventPolicyChanged, ID: id, Policy: message.Policy{Version: 2, RequireConfirmed: true, AcceptedSources: label.NewSet(7)}},
		{Kind: message.EventIssued, ID: id, Receipts: views[:1], Warrants: []message.WarrantDetails{warrant}, AlreadyIssued: []int{1}},
		{Kind: message.EventRedeemed, ID: id, Receipts: views[5:]},
		{Kind: message.EventReadResult, ID: id, Receipts: views},
		{Kind: message.EventEndorseResult, ID: id, Receipts: views[:1]},
		{Kind: message.EventKeysChanged, ID: id, Epoch: 2, Keys: message.ReplicaKeys{{1}, {2}, {3}, {4}}},
		{Kind: message.EventManifestUpdated, ID: id, Payload: []byte("manifest")},
		{Kind: message.EventLedgerFaulty, ID: id, Ledger: 3, Payload: []byte("request")},
		{Kind: message.EventAlreadyFaulty, ID: id, Ledger: 3},
		{Kind: message.EventRelayed, ID: id},
		{Kind: message.EventExported, ID: id, Ledger: 2, Versions: versions},
		{Kind: message.EventRestored, ID: id, Ledger: 2, Reason: message.ReasonExpired, Receipts: views[:1]},
		{Kind: message.EventEndorsed, Versions: versions, Ledgers: label.NewSet(1), ConfirmedBy: label.NewSet(0)},
		{Kind: message.EventDisputed, Versions: versions, Ledger: 5},
		{Kind: message.EventRefused, ID: id, Reason: message.ReasonIssuerDeclined, Ledger: 3},
		{Kind: message.EventRestored, ID: id, Ledger: 2, Reason: message.ReasonIssuerDeclined, Receipts: views[:1]},
		{Kind: message.EventRegistered, ID: id, Ledger: 2, Ledgers: label.NewSet(0, 3), OutputsHash: receipt.Digest{6}},
		{Kind: message.EventStranded, Receipts: views[:1]},
		{Kind: message.EventRetired, Ledger: 5, Versions: []message.ReceiptVersion{{ID: receipt.ID{1}, Version: 2}}},
		{Kind: message.EventDisputeNotice, Receipts: views[:1], Ledger: 5},
	}
}

func TestEventsKeepTheirFields(t *testing.T) {
	for _, expected := range listEvents() {
		encoded := expected.AppendTo(nil)
		if actual, err := message.ParseEvent(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("event is %+v and error is %v, expected %+v", actual, err, expected)
		}
		if kind, id, isOutcome := wire.PeekOutcome(encoded); isOutcome != expected.Kind.IsOutcome() || (isOutcome && (kind != expected.Kind || id != expected.ID)) {
			t.Errorf("PeekOutcome of %v is %v, %v, %t", expected.Kind, kind, id, isOutcome)
		}
	}
}

func FuzzParseEvent(f *testing.F) {
	var samples [][]byte
	for _, event := range listEvents() {
		samples = append(samples, event.AppendTo(nil))
	}
	messagetest.RunFuzzTest(f, samples, messagetest.MakeReencoder(message.ParseEvent, (*message.Event).AppendTo))
}

func FuzzParseReceiptView(f *testing.F) {
	var samples [][]byte
	for _, view := range listViews() {
		samples = append(samples, view.AppendTo(nil))
	}
	messagetest.RunFuzzTest(f, samples, messagetest.MakeReencoder(message.ParseReceiptView, (*message.ReceiptView).AppendTo))
}
