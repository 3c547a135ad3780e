package ledger

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// settlement holds the order that the destination is deciding.
type settlement struct {
	orderID receipt.OrderID
	order   *receipt.Order
	// inputs and states are parallel, in input order.
	inputs  []settlementInput
	states  []receipt.State
	outputs []receipt.State

	mergedStates []receipt.State
	records      []record
	eventInputs  []message.SettledInput
}

type settlementInput struct {
	// step is the input's Export step, which produces its transit digest.
	step         *message.Step
	label        *label.Label
	sourceHeight uint64
	// pendingIssuers have not confirmed the transit digest.
	pendingIssuers label.Set
}

// applyItems computes s.outputs.
func (s *settlement) applyItems() (err error) {
	s.outputs = s.outputs[:0]
	for index, states := 0, s.states; index < len(s.order.Items) && err == nil; index++ {
		item := &s.order.Items[index]
		s.outputs, err = receipt.ApplyDecodedItem(s.outputs, s.orderID, &s.order.Header, index, item, states[:len(item.Inputs)])
		states = states[len(item.Inputs):]
	}
	return err
}

// collectExports fills s from the Exports of all the order's sources.
func (s *settlement) collectExports(exports []heldExport) {
	first := exports[0]
	s.orderID, s.order, s.states = first.OrderID, &first.Order.Order, first.States
	s.inputs = s.inputs[:0]
	for _, export := range exports {
		for index := range export.Steps {
			s.inputs = append(s.inputs, settlementInput{step: &export.Steps[index], label: &export.Labels[index], sourceHeight: export.sourceHeight})
		}
	}
	if len(exports) == 1 {
		return
	}
	slices.SortFunc(s.inputs, func(a, b settlementInput) int {
		return cmp.Or(a.step.Position.Item-b.step.Position.Item, a.step.Position.Index-b.step.Position.Index)
	})
	s.mergedStates = s.mergedStates[:0]
	for _, input := range s.inputs {
		s.mergedStates = append(s.mergedStates, input.step.States[0])
	}
	s.states = s.mergedStates
}

// maybeSettleOrder settles an order, given the Exports of all its sources,
// which have passed checkExport. Otherwise it returns a reason for refusal, or
// records in waiting what the order waits for.
func (l *Ledger) maybeSettleOrder(exports []heldExport, waiting *waitingOrder) (isSettled bool, reason message.Reason) {
	s := &l.settlement
	s.collectExports(exports)
	if s.applyItems() != nil {
		return false, message.ReasonInvalidItem
	}
	if len(s.states) > 1 || len(s.outputs) > 1 {
		l.prefetchSettlement(s)
	}
	hasConflict, isBlocked := l.findConflict(s)
	if hasConflict {
		return false, message.ReasonConflict
	}
	l.collectConfirmations(s, waiting)
	if isBlocked || waiting.missingConfirmCount > 0 {
		return false, message.ReasonNone
	}
	l.settleOrder(s, waiting.sources, waiting.firstHeight)
	return true, message.ReasonNone
}

// findConflict checks the order's IDs against this ledger's records. If an ID
// is OUTGOING under another order, it registers a wake-up on that order's outcome.
func (l *Ledger) findConflict(s *settlement) (hasConflict, isBlocked bool) {
	var blockingOrder receipt.OrderID
	for index := range s.states {
		state := &s.states[index]
		if state.Controller == l.id {
			continue
		}
		if l.loadRecord(state.ID, &l.record) {
			if !l.record.isOutgoing {
				return true, false
			}
			isBlocked, blockingOrder = true, l.record.outgoing.orderID
		} else if l.isSpentHere(state) {
			return true, false
		}
	}
	for index := range s.outputs {
		// Only the outputs of merges and splits, which have new IDs, have version 0.
		if output := &s.outputs[index]; output.Version == 0 && l.hasAnyRecord(output.ID) {
			return true, false
		}
	}
	if isBlocked {
		l.blockedOrders.appendValue(blockingOrder, s.orderID[:])
	}
	return false, isBlocked
}

// isSpentHere reports whether this ledger has consumed the version of state, or a later one.
func (l *Ledger) isSpentHere(state *receipt.State) bool {
	retired, found := l.getTombstone(state.ID)
	return found && retired.version >= state.Version
}

// needsConfirmation reports whether an order's destination waits for all
// issuers of an input from source.
func (l *Ledger) needsConfirmation(mode receipt.Mode, source, destination label.LedgerID) bool {
	return mode == receipt.ModeConfirmed || (source != destination &&
		l.knownLedgers.Contains(destination) && l.manifest.Ledgers[destination].Policies.RequireConfirmed)
}

