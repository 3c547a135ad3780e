package listing

import (
	"context"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// sharedID is ledger 0, at which a forgery of 1 mg has arrived before the real receipt of 2 mg, with the same ID and version.
type sharedID struct {
	// event, unless nil, is committed after the scan.
	event       *message.Event
	isRealSpent bool
	height      uint64
}

var forgedID = receipt.ID{1}

func buildCopy(issuer label.LedgerID, slot receipt.Slot) message.ReceiptView {
	state := receipt.State{ID: forgedID, Version: 1, Backing: receipt.Backing{{Issuer: issuer, Quantity: uint64(issuer)}}}
	return message.ReceiptView{Status: message.StatusActive, State: state, Slot: slot}
}

func (s *sharedID) GetHeight(context.Context, label.LedgerID) (uint64, error) { return s.height, nil }

func (s *sharedID) ScanRange(ctx context.Context, ledger label.LedgerID, _ uint64, _ uint32, visit func(*message.ReceiptView)) (bool, error) {
	views, err := ReadKeys(ctx, s, ledger, []receipt.ID{forgedID, forgedID.ComputeSlotKey(receipt.GetIssuerSlot(2))})
	for index := range views {
		visit(&views[index])
	}
	if s.event != nil {
		s.height, s.isRealSpent = 1, s.event.Kind == message.EventSettled
	}
	return true, err
}

func (s *sharedID) ReadEvents(_ context.Context, _ label.LedgerID, _, maxHeight uint64, visit func(uint64, *message.Event)) (uint64, error) {
	visit(maxHeight, s.event)
	return maxHeight, nil
}

func (s *sharedID) ReadClaims(_ context.Context, _ label.LedgerID, ids ...receipt.ID) (views []message.ReceiptView, _ error) {
	genuine := buildCopy(2, receipt.GetIssuerSlot(2))
	if s.isRealSpent {
		genuine.Status, genuine.Variant, genuine.State.Backing = message.StatusConsumed, ComputeVariant(&genuine.State), nil
	}
	records := map[receipt.ID]message.ReceiptView{
		forgedID: genuine, genuine.ComputeKey(): genuine, forgedID.ComputeSlotKey(receipt.PrimarySlot): buildCopy(1, receipt.PrimarySlot),
	}
	for _, id := range ids {
		views = append(views, records[id])
	}
	return views, nil
}

func (*sharedID) SelectReceipt(_ label.LedgerID, view *message.ReceiptView) (uint64, bool) {
	return view.State.Backing.Total(), true
}

func TestEachCopyOfAnIDIsListed(t *testing.T) {
	version := message.ReceiptVersion{ID: forgedID, Version: 1}
	for name, test := range map[string]struct {
		event    *message.Event
		expected []uint64
	}{
		"at rest":               {nil, []uint64{1, 2}},
		"one copy is exported":  {&message.Event{Kind: message.EventExported, Ledger: 3, Versions: []message.ReceiptVersion{version}}, []uint64{1, 2}},
		"the real one is split": {&message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{{ReceiptVersion: version}}}, []uint64{1}},
	} {
		quantities, errs := ListReceipts(t.Context(), &sharedID{event: test.event}, label.NewSet(0))
		slices.Sort(quantities)
		if !slices.Equal(quantities, test.expected) || errs[0] != nil {
			t.Errorf("%s: the listed quantities are %v with error %v, expected %v", name, quantities, errs[0], test.expected)
		}
	}
}
