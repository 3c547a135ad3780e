package compaction

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// fixedHeaderBytes has the deadline, destination, mode and allow_tainted of an order.
const fixedHeaderBytes = wordBytes + 3

// splitEarlierOrder accepts any bytes, since a record may only resemble a transfer. It reads every header as one without issuers.
func (t *encodedTransfer) splitEarlierOrder(order []byte, hasState bool) {
	reader := codec.NewReader(order)
	reader.ReadFixed(fixedHeaderBytes)
	reader.ReadBytes() // trusted ledgers
	reader.ReadBytes() // reference
	t.header = reader.SliceFrom(0)
	reader.ReadUint8() // item count
	t.itemPrefix = reader.ReadFixed(2 + keyBytes)
	t.input = reader.ReadFixed(reader.Len())
	if hasState && len(t.input) > idBytes+stateSuffixBytes {
		t.input, t.state = nil, t.input[1:]
	}
}

// appendEarlierOrderIDs implements operationOrderIDs. The text starts with the network ID.
func (h *orderHasher) appendEarlierOrderIDs(text []byte, transfers []transferRecord) []byte {
	text = codec.AppendCount(text, len(transfers)*orderIDBytes)
	for batch := range slices.Chunk(transfers, hashedTransferCount) {
		var storage [hashedTransferCount]encodedTransfer
		parts := storage[:len(batch)]
		for index, located := range batch {
			parts[index].splitEarlierOrder(text[located.start:located.end], located.hasState)
		}
		for index, digest := range h.hashOrders(text[:networkBytes], parts) {
			deadline := text[batch[index].start:][:originOffset]
			text = append(append(text, deadline...), digest[:orderIDBytes-originOffset]...)
		}
	}
	return text
}
