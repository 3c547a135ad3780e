package calllog

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// NewReceipt converts a ledger's answer. The result shares no memory with view.
func NewReceipt(view *message.ReceiptView) Receipt {
	state := view.State.Clone()
	converted := Receipt{
		ID: state.ID, Status: view.Status.String(), Version: state.Version, Kind: state.Kind, Backing: state.Backing,
		Owner: state.Owner, Holder: state.Terms.GetValue().Lock.Holder, Controller: state.Controller, Confirmed: view.Confirmed, Removed: ListLedgers(view.Label.Removed),
	}
	for _, entry := range view.Label.Entries {
		converted.Ledgers = append(converted.Ledgers, int(entry.Ledger))
	}
	return converted
}

// ListLedgers converts ledgers to the form of Receipt.Removed.
func ListLedgers(ledgers label.Set) []int {
	var numbers []int
	for ledger := range ledgers.All() {
		numbers = append(numbers, int(ledger))
	}
	return numbers
}

func newReceipts(views []message.ReceiptView) []Receipt {
	receipts := make([]Receipt, len(views))
	for index := range views {
		receipts[index] = NewReceipt(&views[index])
	}
	return receipts
}

// NewReadRecord returns the record of a read at ledger that returned views.
func NewReadRecord(start, end receipt.Timestamp, ledger label.LedgerID, views ...message.ReceiptView) *Record {
	return &Record{Type: TypeRead, Start: start, End: end, Ledger: ledger, Receipts: newReceipts(views)}
}

// NewRequestRecord returns the record of an order, issue or redeem request that
// names the states inputs and, if it was saved, produced outputs. The caller
// sets Start, End, Outcome and Reason.
func NewRequestRecord(id receipt.OrderID, request *message.Request, inputs []receipt.State, outputs []message.ReceiptView) *Record {
	record := &Record{Type: TypeOrder, OrderID: id, Ledger: request.Ledger}
	switch request.Kind {
	case message.RequestIssue:
		record.Type, record.Receipts = TypeIssue, newReceipts(outputs)
	case message.RequestRedeem:
		record.Items = []Item{{Type: Redeem, Inputs: newInputs(inputs)}}
	default:
		record.Ledger = request.Order.Header.Destination
		for _, item := range request.Order.Items {
			inputCount, outputCount := len(item.Inputs), min(item.OutputCount(), len(outputs))
			record.Items = append(record.Items, Item{
				Type: item.Type.String(), Inputs: newInputs(inputs[:inputCount]), Owners: listOwners(&item), Outputs: newReceipts(outputs[:outputCount]),
				Holder: getRequestedHolder(&item, &inputs[0]),
			})
			inputs, outputs = inputs[inputCount:], outputs[outputCount:]
		}
	}
	return record
}

func getRequestedHolder(item *receipt.Item, input *receipt.State) receipt.PublicKey {
	if rule := item.Inputs[0].GetRule(); rule == receipt.RuleOwner || rule == receipt.RuleHolder || rule == receipt.RuleExpiredLock {
		return item.Terms.GetValue().Lock.Holder
	}
	return input.Terms.GetValue().Lock.Holder
}

func listOwners(item *receipt.Item) []receipt.PublicKey {
	if item.Type != receipt.Split {
		return []receipt.PublicKey{item.Owner}
	}
	owners := make([]receipt.PublicKey, len(item.Outputs))
	for index, output := range item.Outputs {
		owners[index] = output.Owner
	}
	return owners
}

func newInputs(states []receipt.State) []Input {
	inputs := make([]Input, len(states))
	for index, state := range states {
		inputs[index] = Input{ID: state.ID, Version: state.Version, Source: state.Controller}
	}
	return inputs
}
