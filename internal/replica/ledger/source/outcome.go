package source

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// HandleSettle replaces the order's OUTGOING inputs by tombstones.
func (r *Rules) HandleSettle(destination label.LedgerID, orderID *receipt.OrderID) {
	export := r.findOpenExport(orderID, destination)
	if export == nil {
		return
	}
	// A same-ledger order needs no tombstones here: the destination role has already replaced its
	// inputs, and a tombstone would hide an output with the same ID.
	for inputs := export.getInputs(); destination != r.ID && len(inputs) > 0; inputs = inputs[openInputSize:] {
		if r.IsOutgoingUnder(receipt.ID(inputs), orderID, &r.record) { // Otherwise a successor has replaced it.
			r.StoreTombstone(inputs[:state.IDSize], inputs[state.IDSize:openInputSize])
		}
	}
	r.closeExport(orderID, export)
}

// DropExports ends the open orders to a retired destination. Whether they have settled or not, the issuers reclaim their metal.
func (r *Rules) DropExports(retired label.LedgerID) {
	for _, key := range state.SelectKeys(r.OpenExports, func(value []byte) bool { return openExportRecord(value).getDestination() == retired }) {
		r.HandleSettle(retired, (*receipt.OrderID)(key))
	}
}

// HandleReturn makes the order's OUTGOING inputs ACTIVE again. That is deferrable, because the Restores repeat the Return for each issuer.
func (r *Rules) HandleReturn(returned *block.Message) {
	switch {
	case r.findReturnedExport(returned) == nil:
	case !r.IsOverBudget() || returned.Author == r.ID:
		r.restoreInputs(returned, r.Block.Height)
	default:
		r.IndexStatement(returned)
		if !r.held.HasStatement(&returned.OrderID, returned.Author) {
			r.held.HoldStatement(returned, r.Block.Height)
			r.DeferStatement(returned.Author, state.TimerDeferredReturn, block.MakeHeldKey(&returned.OrderID, returned.Author)[:])
		}
	}
}

// HandleDeferredReturn handles a state.TimerDeferredReturn.
func (r *Rules) HandleDeferredReturn(key []byte) {
	orderID, author := (*receipt.OrderID)(key), label.LedgerID(key[state.OrderIDSize])
	if r.IsOverBudget() {
		r.DeferStatement(author, state.TimerDeferredReturn, key)
		return
	}
	if returned := r.held.LoadStatement(r.Context, orderID, author); returned != nil {
		r.restoreInputs(returned, returned.SenderHeight)
		returned.Release()
	}
	r.held.DeleteStatement(orderID, author)
}

// findReturnedExport returns the open export that returned ends, or nil. As an issuer, this ledger also gets the
// Returns of the order's other sources. One that lacks a state could not be relayed to every issuer, so it ends nothing.
func (r *Rules) findReturnedExport(returned *block.Message) openExportRecord {
	export := r.findOpenExport(&returned.OrderID, returned.Author)
	isWhole := len(export.getInputs()) == len(returned.States)*openInputSize
	if !isWhole || slices.ContainsFunc(returned.States, func(input receipt.State) bool { return input.Controller != r.ID }) {
		return nil
	}
	return export
}

func (r *Rules) restoreInputs(returned *block.Message, receivedHeight uint64) {
	export := r.findReturnedExport(returned)
	if export == nil {
		return
	}
	returned.EnsureDigests()
	r.inputs = r.inputs[:0]
	for index := range returned.Steps {
		r.inputs = state.ExtendSlice(r.inputs)
		input := &r.inputs[len(r.inputs)-1]
		if !r.FindOutgoingRecord(returned.States[index].ID, &returned.OrderID, input) {
			// A successor has replaced this input, so its issuers or the destination have lied. That must not strand the others.
			r.inputs = r.inputs[:len(r.inputs)-1]
			continue
		}
		input.IsOutgoing, input.Transit = false, returned.Steps[index].Produced[0]
		input.HasOwnSlot = r.ComputeTombstoneVariant(input) != 0
		input.SetState(new(receipt.RestoreState(&input.State, input.Transit)))
		input.Label.AddEdge(returned.Author, r.ID)
		input.SetPendingIssuers(input.State.Backing.Issuers())
	}
	if len(r.inputs) < len(returned.Steps) {
		r.IndexStatement(returned) // It can be evidence.
	}
	if len(r.inputs) > 0 {
		r.ActivateRecords(r.inputs, receivedHeight, &message.Event{Kind: message.EventRestored, ID: returned.OrderID, Reason: returned.Reason, Ledger: returned.Author})
	}
	r.SendToIssuers(returned.Issuers, &message.Message{Kind: message.KindRestore, OrderID: returned.OrderID, Order: returned.Order, States: returned.States}, nil, nil)
	r.closeExport(&returned.OrderID, export)
}
