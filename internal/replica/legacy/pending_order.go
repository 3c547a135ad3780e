package legacy

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Most orders have one source and wait only for each issuer's ConfirmExport. Such an order is
// pending: one record holds its settlement plan, and it has no timer. When anything else
// happens to it, it is demoted to a waiting order, so no other handler knows of this state.
const (
	// pendingSweepInterval is the period of sweepPendingOrders.
	pendingSweepInterval = time.Second
	// minPendingLifetime leaves time for a sweep before the deadline.
	minPendingLifetime = 2 * pendingSweepInterval
	maxPendingAge      = 10 * time.Second
	// A record is added only if its size, and its size times the record count, are within
	// these limits. Together they keep the table, which cannot spill, under 300 MiB.
	maxPendingOrderBytes = 512 << 10
	maxPendingTableBytes = 32 << 20
)

// maybeAddPendingOrder takes the only Export of an undecided order, which has passed checkExport.
func (l *Ledger) maybeAddPendingOrder(export *exportSummary, plan *settlementPlan) bool {
	orderID := &export.orderID
	if l.rulesVersion < rulesVersion2 || export.author == l.id || plan.hasMerge || plan.hasInvalidItem ||
		!l.needsConfirmation(plan.mode, export.author, l.id) || l.isNearDeadline(orderID) {
		return false
	}
	added := &l.pending
	added.awaited = label.Set{}
	for _, group := range plan.groups {
		if group.issuer != l.id && !l.hasConfirmExport(orderID, group) {
			added.awaited.Add(group.issuer)
		}
	}
	if added.awaited.IsEmpty() || added.awaited.Intersects(l.block.Unresponsive) || l.hasEarlyConfirm(orderID, plan.transits) || l.mayConflict(plan.inputs) {
		return false
	}
	added.receivedAt, added.firstHeight, added.labelLedgers, added.export = l.block.Time, l.getFirstCopyHeight(export.author), export.ledgers, export.encoded
	l.valueBuffer = added.appendTo(l.valueBuffer[:0], plan)
	if len(l.valueBuffer) > maxPendingOrderBytes || len(l.valueBuffer)*l.pendingOrders.Len() > maxPendingTableBytes {
		return false
	}
	l.pendingOrders.Put(orderID[:], l.valueBuffer)
	l.pinHeight(added.firstHeight)
	l.schedulePendingSweep()
	l.output.AddIndexKey(indexkey.ForOrder(*orderID))
	for index := range plan.inputs {
		l.output.AddIndexKey(indexkey.ForReceipt(plan.inputs[index].ID))
	}
	return true
}

func (l *Ledger) isNearDeadline(orderID *receipt.OrderID) bool {
	return orderID.Deadline() < l.block.Time.Add(minPendingLifetime)
}

// maybeConfirmPendingOrder reports whether it has applied a ConfirmExport. The last one settles the order.
func (l *Ledger) maybeConfirmPendingOrder(orderID *receipt.OrderID, group inputGroup) bool {
	pending := l.loadPendingOrder(orderID)
	if pending == nil || !pending.hasGroup(group) {
		return false
	}
	confirmedBy := l.getPendingConfirms(orderID, pending)
	confirmedBy.Add(group.issuer)
	if confirmedBy != pending.awaited {
		l.valueBuffer = confirmedBy.AppendTo(l.valueBuffer[:0])
		l.pendingConfirms.Put(orderID[:], l.valueBuffer)
		return true
	}
	if pending.labelLedgers.Intersects(l.faulty.Union(l.disputed)) {
		return false // checkExport may now have another result.
	}
	if l.isOverBudget() {
		return false // As a waiting order, it can be deferred.
	}
	waiting := waitingOrder{sources: label.NewSet(group.source), firstHeight: pending.firstHeight, confirmedBy: confirmedBy}
	isSettled, _ := l.maybeSettleOrder(orderID, pending.decodePlan(), &waiting)
	if isSettled {
		l.unpinHeight(pending.firstHeight)
		l.deletePendingOrder(orderID, pending)
	}
	return isSettled
}

// loadPendingOrder returns nil, or a value that is valid until the next call or write of a pending order.
func (l *Ledger) loadPendingOrder(orderID *receipt.OrderID) *pendingOrder {
	value, found := l.pendingOrders.Get(orderID[:])
	if !found {
		return nil
	}
	l.pending.decode(value)
	return &l.pending
}

func (l *Ledger) getPendingConfirms(orderID *receipt.OrderID, pending *pendingOrder) label.Set {
	if pending.awaited.Len() == 1 {
		return label.Set{}
	}
	value, _ := l.pendingConfirms.Get(orderID[:])
	return decodeSet(value)
}

func (l *Ledger) deletePendingOrder(orderID *receipt.OrderID, pending *pendingOrder) {
	if pending.awaited.Len() > 1 {
		l.pendingConfirms.Delete(orderID[:])
	}
	l.pendingOrders.Delete(orderID[:])
}

// maybeDemotePendingOrder replaces a pending order by the records of a waiting one.
func (l *Ledger) maybeDemotePendingOrder(orderID receipt.OrderID) {
	pending := l.loadPendingOrder(&orderID)
	if pending == nil {
		return
	}
	plan, confirmedBy := pending.decodePlan(), l.getPendingConfirms(&orderID, pending)
	first := &plan.inputs[0]
	sources := label.NewSet(first.Source)
	waiting := waitingOrder{sources: sources, exported: sources, firstHeight: pending.firstHeight}
	for index := range plan.transits {
		waiting.addMissingIssuers(plan.transits[index].issuers.Intersect(pending.awaited).Subtract(confirmedBy))
	}
	for _, group := range plan.groups {
		if confirmedBy.Contains(group.issuer) {
			l.putEarlyConfirm(group.makeEarlyConfirmKey(&orderID), group.issuer)
		}
	}
	l.putHeldExport(&orderID, first.Source, first.SourceHeight, pending.export)
	l.putWaitingOrder(orderID, &waiting)
	l.deadlines.addTimer(orderID.Deadline(), timerWaitingOrder, orderID[:])
	l.deletePendingOrder(&orderID, pending)
}

// demotePendingOrders demotes the orders that arrived until receivedUntil or are near their deadlines.
// A scan of waitingOrders that must see every order calls it with the block's time first.
func (l *Ledger) demotePendingOrders(receivedUntil receipt.Timestamp) {
	l.pendingOrders.Scan(0, func(key, value []byte) bool {
		orderID := receipt.OrderID(key)
		if peekReceivedAt(value) <= receivedUntil || l.isNearDeadline(&orderID) {
			l.maybeDemotePendingOrder(orderID)
		}
		return true
	})
}

func (l *Ledger) schedulePendingSweep() {
	if !l.hasPendingSweep {
		l.hasPendingSweep = true
		l.settings.Put([]byte{settingPendingSweep}, []byte{1})
		l.deadlines.addTimer(l.block.Time.Add(pendingSweepInterval), timerPendingSweep, nil)
	}
}

func (l *Ledger) sweepPendingOrders() {
	l.hasPendingSweep = false
	l.settings.Delete([]byte{settingPendingSweep})
	l.demotePendingOrders(l.block.Time.Add(-maxPendingAge))
	if l.pendingOrders.Len() > 0 {
		l.schedulePendingSweep()
	}
}
