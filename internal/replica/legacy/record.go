package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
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
	flagHasOwnSlot
	// flagSecondary also means that the record starts with its ID, which is not its key.
	flagSecondary
	// flagInOpenExport means that the head holds only an order ID, and the record's offset and end in that
	// order's open export. An OUTGOING record never fits its head, and this saves it a tail.
	flagInOpenExport
)

// record is a live receipt.
type record struct {
	state receipt.State
	// encodedState is the encoding of state. Its spare capacity is the buffer for the whole record.
	encodedState []byte
	label        label.Label
	// pendingIssuers have not confirmed transit, the digest that state was produced from.
	pendingIssuers label.Set
	transit        receipt.Digest
	// pinnedHeight is set while the receipt is unconfirmed. The statement that
	// produced transit arrived no earlier. An open export takes the pin over.
	pinnedHeight uint64

	// isSecondary means that another variant of the ID was here first.
	isSecondary bool
	// hasOwnSlot can be set from rulesVersion2 on: the record's tombstone need not cover other variants.
	hasOwnSlot bool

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

func (r *record) setState(state *receipt.State) {
	r.encodedState = state.AppendTo(r.encodedState[:0])
	r.state = *state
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

// loadRecord reads the record under key into destination and reports whether it is live.
// findRecord also covers the secondary records of an ID.
func (l *Ledger) loadRecord(key receipt.ID, destination *record) bool {
	head, found := l.receipts.Get(key[:])
	if found {
		l.decodeRecord(key, head, destination)
	}
	return found
}

func (l *Ledger) decodeRecord(key receipt.ID, head []byte, destination *record) {
	destination.isSecondary, destination.hasOwnSlot = head[0]&flagSecondary != 0, head[0]&flagHasOwnSlot != 0
	encoded := destination.encodedState[:0]
	if !destination.isSecondary {
		encoded = append(encoded, key[:]...)
	}
	if head[0]&flagInOpenExport != 0 {
		encoded = append(encoded, l.getExportedRecord(head[1:])...)
	} else {
		encoded = append(encoded, head[1:]...)
	}
	if head[0]&flagHasTail != 0 {
		tail, _ := l.receiptTails.Get(key[:])
		encoded = append(encoded, tail...)
	}
	reader := codec.NewReader(encoded)
	reader.Advance(destination.state.DecodeAt(reader.Position()))
	destination.encodedState = encoded[:reader.Offset()]
	destination.decodeAfterState(&reader, head[0])
}

func (r *record) decodeAfterState(reader *codec.Reader, flags byte) {
	reader.Advance(r.label.DecodeAt(reader.Position()))
	r.pendingIssuers = (label.Set{})
	if flags&flagUnconfirmed != 0 {
		reader.Advance(r.pendingIssuers.DecodeAt(reader.Position()))
		reader.ReadInto(r.transit[:])
		r.pinnedHeight = reader.ReadUvarint()
	}
	r.isOutgoing = flags&flagOutgoing != 0
	if r.isOutgoing {
		outgoing := &r.outgoing
		reader.ReadInto(outgoing.orderID[:])
		outgoing.destination = label.LedgerID(reader.ReadUint8())
		outgoing.position = receipt.Position{Item: int(reader.ReadUvarint()), Index: int(reader.ReadUvarint())}
		reader.Advance(outgoing.returnConfirmedBy.DecodeAt(reader.Position()))
	}
	checkStoredValue("receipt", reader.Err())
}

// encodedRecord aliases the buffer of its record, and is valid until that changes.
type encodedRecord struct {
	flags     byte
	key, body []byte
	// stateAndLabel is the part that an event repeats.
	stateAndLabel []byte
}

func (r *record) encodeInto(encoded *encodedRecord) {
	buffer, flags := r.label.AppendTo(r.encodedState), byte(0)
	encoded.stateAndLabel = buffer
	if r.hasOwnSlot {
		flags |= flagHasOwnSlot
	}
	if !r.isConfirmed() {
		flags |= flagUnconfirmed
		buffer = binary.AppendUvarint(append(r.pendingIssuers.AppendTo(buffer), r.transit[:]...), r.pinnedHeight)
	}
	if outgoing := &r.outgoing; r.isOutgoing {
		flags |= flagOutgoing
		buffer = append(append(buffer, outgoing.orderID[:]...), byte(outgoing.destination))
		buffer = codec.AppendCount(codec.AppendCount(buffer, outgoing.position.Item), outgoing.position.Index)
		buffer = outgoing.returnConfirmedBy.AppendTo(buffer)
	}
	r.encodedState = buffer[:len(r.encodedState)]
	encoded.flags, encoded.key, encoded.body = flags, buffer[:idSize], buffer[idSize:]
	if r.isSecondary {
		encoded.flags, encoded.key, encoded.body = flags|flagSecondary, new(r.computeKey())[:], buffer
	}
}

// storeRecord returns a part of the encoding, which is valid until source changes.
func (l *Ledger) storeRecord(source *record) (stateAndLabel []byte) {
	var encoded encodedRecord
	source.encodeInto(&encoded)
	l.putRecord(encoded.key, encoded.flags, encoded.body)
	return encoded.stateAndLabel
}

func (l *Ledger) putRecord(key []byte, flags byte, body []byte) {
	head := [recordHeadSize]byte{flags}
	tail := body[copy(head[1:], body):]
	if len(tail) > 0 {
		head[0] |= flagHasTail
		l.receiptTails.Put(key, tail)
	} else {
		l.receiptTails.Delete(key)
	}
	l.receipts.Put(key, head[:])
}
