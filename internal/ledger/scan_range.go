package ledger

import (
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ScanReceiptRange visits the live receipts in the table slots from start up to end,
// and reports whether no slot follows. The view is valid only during the call.
func (l *Ledger) ScanReceiptRange(start, end uint64, visit func(*message.ReceiptView)) (isLastRange bool) {
	l.refreshCache()
	var buffer record
	var view message.ReceiptView
	return l.receipts.ScanRange(start, end, func(key, head []byte) {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		l.fillView(&view, &buffer)
		visit(&view)
	})
}
