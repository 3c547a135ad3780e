package legacy

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchWindow is the number of inputs whose records are prefetched together.
const prefetchWindow = 64

// minPrefetchedTails is the size below which the index of receiptTails stays in the cache.
const minPrefetchedTails = 1024

// messagePosition locates a message in a block's batches.
type messagePosition struct{ batchIndex, index int }

// prefetchMessages prefetches for the window that starts at position, and returns its end.
func (l *Ledger) prefetchMessages(batches []PreparedBatch, position messagePosition) messagePosition {
	window := make([]messagePosition, 0, prefetchWindow)
	for len(window) < prefetchWindow && position.batchIndex < len(batches) {
		batch := &batches[position.batchIndex]
		if position.index == len(batch.Encoded) {
			position = messagePosition{batchIndex: position.batchIndex + 1}
			continue
		}
		l.prefetchMessage(batch, position.index)
		window = append(window, position)
		position.index++
	}
	l.store.FinishPrefetches()
	for _, current := range window {
		l.prefetchOrderReceipts(&batches[current.batchIndex], current.index)
	}
	l.store.FinishPrefetches()
	return position
}

func (l *Ledger) prefetchMessage(batch *PreparedBatch, index int) {
	summary := batch.getSummary(index)
	digests := batch.getDigests(summary)
	if summary.isMalformed {
		return
	}
	if summary.needsDecoding() {
		table.PrefetchBytes(batch.Encoded[index])
	}
	if summary.isForIssuer {
		l.prefetchStatement(batch, summary)
	}
	switch {
	case summary.kind == message.KindConfirm:
		l.prefetchRecord(summary.receiptID[:])
	case summary.kind == message.KindConfirmExport:
		l.pendingOrders.Prefetch(digests[0][:])
		l.orderDecisions.prefetchDecision((*receipt.OrderID)(&digests[0]))
	case summary.isForSource:
		l.openExports.Prefetch(digests[0][:])
		l.preparedSettles.Prefetch(digests[0][:])
	case summary.isForDestination:
		l.prefetchExport(batch, summary)
	}
}

func (l *Ledger) prefetchStatement(batch *PreparedBatch, summary *messageSummary) {
	digests := batch.getDigests(summary)
	l.preparedSettles.PrefetchAbsent(digests[0][:])
	if summary.kind == message.KindExport {
		l.prefetchExportSlot(&summary.receiptID)
	}
	outputs := batch.getOutputs(summary)
	if len(outputs) == 0 || !l.needsConfirmation(summary.mode, batch.Sender, summary.destination) {
		l.prefetchRegistry(digests[1:])
		return
	}
	table.PrefetchBytes(outputs)
	for index := 1; index < len(digests); index += 2 { // The transit digests will not be registered.
		l.registry.Prefetch(digests[index][:])
	}
}

func (l *Ledger) prefetchExport(batch *PreparedBatch, summary *messageSummary) {
	digests := batch.getDigests(summary)
	l.pendingOrders.PrefetchAbsent(digests[0][:])
	l.orderDecisions.prefetchDecision((*receipt.OrderID)(&digests[0]))
	l.prefetchEarlyConfirms((*receipt.OrderID)(&digests[0]), &digests[len(digests)-1])
	if summary.hasPlan {
		prefetchPlan(batch.arena.exports[summary.exportIndex:])
	}
	l.prefetchArrival(&summary.receiptID)
}

// prefetchOrderReceipts is for the messages that name only an order, whose records name the receipts.
func (l *Ledger) prefetchOrderReceipts(batch *PreparedBatch, index int) {
	summary := batch.getSummary(index)
	digests := batch.getDigests(summary)
	switch {
	case summary.isMalformed:
	case summary.kind == message.KindConfirmExport:
		value, found := l.pendingOrders.Get(digests[0][:])
		if found {
			l.prefetchArrival(peekLastInputID(value))
		}
	case summary.hasPlan:
		for _, group := range batch.arena.exports[summary.exportIndex].plan.groups {
			l.earlyConfirms.Prefetch(group.makeEarlyConfirmKey((*receipt.OrderID)(&digests[0]))[:])
		}
	case summary.isForSource:
		l.prefetchExportedReceipts(&digests[0])
		value, found := l.preparedSettles.Get(digests[0][:])
		if found {
			for output := range preparedOutputs(value[preparedPrefixSize:]).iterateOutputs {
				l.registry.PrefetchAbsent(output.getDigest()[:])
			}
		}
	}
}

// prefetchPlan loads the first of exports, and the slice headers that a later call reads.
func prefetchPlan(exports []plannedExport) {
	e := &exports[0]
	table.PrefetchValue(&exports[min(2, len(exports)-1)].plan)
	table.PrefetchValue(&e.summary)
	table.PrefetchValue(&e.plan.inputs[0])
	table.PrefetchValue(&e.plan.transits[0])
	table.PrefetchValue(&e.plan.groups[0])
	table.PrefetchBytes(e.plan.outputs)
	table.PrefetchBytes(e.summary.encoded)
}

func (l *Ledger) prefetchRequests(requests []PreparedRequest) {
	for index := range requests {
		request := &requests[index]
		table.PrefetchBytes(request.Encoded)
		l.requestDecisions.prefetchDecision(&request.ID)
		l.openExports.PrefetchAbsent(request.ID[:])
		l.prefetchRecord(request.firstInputID[:])
		// Only the record tells whether this ledger is an issuer.
		l.registry.Prefetch(request.firstStepDigests[0][:])
		l.preparedSettles.PrefetchAbsent(request.ID[:])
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
	l.requestDecisions.prefetchDecision(id)
	l.orderDecisions.prefetchDecision(id)
}

func (l *Ledger) prefetchExportedReceipts(orderID *receipt.Digest) {
	value, _ := l.openExports.Get(orderID[:])
	for input := range slices.Chunk(openExportRecord(value).getInputs(), openInputSize) {
		l.prefetchRecord(input[:idSize])
		l.tombstones.PrefetchAbsent(input[:idSize])
	}
}

func (l *Ledger) prefetchRecord(id []byte) {
	l.receipts.Prefetch(id)
	if l.receiptTails.Len() >= minPrefetchedTails {
		l.receiptTails.Prefetch(id)
	}
}

// prefetchArrival is for a receipt that is probably not live here.
func (l *Ledger) prefetchArrival(id *receipt.ID) {
	l.receipts.PrefetchAbsent(id[:])
	if l.receiptTails.Len() >= minPrefetchedTails {
		l.receiptTails.PrefetchAbsent(id[:])
	}
	l.tombstones.Prefetch(id[:])
}

func (l *Ledger) prefetchArrivals(inputs []message.SettledInput) {
	for index := range inputs {
		l.prefetchArrival(&inputs[index].ID)
	}
}

// prefetchRegistry takes the digests of a statement, of which the last is a produced one.
func (l *Ledger) prefetchRegistry(digests []receipt.Digest) {
	for index := range digests {
		switch {
		case digests[index] == receipt.Digest{}: // It belongs to another issuer.
		case index < len(digests)-1:
			l.registry.Prefetch(digests[index][:])
		default:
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
	l.prefetchArrivals(s.inputs)
	for index := range s.transits {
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
			l.requestDecisions.individual.Prefetch(argument)
		case timerOrderDecision:
			l.orderDecisions.individual.Prefetch(argument[:orderIDSize])
		case timerEarlyConfirm:
			l.earlyConfirms.Prefetch(argument)
		default:
		}
	}
	l.store.FinishPrefetches()
}
