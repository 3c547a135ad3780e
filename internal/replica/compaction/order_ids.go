package compaction

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// orderHasher derives the order IDs that a frame omits.
type orderHasher struct {
	hasher  transition.TransferHasher
	request message.Request
	export  message.Message
}

// placeholderOrder takes the position of a record that only resembles a transfer.
var placeholderOrder = receipt.Order{Items: []receipt.Item{{Type: receipt.Transfer, Inputs: make([]receipt.Input, 1)}}}

// appendOrderIDs implements operationOrderIDs. The text starts with the network ID.
func (h *orderHasher) appendOrderIDs(text []byte, transfers []transferRecord) []byte {
	for _, transfer := range transfers {
		order, input := h.parseTransfer(transfer.operation, text[transfer.start:transfer.end])
		h.hasher.AddTransfer(receipt.NetworkID(text), order, input, nil)
	}
	text = codec.AppendCount(text, len(transfers)*fieldSizes[classOrderID])
	digests := h.hasher.ComputeDigests()
	for index := range digests {
		text = append(text, digests[index].OrderID[:]...)
	}
	return text
}

func (h *orderHasher) parseTransfer(operation byte, encoded []byte) (*receipt.Order, *receipt.State) {
	if operation == operationRequest {
		if h.request.Parse(encoded) == nil && h.request.Kind == message.RequestOrder && h.request.Order.IsSingleTransfer() {
			return &h.request.Order, nil
		}
		return &placeholderOrder, nil
	}
	_, err := h.export.Unmarshal(encoded, false)
	if err == nil && h.export.Order.IsSingleTransfer() && len(h.export.States) == 1 {
		return &h.export.Order.Order, &h.export.States[0]
	}
	return &placeholderOrder, nil
}
