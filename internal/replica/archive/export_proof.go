package archive

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ProveExport returns the encoded proof.StatementProof of source's Export of order id, or nil if the archive lacks it.
func ProveExport(store Store, network receipt.NetworkID, id receipt.OrderID, source label.LedgerID) ([]byte, error) {
	isExport := func(encoded []byte) bool {
		// An order ID starts with the deadline, which a statement's order header also has.
		if wire.PeekKind(encoded) != message.KindExport || !bytes.Contains(encoded, id[:8]) {
			return false
		}
		statement, err := transition.ParseStatement(network, source, encoded)
		return err == nil && statement.OrderID == id
	}
	heights, err := findOrderHeights(store, id)
	for _, height := range heights {
		if encoded, err := proveFirstMessage(store, height, source, isExport); encoded != nil || err != nil {
			return encoded, err
		}
	}
	return nil, err
}

// proveFirstMessage returns nil unless the block at height received a message of sender that isMatch accepts.
func proveFirstMessage(store Store, height uint64, sender label.LedgerID, isMatch func([]byte) bool) ([]byte, error) {
	deliveries, err := ReadDeliveries(store, height)
	for _, delivery := range deliveries {
		if delivery.Sender() != sender {
			continue
		}
		for batchIndex, batch := range delivery.Batches {
			if index := slices.IndexFunc(batch.Messages, isMatch); index >= 0 {
				restored, err := RestoreProof(store, height, delivery)
				if err != nil {
					return nil, err
				}
				return new(restored.ProveMessage(batchIndex, index)).AppendTo(nil), nil
			}
		}
	}
	return nil, err
}
