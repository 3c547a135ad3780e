package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
)

func (l *Ledger) prefetchMessages(messages []blockMessage, indexes []int32) {
	window, encodings := make([]*messageSummary, 0, prefetchWindow), make([]*[]byte, 0, prefetchWindow)
	for _, index := range indexes {
		input := &messages[index]
		if input.index == batchStart {
			continue
		}
		summary := input.batch.getSummary(input.index)
		table.PrefetchValue(summary)
		table.PrefetchValue(&input.batch.Encoded[input.index])
		window, encodings = append(window, summary), append(encodings, &input.batch.Encoded[input.index])
	}
	for index, summary := range window {
		if !summary.isMalformed {
			table.PrefetchBytes(*encodings[index])
			l.prefetchMessage(summary)
		}
	}
	l.context.Store.FinishPrefetches()
	for _, summary := range window {
		l.prefetchOrderReceipts(summary)
	}
	l.context.Store.FinishPrefetches()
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
		if !summary.awaitsThirdLedger {
			l.context.PrefetchArrival(&summary.receiptID)
		}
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

// prefetchRequests takes indexes at which the requests start with firstIndex.
func (l *Ledger) prefetchRequests(requests []PreparedRequest, indexes []int32, firstIndex int32) {
	for _, index := range indexes {
		table.PrefetchValue(&requests[index-firstIndex])
	}
	for _, index := range indexes {
		request := &requests[index-firstIndex]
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
