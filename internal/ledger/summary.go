package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// isSingleTransfer reports whether order moves one receipt and does nothing else.
func isSingleTransfer(order *receipt.Order) bool {
	return len(order.Items) == 1 && order.Items[0].Type == receipt.Transfer
}

// needsDecoding reports whether execution needs more of a well-formed message than its
// summary. Of a transfer's five messages, only the Export at the destination does.
func (s *messageSummary) needsDecoding() bool {
	return s.kind != message.KindConfirm && s.kind != message.KindSettleNotice && (!s.isSingleTransfer || s.isForDestination)
}

// handleSummary is handleMessage for a message that needs no decoding.
func (l *Ledger) handleSummary(author label.LedgerID, summary *messageSummary, digests []receipt.Digest) {
	orderID := receipt.OrderID(digests[0])
	if summary.kind == message.KindConfirm {
		confirm := &l.received
		confirm.Author, confirm.OrderID, confirm.ReceiptID, confirm.Transit = author, orderID, summary.receiptID, digests[1]
		l.handleConfirm(confirm)
	}
	if summary.isForIssuer {
		if author != l.id {
			l.output.AddIndexKey(message.IndexKeyOfOrder(orderID))
			l.output.AddIndexKey(message.IndexKeyOfReceipt(summary.receiptID))
		}
		l.registerSingleTransfer(author, orderID, summary, (*[2]receipt.Digest)(digests[1:]))
	}
	if summary.isForSource {
		l.handleSettle(author, orderID)
	}
}

// registerSingleTransfer is registerStatement for the valid Export or Settle of a
// single transfer of this issuer's backing, which replaces digests[0] by digests[1].
func (l *Ledger) registerSingleTransfer(author label.LedgerID, orderID receipt.OrderID, summary *messageSummary, digests *[2]receipt.Digest) {
	step, input := &l.step, message.ReceiptVersion{ID: summary.receiptID, Version: summary.version}
	step.kind, step.author, step.holder, step.orderID = summary.kind, author, summary.destination, orderID
	step.consumed = append(step.consumed[:0], consumedDigest{digests[0], input, summary.source})
	step.produced, step.receiptIDs = append(step.produced[:0], digests[1]), append(step.receiptIDs[:0], input.ID)
	l.setStepContext(summary.mode)
	l.registerStep()
}
