package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// settlementPlan is what follows from an order's Exports alone, without the ledger's state.
type settlementPlan struct {
	planLists
	mode           receipt.Mode
	hasInvalidItem bool
	// encodedOrder is the order with all its inputs' states, as a Settle encodes them.
	encodedOrder []byte
	// isBasket means that the order has several items.
	isBasket, hasMerge bool
}

// planLists is compact, so that another thread can read it for less than decoding the Export costs.
type planLists struct {
	// inputs and transits are parallel, in input order.
	inputs   []message.SettledInput
	transits []inputTransit
	// outputs holds the encoded state and label of each output.
	outputs []byte
	groups  []inputGroup
}

// inputTransit is the digest that an input's Export produces, and the issuers that confirm it.
type inputTransit struct {
	digest  receipt.Digest
	issuers label.Set
	// variant is that of the input at the destination.
	variant receipt.Variant
	// changesOwner is equal for all inputs of an item. It is false in the plan of a pending order, which has no local input.
	changesOwner bool
}

func (p *planLists) reset() {
	p.inputs, p.transits, p.outputs, p.groups = p.inputs[:0], p.transits[:0], p.outputs[:0], p.groups[:0]
}

// collectSoldIssuers returns the issuers of the items that change an owner.
func (p *planLists) collectSoldIssuers() (issuers label.Set) {
	for index := range p.transits {
		if transit := &p.transits[index]; transit.changesOwner {
			issuers = issuers.Union(transit.issuers)
		}
	}
	return issuers
}

// settlementPlanner holds the buffers of planSettlement.
type settlementPlanner struct {
	exported     []exportedInput
	mergedStates []receipt.State
	mergedOrder  []byte
	outputs      []receipt.State
	// inputCounts, by issuer, is zero between calls of appendGroups.
	inputCounts [label.MaxLedgers]uint16
}

// exportedInput locates an input's state among an order's Exports.
type exportedInput struct{ exportIndex, stateIndex uint16 }

// planSettlement fills plan from the Exports of all the order's sources, and modifies their
// labels. The plan's lists are appended to memory. For one Export, it refers
// to nothing else but that Export's encoding.
func (p *settlementPlanner) planSettlement(plan *settlementPlan, memory *planLists, exports []heldExport) {
	first := exports[0]
	order, states := &first.Order.Order, p.collectStates(exports)
	plan.mode, plan.encodedOrder = order.Header.Mode, first.EncodedOrder()
	plan.isBasket, plan.hasMerge = len(order.Items) > 1, order.HasItemType(receipt.Merge)
	if len(exports) > 1 {
		p.mergedOrder = first.Order.AppendWithStates(p.mergedOrder[:0], states)
		plan.encodedOrder = p.mergedOrder
	}
	groupStart := len(memory.groups)
	for _, export := range exports {
		memory.groups = p.appendGroups(memory.groups, export.preparedMessage)
	}
	plan.groups = memory.groups[groupStart:]
	inputStart, outputStart, outputCount, exported := len(memory.inputs), len(memory.outputs), 0, p.exported
	for index := range order.Items {
		item := &order.Items[index]
		var err error
		p.outputs, err = receipt.ApplyDecodedItem(p.outputs[:0], first.OrderID, &order.Header, index, item, states[:len(item.Inputs)])
		plan.hasInvalidItem = err != nil
		if plan.hasInvalidItem {
			return
		}
		for _, input := range exported[:len(item.Inputs)] {
			memory.appendInput(&exports[input.exportIndex], input.stateIndex, outputCount, len(p.outputs))
		}
		joined := joinLabels(exports, exported[:len(item.Inputs)], order.Header.Destination)
		for outputIndex := range p.outputs {
			memory.outputs = p.outputs[outputIndex].AppendTo(memory.outputs)
			memory.outputs = joined.AppendTo(memory.outputs)
		}
		states, exported, outputCount = states[len(item.Inputs):], exported[len(item.Inputs):], outputCount+len(p.outputs)
	}
	plan.inputs, plan.transits, plan.outputs = memory.inputs[inputStart:], memory.transits[inputStart:], memory.outputs[outputStart:]
}

func (p *settlementPlanner) appendGroups(groups []inputGroup, export *preparedMessage) []inputGroup {
	for index := range export.States {
		for _, share := range export.States[index].Backing {
			p.inputCounts[share.Issuer]++
		}
	}
	for issuer := range export.issuers.All() {
		groups = append(groups, inputGroup{export.Author, issuer, p.inputCounts[issuer]})
		p.inputCounts[issuer] = 0
	}
	return groups
}

// collectStates returns the states of all the order's inputs, and sets p.exported.
func (p *settlementPlanner) collectStates(exports []heldExport) []receipt.State {
	p.exported = p.exported[:0]
	if len(exports) == 1 {
		for index := range exports[0].States {
			p.exported = append(p.exported, exportedInput{stateIndex: uint16(index)})
		}
		return exports[0].States
	}
	var nextInputs [label.MaxLedgers]exportedInput // by source
	for index, export := range exports {
		nextInputs[export.Author].exportIndex = uint16(index)
	}
	p.mergedStates = p.mergedStates[:0]
	for _, input := range exports[0].Order.Inputs {
		next := &nextInputs[input.Source]
		p.exported, p.mergedStates = append(p.exported, *next), append(p.mergedStates, exports[next.exportIndex].States[next.stateIndex])
		next.stateIndex++
	}
	return p.mergedStates
}

// extendInputs adds an input for the caller to fill. Literals would be built on the stack and then copied.
func (p *planLists) extendInputs() (*message.SettledInput, *inputTransit) {
	p.inputs, p.transits = extendSlice(p.inputs), extendSlice(p.transits)
	return &p.inputs[len(p.inputs)-1], &p.transits[len(p.transits)-1]
}

func (p *planLists) appendInput(export *heldExport, stateIndex uint16, firstOutput, outputCount int) {
	input, transit := p.extendInputs()
	state := &export.States[stateIndex]
	input.ID, input.Version, input.Source = state.ID, state.Version, state.Controller
	input.SourceHeight, input.FirstOutput, input.OutputCount = export.sourceHeight, firstOutput, outputCount
	copy(input.OwnerPrefix[:], state.Owner[:])
	transit.digest = export.Steps[stateIndex].Produced[0]
	transit.issuers = state.Backing.Issuers()
	transit.changesOwner = changesOwner(export.Steps[stateIndex].Item, &state.Owner)
	transit.variant = state.ComputeVariant(export.Order.Header.Destination)
	// No issuer can apply a merge without the Exports of all its inputs.
	for index := len(p.inputs) - 1; index > 0 && p.inputs[index-1].FirstOutput == firstOutput; index-- {
		if p.transits[index-1].changesOwner == p.transits[index].changesOwner {
			break
		}
		p.transits[index-1].changesOwner, p.transits[index].changesOwner = true, true
	}
}

// joinLabels turns the label of an item's first input into that of its outputs, and returns it.
func joinLabels(exports []heldExport, inputs []exportedInput, destination label.LedgerID) *label.Label {
	joined := &exports[inputs[0].exportIndex].Labels[inputs[0].stateIndex]
	for index, input := range inputs {
		export := &exports[input.exportIndex]
		if index > 0 {
			joined.Join(&export.Labels[input.stateIndex])
		}
		// A dishonest source could omit itself or an issuer from the label to hide a later taint, so
		// they are added here.
		state := &export.States[input.stateIndex]
		joined.AddLedgers(state.Backing.Issuers())
		joined.AddEdge(state.Controller, destination)
	}
	return joined
}
