package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// An open export is its destination and pinned height, then each OUTGOING
// input's key with the tombstone that a Settle will leave.
const (
	openExportPrefixSize = 9
	openInputSize        = idSize + tombstoneSize
)

func (l *Ledger) openExport(orderID *receipt.OrderID, destination label.LedgerID, items []receipt.Item, inputs []record) {
	value, pinnedHeight := append(l.valueBuffer[:0], make([]byte, openExportPrefixSize)...), l.block.Height
	for index := range inputs {
		input := &inputs[index]
		replacement := tombstone{status: message.StatusConsumed, movedTo: destination, variant: l.computeTombstoneVariant(input), version: input.state.Version}
		if items[input.outgoing.position.Item].Type == receipt.Transfer {
			replacement.status = message.StatusMoved
		}
		key := input.computeKey()
		value = l.appendTombstone(append(value, key[:]...), key, replacement)
		if !input.isConfirmed() {
			pinnedHeight = min(pinnedHeight, input.pinnedHeight)
			l.unpinHeight(input.pinnedHeight)
		}
	}
	value[0], l.valueBuffer = byte(destination), value
	binary.BigEndian.PutUint64(value[1:], pinnedHeight)
	l.openExports.Put(orderID[:], value)
	l.pinHeight(pinnedHeight)
}

// findOpenExport returns the encoded OUTGOING inputs of an order, or
// nil unless destination is that order's.
func (l *Ledger) findOpenExport(orderID receipt.OrderID, destination label.LedgerID) []byte {
	value, found := l.openExports.Get(orderID[:])
	if !found || label.LedgerID(value[0]) != destination {
		return nil
	}
	return value[openExportPrefixSize:]
}

func (l *Ledger) closeExport(orderID receipt.OrderID) {
	value, _ := l.openExports.Get(orderID[:])
	l.unpinHeight(binary.BigEndian.Uint64(value[1:]))
	l.openExports.Delete(orderID[:])
	l.unblockOrders(orderID)
}

// unblockOrders queues the orders that wait under key in blockedOrders.
func (l *Ledger) unblockOrders(key receipt.OrderID) {
	l.valueBuffer = l.blockedOrders.takeValues(l.valueBuffer[:0], key)
	for blocked := range slices.Chunk(l.valueBuffer, orderIDSize) {
		l.readyOrders = append(l.readyOrders, receipt.OrderID(blocked))
	}
}