func (l *Ledger) collectConfirmations(s *settlement, waiting *waitingOrder) {
	waiting.missingConfirmCount, waiting.missingIssuers = 0, label.Set{}
	for index := range s.inputs {
		input, state := &s.inputs[index], &s.states[index]
		transit := &input.step.Produced[0]
		input.pendingIssuers = state.Backing.Issuers().Subtract(l.getEarlyConfirms(&s.orderID, transit))
		if state.Controller == l.id && l.loadRecord(state.ID, &l.record) && l.record.isConfirmed() {
			input.pendingIssuers = label.Set{}
		}
		// This ledger's own confirmation is the transit digest in its registry.
		var missing label.Set
		input.pendingIssuers.Remove(l.id)
		if state.Backing.Contains(l.id) && !hasKey(l.registry, transit[:]) {
			missing.Add(l.id)
		}
		if l.needsConfirmation(s.order.Header.Mode, state.Controller, l.id) {
			missing = missing.Union(input.pendingIssuers)
		}
		waiting.missingConfirmCount += uint32(missing.Len())
		waiting.missingIssuers = waiting.missingIssuers.Union(missing)
	}
}

// settleOrder is the commit point of an order.
func (l *Ledger) settleOrder(s *settlement, sources label.Set, receivedHeight uint64) {
	l.putDecision(l.orderDecisions, &s.orderID, DecisionSettled, message.ReasonNone)
	l.scheduleDecisionPruning(s.orderID, sources)
	s.records, s.eventInputs = s.records[:0], s.eventInputs[:0]
	var adopted label.Set
	for index := range s.order.Items {
		l.settleItem(s, &s.order.Items[index])
		adopted = adopted.Union(s.records[len(s.records)-1].label.Removed)
	}
	l.activateRecords(s.records, receivedHeight, &message.Event{Kind: message.EventSettled, ID: s.orderID, Inputs: s.eventInputs, Ledgers: adopted})

	issuers := collectIssuers(s.states)
	if issuers.Contains(l.id) {
		l.registerOwnSettlement(s)
		issuers.Remove(l.id)
	}
	settle := &message.Message{Kind: message.KindSettle, OrderID: s.orderID, Order: receipt.PartialOrder{Order: *s.order}, States: s.states}
	l.sendToIssuers(settle, issuers, false)
	settle.Kind = message.KindSettleNotice
	for source := range sources.Subtract(issuers).All() {
		l.sendMessage(source, settle, false)
	}
}

// addInputLedgers adds an input's issuers and source, whether or not the sender put them in its label.
func (l *Ledger) addInputLedgers(joined *label.Label, state *receipt.State) {
	joined.AddLedgers(state.Backing.Issuers())
	joined.AddEdge(state.Controller, l.id)
}

// settleItem appends the next item's outputs to s.records and its inputs to
// s.eventInputs, and updates the inputs' tombstones.
func (l *Ledger) settleItem(s *settlement, item *receipt.Item) {
	firstInput, firstOutput := len(s.eventInputs), len(s.records)
	for range item.OutputCount() {
		s.records = extendSlice(s.records)
	}
	joined := &s.records[firstOutput].label
	joined.Reset()
	for index := firstInput; index < firstInput+len(item.Inputs); index++ {
		state := &s.states[index]
		joined.Join(s.inputs[index].label)
		l.addInputLedgers(joined, state)
		s.eventInputs = append(s.eventInputs, message.SettledInput{
			ReceiptVersion: message.ReceiptVersion{ID: state.ID, Version: state.Version},
			OwnerPrefix:    [12]byte(state.Owner[:]), Source: state.Controller,
			SourceHeight: s.inputs[index].sourceHeight, FirstOutput: firstOutput, OutputCount: item.OutputCount(),
		})
		if item.Type == receipt.Transfer {
			l.tombstones.Delete(state.ID[:])
		} else {
			l.retireReceipt(state.ID, tombstone{status: message.StatusConsumed, movedTo: l.id, version: state.Version})
		}
	}
	// Only an item with one input can settle unconfirmed. The first output goes last because the others copy its label.
	input := &s.inputs[firstInput]
	for index := len(s.records) - 1; index >= firstOutput; index-- {
		output := &s.records[index]
		if index > firstOutput {
			output.label.CopyFrom(joined)
		}
		output.state, output.transit, output.isOutgoing = s.outputs[index], input.step.Produced[0], false
		output.setPendingIssuers(input.pendingIssuers.Intersect(output.state.Backing.Issuers()))
	}
}
