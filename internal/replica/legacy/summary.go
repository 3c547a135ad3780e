package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// needsDecoding reports whether a well-formed message needs handleMessage. None of a transfer's five messages does.
func (s *messageSummary) needsDecoding() bool {
	switch s.kind {
	case message.KindConfirm, message.KindConfirmExport, message.KindSettleNotice:
		return false
	default:
		return s.hasCopyMark || !s.isSingleTransfer && (s.isForIssuer || !s.hasPlan)
	}
}

// handleSummary is handleMessage for a message that needs no decoding.
func (l *Ledger) handleSummary(batch *PreparedBatch, index int) {
	summary := batch.getSummary(index)
	digests := batch.getDigests(summary)
	orderID := (*receipt.OrderID)(&digests[0])
	if summary.isForIssuer {
		l.indexTransfer(orderID, &summary.receiptID)
		l.registerSingleTransfer(batch.Sender, *orderID, summary, (*[2]receipt.Digest)(digests[1:]), batch.getOutputs(summary))
	}
	switch {
	case summary.kind == message.KindConfirm:
		confirm := &l.received
		confirm.Author, confirm.OrderID, confirm.ReceiptID, confirm.Transit = batch.Sender, *orderID, summary.receiptID, digests[1]
		l.handleConfirm(confirm)
	case summary.kind == message.KindConfirmExport:
		l.handleConfirmExport(orderID, inputGroup{summary.source, batch.Sender, summary.inputCount})
	case summary.kind == message.KindSettleNotice:
		l.handleSettleNotice(batch.Sender, orderID)
	case summary.isForSource:
		l.handleSettle(batch.Sender, *orderID)
	case summary.hasPlan:
		export := &batch.arena.exports[summary.exportIndex]
		l.handleExport(&export.summary, &export.plan, func() heldExport { return heldExport{l.reloadMessage(batch, index), batch.SenderHeight} })
	case summary.isForDestination:
		l.handleDecodedExport(heldExport{l.reloadMessage(batch, index), batch.SenderHeight})
	}
}

func (l *Ledger) indexTransfer(orderID *receipt.OrderID, receiptID *receipt.ID) {
	l.output.AddIndexKey(indexkey.ForOrder(*orderID))
	l.output.AddIndexKey(indexkey.ForReceipt(*receiptID))
}

// registerSingleTransfer is registerStatement for the valid Export or Settle of a
// single transfer of this issuer's backing, which replaces digests[0] by digests[1]. It keeps no preimage.
func (l *Ledger) registerSingleTransfer(author label.LedgerID, orderID receipt.OrderID, summary *messageSummary, digests *[2]receipt.Digest, outputs preparedOutputs) {
	if consumesTransit(summary.kind) {
		l.discardPreparedSettle(&orderID)
	}
	step := &l.step
	step.kind, step.author, step.holder, step.orderID = summary.kind, author, summary.destination, orderID
	step.consumed = extendSlice(step.consumed[:0])
	consumed := &step.consumed[0]
	consumed.digest, consumed.state.ID, consumed.state.Version, consumed.source = digests[0], summary.receiptID, summary.version, summary.source
	step.produced, step.receiptIDs = append(step.produced[:0], digests[1]), append(step.receiptIDs[:0], summary.receiptID)
	step.preimages = step.preimages[:0]
	l.setStepContext(summary.mode, summary.hasSeveralIssuers)
	isPrepared := l.maybePrepareSettle(step, step.consumed, outputs)
	if !isPrepared {
		l.registerStep()
	}
}
