package compaction

// A frame describes its text, the concatenated entries, by operations. Each is one byte,
// which a run of plain text precedes, and produces one field. The high
// bits of the byte are a fieldClass, and the low bits say where the field's bytes are.
//
// Most of the text is keys, IDs, hashes and signatures. A general compressor spends
// its time searching them for matches, and cannot know that an order ID follows from its order.

// fieldClass is the type of a field that is likely to repeat.
type fieldClass byte

const (
	classNone fieldClass = iota // the low bits are a whole operation
	classID                     // a receipt ID or an origin
	classHash
	classOrderID
	classKey
	classKeyPrefix

	classBits  = 3
	classShift = 8 - classBits
)

var fieldSizes = [1 << classBits]int{classID: 16, classHash: 32, classOrderID: 32, classKey: 32, classKeyPrefix: 12}

// Sources of a field.
const (
	sourceLiteral = iota
	// sourceFar takes from streamKeys an index into the distinct keys, or from
	// streamReferences the distance from the cursor to a value.
	sourceFar
	// sourceNear plus a distance of up to maxNearDistance selects the value at that distance from
	// the cursor. Records that repeat the fields of an earlier one thus have equal operations.
	sourceNear      = 17
	maxNearDistance = 6 // covers the fields of one transfer
	sourceMask      = 1<<classShift - 1
)

// addsValue reports whether a field joins the list of values, next to the other fields of its
// record. A repeated order ID does not: later records need the fields near the first one.
func addsValue(class fieldClass, source int) bool {
	return source == sourceLiteral || (source == sourceFar && class != classOrderID)
}

// The operations of classNone. A size follows the plain text.
const (
	operationEnd      = iota
	operationOpaque   // size bytes of the literals
	operationZeros    // size zeros
	operationRequest  // the last size bytes are a request with one transfer
	operationExport   // the last size bytes are an Export of one transfer
	operationDeferred // an order ID that operationOrderIDs fills in, since its order may be in the same block
	operationOrderIDs // the IDs of the block's transfers, with a length prefix
	operationDeadline // 8 bytes, as the difference from the last deadline
	operationTime     // the same for the time of a batch
)

// The streams of a frame that are compressed. The literals are not.
const (
	streamOperations = iota
	streamReferences
	streamKeys
	streamTimes
	// streamPlain is the first stream of length-prefixed plain text and sizes. The latest operations
	// select one, so that it holds the same part of many records, such as their labels.
	streamPlain
	plainStreamBits = 6
	streamCount     = streamPlain + 1<<plainStreamBits
)

// originOffset is that of the receipt.Origin inside a receipt.OrderID.
const originOffset = 8

// frameState is what the encoder and the decoder both derive from the operations so far.
type frameState struct {
	text []byte
	// values and keys are offsets in text.
	values, keys []uint32
	// cursor is the index of the last value that a field other than a far key has referred to.
	cursor int
	// recentOperations has the last four operations, without their sources.
	recentOperations uint32
	lastTimes        [2]uint64 // by operation
	transfers        []transferRecord
	// hashedCount is the number of transfers whose IDs are in text.
	hashedCount int
	// deferredOffsets are those of the block's operationDeferred.
	deferredOffsets []int
}

// transferRecord locates a request or message from which an order ID is derived.
type transferRecord struct {
	operation              byte
	start, end, valueIndex uint32
}

func (s *frameState) reset() {
	*s = frameState{text: s.text[:0], values: s.values[:0], keys: s.keys[:0], transfers: s.transfers[:0]}
}

// selectPlainStream returns the stream of the plain text before operation.
func (s *frameState) selectPlainStream(operation byte) uint32 {
	if operation>>classShift != byte(classNone) {
		operation &^= sourceMask
	}
	s.recentOperations = s.recentOperations<<8 | uint32(operation)
	return streamPlain + s.recentOperations*0x9e3779b1>>(32-plainStreamBits)
}

// addValue gives an order ID a second value, its origin.
func (s *frameState) addValue(class fieldClass, offset int) {
	s.values = append(s.values, uint32(offset))
	if class == classOrderID {
		s.values = append(s.values, uint32(offset+originOffset))
	}
}

// addTransfer reserves the values of the order ID, so that they are near the order's other fields.
func (s *frameState) addTransfer(operation byte, start, end int) {
	s.transfers = append(s.transfers, transferRecord{operation, uint32(start), uint32(end), uint32(len(s.values))})
	s.addValue(classOrderID, 0)
}

// bindOrderIDs points the reserved values at the IDs that end the text.
func (s *frameState) bindOrderIDs() {
	for index, transfer := range s.transfers[s.hashedCount:] {
		offset := uint32(len(s.text) - (len(s.transfers)-s.hashedCount-index)*fieldSizes[classOrderID])
		s.values[transfer.valueIndex], s.values[transfer.valueIndex+1] = offset, offset+originOffset
	}
	s.hashedCount = len(s.transfers)
}
