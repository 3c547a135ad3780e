package ledger

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ReadReceipt returns the answer to a read of id, which may be a slot key. It shares no memory with the ledger.
func (l *Ledger) ReadReceipt(id receipt.ID) message.ReceiptView {
	var view message.ReceiptView
	l.loadView(id, new(record), &view)
	return view
}

// AppendReceiptView appends the encoding of ReadReceipt(id) without allocating. It omits the ID of an open
// order unless showsOrderID is set, because that ID gives access to the order's reference and its other receipts.
func (l *Ledger) AppendReceiptView(buffer []byte, id receipt.ID, showsOrderID bool) []byte {
	var view message.ReceiptView
	l.loadView(id, &l.record, &view)
	if !showsOrderID {
		view.OrderID = receipt.OrderID{}
	}
	return view.AppendTo(buffer)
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
		views[index] = l.ReadReceipt(id)
	}
	return views
}

// ScanReceipts visits the ACTIVE and OUTGOING receipts from cursor (0 at first)
// until visit returns false, and returns the cursor after the last one visited.
// A receipt that stays live during a resumed scan is visited exactly once. The
// view is valid only during the call.
func (l *Ledger) ScanReceipts(cursor uint64, visit func(*message.ReceiptView) bool) (next uint64, done bool) {
	l.refreshCache()
	var buffer record
	var view message.ReceiptView
	return l.receipts.Scan(cursor, func(key, head []byte) bool {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		l.fillView(&view, &buffer)
		return visit(&view)
	})
}

// ScanReceiptRange visits the live receipts in the table slots from start up to end,
// and reports whether no slot follows. The view is valid only during the call.
func (l *Ledger) ScanReceiptRange(start, end uint64, visit func(*message.ReceiptView)) (isLastRange bool) {
	l.refreshCache()
	var buffer record
	var view message.ReceiptView
	return l.receipts.ScanRange(start, end, func(key, head []byte) {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		l.fillView(&view, &buffer)
		view.Slot = l.findSlot(&buffer)
		visit(&view)
	})
}

// AppendOwnedIDs appends the keys of owner's live receipts in the table slots from
// start up to end, and reports whether no slot follows.
// readCount is the number of records that it read.
func (l *Ledger) AppendOwnedIDs(ids []byte, owner receipt.PublicKey, start, end uint64) (_ []byte, isLastRange bool, readCount int) {
	var buffer record
	// The owner may be in the tail, but storeRecord always writes the head too.
	summarize := func(key, head []byte) uint16 {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		return binary.BigEndian.Uint16(buffer.state.Owner[:])
	}
	isLastRange, readCount = l.receipts.ScanMatching(start, end, binary.BigEndian.Uint16(owner[:]), summarize, func(key, head []byte) {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		if buffer.state.Owner == owner {
			ids = append(ids, key...)
		}
	})
	return ids, isLastRange, readCount
}

// IsRegistered reports whether digest is unconsumed in this issuer's registry.
func (l *Ledger) IsRegistered(digest receipt.Digest) bool { return hasKey(l.registry, digest[:]) }

// ListIssuerTotals returns what this ledger has issued and redeemed, sorted by kind.
func (l *Ledger) ListIssuerTotals() []IssuerTotal {
	var totals []IssuerTotal
	l.totals.Scan(0, func(_, value []byte) bool {
		totals = append(totals, decodeIssuerTotal(value))
		return true
	})
	slices.SortFunc(totals, func(a, b IssuerTotal) int { return strings.Compare(a.Kind, b.Kind) })
	return totals
}

// RecordCounts holds the sizes of the ledger's tables.
type RecordCounts struct {
	// RegisteredDigests counts a prepared Settle as one digest.
	Receipts, Tombstones, RegisteredDigests int
	OpenExports, WaitingOrders              int
	Decisions, EarlyConfirms                int
	ParkedSteps, RelayedSteps               int
}

// CountRecords returns the sizes of the ledger's tables in constant time.
func (l *Ledger) CountRecords() RecordCounts {
	return RecordCounts{
		Receipts: l.receipts.Len(), Tombstones: l.tombstones.Len(), RegisteredDigests: l.registry.Len() + l.preparedSettles.Len(),
		OpenExports: l.openExports.Len(), WaitingOrders: l.waitingOrders.Len() + l.pendingOrders.Len(),
		Decisions: l.requestDecisions.countDecisions() + l.orderDecisions.countDecisions(), EarlyConfirms: l.earlyConfirms.Len(),
		ParkedSteps: l.parkedSteps.Len(), RelayedSteps: l.relayedSteps.Len() + l.relayedStepAuthors.Len(),
	}
}
