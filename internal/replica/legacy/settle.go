package legacy

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// settlement holds the order that the destination is deciding.
type settlement struct {
	*settlementPlan
	orderID receipt.OrderID
	// firstHeight is the block that received the first Export.
	firstHeight uint64
	// records holds the outputs.
	records []record
	// ownDigests are those of the outputs that carry this ledger's backing.
	ownDigests []receipt.Digest

	// confirmedBySource holds, for each source of the order, the issuers whose ConfirmExport has arrived.
	confirmedBySource [label.MaxLedgers]label.Set
	// unpreparedIssuers are the other ledgers that need a Settle instead of a SettleNotice.
	unpreparedIssuers label.Set
	basket            message.Message

	// assignSlots sets the remaining fields. inputSlots is parallel to inputs.
	inputSlots []slotAssignment
	// hasSecondarySlot makes the order wait for all issuers, so that no forgery takes an honest issuer's slot.
	hasSecondarySlot bool
	// isBlocked means that the order waits under blockingKey in blockedOrders.
	isBlocked   bool
	blockingKey receipt.OrderID
}

func (s *settlement) decodeOutputs() {
	s.records = s.records[:0]
	for reader := codec.NewReader(s.outputs); reader.Len() > 0; {
		s.records = extendSlice(s.records)
		output, start := &s.records[len(s.records)-1], reader.Offset()
		reader.Advance(output.state.DecodeAt(reader.Position()))
		output.encodedState, output.isOutgoing = append(output.encodedState[:0], reader.SliceFrom(start)...), false
		reader.Advance(output.label.DecodeAt(reader.Position()))
		checkStoredValue("planned output", reader.Err())
	}
}

// hasNewID distinguishes the output of a merge or split from that of a transfer.
func hasNewID(output *record) bool { return output.state.Version == 0 }

// planSettlement returns a plan that is valid until the next call.
func (l *Ledger) planSettlement(exports []heldExport) *settlementPlan {
	l.planMemory.reset()
	l.planner.planSettlement(&l.plan, &l.planMemory, exports)
	return &l.plan
}

// maybeSettleOrder settles an order whose Exports have all passed checkExport.
// Otherwise it returns a reason for refusal, or records in waiting what the order waits for.
func (l *Ledger) maybeSettleOrder(orderID *receipt.OrderID, plan *settlementPlan, waiting *waitingOrder) (isSettled bool, reason message.Reason) {
	if plan.hasInvalidItem {
		return false, message.ReasonInvalidItem
	}
	s := &l.settlement
	s.settlementPlan, s.orderID, s.firstHeight = plan, *orderID, waiting.firstHeight
	s.decodeOutputs()
	hasConflict := l.assignSlots(s)
	if hasConflict {
		return false, message.ReasonConflict
	}
	l.collectConfirmations(s, waiting)
	if s.isBlocked {
		l.blockedOrders.appendValue(s.blockingKey, s.orderID[:])
	}
	if s.isBlocked || waiting.missingConfirmCount > 0 {
		return false, message.ReasonNone
	}
	l.settleOrder(s, waiting.sources)
	return true, message.ReasonNone
}

