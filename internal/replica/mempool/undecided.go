package mempool

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A source leaves an order undecided while an input is unconfirmed. The replica that has the order's client keeps it
// outside the queue, where it causes no block and no censorship timeout, until a block has confirmed the inputs.

// An undecided order is checked after each block for eagerCheckDuration. It is then
// checked agePerCheckDelay times per doubling of its age, because an issuer that is down leaves many.
const (
	eagerCheckDuration = time.Second
	agePerCheckDelay   = 8
)

type undecidedOrder struct {
	id               receipt.OrderID
	encoded          []byte
	session          *session.Session
	addedAt, checkAt clock.Instant
}

type undecidedOrders struct {
	orders []undecidedOrder
	ids    map[receipt.OrderID]bool
}

// keepUndecidedOrders takes the marked requests of a block that has just committed.
func (p *Pool) keepUndecidedOrders() {
	undecided := &p.undecided
	for _, request := range p.queue {
		isCandidate := request.isCommitted && request.isOwn() && message.RequestKind(request.Encoded[0]) == message.RequestOrder
		if isCandidate && p.config.Ledger.FindRequestHeight(request.ID) == 0 && !undecided.ids[request.ID] {
			request.session.ChargeMemory(measureRequest(request.Encoded))
			undecided.ids[request.ID] = true
			undecided.orders = append(undecided.orders, undecidedOrder{id: request.ID, encoded: request.Encoded, session: request.session, addedAt: p.loop.Now()})
		}
	}
}

// retryUndecidedOrders returns the orders that a block would now decide to the arrivals. It drops those that have expired.
func (p *Pool) retryUndecidedOrders() {
	undecided, now, blockTime := &p.undecided, p.loop.Now(), p.config.Engine.NextBlockTime()
	for index := range undecided.orders {
		order := &undecided.orders[index]
		switch age := now.Sub(order.addedAt); {
		case now < order.checkAt:
		case order.id.Deadline() < blockTime:
			order.session.ChargeMemory(-measureRequest(order.encoded))
			delete(undecided.ids, order.id)
		case !p.config.Ledger.HasUnconfirmedInput(order.encoded):
			p.arrivals = append(p.arrivals, arrival{Reply: session.Reply{Session: order.session}, encoded: order.encoded, arrivedAt: now, isReverified: true})
			delete(undecided.ids, order.id)
		case age > eagerCheckDuration:
			order.checkAt = now.Add(age / agePerCheckDelay)
		}
	}
	if len(undecided.ids) < len(undecided.orders) {
		undecided.orders = slices.DeleteFunc(undecided.orders, func(order undecidedOrder) bool { return !undecided.ids[order.id] })
	}
}
