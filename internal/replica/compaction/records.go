package compaction

import "github.com/tevora-clearing/tessera/receipt"

// A frame describes its text, the concatenated entries, by one code for each record or other piece of it. The records of single
// transfers are mostly keys, IDs, hashes and signatures. A general compressor would search those for matches, and cannot know that an
// order ID follows from its order. So these records have their own codes, which take each field from a column. All others go to zstd.
//
// The codes copy these kinds of field:
//   - A literal has a fixed size and is not compressed.
//   - A key is an index into the frame's distinct keys.
//   - A string is an index into the frame's distinct strings, which have any size.
//   - Bytes have any size and seldom repeat as a whole.
//   - A link selects an order of the frame, whose ID and other fields a later record repeats.

// The low bits of a code.
const (
	codeBytes    = iota // bytes of unknown structure
	codeOpaque          // a size, and that many literal bytes
	codeString          // a string
	codeTime            // the time of a batch
	codeOrderIDs        // ends a block: derives the IDs of its orders, and fills in its replies
	// The remaining codes produce a record with its length prefix.
	codeRequest  // an order with one transfer
	codeExport   // a statement with such an order and the state of its input
	codeReply    // a message kind and a link
	codeEvent    // an event kind, a link and bytes
	codeVersion  // an event that ends with a version of the receipt of its link
	codeEndorsed // the same without an order ID, for the link of the previous event
	codeSettled
	codeRegistered

	codeMask = 1<<4 - 1
	// flagLongRecord means that the length prefix has two bytes instead of one.
	flagLongRecord = 1 << 4
	// flagSigned means that an order is followed by the signature of its first signer.
	flagSigned = 1 << 5
	// flagNewReceipt means that an event sets the receipt ID of its link to a literal.
	flagNewReceipt = 1 << 5
	// flagNewState means that a Settled event sets the state string and the keys of its link.
	flagNewState = 1 << 6
)

// The columns of a frame. Each is compressed separately.
const (
	// columnText has the strings and the long bytes. It is the only one that is searched for matches.
	columnText = iota
	columnCodes
	columnKinds
	columnSizes
	columnTimes
	columnKeys
	columnLinks
	columnSources
	// The columns of bytes have a size, and up to maxColumnBytes of contents.
	columnFraming
	columnVersions
	columnOrderSuffixes
	columnEventPrefixes
	columnLabels
	// The columns of strings have repeatedString, newString, or firstStringIndex plus an index.
	columnHeaders
	columnItems
	columnStates
	columnInputSuffixes
	columnIssuers
	columnProofs
	columnCount
)

const (
	maxColumnBytes = 2 * shortBytes

	repeatedString, newString, firstStringIndex = 0, 1, 2
	// newKey precedes a literal key, and newOrder a literal order ID. Other values are 1 more than an index or a distance.
	newKey, newOrder = 0, 0
)

// Sizes and offsets in the encodings of packages receipt and message.
const (
	networkBytes   = len(receipt.NetworkID{})
	hashBytes      = len(receipt.Digest{})
	signatureBytes = len(receipt.Signature{})
	idBytes        = len(receipt.ID{})
	keyBytes       = len(receipt.PublicKey{})
	orderIDBytes   = len(receipt.OrderID{})
	keyPrefixBytes = 12
	// originOffset is that of the receipt.Origin inside a receipt.OrderID.
	originOffset = 8
	// stateSuffixBytes has the owner, controller and origin of a state.
	stateSuffixBytes = keyBytes + 1 + len(receipt.Origin{})
	// modeOffset locates the byte of a header with issuersFlag, which marks one that ends with its issuers and routing key.
	modeOffset, issuersFlag = wordBytes + 1, 0x80
	// routingKeyFlag and the first byte of the receipt ID give the routing key.
	routingKeyFlag = 0x80
)

type textRange struct{ start, end uint32 }

// linkedOrder has what the replies and events of an order repeat. It fills one cache line.
type linkedOrder struct {
	id        [orderIDBytes]byte
	receiptID [idBytes]byte
	// owner and newOwner are indexes of keys, and state is one of a string.
	owner, newOwner, state uint32
	_                      uint32
}

// locatedTransfer has the offsets in the text of an order with one transfer: its header, its item and that item's input.
type locatedTransfer struct {
	start, headerEnd, inputStart, end uint32
	orderIndex                        uint32
	hasState                          bool
}

// recordState is what the encoder and the decoder both derive from the codes so far.
type recordState struct {
	orders []linkedOrder
	keys   [][keyBytes]byte
	// strings locates each string in stringBytes.
	strings     []textRange
	stringBytes outputStream
	lastStrings [columnCount]uint32
	// lastLinks has the index of the last linked order, by the low bits of the kind of record.
	lastLinks    [16]int
	lastDeadline uint64
	lastTime     uint64
	lastSource   byte
	// eventLink is the index of the order of the last event.
	eventLink int
	// transfers and replyOffsets are those of the current block.
	transfers    []locatedTransfer
	replyOffsets []uint32
}

// reset leaves an empty key, string and order at index 0, so that every index field is valid.
func (s *recordState) reset() {
	*s = recordState{
		orders: append(s.orders[:0], linkedOrder{}), keys: append(s.keys[:0], [keyBytes]byte{}), strings: append(s.strings[:0], textRange{}),
		stringBytes: s.stringBytes[:0], transfers: s.transfers[:0], replyOffsets: s.replyOffsets[:0],
	}
}

func (s *recordState) getString(index uint32) []byte {
	return s.stringBytes[s.strings[index].start:s.strings[index].end]
}

func (s *recordState) addString(value []byte) (index uint32) {
	s.strings = append(s.strings, textRange{uint32(len(s.stringBytes)), uint32(len(s.stringBytes) + len(value))})
	s.stringBytes = append(s.stringBytes, value...)
	return uint32(len(s.strings) - 1)
}

// addOrder returns a new order, which is valid until the next call.
func (s *recordState) addOrder() *linkedOrder {
	s.orders = append(s.orders, linkedOrder{})
	return &s.orders[len(s.orders)-1]
}

// getLastLink keeps the positions of messages and events apart, since each kind ascends through the orders at its own distance.
func (s *recordState) getLastLink(kind byte, isEvent bool) *int {
	if isEvent {
		return &s.lastLinks[8+kind%8]
	}
	return &s.lastLinks[kind%8]
}
