package issuer

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// inputPhase is how far an order has taken one input.
type inputPhase byte

const (
	inputReserved inputPhase = iota
	// inputDeclined is exported under an order that this issuer never settles.
	inputDeclined
	// inputReturning has been returned, and is not yet restored by its source.
	inputReturning
)

const (
	// maxReservedOutputBytes exceeds the outputs of every valid order. The partial Exports of an invalid one can each be valid.
	maxReservedOutputBytes = 4 << 20
	// maxInlineOutputBytes bounds the outputs in a reservation's own record, which each step of its order can write again.
	maxInlineOutputBytes = 128 << 10
)

// orderOutline is what an issuer keeps of an order's header.
type orderOutline struct {
	destination label.LedgerID
	mode        receipt.Mode
	issuers     label.Set
	// inputCount counts the inputs with this issuer's backing, from all sources.
	inputCount int
}

func (o *orderOutline) appendTo(buffer []byte) []byte {
	return codec.AppendCount(o.issuers.AppendTo(append(buffer, byte(o.destination), byte(o.mode))), o.inputCount)
}

func (o *orderOutline) decode(reader *codec.Reader) {
	o.destination, o.mode = label.LedgerID(reader.ReadUint8()), receipt.Mode(reader.ReadUint8())
	reader.Advance(o.issuers.DecodeAt(reader.Position()))
	o.inputCount = int(reader.ReadUvarint())
}

// reservation holds the exported inputs of one order, until it settles or they are restored.
type reservation struct {
	orderID receipt.OrderID
	orderOutline
	// hasInvalidOutputs means that a SettleNotice has found that the outputs cannot be registered.
	hasInvalidOutputs bool
	// isRecovered means that another issuer has registered the order. It counts once the destination is retired.
	isRecovered bool
	// outputBytes counts the outputs of all inputs that have been added.
	outputBytes int
	// inputs is sorted by position. Until decodeInputs, encodedInputs and wasComplete stand for it.
	inputs        []reservedInput
	encodedInputs []byte
	wasComplete   bool

	// buffer holds the outputs of the inputs that were added since the decoding.
	buffer               []byte
	isLoaded, isModified bool
}

type reservedInput struct {
	id       receipt.ID
	position receipt.Position
	source   label.LedgerID
	phase    inputPhase
	isMerged bool
	// outputs holds the encoded outputs of the input's item that carry this issuer's backing. With isMerged it is the output with only this
	// issuer's share of this input, then for the first input the whole output. If a reserved input has none, they are in Registry.reservedOutputs.
	outputs []byte
}

func comparePositions(a, b receipt.Position) int {
	return cmp.Or(cmp.Compare(a.Item, b.Item), cmp.Compare(a.Index, b.Index))
}

func (v *reservation) searchInput(position receipt.Position) (index int, found bool) {
	return slices.BinarySearchFunc(v.inputs, position, func(input reservedInput, target receipt.Position) int {
		return comparePositions(input.position, target)
	})
}

// findInput returns nil unless the input at position is in one of phases. The order ID commits to its state.
func (v *reservation) findInput(position receipt.Position, phases ...inputPhase) *reservedInput {
	if index, found := v.searchInput(position); found && slices.Contains(phases, v.inputs[index].phase) {
		return &v.inputs[index]
	}
	return nil
}

// addInput copies the outputs of input.
func (r *Rules) addInput(v *reservation, input reservedInput) {
	outputs := input.outputs
	v.outputBytes, input.outputs = v.outputBytes+len(outputs), nil
	switch {
	case input.phase == inputDeclined || v.outputBytes > maxReservedOutputBytes:
		input.phase = inputDeclined
	case v.outputBytes > maxInlineOutputBytes:
		r.reservedOutputs.Put(input.id[:], outputs)
	default:
		v.buffer = append(v.buffer, outputs...)
		input.outputs = v.buffer[len(v.buffer)-len(outputs):]
	}
	index, _ := v.searchInput(input.position)
	v.inputs, v.isModified = slices.Insert(v.inputs, index, input), true
}

// getOutputs takes a reserved input. The result is valid until the next call of releaseOutputs.
func (r *Rules) getOutputs(input *reservedInput) []byte {
	if len(input.outputs) > 0 {
		return input.outputs
	}
	outputs, _ := r.reservedOutputs.Get(input.id[:])
	r.ChargeWork(len(outputs))
	return outputs
}

func (r *Rules) releaseOutputs(input *reservedInput) {
	if len(input.outputs) == 0 {
		r.reservedOutputs.Delete(input.id[:])
	}
	input.outputs = nil
}

