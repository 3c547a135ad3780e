package legacy

import (
	"encoding/binary"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// groupPruningDelay lets the channel clocks pass a group's deadlines, so that few of its decisions must outlast it.
const groupPruningDelay = time.Second

// maybeGroupDecision reports whether it has added the decision to a group, which a timer of kind deletes.
func (l *Ledger) maybeGroupDecision(decisions *decisionStore, kind timerKind, id *receipt.OrderID, decided decision, source label.LedgerID) bool {
	if l.rulesVersion < rulesVersion2 {
		return false
	}
	group := decisions.maybeAddToGroup(id, decided, source)
	if group != nil && group.decisionCount == 1 {
		l.retention.addTimer(id.Deadline().Add(groupPruningDelay), kind, appendTime(nil, group.end))
	}
	return group != nil
}

// decideOrder records the destination's decision on an order that the sources in exported have exported.
func (l *Ledger) decideOrder(orderID *receipt.OrderID, state decisionState, reason message.Reason, exported label.Set) {
	decided := decision{state, reason, l.block.Height}
	// A refused order may have a waitingOrder record, which is pruned with the decision.
	isGrouped := state == decisionSettled && exported.Len() == 1 &&
		l.maybeGroupDecision(&l.orderDecisions, timerOrderGroup, orderID, decided, exported.First())
	if !isGrouped {
		l.putIndividualOrderDecision(orderID, decided, exported)
	}
}

func (l *Ledger) putIndividualOrderDecision(orderID *receipt.OrderID, decided decision, exported label.Set) {
	l.orderDecisions.putIndividualDecision(orderID, decided)
	argument := append(make([]byte, 0, orderIDSize+1+label.MaxLedgers/8), orderID[:]...)
	l.retention.addTimer(orderID.Deadline(), timerOrderDecision, exported.AppendTo(argument))
}

// canReopenOrder reports whether isAdmissible may yet accept an order with deadline from source.
func (l *Ledger) canReopenOrder(source label.LedgerID, deadline receipt.Timestamp) bool {
	return l.channelStates[source].clock <= deadline && !l.retired.Contains(source)
}

// maybePruneDecisionGroup deletes a group, unless the block has deleted too many decisions already. A
// decision that is still needed gets an individual record, so that a silent source retains only its own.
// The source of a request's decision is this ledger, whose clock has passed the deadline.
func (l *Ledger) maybePruneDecisionGroup(decisions *decisionStore, kind timerKind, argument []byte) {
	if l.prunedDecisionCount >= maxGroupDecisions {
		l.retention.addTimer(l.block.Time, kind, argument)
		return
	}
	decisions.deleteGroup(receipt.Timestamp(binary.BigEndian.Uint64(argument)), func(id receipt.OrderID, decided decision, source label.LedgerID) {
		l.prunedDecisionCount++
		if l.canReopenOrder(source, id.Deadline()) {
			l.putIndividualOrderDecision(&id, decided, label.NewSet(source))
		}
	})
}

// maybePruneOrderDecision deletes a destination's individual decision once no source that
// exported can reopen the order. Until then it retries with exponential backoff.
func (l *Ledger) maybePruneOrderDecision(argument []byte) {
	orderID := receipt.OrderID(argument)
	for source := range decodeSet(argument[orderIDSize:]).All() {
		if deadline := orderID.Deadline(); l.canReopenOrder(source, deadline) {
			backoff := min(l.block.Time.Sub(deadline), message.MaxLifetime)
			l.retention.addTimer(l.block.Time.Add(backoff), timerOrderDecision, argument)
			return
		}
	}
	l.orderDecisions.individual.Delete(orderID[:])
	l.waitingOrders.Delete(orderID[:])
}
