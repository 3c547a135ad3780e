package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// deferReturn keeps a Return in heldExports, because its Restores repeat it for each issuer. No Export has its key,
// since this ledger is not the order's destination.
func (l *Ledger) deferReturn(returned *preparedMessage) {
	l.indexStatement(returned)
	if key := makeHeldExportKey(&returned.OrderID, returned.Author); !hasKey(l.heldExports, key[:]) {
		l.putHeldExport(&returned.OrderID, returned.Author, l.block.Height, returned.encoded)
		l.deferStatement(returned.Author, timerDeferredReturn, key[:])
	}
}

func (l *Ledger) handleDeferredReturn(key []byte) {
	author := label.LedgerID(key[orderIDSize])
	if l.isOverBudget() {
		l.deferStatement(author, timerDeferredReturn, key)
		return
	}
	held := l.loadHeldExports(receipt.OrderID(key), label.NewSet(author))
	defer releaseHeldExports(held)
	for _, returned := range held {
		l.restoreInputs(returned.preparedMessage, returned.sourceHeight)
	}
	l.heldExports.Delete(key)
}
