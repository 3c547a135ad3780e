package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// selectMessageRoute takes the summary of a message that has its order ID.
func selectMessageRoute(summary *messageSummary) route {
	if summary.isMalformed {
		return routeSerial
	}
	switch summary.kind {
	case message.KindExport, message.KindConfirmExport, message.KindDecline, message.KindSettle, message.KindSettleNotice,
		message.KindReturn, message.KindRestore, message.KindConfirm:
		return selectPartition(&summary.orderID)
	case message.KindTick, message.KindProbe, message.KindProbeReply, message.KindForget:
		return routeSerial // Each says only that earlier messages are applied.
	default:
		return routeBarrier
	}
}

func (l *Ledger) applyBatchInput(input *blockInput) {
	batch := input.batch
	if l.context.Retired.Contains(batch.Sender) {
		return
	}
	l.context.AdvanceChannelClock(batch.Sender, batch.channelClock)
	if input.summary != nil {
		l.applyMessage(batch.PreparedBatch, input.getMessageIndex())
		l.drainLocalWork()
		return
	}
	if l.context.Faulty.Contains(batch.Sender) {
		l.context.MaybeChargeFaultyBytes(batch.Sender, batch.sumMessageBytes())
	}
}

func (l *Ledger) applyMessage(batch *PreparedBatch, index int) {
	summary := batch.getSummary(index)
	if summary.isInvalidStatement {
		l.faults.RecordInvalidStatement(batch.Sender, len(batch.Encoded[index]))
	}
	if !summary.isMalformed {
		batch.loadMessage(index, &l.received)
		l.handleMessage(&l.received)
	}
}

// drainLocalWork applies the messages to this ledger and evaluates the orders
// that the last step made ready. Running them between steps keeps the handlers
// from being reentered.
func (l *Ledger) drainLocalWork() {
	for hasWork := true; hasWork; hasWork = l.destination.EvaluateReadyOrder() {
		for l.context.LoadLocalMessage(&l.received) {
			l.handleMessage(&l.received)
		}
	}
}

// isArchiveCopy is true for the copy of a local order's Export that rules version 3 sent ahead of a fast order. It has a label.
func isArchiveCopy(received *block.Message, receiver label.LedgerID) bool {
	header := &received.Order.Header
	return !header.NamesIssuers() && len(received.Labels) > 0 && header.Destination == received.Author && received.Author != receiver
}

func (l *Ledger) handleMessage(received *block.Message) {
	// The issuer goes first, so that the destination finds this ledger's own reservation.
	if received.Issuers.Contains(l.id) && !isArchiveCopy(received, l.id) {
		l.issuer.HandleStatement(received)
	}
	switch author, orderID := received.Author, &received.OrderID; received.Kind {
	case message.KindExport:
		l.destination.HandleExport(received)
	case message.KindConfirmExport:
		l.destination.HandleConfirmExport(author, orderID)
	case message.KindDecline:
		l.destination.HandleDecline(received)
	case message.KindSettleNotice:
		l.issuer.HandleSettleNotice(author, orderID)
		l.source.HandleSettle(author, orderID)
	case message.KindSettle:
		l.source.HandleSettle(author, orderID)
	case message.KindReturn:
		l.source.HandleReturn(received)
	case message.KindConfirm:
		l.source.HandleConfirm(received)
	case message.KindForget:
		l.issuer.HandleForget(received)
	case message.KindRecovered:
		l.issuer.HandleRecovered(received)
	case message.KindStateQuery:
		l.issuer.HandleStateQuery(author)
	case message.KindStateReport:
		l.issuer.HandleStateReport(received)
	case message.KindDispute:
		l.faults.HandleDispute(received)
	case message.KindFault:
		l.faults.HandleFault(received)
	case message.KindProbe:
		l.context.HandleProbe(received)
	case message.KindProbeReply:
		l.context.HandleProbeReply(received)
	case message.KindAnnouncement:
		l.maybeAnswerAnnouncement(author)
		l.context.PutAnnouncement(author, received.RulesVersion, received.Policy)
		l.faults.RecordAnnouncementTime(received)
	case message.KindSealed:
		l.handleSealed(received)
	default:
	}
}
