package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
)

// prefetchInputs makes one pass over window for each link in the chain of cache misses that a step has.
func (l *Ledger) prefetchInputs(window []blockInput) {
	for index := range window {
		if input := &window[index]; input.request != nil {
			table.PrefetchValue(input.request)
		} else if input.summary != nil {
			table.PrefetchValue(input.summary)
			table.PrefetchValue(&input.batch.Encoded[input.getMessageIndex()])
		}
	}
	for index := range window {
		if input := &window[index]; input.request != nil {
			l.prefetchRequest(input.request)
		} else if input.summary != nil && !input.summary.isMalformed {
			table.PrefetchBytes(input.batch.Encoded[input.getMessageIndex()])
			l.prefetchMessage(input.summary)
		}
	}
	l.context.Store.FinishPrefetches()
	for index := range window {
		if summary := window[index].summary; summary != nil {
			l.prefetchOrderReceipts(summary)
		}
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

func (l *Ledger) prefetchRequest(request *PreparedRequest) {
	table.PrefetchBytes(request.Encoded)
	l.context.RequestDecisions.PrefetchDecision(&request.ID)
	l.context.OpenExports.PrefetchAbsent(request.ID[:])
	l.context.Receipts.PrefetchRecord(request.firstInputID[:])
	if request.isForIssuer {
		l.issuer.PrefetchStatement(&request.ID, &request.firstInputID)
	}
}
