package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// readReceipt returns the answer to a read of id, which may be a slot key. It shares no memory with the ledger.
func (l *Ledger) readReceipt(id receipt.ID) message.ReceiptView {
	var view message.ReceiptView
	l.loadView(id, new(record), &view)
	return view
}

// handleRead omits the IDs of open orders, because any client may submit the request.
func (l *Ledger) handleRead(id receipt.OrderID, receiptIDs []receipt.ID) {
	views := l.readReceipts(receiptIDs)
	if l.rulesVersion >= rulesVersion2 {
		for index := range views {
			views[index].OrderID = receipt.OrderID{}
		}
	}
	l.completeRequest(&message.Event{Kind: message.EventReadResult, ID: id, Receipts: views})
}

func (l *Ledger) loadView(id receipt.ID, buffer *record, view *message.ReceiptView) {
	l.refreshCache()
	key, slot := l.resolveID(id)
	view.Slot = slot
	if l.loadRecord(key, buffer) {
		l.fillView(view, buffer)
		return
	}
	stored := l.getTombstone(key)
	view.Status, view.State.ID, view.State.Version, view.MovedTo = stored.status, id, stored.version, stored.movedTo
	if slot != receipt.NoSlot {
		view.State.ID, view.Variant = l.findReceiptID(key), stored.variant
	}
}

// fillView sets view to the answer to a read of source, sharing its slices.
func (l *Ledger) fillView(view *message.ReceiptView, source *record) {
	view.Status, view.State, view.Label, view.Confirmed = message.StatusActive, source.state, source.label, source.isConfirmed()
	view.TaintedBy, view.MovedTo, view.OrderID = label.Set{}, 0, receipt.OrderID{}
	if !l.faulty.IsEmpty() {
		view.TaintedBy = source.label.Ledgers().Intersect(l.faulty)
	}
	if !l.disputed.IsEmpty() {
		view.Label.DisputedBy = view.Label.DisputedBy.Union(source.label.Ledgers().Intersect(l.disputed))
	}
	if source.isOutgoing {
		view.Status, view.MovedTo, view.OrderID = message.StatusOutgoing, source.outgoing.destination, source.outgoing.orderID
	}
}

// appendView appends the view of source to l.views.
func (l *Ledger) appendView(source *record) {
	l.views = extendSlice(l.views)
	l.fillView(&l.views[len(l.views)-1], source)
}

func (l *Ledger) readReceipts(ids []receipt.ID) []message.ReceiptView {
	views := make([]message.ReceiptView, len(ids))
	for index, id := range ids {
		views[index] = l.readReceipt(id)
	}
	return views
}

// isRegistered reports whether digest is unconsumed in this issuer's registry.
func (l *Ledger) isRegistered(digest receipt.Digest) bool { return hasKey(l.registry, digest[:]) }
