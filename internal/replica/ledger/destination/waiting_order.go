package destination

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// waitingOrder is an undecided order. Until its first Export it has only id and reservedBy.
type waitingOrder struct {
	id receipt.OrderID
	// firstInput and firstSource are those of the first Export. They serve only to prefetch.
	firstInput  receipt.ID
	firstSource label.LedgerID
	isFast      bool
	// firstHeight is the block that received the first Export. It is pinned while the record is stored.
	firstHeight uint64

	// sources may lack some until the source of the first input has exported.
	sources, exportedBy label.Set
	// requiredIssuers must all be in reservedBy before the order settles. A fast order may wait for
	// optionalIssuers too, but is not refused for their sake.
	requiredIssuers, optionalIssuers, reservedBy label.Set

	// isStored and isPinned describe the record in the table.
	isStored, isPinned bool
}

func (w *waitingOrder) hasExport() bool { return !w.exportedBy.IsEmpty() }

func (w *waitingOrder) listMissingIssuers() label.Set {
	return w.requiredIssuers.Union(w.optionalIssuers).Subtract(w.reservedBy)
}

// maySettle is a cheap test. What a fast order waits for depends on the state, so only the settlement can tell.
func (w *waitingOrder) maySettle() bool {
	return w.hasExport() && w.exportedBy == w.sources && (w.isFast || w.requiredIssuers.IsSubsetOf(w.reservedBy))
}

func (w *waitingOrder) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(append(append(buffer, w.firstInput[:]...), byte(w.firstSource)), w.isFast)
	buffer = w.exportedBy.AppendTo(w.sources.AppendTo(binary.AppendUvarint(buffer, w.firstHeight)))
	return w.reservedBy.AppendTo(w.optionalIssuers.AppendTo(w.requiredIssuers.AppendTo(buffer)))
}

func (w *waitingOrder) decode(value []byte) {
	reader := codec.NewReader(value)
	reader.ReadInto(w.firstInput[:])
	w.firstSource, w.isFast, w.firstHeight = label.LedgerID(reader.ReadUint8()), reader.ReadBool(), reader.ReadUvarint()
	for _, set := range [...]*label.Set{&w.sources, &w.exportedBy, &w.requiredIssuers, &w.optionalIssuers, &w.reservedBy} {
		reader.Advance(set.DecodeAt(reader.Position()))
	}
	state.CheckStoredValue("waiting order", reader.Finish())
	w.isStored, w.isPinned = true, w.hasExport()
}

// loadOrder fills order, which must be the zero value.
func (r *Rules) loadOrder(orderID *receipt.OrderID, order *waitingOrder) {
	order.id = *orderID
	if value, found := r.waiting.Get(orderID[:]); found {
		order.decode(value)
	}
}

func (r *Rules) storeOrder(order *waitingOrder) {
	gainsExport := order.hasExport() && !order.isPinned
	if gainsExport {
		r.PinHeight(order.firstHeight)
	}
	if gainsExport || !order.isStored {
		r.scheduleOrderCheck(order, 0)
	}
	r.valueBuffer = order.appendTo(r.valueBuffer[:0])
	r.waiting.Put(order.id[:], r.valueBuffer)
	order.isStored, order.isPinned = true, order.hasExport()
}

func (r *Rules) deleteOrder(order *waitingOrder) {
	if order.isPinned {
		r.UnpinHeight(order.firstHeight)
	}
	if order.isStored {
		r.waiting.Delete(order.id[:])
	}
}

// PrefetchOrder speeds up the handling of a message about orderID.
func (r *Rules) PrefetchOrder(orderID *receipt.OrderID) {
	r.waiting.Prefetch(orderID[:])
	r.OrderDecisions.PrefetchDecision(orderID)
}

// PrefetchSettlement speeds up the settlement of a waiting order. It follows PrefetchOrder.
func (r *Rules) PrefetchSettlement(orderID *receipt.OrderID) {
	if value, found := r.waiting.Get(orderID[:]); found {
		r.PrefetchArrival((*receipt.ID)(value))
		r.held.PrefetchStatement(orderID, label.LedgerID(value[state.IDSize]))
	}
}

// WaitingOrder is an order that this destination has not decided. If both sets
// are empty, it waits for another order under which one of its IDs is OUTGOING.
type WaitingOrder struct {
	OrderID receipt.OrderID `json:"order_id"`
	// MissingSources have not exported.
	MissingSources label.Set `json:"missing_sources"`
	// MissingIssuers have not confirmed, although each source has exported.
	MissingIssuers label.Set `json:"missing_issuers"`
}

// ScanWaitingOrders visits the undecided orders that have an Export and are in memory, in the manner of state.View.ScanReceipts.
func (o *Orders) ScanWaitingOrders(cursor uint64, visit func(WaitingOrder) bool) (next uint64, done bool) {
	return o.waiting.Scan(cursor, func(key, value []byte) bool {
		var order waitingOrder
		order.decode(value)
		described := WaitingOrder{OrderID: receipt.OrderID(key), MissingSources: order.sources.Subtract(order.exportedBy)}
		if described.MissingSources.IsEmpty() { // An issuer cannot confirm before it has every Export.
			described.MissingIssuers = order.listMissingIssuers()
		}
		return !order.hasExport() || visit(described)
	})
}

// CountWaitingOrders includes the orders of which only a ConfirmExport has arrived.
func (o *Orders) CountWaitingOrders() int { return o.waiting.Len() }
