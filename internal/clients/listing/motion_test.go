package listing

import (
	"context"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const lastLedger = 3

// returningReceipt is four honest ledgers and one receipt, whose version n is at ledger n.
// The listed owner sells it at ledger 1, and buys it back at lastLedger. All three
// settlements follow the first reads of the events of ledgers 0 to 2, and precede that of lastLedger.
type returningReceipt struct {
	// heightCallCounts has one element per ledger, whose calls are sequential.
	heightCallCounts [lastLedger + 1]int
}

func buildView(ledger label.LedgerID, status message.Status) message.ReceiptView {
	return message.ReceiptView{Status: status, MovedTo: ledger + 1, State: receipt.State{ID: receipt.ID{1}, Version: uint64(ledger), Controller: ledger}}
}

func (r *returningReceipt) GetHeight(_ context.Context, ledger label.LedgerID) (uint64, error) {
	// A listing asks for the start height, the scan height and then the end of the events.
	r.heightCallCounts[ledger]++
	if r.heightCallCounts[ledger] > 3 || r.heightCallCounts[ledger] == 3 && ledger == lastLedger {
		return 2, nil
	}
	return 1, nil
}

func (*returningReceipt) ScanRange(_ context.Context, ledger label.LedgerID, _ uint64, _ uint32, visit func(*message.ReceiptView)) (bool, error) {
	if ledger == 0 {
		visit(new(buildView(0, message.StatusOutgoing)))
	}
	return true, nil
}

func (*returningReceipt) ReadEvents(_ context.Context, ledger label.LedgerID, _, maxHeight uint64, visit func(uint64, *message.Event)) (uint64, error) {
	// The owner is no party to the settlement at ledger 2.
	if sourceHeight, isParty := map[label.LedgerID]uint64{1: 1, lastLedger: 2}[ledger]; isParty {
		input := message.SettledInput{ReceiptVersion: GetVersion(new(buildView(ledger-1, message.StatusOutgoing))), Source: ledger - 1, SourceHeight: sourceHeight}
		visit(2, &message.Event{
			Kind: message.EventSettled, Inputs: []message.SettledInput{input}, Receipts: []message.ReceiptView{buildView(ledger, message.StatusActive)},
		})
	}
	return maxHeight, nil
}

func (r *returningReceipt) ReadClaims(_ context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	view := message.ReceiptView{State: receipt.State{ID: ids[0]}}
	switch hasMoved := r.heightCallCounts[lastLedger] >= 3; {
	case hasMoved && ledger == lastLedger:
		view = buildView(ledger, message.StatusActive)
	case hasMoved:
		view = buildView(ledger, message.StatusMoved)
	case ledger == 0:
		view = buildView(ledger, message.StatusOutgoing)
	}
	return []message.ReceiptView{view}, nil
}

func (*returningReceipt) SelectReceipt(ledger label.LedgerID, view *message.ReceiptView) (uint64, bool) {
	return view.State.Version, ledger == 0 || ledger == lastLedger
}

func TestReceiptThatReturnsToItsOwnerIsListedOnce(t *testing.T) {
	versions, _ := ListReceipts(t.Context(), new(returningReceipt), label.NewRangeSet(lastLedger+1))
	if len(versions) != 1 {
		t.Errorf("the listed versions are %v, expected one", versions)
	}
}
