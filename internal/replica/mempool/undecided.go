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
	// isChecking is set while the tables are read for some of orders. isCheckDue asks for another read.
	isChecking, isCheckDue bool
}

// listCommittedOrders returns the orders of this replica's clients that MarkCommitted has marked.
func (p *Pool) listCommittedOrders() (orders []*pooledRequest) {
	for _, request := range p.queue {
		if request.isCommitted && request.isOwn() && request.Request().Kind == message.RequestOrder {
			orders = append(orders, request)
		}
	}
	return orders
}

// keepUndecidedOrders takes orders of the block that has just committed.
func (p *Pool) keepUndecidedOrders(orders []*pooledRequest) {
	if len(orders) == 0 {
		return
	}
	undecided, committedHeight := &p.undecided, p.config.Engine.CommittedHeight()
	var kept []*pooledRequest
	p.loop.ReadTables(func() {
		for chunk := range slices.Chunk(orders, prefetchDistance) {
			for _, order := range chunk {
				p.config.Ledger.PrefetchDecision(&order.ID)
			}
			for _, order := range chunk {
				if height := p.config.Ledger.FindRequestHeight(order.ID); height == 0 || height > committedHeight {
					kept = append(kept, order)
				}
			}
		}
	}, func() {
		for _, order := range kept {
			if !undecided.ids[order.ID] {
				order.session.ChargeMemory(measureRequest(order.Encoded))
				undecided.ids[order.ID] = true
				undecided.orders = append(undecided.orders, undecidedOrder{id: order.ID, encoded: order.Encoded, session: order.session, addedAt: p.loop.Now()})
			}
		}
		if len(kept) > 0 {
			p.retryUndecidedOrders()
		}
	})
}

// retryUndecidedOrders returns the orders that a block would now decide to the arrivals. It drops those that have expired.
func (p *Pool) retryUndecidedOrders() {
	undecided := &p.undecided
	undecided.isCheckDue = undecided.isChecking
	if undecided.isChecking || len(undecided.orders) == 0 {
		return
	}
	// Until the read has ended, orders are only appended.
	orders, now, blockTime := undecided.orders, p.loop.Now(), p.config.Engine.NextBlockTime()
	isConfirmed := make([]bool, len(orders))
	undecided.isChecking = true
	p.loop.ReadTables(func() {
		for index := range orders {
			isConfirmed[index] = now >= orders[index].checkAt && !p.config.Ledger.HasUnconfirmedInput(orders[index].encoded)
		}
	}, func() {
		undecided.isChecking = false
		p.releaseUndecidedOrders(isConfirmed, now, blockTime)
		if undecided.isCheckDue {
			p.retryUndecidedOrders()
		}
	})
}

// releaseUndecidedOrders takes the result of a check at checkedAt for each of the first orders.
func (p *Pool) releaseUndecidedOrders(isConfirmed []bool, checkedAt clock.Instant, blockTime receipt.Timestamp) {
	undecided := &p.undecided
	for index := range isConfirmed {
		order := &undecided.orders[index]
		switch age := checkedAt.Sub(order.addedAt); {
		case checkedAt < order.checkAt:
		case order.id.Deadline() < blockTime:
			order.session.ChargeMemory(-measureRequest(order.encoded))
			delete(undecided.ids, order.id)
		case isConfirmed[index]:
			p.arrivals = append(p.arrivals, arrival{Reply: session.Reply{Session: order.session}, encoded: order.encoded, arrivedAt: p.loop.Now(), isReverified: true})
			delete(undecided.ids, order.id)
		case age > eagerCheckDuration:
			order.checkAt = checkedAt.Add(age / agePerCheckDelay)
		}
	}
	if len(undecided.ids) < len(undecided.orders) {
		undecided.orders = slices.DeleteFunc(undecided.orders, func(order undecidedOrder) bool { return !undecided.ids[order.id] })
	}
}
