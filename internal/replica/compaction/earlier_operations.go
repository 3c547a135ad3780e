package compaction

// This is the format of earlierFrameCodec, which releases 9fe2ba7 and 877c948 wrote.
//
// A frame describes its text, the concatenated entries, by operations. Each is one byte,
// which a run of plain text precedes, and produces one field. The high
// bits of the byte are a fieldClass, and the low bits say where the field's bytes are.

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

var fieldSizes = [1 << classBits]int{classID: 16, classHash: 32, classOrderID: orderIDBytes, classKey: 32, classKeyPrefix: 12}

// changedPlainFlag in an operation means that its plain text is not that of its context. The
// context's stream then has a count of new leading bytes, or resizedPlainBase plus a new size, and those bytes.
const (
	changedPlainFlag = 1 << 4
	resizedPlainBase = wordBytes + 1
)

// Sources of a field.
const (
	sourceLiteral = iota
	// sourceFar takes from streamKeys an index into the distinct keys, or from
	// streamReferences the distance from the cursor to a value.
	sourceFar
	// sourceNear plus a distance of up to 6 selects the value at that distance from
	// the cursor. Records that repeat the fields of an earlier one thus have equal operations.
	sourceNear = 8
	sourceMask = changedPlainFlag - 1
)

// addsValue reports whether a field joins the list of values, next to the other fields of its
// record. A repeated order ID does not: later records need the fields near the first one.
func addsValue(class fieldClass, source int) bool {
	return class != classKeyPrefix && (source == sourceLiteral || (source == sourceFar && class != classOrderID))
}

// The operations of classNone. Their sizes are in streamSizes.
const (
	operationText      = iota // size bytes of streamText
	operationOpaque           // size bytes of the literals
	operationSignature        // 64 bytes of the literals
	operationNewString        // operationText, and adds the bytes to the strings
	operationString           // the string whose index is in streamStrings
	operationRequest          // ends an order with one transfer, which starts at the last deadline
	operationExport           // the same for an order that has the state of its input
	operationDeferred         // an order ID that operationOrderIDs fills in, since its order may be in the same block
	operationOrderIDs         // the IDs of the block's transfers, with a length prefix
	operationDeadline         // 8 bytes, as the difference from the last deadline
	operationTime             // the same for the time of a batch
)

// The streams of a frame that are compressed. The literals are not.
const (
	// streamText has the text of unknown structure. It is the only one that is searched for matches.
	streamText = iota
	// streamOperations has each operation XOR the one that last followed the same context.
	streamOperations
	streamSizes
	streamReferences
	streamKeys
	streamStrings
	streamTimes
	// streamPlain is the first stream of plain text. Each context takes the next one, so that
	// a stream holds the same part of many records, such as their labels.
	streamPlain
	streamCount = 128
)

const contextBits = 11

// operationContext is what last occurred with a sequence of four operations, whatever their sources.
type operationContext struct {
	// plainWord has the first bytes of the plain text before the fourth one, in little-endian order.
	plainWord  uint64
	plainBytes uint8
	// plainStream is 0 until it is needed.
	plainStream   uint8
	nextOperation byte
}

// frameState is what the decoder derives from the operations so far.
type frameState struct {
	// values and keys are offsets in the text.
	values, keys []uint32
	strings      []textRange
	// cursor is the index of the last value that a field other than a far key has referred to.
	cursor           int
	recentOperations uint32
	lastTimes        [2]uint64 // by operation
	deadlineOffset   int
	transfers        []transferRecord
	// hashedCount is the number of transfers whose IDs are in the text.
	hashedCount int
	// deferredOffsets are those of the block's operationDeferred.
	deferredOffsets   []int
	plainContextCount int
	contexts          [1 << contextBits]operationContext
}

// transferRecord locates an order whose ID is derived.
type transferRecord struct {
	textRange
	valueIndex uint32
	hasState   bool
}

func (s *frameState) reset() {
	*s = frameState{values: s.values[:0], keys: s.keys[:0], strings: s.strings[:0], transfers: s.transfers[:0]}
}

// addToContext returns recentOperations after operation, which has no source and no flag.
func (s *frameState) addToContext(operation byte) uint32 {
	return s.recentOperations<<8 | uint32(operation)
}

func (s *frameState) getContext(recentOperations uint32) *operationContext {
	return &s.contexts[recentOperations*0x9e3779b1>>(32-contextBits)]
}

// getPlainStream shares a stream between contexts only when all are taken.
func (s *frameState) getPlainStream(context *operationContext) uint8 {
	if context.plainStream == 0 {
		context.plainStream = uint8(streamPlain + s.plainContextCount%(streamCount-streamPlain))
		s.plainContextCount++
	}
	return context.plainStream
}

// addValue gives an order ID a second value, its origin.
func (s *frameState) addValue(class fieldClass, offset int) {
	s.values = append(s.values, uint32(offset))
	if class == classOrderID {
		s.values = append(s.values, uint32(offset+originOffset))
	}
}

// addTransfer reserves the values of the order ID, so that they are near the order's other fields.
func (s *frameState) addTransfer(operation byte, end int) {
	order := textRange{uint32(s.deadlineOffset), uint32(end)}
	s.transfers = append(s.transfers, transferRecord{order, uint32(len(s.values)), operation == operationExport})
	s.addValue(classOrderID, 0)
}

// bindOrderIDs points the reserved values at the IDs that end at offset end.
func (s *frameState) bindOrderIDs(end int) {
	for index, transfer := range s.transfers[s.hashedCount:] {
		offset := uint32(end - (len(s.transfers)-s.hashedCount-index)*orderIDBytes)
		s.values[transfer.valueIndex], s.values[transfer.valueIndex+1] = offset, offset+originOffset
	}
	s.hashedCount = len(s.transfers)
}
