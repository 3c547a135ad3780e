package transition

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/receipt"
)

// OrderIDHasher computes the IDs of many single transfers together. Each hash of
// a transfer covers the previous one, so only different transfers can share vector
// lanes. The zero value is ready for use, and its memory is reused.
type OrderIDHasher struct {
	inputs, items, headers hashInputList
	transfers              []unhashedTransfer
	ids                    []receipt.OrderID
}

type unhashedTransfer struct {
	header   receipt.OrderHeader
	hasInput bool
}

// AddTransfer copies an order for which IsSingleTransfer is true. Unless it is nil, input replaces the Digest of the order's input.
func (h *OrderIDHasher) AddTransfer(network receipt.NetworkID, order *receipt.Order, input *receipt.State) {
	h.transfers = append(h.transfers, unhashedTransfer{order.Header, input != nil})
	if input != nil {
		h.inputs.addInput(input.AppendTo(append(h.inputs.buffer, preimage.StateTag...)))
	}
	h.items.addInput(order.Items[0].AppendTo(append(h.items.buffer, preimage.ItemTag...)))
	header := order.Header.AppendTo(preimage.AppendOrderPrefix(h.headers.buffer, network[:], order.Header.NamesIssuers()))
	h.headers.addInput(preimage.AppendOrderSuffix(header, 1, &merkle.Hash{}))
}

// ComputeIDs removes the added transfers and returns their IDs, which are valid until the next call.
func (h *OrderIDHasher) ComputeIDs() []receipt.OrderID {
	digests := h.inputs.computeDigests()
	for index := range h.transfers {
		if h.transfers[index].hasInput {
			// An encoded item ends with its input's Digest and Owner.
			*(*receipt.Digest)(h.items.getSuffix(index, len(receipt.Digest{})+len(receipt.PublicKey{}))), digests = digests[0], digests[1:]
		}
	}
	for index, root := range h.items.computeDigests() {
		*(*merkle.Hash)(h.headers.getSuffix(index, len(root))) = root
	}
	h.ids = h.ids[:0]
	for index, hash := range h.headers.computeDigests() {
		h.ids = append(h.ids, h.transfers[index].header.NewOrderID(hash))
	}
	h.transfers = h.transfers[:0]
	return h.ids
}

// hashInputList holds hash inputs that have the same domain tag.
type hashInputList struct {
	buffer []byte
	// inputs omit their first byte, which Sum256Batch takes separately.
	inputs  [][]byte
	digests [][32]byte
}

// addInput takes l.buffer with one more input appended.
func (l *hashInputList) addInput(extended []byte) {
	l.inputs, l.buffer = append(l.inputs, extended[len(l.buffer)+1:]), extended
}

func (l *hashInputList) getSuffix(index, size int) []byte {
	return l.inputs[index][len(l.inputs[index])-size:]
}

// computeDigests hashes and removes the inputs.
func (l *hashInputList) computeDigests() [][32]byte {
	l.digests = codec.Resize(l.digests, len(l.inputs))
	if len(l.inputs) > 0 {
		hashing.Sum256Batch(l.digests, l.buffer[0], l.inputs)
	}
	l.buffer, l.inputs = l.buffer[:0], l.inputs[:0]
	return l.digests
}
