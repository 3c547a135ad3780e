package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
)

// prefetchWindow is the number of inputs whose records are prefetched together.
const prefetchWindow = 64

// messagePosition locates a message in a block's batches.
type messagePosition struct{ batchIndex, index int }

// prefetchMessages prefetches for the window that starts at position, and returns its end.
func (l *Ledger) prefetchMessages(batches []PreparedBatch, position messagePosition) messagePosition {
	window := make([]*messageSummary, 0, prefetchWindow)
	for len(window) < prefetchWindow && position.batchIndex < len(batches) {
		batch := &batches[position.batchIndex]
		if position.index == len(batch.Encoded) {
			position = messagePosition{batchIndex: position.batchIndex + 1}
			continue
		}
		if summary := batch.getSummary(position.index); !summary.isMalformed {
			table.PrefetchBytes(batch.Encoded[position.index])
			l.prefetchMessage(summary)
		}
		window = append(window, batch.getSummary(position.index))
		position.index++
	}
	l.context.Store.FinishPrefetches()
	for _, summary := range window {
		l.prefetchOrderReceipts(summary)
	}
	l.context.Store.FinishPrefetches()
	return position
}

func (l *Ledger) prefetchMessage(summary *messageSummary) {
	if summary.isForIssuer {
		l.issuer.PrefetchStatement(&summary.orderID, &summary.receiptID)
	}
	switch {
	case summary.kind == message.KindConfirm:
		l.context.Receipts.PrefetchRecord(summary.receiptID[:])
	case summary.kind == message.KindConfirmExport:
		l.destination.PrefetchOrder(&summary.orderID)
	case summary.isForSource:
		l.context.OpenExports.Prefetch(summary.orderID[:])
		l.issuer.PrefetchReservation(&summary.orderID)
	case summary.isForDestination:
		l.destination.PrefetchOrder(&summary.orderID)
		l.context.PrefetchArrival(&summary.receiptID)
	}
}

// prefetchOrderReceipts is for the messages that name only an order, whose records name the receipts.
func (l *Ledger) prefetchOrderReceipts(summary *messageSummary) {
	switch {
	case summary.isMalformed:
	case summary.kind == message.KindConfirmExport:
		l.destination.PrefetchSettlement(&summary.orderID)
	case summary.isForSource:
		l.source.PrefetchExportedReceipts(&summary.orderID)
		l.issuer.PrefetchReservedEntry(&summary.orderID)
	}
}

func (l *Ledger) prefetchRequests(requests []PreparedRequest) {
	for index := range requests {
		request := &requests[index]
		table.PrefetchBytes(request.Encoded)
		l.context.RequestDecisions.PrefetchDecision(&request.ID)
		l.context.OpenExports.PrefetchAbsent(request.ID[:])
		l.context.Receipts.PrefetchRecord(request.firstInputID[:])
		if request.isForIssuer {
			l.issuer.PrefetchStatement(&request.ID, &request.firstInputID)
		}
	}
	l.context.Store.FinishPrefetches()
}
