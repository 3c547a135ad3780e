package source

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	openExportPrefixSize = 1 + state.HeightSize
	openInputSize        = state.IDSize + state.TombstoneSize
	// inputCountMask omits a flag of rules version 3.
	inputCountMask = 1<<15 - 1
)

// openExportRecord is a destination, an input count and a pinned height, then each OUTGOING input's key with the
// tombstone that a Settle will leave, then the inputs' records. Rules versions 0 and 1 wrote no count and no records.
type openExportRecord []byte

func (e openExportRecord) getDestination() label.LedgerID { return label.LedgerID(e[0]) }

func (e openExportRecord) getPinnedHeight() uint64 {
	return binary.BigEndian.Uint64(e[1:]) % (1 << state.PinnedHeightBits)
}

// getInputs returns openInputSize bytes for each input. e may be nil.
func (e openExportRecord) getInputs() []byte {
	if e == nil {
		return nil
	}
	if inputCount := int(binary.BigEndian.Uint16(e[1:]) & inputCountMask); inputCount > 0 {
		return e[openExportPrefixSize:][:inputCount*openInputSize]
	}
	return e[openExportPrefixSize:]
}

// openExport stores the OUTGOING inputs of order, and its open export.
func (r *Rules) openExport(orderID *receipt.OrderID, order *receipt.Order, inputs []state.Record) {
	destination := order.Header.Destination
	value, pinnedHeight := append(r.valueBuffer[:0], make([]byte, openExportPrefixSize)...), r.Block.Height
	for index := range inputs {
		input := &inputs[index]
		replacement := state.Tombstone{Status: message.StatusConsumed, MovedTo: destination, Variant: r.ComputeTombstoneVariant(input), Version: input.State.Version}
		if order.Items[input.Outgoing.Position.Item].Type == receipt.Transfer {
			replacement.Status = message.StatusMoved
		}
		key := input.ComputeKey()
		value = r.AppendTombstone(append(value, key[:]...), key, replacement)
		if !input.IsConfirmed() {
			pinnedHeight = min(pinnedHeight, input.PinnedHeight)
			r.UnpinHeight(input.PinnedHeight)
			r.disputes.KeepUnconfirmedLabel(input, destination)
		}
	}
	value[0] = byte(destination)
	binary.BigEndian.PutUint64(value[1:], uint64(len(inputs))<<state.PinnedHeightBits|pinnedHeight)
	for index := range inputs {
		value = r.AppendExportedRecord(value, &inputs[index])
	}
	r.valueBuffer = value
	r.OpenExports.Put(orderID[:], value)
	r.PinHeight(pinnedHeight)
}

// findOpenExport returns the open export of an order, or nil unless destination is that order's.
func (r *Rules) findOpenExport(orderID *receipt.OrderID, destination label.LedgerID) openExportRecord {
	value, found := r.OpenExports.Get(orderID[:])
	if !found || openExportRecord(value).getDestination() != destination {
		return nil
	}
	return value
}

// closeExport deletes export. The caller has replaced the records of all its inputs.
func (r *Rules) closeExport(orderID *receipt.OrderID, export openExportRecord) {
	r.UnpinHeight(export.getPinnedHeight())
	r.OpenExports.Delete(orderID[:])
	r.afterClose(orderID)
}

// PrefetchExportedReceipts speeds up HandleSettle. It follows a prefetch of the open export.
func (r *Rules) PrefetchExportedReceipts(orderID *receipt.OrderID) {
	value, _ := r.OpenExports.Get(orderID[:])
	for input := range slices.Chunk(openExportRecord(value).getInputs(), openInputSize) {
		r.PrefetchDeparture(input[:state.IDSize])
	}
}

// OpenExport is an order whose inputs are OUTGOING at this source. It waits for its destination.
type OpenExport struct {
	OrderID     receipt.OrderID `json:"order_id"`
	Destination label.LedgerID  `json:"destination"`
	InputCount  int             `json:"input_count"`
}

// ScanOpenExports visits this source's open orders, in the manner of state.View.ScanReceipts.
func (e *Exports) ScanOpenExports(cursor uint64, visit func(OpenExport) bool) (next uint64, done bool) {
	return e.shared.OpenExports.Scan(cursor, func(key, value []byte) bool {
		export := openExportRecord(value)
		return visit(OpenExport{OrderID: receipt.OrderID(key), Destination: export.getDestination(), InputCount: len(export.getInputs()) / openInputSize})
	})
}
