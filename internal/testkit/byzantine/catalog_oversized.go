package byzantine

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The lies that are meant to exceed a limit of their receiver.
var (
	PartialExports = LieKind{"partial_exports", DestinationRole, (*LieContext).forgePartialExports}
	// OversizedStatement precedes a provable lie with a malformed Export whose evidence fits in no request.
	OversizedStatement = LieKind{"oversized_statement", SourceRole, func(c *LieContext) Lie {
		malformed := make([]byte, message.MaxPayloadSize+1)
		malformed[0] = byte(message.KindExport)
		provable := chooseValue(c, DoubleSpend, DoubleSpend, Theft, Fork).Build(c)
		return Lie{Messages: []Forgery{{To: label.NewSet(c.State.Backing[0].Issuer, c.Victim), Encoded: malformed}}, Next: &provable}
	}}
)

// forgePartialExports splits a real receipt, and then sends its issuer one valid Export for each item of an order with too many outputs.
func (c *LieContext) forgePartialExports() Lie {
	itemCount, receivers := chooseValue(c, 2, 2, 3, 4), label.NewSet(c.State.Backing[0].Issuer)
	if c.State.Backing[0].Quantity <= uint64(itemCount*receipt.MaxOutputs) {
		return Lie{}
	}
	split := c.signItems(c.Liar, []receipt.State{c.State}, buildSplit(&c.State, itemCount+1, receipt.MaxOutputs))
	states, err := receipt.ApplyOrder(split.ID, &split.Request.Order, split.Inputs)
	if err != nil {
		return Lie{}
	}
	items := make([]receipt.Item, itemCount)
	for index := range items {
		items[index] = buildSplit(&states[index], receipt.MaxOutputs, 1)
	}
	oversized := c.signItems(c.Victim, states[:itemCount], items...).Request
	selector := receipt.ItemSelector{Order: &oversized.Order}
	var next *Lie
	for index := range slices.Backward(items) {
		export := message.Message{Kind: message.KindExport, Order: selector.SelectItems([]int{index}), States: states[index:][:1], Signatures: oversized.Signatures}
		next = &Lie{Messages: []Forgery{{To: receivers, Encoded: export.AppendTo(nil)}}, Next: next}
	}
	return Lie{Next: next, Messages: []Forgery{
		ForgeStatement(message.KindExport, split.Request, split.Inputs, receivers), ForgeStatement(message.KindSettle, split.Request, split.Inputs, receivers),
	}}
}

// buildSplit gives each output but the last one quantity of the first issuer's metal.
func buildSplit(state *receipt.State, outputCount int, quantity uint64) receipt.Item {
	share := receipt.Share{Issuer: state.Backing[0].Issuer, Quantity: quantity}
	outputs := slices.Repeat([]receipt.Output{{Owner: state.Owner, Backing: receipt.Backing{share}}}, outputCount-1)
	remainder := slices.Clone(state.Backing)
	remainder[0].Quantity -= uint64(len(outputs)) * quantity
	return receipt.NewSplit(state, append(outputs, receipt.Output{Owner: state.Owner, Backing: remainder}))
}
