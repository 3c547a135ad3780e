package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// recordHeadSize fits a confirmed ACTIVE receipt with one issuer. The rest of a
// longer record is in a second table, so that the head never moves and a
// resumed scan visits every receipt that stays live.
const recordHeadSize = 88

const (
	flagOutgoing byte = 1 << iota
	flagUnconfirmed
	flagHasTail
)

// record is a live receipt.
type record struct {
	state receipt.State
	label label.Label
	// pendingIssuers have not confirmed transit, the digest that state was produced from.
	pendingIssuers label.Set
	transit        receipt.Digest
	// pinnedHeight is set while the receipt is unconfirmed. The statement that
	// produced transit arrived no earlier. An open export takes the pin over.
	pinnedHeight uint64

	isOutgoing bool
	outgoing   outgoingInput
}

// outgoingInput ties an OUTGOING receipt to its open order.
type outgoingInput struct {
	orderID     receipt.OrderID
	destination label.LedgerID
	position    receipt.Position
	// returnConfirmedBy holds the issuers whose Confirm arrived before the Return.
	returnConfirmedBy label.Set
}

func (r *record) isConfirmed() bool { return r.pendingIssuers.IsEmpty() }

func (r *record) isOutgoingUnder(orderID *receipt.OrderID) bool {
	return r.isOutgoing && r.outgoing.orderID == *orderID
}

// setPendingIssuers also clears the disputes of all other ledgers.
func (r *record) setPendingIssuers(issuers label.Set) {
	r.pendingIssuers = issuers
	r.label.DisputedBy = r.label.DisputedBy.Intersect(issuers)
}

// loadRecord reads the receipt id into destination and reports whether it is live.
func (l *Ledger) loadRecord(id receipt.ID, destination *record) bool {
	head, found := l.receipts.Get(id[:])
	if found {
		l.decodeRecord(id, head, destination)
	}
	return found
}

func (l *Ledger) decodeRecord(id receipt.ID, head []byte, destination *record) {
	reader := codec.NewReader(l.joinRecord(&id, head))
	destination.state.Decode(&reader)
	destination.decodeAfterState(&reader, head[0])
}

// joinRecord returns the whole encoding of a record, in l.recordBuffer.
func (l *Ledger) joinRecord(id *receipt.ID, head []byte) []byte {
	l.recordBuffer = append(append(l.recordBuffer[:0], id[:]...), head[1:]...)
	if head[0]&flagHasTail != 0 {
		tail, _ := l.receiptTails.Get(id[:])
		l.recordBuffer = append(l.recordBuffer, tail...)
	}
	return l.recordBuffer
}

func (r *record) decodeAfterState(reader *codec.Reader, flags byte) {
	r.label.Decode(reader)
	if r.pendingIssuers = (label.Set{}); flags&flagUnconfirmed != 0 {
		r.pendingIssuers.Decode(reader)
		reader.ReadInto(r.transit[:])
		r.pinnedHeight = reader.ReadUvarint()
	}
	if r.isOutgoing = flags&flagOutgoing != 0; r.isOutgoing {
		outgoing := &r.outgoing
		reader.ReadInto(outgoing.orderID[:])
		outgoing.destination = label.LedgerID(reader.ReadUint8())
		outgoing.position = receipt.Position{Item: int(reader.ReadUvarint()), Index: int(reader.ReadUvarint())}
		outgoing.returnConfirmedBy.Decode(reader)
	}
	checkStoredValue("receipt", reader.Err())
}

func (l *Ledger) storeRecord(source *record) {
	l.storeEncodedRecord(source.label.AppendTo(source.state.AppendTo(l.recordBuffer[:0])), source)
}

// storeEncodedRecord is storeRecord for a buffer that has the state and label of source.
func (l *Ledger) storeEncodedRecord(buffer []byte, source *record) {
	var head [recordHeadSize]byte
	if !source.isConfirmed() {
		head[0] |= flagUnconfirmed
		buffer = binary.AppendUvarint(append(source.pendingIssuers.AppendTo(buffer), source.transit[:]...), source.pinnedHeight)
	}
	if outgoing := &source.outgoing; source.isOutgoing {
		head[0] |= flagOutgoing
		buffer = append(append(buffer, outgoing.orderID[:]...), byte(outgoing.destination))
		buffer = codec.AppendCount(codec.AppendCount(buffer, outgoing.position.Item), outgoing.position.Index)
		buffer = outgoing.returnConfirmedBy.AppendTo(buffer)
	}
	l.recordBuffer = buffer
	key, body := buffer[:idSize], buffer[idSize:]
	if tail := body[copy(head[1:], body):]; len(tail) > 0 {
		head[0] |= flagHasTail
		l.receiptTails.Put(key, tail)
	} else {
		l.receiptTails.Delete(key)
	}
	l.receipts.Put(key, head[:])
}

const tombstoneSize = 10

// tombstone is what remains of a receipt ID that is no longer live here.
type tombstone struct {
	status  message.Status
	movedTo label.LedgerID
	version uint64
}

func (t tombstone) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(t.status), byte(t.movedTo)), t.version)
}

func decodeTombstone(value []byte) tombstone {
	return tombstone{message.Status(value[0]), label.LedgerID(value[1]), binary.BigEndian.Uint64(value[2:])}
}

func (l *Ledger) getTombstone(id receipt.ID) (tombstone, bool) {
	value, found := l.tombstones.Get(id[:])
	if !found {
		return tombstone{}, false
	}
	return decodeTombstone(value), true
}

// retireReceipt replaces any record of id by a tombstone.
func (l *Ledger) retireReceipt(id receipt.ID, retired tombstone) {
	l.receipts.Delete(id[:])
	l.receiptTails.Delete(id[:])
	l.tombstones.Put(id[:], retired.appendTo(make([]byte, 0, tombstoneSize)))
}

func (l *Ledger) hasAnyRecord(id receipt.ID) bool {
	return hasKey(l.receipts, id[:]) || hasKey(l.tombstones, id[:])
}

// fillView sets view to the answer to a read of source, sharing its slices.
func (l *Ledger) fillView(view *message.ReceiptView, source *record) {
	view.Status, view.State, view.Label, view.Confirmed = message.StatusActive, source.state, source.label, source.isConfirmed()
	view.TaintedBy, view.MovedTo, view.OrderID = label.Set{}, 0, receipt.OrderID{}
	if !l.faulty.IsEmpty() {
		view.TaintedBy = source.label.Ledgers().Intersect(l.faulty)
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
