package replica

import (
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/message"
)

// scanStepSize is the number of table slots between two checks of a page's size.
const scanStepSize = auditquery.ScanRangeSize / 128

func init() { registerStateQuery(auditquery.QueryReceipts, (*Replica).handleReceiptScanQuery) }

func (r *Replica) handleReceiptScanQuery(q query) {
	var scan auditquery.ReceiptScan
	if !r.requireLedgerAccess(q) || !r.parseQuery(q, &scan) {
		return
	}
	page := auditquery.Page{Height: r.committed.Header.Height, Cursor: scan.Cursor}
	var buffer []byte
	addView := func(view *message.ReceiptView) {
		if start := len(buffer); scan.Ledger == nil || view.Label.Ledgers().Contains(*scan.Ledger) {
			buffer = view.AppendTo(buffer)
			page.Items = append(page.Items, buffer[start:])
		}
	}
	for isFull := false; !isFull && !page.IsLast; {
		start := page.Cursor
		page.Cursor += scanStepSize - start%scanStepSize
		page.IsLast = r.ledger.ScanReceiptRange(start, page.Cursor, addView)
		isFull = page.Cursor%auditquery.ScanRangeSize == 0 || len(buffer) >= auditquery.PageBytes
	}
	r.respondToQuery(q, page.Encode())
}
