package source

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// minLargeQuantity is the quantity from which filling a ledger's memory takes thousands of tonnes.
const minLargeQuantity = receipt.Tonne / 1000

// Growth names the issuers of the receipts that an order would add.
type Growth struct {
	Destination label.LedgerID
	// AddedIssuers would have more receipts at Destination. SplitIssuers would also have more in their registries.
	AddedIssuers, SplitIssuers label.Set
	// AddsSmallReceipt means that one of those receipts may be below minLargeQuantity.
	AddsSmallReceipt bool
}

// ComputeGrowth covers the splits of an encoded, unverified order, and its inputs from this ledger. It changes no state.
func (e *Exports) ComputeGrowth(encoded []byte) Growth {
	request, err := message.ParseRequest(encoded)
	if err != nil || request.Kind != message.RequestOrder {
		return Growth{}
	}
	e.shared.RefreshCache()
	if e.shared.RequestDecisions.HasDecision(new(request.ComputeID(e.shared.Manifest.Network))) {
		return Growth{} // A retry only asks for the outcome.
	}
	growth := Growth{Destination: request.Order.Header.Destination}
	for _, item := range request.Order.Items {
		splitIssuers := listRepeatedIssuers(item.Outputs)
		growth.SplitIssuers = growth.SplitIssuers.Union(splitIssuers)
		if !splitIssuers.IsEmpty() && slices.ContainsFunc(item.Outputs, func(output receipt.Output) bool { return output.Backing.Total() < minLargeQuantity }) {
			growth.AddsSmallReceipt = true
		}
		replacesInput := slices.ContainsFunc(item.Inputs, func(input receipt.Input) bool { return input.Source == growth.Destination })
		if !replacesInput {
			e.addExportedInputs(&growth, item.Inputs)
		}
	}
	growth.AddedIssuers = growth.AddedIssuers.Union(growth.SplitIssuers)
	return growth
}

// listRepeatedIssuers omits an issuer whose share stays whole, so that no issuer can prevent the separation of its share.
func listRepeatedIssuers(outputs []receipt.Output) (repeated label.Set) {
	var seen label.Set
	for _, output := range outputs {
		issuers := output.Backing.Issuers()
		repeated, seen = repeated.Union(seen.Intersect(issuers)), seen.Union(issuers)
	}
	return repeated
}

// addExportedInputs assumes the worst of an input that is not active, because a pending order can still produce it.
func (e *Exports) addExportedInputs(growth *Growth, inputs []receipt.Input) {
	var buffer state.Record
	for index := range inputs {
		switch {
		case inputs[index].Source != e.shared.ID:
		case e.shared.LoadActiveInput(&inputs[index], &buffer) == message.ReasonNone:
			growth.AddedIssuers = growth.AddedIssuers.Union(buffer.State.Backing.Issuers())
			growth.AddsSmallReceipt = growth.AddsSmallReceipt || buffer.State.Backing.Total() < minLargeQuantity
		default:
			growth.AddedIssuers, growth.AddsSmallReceipt = growth.AddedIssuers.Union(e.shared.Known), true
		}
	}
}
