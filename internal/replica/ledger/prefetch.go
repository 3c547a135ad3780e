package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchWindow is the number of inputs whose records are prefetched together.
const prefetchWindow = 64

// messagePosition locates a message in a block's batches.
type messagePosition struct{ batchIndex, index int }

// prefetchMessages prefetches for the window that starts at position, and returns its end.
func (l *Ledger) prefetchMessages(batches []PreparedBatch, position messagePosition) messagePosition {
	settledOrders := make([]*receipt.Digest, 0, prefetchWindow)
	for count := 0; count < prefetchWindow && position.batchIndex < len(batches); {
		batch := &batches[position.batchIndex]
		if position.index == len(batch.Encoded) {
			position = messagePosition{batchIndex: position.batchIndex + 1}
			continue
		}
		if orderID := l.prefetchMessage(batch, position.index); orderID != nil {
			settledOrders = append(settledOrders, orderID)
		}
		count, position.index = count+1, position.index+1
	}
	l.store.FinishPrefetches()
	// The IDs of these receipts are stored in the open exports, so they can be prefetched only now
	// that those are loaded.
	for _, orderID := range settledOrders {
		l.prefetchExportedReceipts(orderID)
	}
	l.store.FinishPrefetches()
	return position
}

// prefetchMessage returns the order ID of a message that closes an open export, or nil.
func (l *Ledger) prefetchMessage(batch *PreparedBatch, index int) (settledOrder *receipt.Digest) {
	summary := batch.getSummary(index)
	digests := batch.getDigests(summary)
	if summary.needsDecoding() {
		table.PrefetchBytes(batch.Encoded[index])
	}
	if summary.isForIssuer {
		l.prefetchRegistry(digests[1:])
	}
	if summary.isForIssuer && summary.kind == message.KindExport {
		l.prefetchExportSlot(&summary.receiptID)
	}
	switch {
	case summary.kind == message.KindConfirm:
		l.prefetchRecord(summary.receiptID[:])
	case summary.isForSource:
		l.openExports.Prefetch(digests[0][:])
		return &digests[0]
	case summary.isForDestination:
		if summary.hasPlan {
			prefetchPlan(batch.arena.exports[summary.exportIndex:])
		}
		l.waitingOrders.PrefetchAbsent(digests[0][:])
		l.orderDecisions.PrefetchAbsent(digests[0][:])
		l.prefetchArrival(&summary.receiptID)
		l.prefetchEarlyConfirms((*receipt.OrderID)(&digests[0]), &digests[len(digests)-1])
	}
	return nil
}

// prefetchPlan loads the first of exports, and the slice headers that a later call reads.
func prefetchPlan(exports []plannedExport) {
	e := &exports[0]
	table.PrefetchValue(&exports[min(2, len(exports)-1)].plan)
	table.PrefetchValue(&e.summary)
	table.PrefetchValue(&e.plan.inputs[0])
	table.PrefetchValue(&e.plan.transits[0])
	table.PrefetchBytes(e.plan.outputs)
	table.PrefetchBytes(e.plan.encodedOrder)
}

func (l *Ledger) prefetchRequests(requests []PreparedRequest) {
	for index := range requests {
		request := &requests[index]
		table.PrefetchBytes(request.Encoded)
		l.requestDecisions.PrefetchAbsent(request.ID[:])
		l.openExports.PrefetchAbsent(request.ID[:])
		l.prefetchRecord(request.firstInputID[:])
		// Only the record tells whether this ledger is an issuer.
		l.prefetchRegistry(request.firstStepDigests[:])
		l.prefetchExportSlot(&request.firstInputID)
	}
	l.store.FinishPrefetches()
}

// PrefetchViews speeds up the reads of the concatenated receipt IDs that follow it.
func (l *Ledger) PrefetchViews(ids []byte) {
	for id := range slices.Chunk(ids, idSize) {
		l.receipts.Prefetch(id)
	}
	l.store.FinishPrefetches()
}

// PrefetchDecision speeds up a later CheckRequest or FindDecision for id.
func (l *Ledger) PrefetchDecision(id *receipt.OrderID) {
	l.requestDecisions.PrefetchAbsentNow(id[:])
	l.orderDecisions.PrefetchAbsentNow(id[:])
}

func (l *Ledger) prefetchExportedReceipts(orderID *receipt.Digest) {
	value, _ := l.openExports.Get(orderID[:])
	for offset := openExportPrefixSize; offset < len(value); offset += openInputSize {
		l.prefetchRecord(value[offset : offset+idSize])
		l.tombstones.PrefetchAbsent(value[offset : offset+idSize])
	}
}

func (l *Ledger) prefetchRecord(id []byte) {
	l.receipts.Prefetch(id)
	l.receiptTails.Prefetch(id)
}

// prefetchArrival is for a receipt that is probably not live here.
func (l *Ledger) prefetchArrival(id *receipt.ID) {
	l.receipts.PrefetchAbsent(id[:])
	l.receiptTails.PrefetchAbsent(id[:])
	l.tombstones.Prefetch(id[:])
}

// prefetchRegistry takes the digests of a statement, of which the last is a produced one.
func (l *Ledger) prefetchRegistry(digests []receipt.Digest) {
	for index := range digests {
		if index < len(digests)-1 {
			l.registry.Prefetch(digests[index][:])
		} else {
			l.registry.PrefetchAbsent(digests[index][:])
			l.stepWaiters.prefetchKey(&digests[index])
		}
	}
}

func (l *Ledger) prefetchExportSlot(id *receipt.ID) {
	if l.secondSpends.exports != nil {
		slot, _ := l.secondSpends.findSlot(&message.ReceiptVersion{ID: *id})
		table.PrefetchValue(slot)
	}
}

func (l *Ledger) prefetchEarlyConfirms(orderID *receipt.OrderID, transit *receipt.Digest) {
	key := makeEarlyConfirmKey(orderID, transit)
	l.earlyConfirms.Prefetch(key[:])
}

// prefetchSettlement covers an order with several receipts, of which a summary names only the first.
func (l *Ledger) prefetchSettlement(s *settlement) {
	for index := range s.inputs {
		l.prefetchArrival(&s.inputs[index].ID)
		l.prefetchEarlyConfirms(&s.orderID, &s.transits[index].digest)
	}
	for index := range s.records {
		if output := &s.records[index]; hasNewID(output) {
			l.prefetchArrival(&output.state.ID)
		}
	}
	l.store.FinishPrefetches()
}

func (l *Ledger) prefetchInputs(order *receipt.Order) {
	for _, input := range order.Inputs {
		if input.Source == l.id {
			l.prefetchRecord(input.ID[:])
			l.registry.Prefetch(input.Digest[:])
		}
	}
	l.store.FinishPrefetches()
}

func (l *Ledger) prefetchIssuedStates(states []issuedState) {
	for index := range states {
		l.prefetchArrival(&states[index].state.ID)
		l.registry.PrefetchAbsent(states[index].digest[:])
		numbers, numberHash := l.selectWarrantRecord(&states[index].warrant)
		numbers.PrefetchAbsent(numberHash[:warrantKeySize])
	}
	l.store.FinishPrefetches()
}

func (l *Ledger) prefetchTimers(batch timerBatch) {
	for kind, argument := range batch.iterateTimers {
		switch kind {
		case timerRequestDecision:
			l.requestDecisions.Prefetch(argument)
		case timerOrderDecision:
			l.orderDecisions.Prefetch(argument[:orderIDSize])
		case timerEarlyConfirm:
			l.earlyConfirms.Prefetch(argument)
		default:
		}
	}
	l.store.FinishPrefetches()
}
