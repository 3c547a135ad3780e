package legacy

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	openExportPrefixSize = 1 + heightSize
	openInputSize        = idSize + tombstoneSize
	// pinnedHeightBits leaves the two highest bytes of the height for the input count.
	pinnedHeightBits = 48
	// outlineFlag is set in the input count of a record that has an outline.
	outlineFlag = 1 << 15
)

// openExportRecord is a destination and a pinned height, then each OUTGOING input's key with the
// tombstone that a Settle will leave. From rulesVersion2 on it has an input count, and the inputs' records follow.
// From rulesVersion3 on, a reclaim.OrderOutline precedes those records if the destination is another ledger.
type openExportRecord []byte

func (r openExportRecord) getDestination() label.LedgerID { return label.LedgerID(r[0]) }

func (r openExportRecord) getPinnedHeight() uint64 {
	return binary.BigEndian.Uint64(r[1:]) % (1 << pinnedHeightBits)
}

// getInputs returns openInputSize bytes for each input. r may be nil.
func (r openExportRecord) getInputs() []byte {
	if r == nil {
		return nil
	}
	if inputCount := int(binary.BigEndian.Uint16(r[1:]) &^ outlineFlag); inputCount > 0 {
		return r[openExportPrefixSize:][:inputCount*openInputSize]
	}
	return r[openExportPrefixSize:]
}

// getOutline returns nil if r has none.
func (r openExportRecord) getOutline() *reclaim.OrderOutline {
	if binary.BigEndian.Uint16(r[1:])&outlineFlag == 0 {
		return nil
	}
	reader := codec.NewReaderAt(r, openExportPrefixSize+len(r.getInputs()))
	outline := reclaim.ReadOrderOutline(&reader)
	checkStoredValue("order outline", reader.Err())
	return outline
}

// openExport stores the OUTGOING inputs of l.order, and its open export.
func (l *Ledger) openExport(orderID *receipt.OrderID, destination label.LedgerID, items []receipt.Item, inputs []record) {
	for index := 0; l.rulesVersion < rulesVersion2 && index < len(inputs); index++ {
		l.storeRecord(&inputs[index])
	}
	value, pinnedHeight := append(l.valueBuffer[:0], make([]byte, openExportPrefixSize)...), l.block.Height
	for index := range inputs {
		input := &inputs[index]
		replacement := tombstone{status: message.StatusConsumed, movedTo: destination, variant: l.computeTombstoneVariant(input), version: input.state.Version}
		if items[input.outgoing.position.Item].Type == receipt.Transfer {
			replacement.status = message.StatusMoved
		}
		replacement.wasConfirmed = l.rulesVersion >= rulesVersion3 && input.isConfirmed()
		key := input.computeKey()
		value = l.appendTombstone(append(value, key[:]...), key, replacement)
		if !input.isConfirmed() {
			pinnedHeight = min(pinnedHeight, input.pinnedHeight)
			l.unpinHeight(input.pinnedHeight)
			l.keepUnconfirmedLabel(input, destination)
		}
	}
	value[0] = byte(destination)
	binary.BigEndian.PutUint64(value[1:], pinnedHeight)
	if l.rulesVersion >= rulesVersion2 {
		value = l.appendExportedRecords(value, orderID, inputs)
	}
	l.valueBuffer = value
	l.openExports.Put(orderID[:], value)
	l.pinHeight(pinnedHeight)
}

// appendExportedRecords moves the records of inputs into their open export, and makes their heads refer to it.
func (l *Ledger) appendExportedRecords(export openExportRecord, orderID *receipt.OrderID, inputs []record) openExportRecord {
	inputCount := uint16(len(inputs))
	if l.rulesVersion >= rulesVersion3 && export.getDestination() != l.id {
		outline := reclaim.OrderOutline{InputCount: l.order.Order.InputCount()}
		outline.Summary, _ = (&receipt.PartialOrder{Order: l.order.Order}).ComputeSummary() // A complete order has one.
		export, inputCount = outline.AppendTo(export), inputCount|outlineFlag
	}
	binary.BigEndian.PutUint16(export[1:], inputCount)
	var encoded encodedRecord
	for index := range inputs {
		inputs[index].encodeInto(&encoded)
		reference := binary.BigEndian.AppendUint32(append(make([]byte, 0, recordHeadSize), orderID[:]...), uint32(len(export)))
		export = append(export, encoded.body...)
		l.putRecord(encoded.key, encoded.flags|flagInOpenExport, binary.BigEndian.AppendUint32(reference, uint32(len(export))))
	}
	return export
}

// getExportedRecord follows a reference of appendExportedRecords.
func (l *Ledger) getExportedRecord(reference []byte) []byte {
	export, _ := l.openExports.Get(reference[:orderIDSize])
	reader := codec.NewReader(reference[orderIDSize:])
	start, end := reader.ReadUint32(), reader.ReadUint32()
	return export[start:end]
}

// isSuperseded reports whether a successor has replaced the input of an open export that had key.
func (l *Ledger) isSuperseded(key receipt.ID, orderID *receipt.OrderID) bool {
	if l.rulesVersion < rulesVersion3 {
		return false
	}
	if head, found := l.receipts.Get(key[:]); found && head[0]&flagInOpenExport != 0 {
		return receipt.OrderID(head[1:]) != *orderID
	}
	return !l.loadRecord(key, &l.record) || !l.record.isOutgoingUnder(orderID)
}

// findOpenExport returns the open export of an order, or nil unless destination is that order's.
func (l *Ledger) findOpenExport(orderID *receipt.OrderID, destination label.LedgerID) openExportRecord {
	value, found := l.openExports.Get(orderID[:])
	if !found || openExportRecord(value).getDestination() != destination {
		return nil
	}
	return value
}

// closeExport deletes export. The caller has replaced the records of all its inputs.
func (l *Ledger) closeExport(orderID receipt.OrderID, export openExportRecord) {
	l.unpinHeight(export.getPinnedHeight())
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
