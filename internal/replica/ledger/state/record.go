package state

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	flagOutgoing byte = 1 << iota
	flagUnconfirmed
	_ // flagHasTail
	flagHasOwnSlot
	// flagSecondary also means that the record starts with its ID, which is not its key.
	flagSecondary
	// flagInOpenExport means that the head holds only an order ID, and the record's offset and end in that
	// order's open export. An OUTGOING record never fits its head, and this saves it a tail.
	flagInOpenExport
)

// Record is a live receipt.
type Record struct {
	State receipt.State
	// EncodedState is the encoding of State. Its spare capacity is the buffer for the whole record.
	EncodedState []byte
	Label        label.Label
	// PendingIssuers have not confirmed Transit, the digest that State was produced from.
	PendingIssuers label.Set
	Transit        receipt.Digest
	// PinnedHeight is set while the receipt is unconfirmed. The statement that
	// produced Transit arrived no earlier. An open export takes the pin over.
	PinnedHeight uint64
	// IsSecondary means that another variant of the ID was here first.
	IsSecondary bool
	// HasOwnSlot means that the record's tombstone need not cover other variants.
	HasOwnSlot bool
	IsOutgoing bool
	Outgoing   OutgoingInput
}

// OutgoingInput ties an OUTGOING receipt to its open order.
type OutgoingInput struct {
	OrderID     receipt.OrderID
	Destination label.LedgerID
	Position    receipt.Position
}

// SetState sets State, which then shares the memory of value, and EncodedState.
func (r *Record) SetState(value *receipt.State) {
	r.EncodedState, r.State = value.AppendTo(r.EncodedState[:0]), *value
}

// IsConfirmed reports whether no issuer is pending.
func (r *Record) IsConfirmed() bool { return r.PendingIssuers.IsEmpty() }

// IsOutgoingUnder reports whether r is an input of the open order orderID.
func (r *Record) IsOutgoingUnder(orderID *receipt.OrderID) bool {
	return r.IsOutgoing && r.Outgoing.OrderID == *orderID
}

// SetPendingIssuers also clears the disputes of all other ledgers.
func (r *Record) SetPendingIssuers(issuers label.Set) {
	r.PendingIssuers, r.Label.DisputedBy = issuers, r.Label.DisputedBy.Intersect(issuers)
}

// LoadRecord reads the record under key into destination and reports whether it is live.
// FindRecord also covers the secondary records of an ID.
func (s *State) LoadRecord(key receipt.ID, destination *Record) bool {
	head, found := s.Receipts.Heads.Get(key[:])
	if found {
		s.DecodeRecord(key[:], head, destination)
	}
	return found
}

// DecodeRecord is LoadRecord for a caller that has the record's head.
func (s *State) DecodeRecord(key, head []byte, destination *Record) {
	destination.IsSecondary, destination.HasOwnSlot = head[0]&flagSecondary != 0, head[0]&flagHasOwnSlot != 0
	encoded := destination.EncodedState[:0]
	if !destination.IsSecondary {
		encoded = append(encoded, key...)
	}
	if head[0]&flagInOpenExport != 0 {
		encoded = append(encoded, s.getExportedRecord(head[1:])...)
	} else {
		encoded = s.Receipts.AppendBody(encoded, key, head)
	}
	reader := codec.NewReader(encoded)
	reader.Advance(destination.State.DecodeAt(reader.Position()))
	destination.EncodedState = encoded[:reader.Offset()]
	destination.decodeAfterState(&reader, head[0])
}

func (r *Record) decodeAfterState(reader *codec.Reader, flags byte) {
	reader.Advance(r.Label.DecodeAt(reader.Position()))
	r.PendingIssuers = (label.Set{})
	if flags&flagUnconfirmed != 0 {
		reader.Advance(r.PendingIssuers.DecodeAt(reader.Position()))
		reader.ReadInto(r.Transit[:])
		r.PinnedHeight = reader.ReadUvarint()
	}
	r.IsOutgoing = flags&flagOutgoing != 0
	if r.IsOutgoing {
		reader.ReadInto(r.Outgoing.OrderID[:])
		r.Outgoing.Destination, r.Outgoing.Position = label.LedgerID(reader.ReadUint8()), ReadPosition(reader)
	}
	CheckStoredValue("receipt", reader.Err())
}