// isEmpty reports whether the order has no reservation.
func (v *reservation) isEmpty() bool { return len(v.inputs)+len(v.encodedInputs) == 0 }

// isComplete reports whether all of this issuer's inputs are reserved.
func (v *reservation) isComplete() bool {
	if len(v.inputs) == 0 {
		return len(v.encodedInputs) > 0 && v.wasComplete
	}
	return len(v.inputs) == v.inputCount && !slices.ContainsFunc(v.inputs, func(input reservedInput) bool { return input.phase != inputReserved })
}

func (v *reservation) namesAnyOf(ledgers label.Set) bool {
	return ledgers.Contains(v.destination) || slices.ContainsFunc(v.inputs, func(input reservedInput) bool { return ledgers.Contains(input.source) })
}

func (v *reservation) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(v.orderOutline.appendTo(buffer), v.hasInvalidOutputs), v.isRecovered)
	buffer = codec.AppendCount(codec.AppendBool(buffer, v.isComplete()), v.outputBytes)
	for index := range v.inputs {
		input := &v.inputs[index]
		buffer = append(state.AppendPosition(buffer, input.position), byte(input.source), byte(input.phase))
		buffer = codec.AppendBytes(codec.AppendBool(buffer, input.isMerged), input.outputs)
		buffer = append(buffer, input.id[:]...)
	}
	return buffer
}

func peekIssuers(encoded []byte) (issuers label.Set) {
	_, _ = issuers.DecodeAt(encoded, 2) // They follow the destination and the mode.
	return issuers
}

func peekLastInputID(encoded []byte) []byte { return encoded[len(encoded)-state.IDSize:] }

// decode aliases value, which is empty if the order has no reservation.
func (v *reservation) decode(value []byte) {
	v.decodeHeader(value)
	v.decodeInputs()
}

func (v *reservation) decodeHeader(value []byte) {
	v.buffer, v.inputs, v.encodedInputs = v.buffer[:0], v.inputs[:0], nil
	v.hasInvalidOutputs, v.isRecovered, v.outputBytes = false, false, 0
	if len(value) == 0 {
		return
	}
	reader := codec.NewReader(value)
	v.orderOutline.decode(&reader)
	v.hasInvalidOutputs, v.isRecovered, v.wasComplete, v.outputBytes = reader.ReadBool(), reader.ReadBool(), reader.ReadBool(), int(reader.ReadUvarint())
	v.encodedInputs = value[reader.Offset():]
	state.CheckStoredValue("reservation", reader.Err())
}

func (v *reservation) decodeInputs() {
	for reader := codec.NewReader(v.encodedInputs); reader.Len() > 0; {
		v.inputs = state.ExtendSlice(v.inputs)
		input := &v.inputs[len(v.inputs)-1]
		input.position, input.source, input.phase = state.ReadPosition(&reader), label.LedgerID(reader.ReadUint8()), inputPhase(reader.ReadUint8())
		input.isMerged, input.outputs = reader.ReadBool(), reader.ReadBytes()
		reader.ReadInto(input.id[:])
		state.CheckStoredValue("reserved input", reader.Err())
	}
	v.encodedInputs = nil
}

func (r *Registry) readReservation(orderID *receipt.OrderID, destination *reservation) *reservation {
	value, _ := r.reservations.Get(orderID[:])
	destination.orderID = *orderID
	destination.decode(value)
	return destination
}

// peekReservation is loadReservation in constant time, for a message that only names an order. The inputs may not be decoded.
func (r *Rules) peekReservation(orderID *receipt.OrderID) *reservation {
	if !r.current.isLoaded || r.current.orderID != *orderID {
		r.FlushReservation()
		value, _ := r.reservations.Get(orderID[:])
		r.current.orderID, r.current.isLoaded = *orderID, true
		r.current.decodeHeader(value)
	}
	return &r.current
}

// loadReservation returns r.current, which is valid until the next call.
func (r *Rules) loadReservation(orderID *receipt.OrderID) *reservation {
	reserved := r.peekReservation(orderID)
	r.ChargeWork(len(reserved.encodedInputs))
	reserved.decodeInputs()
	return reserved
}

// FlushReservation stores the last reservation that the block has used. It must precede the end of the block.
func (r *Rules) FlushReservation() {
	switch current := &r.current; {
	case !current.isModified:
	case len(current.inputs) == 0:
		r.reservations.Delete(current.orderID[:])
	default:
		r.valueBuffer = current.appendTo(r.valueBuffer[:0])
		r.reservations.Put(current.orderID[:], r.valueBuffer)
	}
	r.current.isLoaded, r.current.isModified = false, false
}
