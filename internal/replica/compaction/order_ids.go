package compaction

import (
	"math/bits"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
)

// hashedTransferCount keeps the inputs of one batch of hashes in the first-level cache.
const hashedTransferCount = 64

// orderHasher derives the order IDs that a frame omits. It hashes the encoded orders without
// validating them, so a stored frame does not depend on what a later release accepts.
type orderHasher struct {
	yielder
	states, items, headers hashInputs
	transfers              [hashedTransferCount]encodedTransfer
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

// countMembers takes the bytes of an encoded label.Set.
func countMembers(bitmap []byte) (count int) {
	for _, members := range bitmap {
		count += bits.OnesCount8(members)
	}
	return count
}

// deriveOrderIDs sets the IDs of the orders of state.transfers, which are in text.
func (h *orderHasher) deriveOrderIDs(network, text []byte, state *recordState) {
	for batch := range slices.Chunk(state.transfers, hashedTransferCount) {
		h.addRecords(len(batch))
		parts := h.transfers[:len(batch)]
		for index, located := range batch {
			part := &parts[index]
			part.header, part.itemPrefix = text[located.start:located.headerEnd], text[located.headerEnd+1:located.inputStart]
			part.input, part.state, part.namesIssuers = text[located.inputStart:located.end], nil, part.header[modeOffset]&issuersFlag != 0
			if located.hasState {
				part.input, part.state = nil, part.input[1:]
			}
		}
		for index, digest := range h.hashOrders(network, parts) {
			header, id := parts[index].header, &state.orders[batch[index].orderIndex].id
			*(*[originOffset]byte)(id[:]) = [originOffset]byte(header)
			*(*[orderIDBytes - originOffset]byte)(id[originOffset:]) = [orderIDBytes - originOffset]byte(digest[:])
			if parts[index].namesIssuers {
				id[originOffset] = header[len(header)-1] // the routing key
			}
		}
	}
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
