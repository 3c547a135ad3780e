package destination

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// labelEntryWorkBytes is charged for each entry of each output's label.
const labelEntryWorkBytes = 4

// maybeSettleOrder settles an order that has every Export. arrived is nil, or the one that is not held.
// Otherwise it returns a reason for refusal, or records in order what it waits for.
func (r *Rules) maybeSettleOrder(order *waitingOrder, arrived *block.Message) (isSettled bool, reason message.Reason) {
	s := &r.settlement
	defer r.releaseExports(arrived)
	reason = r.loadExports(order, arrived)
	if reason != message.ReasonNone || r.Store.Err() != nil { // A spilled Export may be missing, and the block cannot commit.
		return false, reason
	}
	isValid := s.computeOutputs()
	for index := range s.records {
		r.ChargeWork(len(s.records[index].EncodedState) + labelEntryWorkBytes*s.records[index].Label.Size())
	}
	if !isValid {
		return false, message.ReasonInvalidItem
	}
	if reason, _ := r.Manifest.CheckOutputKinds(s.getOrder(), s.states, s.outputs); reason != message.ReasonNone {
		return false, reason
	}
	if len(s.inputs) > 1 || len(s.records) > 1 {
		r.prefetchSlots(s)
	}
	hasConflict := r.assignSlots(s)
	if hasConflict {
		return false, message.ReasonConflict
	}
	if order.isFast {
		r.selectFastIssuers(s, order)
	}
	if s.isBlocked {
		r.blocked.AppendValue(s.blockingOrderID, s.orderID[:])
	}
	if s.isBlocked || !order.listMissingIssuers().IsEmpty() {
		return false, message.ReasonNone
	}
	r.settleOrder(s, order)
	for source := range order.sources.All() {
		if arrived == nil || source != arrived.Author {
			r.held.DeleteStatement(&order.id, source)
		}
	}
	return true, message.ReasonNone
}

// loadExports checks each held Export again, because evidence may have arrived since.
func (r *Rules) loadExports(order *waitingOrder, arrived *block.Message) message.Reason {
	s := &r.settlement
	s.orderID, s.exports = order.id, s.exports[:0]
	if order.sources.Len() > 1 {
		for source := range order.sources.All() {
			r.held.PrefetchStatement(&order.id, source)
		}
		r.Store.FinishPrefetches()
	}
	for source := range order.sources.All() {
		if arrived != nil && source == arrived.Author {
			s.exports = append(s.exports, arrived)
		} else if export := r.held.LoadStatement(r.Context, &order.id, source); export != nil {
			s.exports = append(s.exports, export)
			if reason := r.checkExport(export); reason != message.ReasonNone {
				return reason
			}
		}
	}
	if index := slices.IndexFunc(s.exports, func(export *block.Message) bool { return export.Order.IsComplete() }); index > 0 {
		s.exports[0], s.exports[index] = s.exports[index], s.exports[0]
	}
	return message.ReasonNone
}

func (r *Rules) releaseExports(arrived *block.Message) {
	for _, export := range r.settlement.exports {
		if export != arrived {
			export.Release()
		}
	}
}

// selectFastIssuers sets the issuers that a fast order waits for in the current state.
func (r *Rules) selectFastIssuers(s *settlement, order *waitingOrder) {
	issuers := s.getOrder().Header.Issuers
	order.requiredIssuers, order.optionalIssuers = r.SelectAwaitedIssuers(s.getOrder()), label.Set{}
	if s.hasSecondarySlot {
		order.requiredIssuers = issuers
	}
	pendingIssuers := issuers.Subtract(order.reservedBy).Subtract(order.requiredIssuers)
	// An owner must be able to separate other metal from that of an issuer that sends false disputes. A forgery cannot repeat that for long.
	isSeparation := s.getOrder().IsLocalSplit() && !slices.ContainsFunc(s.outputs, func(output receipt.State) bool { return output.Backing.Issuers() == issuers })
	for index := 0; !pendingIssuers.IsEmpty() && index < len(s.inputs); index++ {
		input, slot := &s.inputs[index], &s.inputSlots[index]
		if !isSeparation {
			order.optionalIssuers = order.optionalIssuers.Union(r.disputes.SelectDisputingIssuers(pendingIssuers, &s.records[input.FirstOutput].Label, input.Source))
		}
		if slot.isSuccessor { // The outcome of the open order also ends this wait.
			order.optionalIssuers = order.optionalIssuers.Union(pendingIssuers)
			s.isBlocked, s.blockingOrderID = true, slot.openOrderID
		}
	}
	for issuer := range order.optionalIssuers.All() {
		r.MaybeSendProbe(issuer, r.Block.Height, true) // Only then can one that is down become unresponsive.
	}
}

// settleOrder is the commit point of an order.
func (r *Rules) settleOrder(s *settlement, order *waitingOrder) {
	r.decideOrder(&s.orderID, state.Decision{State: state.DecisionSettled}, order.sources)
	r.deleteOrder(order)
	var adopted label.Set
	for index := range s.inputs {
		input, slot := &s.inputs[index], &s.inputSlots[index]
		outputs, key := s.records[input.FirstOutput:][:input.OutputCount], slot.computeKey(input.ID)
		adopted = adopted.Union(outputs[0].Label.Removed)
		r.recordSlotUse(input.ID, slot)
		if hasNewID(&outputs[0]) {
			r.ReplaceWithTombstone(key, state.Tombstone{Status: message.StatusConsumed, MovedTo: r.ID, Variant: slot.variant, Version: input.Version})
		} else if !slot.isUnused {
			r.DeleteTombstone(key)
		}
		pendingIssuers := s.states[index].Backing.Issuers().Subtract(order.reservedBy)
		var transit receipt.Digest
		if !pendingIssuers.IsEmpty() { // Only a fast order has any, and each of its items has one input.
			transit = receipt.TransitDigest(s.states[index].Digest(), s.orderID, receipt.Position{Item: index})
		}
		for outputIndex := range outputs {
			output := &outputs[outputIndex]
			output.Transit = transit
			output.SetPendingIssuers(pendingIssuers.Intersect(output.State.Backing.Issuers()))
			if output.IsSecondary && hasNewID(output) {
				r.AddSecondaryIssuer(output.State.ID, output.State.Backing[0].Issuer)
			}
		}
	}
	r.ActivateRecords(s.records, order.firstHeight, &message.Event{Kind: message.EventSettled, ID: s.orderID, Inputs: s.inputs, Ledgers: adopted})
	r.sendSettles(s, order)
	r.maybeScheduleForget(&s.orderID, &s.getOrder().Header)
}

// sendSettles sends the short form to the sources, and to each issuer whose reservation gives it the outputs.
func (r *Rules) sendSettles(s *settlement, order *waitingOrder) {
	first := s.exports[0]
	issuers := first.Order.Header.Issuers
	needsStates := issuers.Subtract(order.reservedBy)
	if !needsStates.IsEmpty() { // Only a fast order has any, and that is never abbreviated.
		s.encodedOrder = first.Order.AppendWithStates(s.encodedOrder[:0], s.states)
		r.SendToIssuers(needsStates, &message.Message{Kind: message.KindSettle, OrderID: s.orderID, Order: first.Order, States: s.states}, s.encodedOrder, nil)
	}
	notice := message.Message{Kind: message.KindSettleNotice, OrderID: s.orderID}
	for receiver := range order.sources.Union(issuers).Subtract(needsStates).All() {
		r.SendMessage(receiver, &notice, issuers.Contains(receiver))
	}
}
