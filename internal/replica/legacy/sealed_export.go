package legacy

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/receipt"
)

// keepSealedExport copies the states of an open export that the seal is about to replace
// by tombstones. Their issuers need them for a Reclaim, and every archive may have pruned them.
func (l *Ledger) keepSealedExport(orderID receipt.OrderID) {
	if l.rulesVersion < rulesVersion3 {
		return
	}
	sealed, pinnedHeight := l.describeOpenExport(orderID)
	if sealed.Order == nil {
		l.pinHeight(pinnedHeight) // Only the archive has the order.
	}
	l.sealedExports.Put(orderID[:], sealed.AppendTo(nil))
}

func (l *Ledger) describeOpenExport(orderID receipt.OrderID) (_ *reclaim.SealedExport, pinnedHeight uint64) {
	value, _ := l.openExports.Get(orderID[:])
	export := openExportRecord(value)
	described := &reclaim.SealedExport{Destination: export.getDestination(), OrderID: orderID, Order: export.getOutline()}
	for entry := range slices.Chunk(export.getInputs(), openInputSize) {
		var input record
		if l.loadRecord(receipt.ID(entry[:idSize]), &input) && input.isOutgoingUnder(&orderID) {
			described.Inputs = append(described.Inputs, reclaim.ExportedInput{State: input.state, Position: input.outgoing.position})
		}
	}
	return described, export.getPinnedHeight()
}
