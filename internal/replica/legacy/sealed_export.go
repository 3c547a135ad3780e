package legacy

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/label"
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

// ListSealedExports answers reclaim.QueryExports with about pageBytes. For a dry run it includes the exports that are still open.
func (l *Ledger) ListSealedExports(query reclaim.ExportsQuery, pageBytes int) (page [][]byte) {
	namesRetired := func(value []byte) bool { return query.Retired.Contains(label.LedgerID(value[0])) }
	keys := slices.Concat(selectKeys(l.sealedExports, namesRetired), selectKeys(l.openExports, namesRetired))
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return bytes.Compare(key, query.After) <= 0 })
	slices.SortFunc(keys, bytes.Compare)
	for ; len(keys) > 0 && pageBytes > 0; keys = keys[1:] {
		encoded, isSealed := l.sealedExports.Get(keys[0])
		if !isSealed {
			open, _ := l.describeOpenExport(receipt.OrderID(keys[0]))
			encoded = open.AppendTo(nil)
		}
		page, pageBytes = append(page, bytes.Clone(encoded)), pageBytes-len(encoded)
	}
	return page
}