// encodedRecord aliases the buffer of its record, and is valid until that changes.
type encodedRecord struct {
	flags     byte
	key, body []byte
	// stateAndLabel is the part that an event repeats.
	stateAndLabel []byte
}

func (r *Record) encodeInto(encoded *encodedRecord) {
	buffer, flags := r.Label.AppendTo(r.EncodedState), byte(0)
	encoded.stateAndLabel = buffer
	if r.HasOwnSlot {
		flags |= flagHasOwnSlot
	}
	if !r.IsConfirmed() {
		flags |= flagUnconfirmed
		buffer = binary.AppendUvarint(append(r.PendingIssuers.AppendTo(buffer), r.Transit[:]...), r.PinnedHeight)
	}
	if outgoing := &r.Outgoing; r.IsOutgoing {
		flags |= flagOutgoing
		buffer = AppendPosition(append(append(buffer, outgoing.OrderID[:]...), byte(outgoing.Destination)), outgoing.Position)
	}
	r.EncodedState = buffer[:len(r.EncodedState)]
	encoded.flags, encoded.key, encoded.body = flags, buffer[:IDSize], buffer[IDSize:]
	if r.IsSecondary {
		encoded.flags, encoded.key, encoded.body = flags|flagSecondary, new(r.ComputeKey())[:], buffer
	}
}

// StoreRecord returns a part of the encoding, which is valid until source changes.
func (s *State) StoreRecord(source *Record) (stateAndLabel []byte) {
	var encoded encodedRecord
	source.encodeInto(&encoded)
	s.Receipts.PutRecord(encoded.key, encoded.flags, encoded.body)
	return encoded.stateAndLabel
}

// AppendExportedRecord appends an OUTGOING record to the value that the caller stores in OpenExports, and makes its head refer to it.
func (s *State) AppendExportedRecord(export []byte, source *Record) []byte {
	var encoded encodedRecord
	source.encodeInto(&encoded)
	reference := binary.BigEndian.AppendUint32(append(make([]byte, 0, recordHeadSize), source.Outgoing.OrderID[:]...), uint32(len(export)))
	export = append(export, encoded.body...)
	s.Receipts.PutRecord(encoded.key, encoded.flags|flagInOpenExport, binary.BigEndian.AppendUint32(reference, uint32(len(export))))
	return export
}

func (s *State) getExportedRecord(reference []byte) []byte {
	export, _ := s.OpenExports.Get(reference[:OrderIDSize])
	reader := codec.NewReader(reference[OrderIDSize:])
	start, end := reader.ReadUint32(), reader.ReadUint32()
	return export[start:end]
}

// IsOutgoingUnder reports whether the record under key is an input of the open order orderID. It may overwrite buffer.
func (s *State) IsOutgoingUnder(key receipt.ID, orderID *receipt.OrderID, buffer *Record) bool {
	if head, found := s.Receipts.Heads.Get(key[:]); found && head[0]&flagInOpenExport != 0 {
		return receipt.OrderID(head[1:]) == *orderID
	}
	return s.LoadRecord(key, buffer) && buffer.IsOutgoingUnder(orderID)
}

// LoadActiveInput reads the ACTIVE record that input names into destination, or returns why there is none.
func (s *State) LoadActiveInput(input *receipt.Input, destination *Record) message.Reason {
	reason := message.ReasonInputNotActive
	isFound := s.FindRecord(input.ID, destination, func(candidate *Record) bool {
		if candidate.IsOutgoing {
			return false
		}
		reason = message.ReasonInputMismatch
		return wire.MatchesEncodedState(input, &candidate.State, candidate.EncodedState)
	})
	if isFound {
		return message.ReasonNone
	}
	return reason
}

// PrefetchArrival is for a receipt that is probably not live here.
func (s *State) PrefetchArrival(id *receipt.ID) {
	s.Receipts.Heads.PrefetchAbsent(id[:])
	s.tombstones.Prefetch(id[:])
}

// PrefetchDeparture is for a live record that a tombstone will replace.
func (s *State) PrefetchDeparture(key []byte) {
	s.Receipts.PrefetchRecord(key)
	s.tombstones.PrefetchAbsentNow(key)
}
