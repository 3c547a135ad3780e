package transition

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/receipt"
)

// TransferDigests are the hashes of an order with a single transfer.
type TransferDigests struct {
	OrderID receipt.OrderID
	// Output is zero unless AddTransfer got an output state.
	Input, Transit, Output receipt.Digest
}

// TransferHasher computes the digests of many single transfers together. Each digest of
// a transfer covers the previous one, so only different transfers can share vector
// lanes. The zero value is ready for use, and its memory is reused.
type TransferHasher struct {
	inputs, items, headers, transits, outputs hashInputList
	transfers                                 []pendingTransfer
	results                                   []TransferDigests
}

type pendingTransfer struct {
	header              receipt.OrderHeader
	hasInput, hasOutput bool
}

// AddTransfer copies an order for which IsSingleTransfer is true. Unless it is nil, input
// replaces the Digest of the order's input, and output gets the order's Origin.
func (h *TransferHasher) AddTransfer(network receipt.NetworkID, order *receipt.Order, input, output *receipt.State) {
	h.transfers = append(h.transfers, pendingTransfer{order.Header, input != nil, output != nil})
	if input != nil {
		h.inputs.addInput(input.AppendTo(append(h.inputs.buffer, preimage.StateTag...)))
	}
	h.items.addInput(order.Items[0].AppendTo(append(h.items.buffer, preimage.ItemTag...)))
	header := order.Header.AppendTo(preimage.AppendOrderPrefix(h.headers.buffer, network[:], order.Header.NamesIssuers()))
	h.headers.addInput(preimage.AppendOrderSuffix(header, 1, &merkle.Hash{}))
	if output != nil {
		h.outputs.addInput(output.AppendTo(append(h.outputs.buffer, preimage.StateTag...)))
	}
}

// AddStatement is AddTransfer for a statement that ParseTransfer has accepted. It hashes the
// output of a Settle and, with needsOutput, that of an Export whose item is valid.
func (h *TransferHasher) AddStatement(network receipt.NetworkID, s *Statement, needsOutput bool) (hasOutput bool) {
	if needsOutput && len(s.outputs) == 0 {
		s.outputs, _ = receipt.ApplyDecodedItem(s.outputs, s.OrderID, &s.Order.Header, 0, &s.Order.Items[0], s.States) // An error leaves it empty.
	}
	var output *receipt.State
	if len(s.outputs) > 0 {
		output = &s.outputs[0]
	}
	h.AddTransfer(network, &s.Order.Order, &s.States[0], output)
	return output != nil
}

// ComputeDigests removes the added transfers and returns their digests, which are valid
// until the next call.
func (h *TransferHasher) ComputeDigests() []TransferDigests {
	h.results = codec.Resize(h.results, len(h.transfers))
	digests := h.inputs.computeDigests()
	for index, transfer := range h.transfers {
		// An encoded item ends with its input's Digest and Owner.
		inputDigest := (*receipt.Digest)(h.items.getSuffix(index, len(receipt.Digest{})+len(receipt.PublicKey{})))
		if transfer.hasInput {
			*inputDigest, digests = digests[0], digests[1:]
		}
		h.results[index].Input, h.results[index].Output = *inputDigest, receipt.Digest{}
	}
	for index, root := range h.items.computeDigests() {
		*(*merkle.Hash)(h.headers.getSuffix(index, len(root))) = root
	}
	outputIndex := 0
	for index, hash := range h.headers.computeDigests() {
		result := &h.results[index]
		result.OrderID = h.transfers[index].header.NewOrderID(hash)
		h.transits.addInput(preimage.AppendPosition(preimage.AppendTransitPrefix(h.transits.buffer, result.Input[:], result.OrderID[:]), 0, 0))
		if h.transfers[index].hasOutput {
			wire.SetEncodedOrigin(h.outputs.inputs[outputIndex], result.OrderID.Origin())
			outputIndex++
		}
	}
	digests = h.outputs.computeDigests()
	for index, transit := range h.transits.computeDigests() {
		h.results[index].Transit = transit
		if h.transfers[index].hasOutput {
			h.results[index].Output, digests = digests[0], digests[1:]
		}
	}
	h.transfers = h.transfers[:0]
	return h.results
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
