package compaction

import (
	"math/bits"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	idBytes  = len(receipt.ID{})
	keyBytes = len(receipt.PublicKey{})
	// fixedHeaderBytes has the deadline, destination, mode and allow_tainted of an order.
	fixedHeaderBytes = wordBytes + 3
	// modeOffset locates the byte with issuersFlag, which marks a header that ends with its issuers and routing key.
	modeOffset, issuersFlag = wordBytes + 1, 0x80
	// stateSuffixBytes has the owner, controller and origin of a state.
	stateSuffixBytes = keyBytes + 1 + len(receipt.Origin{})
	// hashedTransferCount keeps the inputs of one batch of hashes in the first-level cache.
	hashedTransferCount = 64
)

// orderHasher derives the order IDs that a frame omits. It hashes the encoded orders without
// validating them, so a stored frame does not depend on what a later release accepts.
type orderHasher struct {
	states, items, headers hashInputs
	ignoresIssuers         bool
}

// hashInputs holds inputs that have the same domain tag, and reuses their memory.
type hashInputs struct {
	count int
	// inputs omit the first byte of the tag, which Sum256Batch takes separately.
	inputs  [hashedTransferCount][]byte
	digests [hashedTransferCount][hashBytes]byte
}

func (h *hashInputs) startInput(tag string) []byte { return append(h.inputs[h.count][:0], tag[1:]...) }

func (h *hashInputs) finishInput(input []byte) {
	h.inputs[h.count] = input
	h.count++
}

// computeDigests hashes and removes the inputs.
func (h *hashInputs) computeDigests(tag string) [][hashBytes]byte {
	digests := h.digests[:h.count]
	hashing.Sum256Batch(digests, tag[0], h.inputs[:h.count])
	h.count = 0
	return digests
}

// encodedTransfer has the parts of an order with one transfer. It has either an input or its state.
type encodedTransfer struct {
	header, itemPrefix, input, state []byte
	namesIssuers                     bool
}

// split accepts any bytes, since a record may only resemble a transfer.
func (t *encodedTransfer) split(order []byte, hasState, ignoresIssuers bool) {
	t.namesIssuers = !ignoresIssuers && len(order) > modeOffset && order[modeOffset]&issuersFlag != 0
	reader := codec.NewReader(order)
	reader.ReadFixed(fixedHeaderBytes)
	reader.ReadBytes() // trusted ledgers
	reader.ReadBytes() // reference
	if t.namesIssuers {
		reader.ReadFixed(countMembers(reader.ReadBytes()) + 1) // A single transfer has an input count of 1 for each issuer.
	}
	t.header = reader.SliceFrom(0)
	reader.ReadUint8() // item count
	itemStart := reader.Offset()
	isExtended := reader.ReadUint8()&extendedItemFlag != 0 && t.namesIssuers
	reader.ReadUint8() // input count
	if isExtended {
		skipExtension(&reader)
	}
	reader.ReadFixed(keyBytes) // new owner
	t.itemPrefix = nil
	if reader.Err() == nil {
		t.itemPrefix = reader.SliceFrom(itemStart)
	}
	t.input = reader.ReadFixed(reader.Len())
	if hasState && len(t.input) > idBytes+stateSuffixBytes {
		t.input, t.state = nil, t.input[1:]
	}
}

// skipExtension skips the terms and the authorization of a transfer.
func skipExtension(reader *codec.Reader) {
	flags := reader.ReadUint8()
	if flags&termsHaveLock != 0 {
		reader.ReadFixed(keyBytes + 1 + wordBytes)
	}
	if flags&termsHaveFreeze != 0 {
		reader.ReadBytes()
		reader.ReadFixed(wordBytes)
	}
	if flags&termsHaveWarrant != 0 {
		reader.ReadBytes()
	}
	if receipt.Rule(reader.ReadUint8()) != receipt.RuleOwner {
		reader.ReadFixed(keyBytes * reader.ReadCount("signer", 1<<16))
	}
}

// countMembers takes the bytes of an encoded label.Set.
func countMembers(bitmap []byte) (count int) {
	for _, members := range bitmap {
		count += bits.OnesCount8(members)
	}
	return count
}

// appendOrderIDs implements operationOrderIDs. The text starts with the network ID.
func (h *orderHasher) appendOrderIDs(text []byte, transfers []transferRecord) []byte {
	text = codec.AppendCount(text, len(transfers)*orderIDBytes)
	for batch := range slices.Chunk(transfers, hashedTransferCount) {
		var storage [hashedTransferCount]encodedTransfer
		parts := storage[:len(batch)]
		for index, located := range batch {
			parts[index].split(text[located.start:located.end], located.hasState, h.ignoresIssuers)
		}
		for index, digest := range h.hashOrders(text[:networkBytes], parts) {
			if header := parts[index].header; parts[index].namesIssuers && len(header) > 0 {
				digest[0] = header[len(header)-1] // the routing key
			}
			deadline := text[batch[index].start:][:originOffset]
			text = append(append(text, deadline...), digest[:orderIDBytes-originOffset]...)
		}
	}
	return text
}

func (h *orderHasher) hashOrders(network []byte, transfers []encodedTransfer) [][hashBytes]byte {
	for index := range transfers {
		if transfers[index].state != nil {
			h.states.finishInput(append(h.states.startInput(preimage.StateTag), transfers[index].state...))
		}
	}
	stateDigests := h.states.computeDigests(preimage.StateTag)
	for index := range transfers {
		transfer := &transfers[index]
		item := append(append(h.items.startInput(preimage.ItemTag), transfer.itemPrefix...), transfer.input...)
		if transfer.state != nil {
			suffix := transfer.state[len(transfer.state)-stateSuffixBytes:]
			item = append(append(item, suffix[keyBytes]), transfer.state[:idBytes]...)
			item, stateDigests = append(append(item, stateDigests[0][:]...), suffix[:keyBytes]...), stateDigests[1:]
		}
		h.items.finishInput(item)
	}
	for index, root := range h.items.computeDigests(preimage.ItemTag) {
		tag := preimage.EarlierOrderTag
		if transfers[index].namesIssuers {
			tag = preimage.OrderTag
		}
		header := append(append(h.headers.startInput(tag), network...), transfers[index].header...)
		h.headers.finishInput(preimage.AppendOrderSuffix(header, 1, &root))
	}
	return h.headers.computeDigests(preimage.OrderTag) // Both tags start with the same byte.
}
