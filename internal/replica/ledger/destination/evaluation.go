package destination

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// firstCheckDelay outlasts nearly every order, so few timers stay in the state for longer. Each later delay doubles.
	firstCheckDelay = time.Second
	// maxFastCheckDelay bounds how long a fast order waits for an optional issuer that has become unresponsive.
	maxFastCheckDelay = 5 * time.Second
	maxCheckCount     = 16
)

// evaluateOrder settles, refuses or stores an order that has an Export. arrived is nil, or one that is not yet held.
func (r *Rules) evaluateOrder(order *waitingOrder, arrived *block.Message) {
	var cause block.Refusal
	if arrived != nil {
		cause.Reason = r.checkExport(arrived)
	}
	if !cause.IsSet() {
		cause = r.checkParticipants(order)
	}
	switch {
	case cause.IsSet() || !order.maySettle():
	// A later request of the block may spend the output of a same-ledger order.
	case r.IsOverBudget() && (arrived == nil || arrived.Author != r.ID):
		r.DeferWork(state.TimerReadyOrder, order.id[:])
	default:
		var isSettled bool
		isSettled, cause.Reason = r.maybeSettleOrder(order, arrived)
		if isSettled {
			return
		}
	}
	if !cause.IsSet() {
		// The ConfirmExport of an issuer that has exported follows on the same channel.
		cause = r.CheckAwaitedIssuers(order.requiredIssuers.Subtract(order.reservedBy).Subtract(order.exportedBy))
	}
	if arrived != nil {
		r.holdExport(arrived)
	}
	if cause.IsSet() {
		r.refuseOrder(order, cause)
	} else {
		r.storeOrder(order)
	}
}

// checkParticipants returns the refusal that needs no Export to be decoded.
func (r *Rules) checkParticipants(order *waitingOrder) block.Refusal {
	switch {
	case r.Block.Time > order.id.Deadline():
		return block.Refusal{Reason: message.ReasonExpired}
	case r.IsSelfRetired():
		return block.Refusal{Reason: message.ReasonDestinationFaulty}
	case order.sources.Intersects(r.Retired):
		return block.Refusal{Reason: message.ReasonSourceFaulty}
	case order.sources.Subtract(order.exportedBy).Intersects(r.Block.Unresponsive):
		return block.Refusal{Reason: message.ReasonSourceUnresponsive}
	case order.isFast:
		return block.Refusal{}
	}
	return r.CheckAwaitedIssuers(order.requiredIssuers.Intersect(r.Retired))
}

// refuseOrder returns every held Export. A later one is returned when it arrives.
func (r *Rules) refuseOrder(order *waitingOrder, cause block.Refusal) {
	r.RequireSerialPhase() // The order may depend on an input that it has overtaken.
	r.decideOrder(&order.id, state.Decision{State: state.DecisionRefused, Reason: cause.Reason}, order.exportedBy)
	r.EmitEvent(cause.MakeEvent(message.EventRefused, &order.id))
	r.deleteOrder(order)
	for source := range order.exportedBy.All() {
		r.returnHeldExport(heldReturn{orderID: order.id, source: source, reason: cause.Reason})
	}
}

// EvaluateOrder decides orderID if it is still waiting and can be decided.
func (r *Rules) EvaluateOrder(orderID *receipt.OrderID) {
	var order waitingOrder
	r.ChargeWork(block.RecordWorkBytes)
	r.loadOrder(orderID, &order)
	if order.hasExport() {
		r.evaluateOrder(&order, nil)
	}
}

func (r *Rules) scheduleOrderCheck(order *waitingOrder, checkCount byte) {
	delay := firstCheckDelay << checkCount
	if order.isFast {
		delay = min(delay, maxFastCheckDelay)
	}
	argument := append(append(make([]byte, 0, state.OrderIDSize+1), order.id[:]...), checkCount)
	r.Deadlines.AddTimer(min(r.Block.Time.Add(delay), order.id.Deadline()), state.TimerOrderCheck, argument)
}

// CheckOrder handles a state.TimerOrderCheck. It notices the deadline, and participants that have become unresponsive.
func (r *Rules) CheckOrder(argument []byte) {
	orderID := (*receipt.OrderID)(argument)
	if !state.HasKey(r.waiting, orderID[:]) {
		return
	}
	r.EvaluateOrder(orderID)
	var order waitingOrder
	r.loadOrder(orderID, &order)
	switch {
	case !order.isStored:
	case r.Block.Time > orderID.Deadline():
		r.deleteOrder(&order) // Without an Export, nothing shows that this ledger is the destination.
	default:
		r.scheduleOrderCheck(&order, min(argument[state.OrderIDSize]+1, maxCheckCount))
	}
}

// QueueWaitingOrders makes as many orders ready as one budget covers, after a change of the policy or a
// retirement. Another ledger controls their number, so any others wait for their next check.
func (r *Rules) QueueWaitingOrders() {
	remainingCount := r.PhaseWorkBytes / block.RecordWorkBytes
	state.ScanAll(r.waiting, func(key, _ []byte) bool {
		r.readyOrders = append(r.readyOrders, receipt.OrderID(key))
		remainingCount--
		return remainingCount > 0
	})
}

// UnblockOrders makes the orders ready that wait for the outcome of this ledger's export of orderID.
func (r *Rules) UnblockOrders(orderID *receipt.OrderID) {
	r.valueBuffer = r.blocked.TakeValues(r.valueBuffer[:0], *orderID)
	for blocked := range slices.Chunk(r.valueBuffer, state.OrderIDSize) {
		r.readyOrders = append(r.readyOrders, receipt.OrderID(blocked))
	}
}

// EvaluateReadyOrder evaluates one ready order, and reports whether there was one.
func (r *Rules) EvaluateReadyOrder() bool {
	if len(r.readyOrders) == 0 {
		return false
	}
	orderID := r.readyOrders[0]
	r.readyOrders = r.readyOrders[1:]
	r.EvaluateOrder(&orderID)
	return true
}
