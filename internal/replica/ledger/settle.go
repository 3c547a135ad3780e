package ledger

import (
	"cmp"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// settlement holds the order that the destination is deciding.
type settlement struct {
	*settlementPlan
	orderID receipt.OrderID
	// records holds the outputs.
	records []record
	// ownDigests are those of the outputs that carry this ledger's backing.
	ownDigests []receipt.Digest
}

func (s *settlement) decodeOutputs() {
	s.records = s.records[:0]
	for reader := codec.NewReader(s.outputs); reader.Len() > 0; {
		s.records = extendSlice(s.records)
		output, start := &s.records[len(s.records)-1], reader.Offset()
		output.state.Decode(&reader)
		output.encodedState, output.isOutgoing = append(output.encodedState[:0], reader.SliceFrom(start)...), false
		output.label.Decode(&reader)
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
	s.settlementPlan, s.orderID = plan, *orderID
	if s.decodeOutputs(); len(s.inputs) > 1 || len(s.records) > 1 {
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
	for index := range s.inputs {
		input := &s.inputs[index]
		if input.Source == l.id {
			continue
		}
		if l.loadRecord(input.ID, &l.record) {
			if !l.record.isOutgoing {
				return true, false
			}
			isBlocked, blockingOrder = true, l.record.outgoing.orderID
		} else if retired, found := l.getTombstone(input.ID); found && retired.version >= input.Version {
			return true, false
		}
	}
	for index := range s.records {
		if output := &s.records[index]; hasNewID(output) && l.hasAnyRecord(output.state.ID) {
			return true, false
		}
	}
	if isBlocked {
		l.blockedOrders.appendValue(blockingOrder, s.orderID[:])
	}
	return false, isBlocked
}

// collectConfirmations sets the outputs' pending issuers, and the confirmations that waiting lacks.
func (l *Ledger) collectConfirmations(s *settlement, waiting *waitingOrder) {
	waiting.missingConfirmCount, waiting.missingIssuers = 0, label.Set{}
	for index := range s.inputs {
		input, transit := &s.inputs[index], &s.transits[index]
		pendingIssuers := transit.issuers.Subtract(l.getEarlyConfirms(&s.orderID, &transit.digest))
		if input.Source == l.id && l.loadRecord(input.ID, &l.record) && l.record.isConfirmed() {
			pendingIssuers = label.Set{}
		}
		// This ledger's own confirmation is the transit digest in its registry.
		pendingIssuers.Remove(l.id)
		if transit.issuers.Contains(l.id) && !hasKey(l.registry, transit.digest[:]) {
			waiting.addMissingIssuers(label.NewSet(l.id))
		}
		if l.needsConfirmation(s.mode, input.Source, l.id) {
			waiting.addMissingIssuers(pendingIssuers)
		}
		// Only an item with one input can settle unconfirmed.
		for outputIndex := range input.OutputCount {
			output := &s.records[input.FirstOutput+outputIndex]
			output.transit = transit.digest
			output.setPendingIssuers(pendingIssuers.Intersect(output.state.Backing.Issuers()))
		}
	}
}

// settleOrder is the commit point of an order.
func (l *Ledger) settleOrder(s *settlement, sources label.Set, receivedHeight uint64) {
	l.hashOwnOutputs(s)
	l.putDecision(l.orderDecisions, &s.orderID, DecisionSettled, message.ReasonNone)
	l.scheduleDecisionPruning(s.orderID, sources)
	var issuers, adopted label.Set
	for index := range s.inputs {
		input := &s.inputs[index]
		output := &s.records[input.FirstOutput]
		issuers, adopted = issuers.Union(s.transits[index].issuers), adopted.Union(output.label.Removed)
		if hasNewID(output) {
			l.retireReceipt(input.ID, tombstone{status: message.StatusConsumed, movedTo: l.id, version: input.Version})
		} else {
			l.tombstones.Delete(input.ID[:])
		}
	}
	l.activateRecords(s.records, receivedHeight, &message.Event{Kind: message.EventSettled, ID: s.orderID, Inputs: s.inputs, Ledgers: adopted})

	if issuers.Contains(l.id) {
		l.registerOwnSettlement(s)
		issuers.Remove(l.id)
	}
	settle := &message.Message{Kind: message.KindSettle, OrderID: s.orderID}
	l.sendToIssuers(cmp.Or(s.basket, settle), s.encodedOrder, issuers, false)
	settle.Kind = message.KindSettleNotice
	for source := range sources.Subtract(issuers).All() {
		l.sendMessage(source, settle, false)
	}
}