// collectConfirmations sets the outputs' pending issuers, and the confirmations that waiting lacks.
func (l *Ledger) collectConfirmations(s *settlement, waiting *waitingOrder) {
	awaitedBefore := waiting.missingIssuers
	waiting.missingConfirmCount, waiting.missingIssuers = 0, label.Set{}
	l.collectConfirmedGroups(s, waiting.confirmedBy)
	soldIssuers := s.collectSoldIssuers()
	lastMissingIndex, lastMissingIssuer := 0, l.id
	for index := range s.inputs {
		input, transit := &s.inputs[index], &s.transits[index]
		pendingIssuers := transit.issuers.Subtract(s.confirmedBySource[input.Source])
		// This ledger waits for no Confirm from itself: as an issuer, it can look the transit digest
		// up in its own registry.
		pendingIssuers.Remove(l.id)
		if !pendingIssuers.IsEmpty() {
			pendingIssuers = pendingIssuers.Subtract(l.getEarlyConfirms(makeEarlyConfirmKey(&s.orderID, &transit.digest)))
		}
		isAwaited := l.needsConfirmation(s.mode, input.Source, l.id)
		if input.Source == l.id {
			isConfirmed := l.findOutgoingRecord(input.ID, &s.orderID, &l.record) && l.record.isConfirmed()
			isAwaited = l.needsLocalConfirmation(s.mode, localInput{isConfirmed, transit.changesOwner}, soldIssuers, waiting.sources)
			if isConfirmed && !isAwaited {
				pendingIssuers = label.Set{}
			}
		}
		if transit.issuers.Contains(l.id) && !hasKey(l.registry, transit.digest[:]) {
			waiting.addMissingIssuers(label.NewSet(l.id))
			lastMissingIndex, lastMissingIssuer = index, l.id
		}
		switch slot, disputing := &s.inputSlots[index], l.selectDisputingIssuers(s, index, pendingIssuers); {
		case pendingIssuers.IsEmpty():
		case s.hasSecondarySlot || isAwaited:
			waiting.addMissingIssuers(pendingIssuers)
			lastMissingIndex, lastMissingIssuer = index, pendingIssuers.First()
		case !disputing.IsEmpty():
			l.probeIssuers(&s.orderID, disputing.Subtract(awaitedBefore).Subtract(waiting.missingIssuers), issuerCheckDelay)
			waiting.addMissingIssuers(disputing)
			lastMissingIndex, lastMissingIssuer = index, disputing.First()
		case slot.isSuccessor:
			// The outcome of the open order also ends this wait, so an unresponsive issuer is no reason for refusal.
			waiting.missingConfirmCount += uint32(pendingIssuers.Len())
			lastMissingIndex, lastMissingIssuer = index, pendingIssuers.First()
			s.isBlocked, s.blockingKey = true, slot.openOrderID
		}
		// Only an item with one input can settle unconfirmed.
		for outputIndex := range input.OutputCount {
			output := &s.records[input.FirstOutput+outputIndex]
			output.transit = transit.digest
			output.setPendingIssuers(pendingIssuers.Intersect(output.state.Backing.Issuers()))
		}
	}
	if waiting.missingConfirmCount > 0 {
		waiting.lastMissing = s.describeConfirmation(lastMissingIndex, lastMissingIssuer)
	}
}

// describeConfirmation takes an issuer of the input at inputIndex.
func (s *settlement) describeConfirmation(inputIndex int, issuer label.LedgerID) missingConfirmation {
	groupIndex := slices.IndexFunc(s.groups, func(group inputGroup) bool {
		return group.source == s.inputs[inputIndex].Source && group.issuer == issuer
	})
	return missingConfirmation{s.transits[inputIndex].digest, s.groups[groupIndex]}
}

// settleOrder is the commit point of an order.
func (l *Ledger) settleOrder(s *settlement, sources label.Set) {
	l.hashOwnOutputs(s)
	l.decideOrder(&s.orderID, decisionSettled, message.ReasonNone, sources)
	var issuers, adopted label.Set
	for index := range s.inputs {
		input := &s.inputs[index]
		output := &s.records[input.FirstOutput]
		issuers, adopted = issuers.Union(s.transits[index].issuers), adopted.Union(output.label.Removed)
		slot := &s.inputSlots[index]
		key := slot.computeKey(input.ID)
		l.recordSlotUse(input.ID, slot)
		if hasNewID(output) {
			l.replaceWithTombstone(key, tombstone{status: message.StatusConsumed, movedTo: l.id, variant: slot.variant, version: input.Version})
		} else if !slot.isUnused {
			l.tombstones.Delete(key[:])
		}
	}
	for index := range s.records {
		if output := &s.records[index]; output.isSecondary && hasNewID(output) {
			l.addSecondaryIssuer(output.state.ID, output.state.Backing[0].Issuer)
		}
	}
	l.activateRecords(s.records, s.firstHeight, &message.Event{Kind: message.EventSettled, ID: s.orderID, Inputs: s.inputs, Ledgers: adopted})

	if issuers.Contains(l.id) {
		l.registerOwnSettlement(s)
		issuers.Remove(l.id)
	}
	if !s.unpreparedIssuers.IsEmpty() {
		l.sendSettle(s)
	}
	notice := message.Message{Kind: message.KindSettleNotice, OrderID: s.orderID}
	for receiver := range sources.Union(issuers).Subtract(s.unpreparedIssuers).All() {
		l.sendMessage(receiver, &notice, false)
	}
}

func (l *Ledger) sendSettle(s *settlement) {
	settle := &message.Message{Kind: message.KindSettle}
	if s.isBasket { // Each issuer gets only its items.
		var err error
		settle, s.basket.Kind = &s.basket, message.KindSettle
		s.basket.States, _, err = s.basket.Order.DecodeWithStates(s.encodedOrder, 0, s.basket.States, true)
		checkStoredValue("planned order", err)
	}
	l.sendToIssuers(settle, s.encodedOrder, s.unpreparedIssuers, false)
}
