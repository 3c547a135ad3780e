package ledger

import (
	"github.com/tevora-clearing/tessera/internal/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchDistance is how many inputs before its use a record is prefetched. Each
// input has at least one key, so the prefetch completes in time.
const prefetchDistance = table.PrefetchDepth + 2

// lookahead runs ahead of execution through a block's messages and then its requests.
type lookahead struct {
	batches  []PreparedBatch
	index    int // in batches[0]
	requests []PreparedRequest
	// settledOrders delays the order ID of each Settle by prefetchDistance
	// inputs, until its open export, which names its receipts, has arrived.
	settledOrders [prefetchDistance]*receipt.Digest
	ringIndex     int
	// overrunCount is the number of steps after the last input.
	overrunCount int
}

func (l *Ledger) startLookahead(batches []PreparedBatch, requests []PreparedRequest) {
	l.lookahead = lookahead{batches: batches, requests: requests}
	for range 2 * prefetchDistance {
		l.advanceLookahead()
	}
}

// advanceLookahead prefetches for one more input.
func (l *Ledger) advanceLookahead() {
	a := &l.lookahead
	a.ringIndex = (a.ringIndex + 1) % prefetchDistance
	settledOrder := &a.settledOrders[a.ringIndex]
	if *settledOrder != nil {
		l.prefetchExportedReceipts(*settledOrder)
		*settledOrder = nil
	}
	for len(a.batches) > 0 && a.index == len(a.batches[0].Encoded) {
		a.batches, a.index = a.batches[1:], 0
	}
	switch {
	case len(a.batches) > 0:
		*settledOrder = l.prefetchMessage(&a.batches[0], a.index)
		a.index++
	case len(a.requests) > 0:
		l.prefetchRequest(&a.requests[0])
		a.requests = a.requests[1:]
	default:
		if a.overrunCount == 0 || a.overrunCount == prefetchDistance {
			l.store.FinishPrefetches()
		}
		a.overrunCount++
	}
}

// prefetchMessage returns the order ID of a message that closes an open export, or nil.
func (l *Ledger) prefetchMessage(batch *PreparedBatch, index int) (settledOrder *receipt.Digest) {
	summary := batch.getSummary(index)
	digests := batch.getDigests(summary)
	if summary.needsDecoding() {
		table.PrefetchBytes(batch.Encoded[index])
	}
	for digestIndex := 1; summary.isForIssuer && digestIndex < len(digests); digestIndex++ {
		l.registry.Prefetch(digests[digestIndex][:])
	}
	if summary.isForIssuer {
		l.stepWaiters.prefetchKey(&digests[len(digests)-1])
	}
	switch {
	case summary.kind == message.KindConfirm:
		l.prefetchRecord(summary.receiptID[:])
	case summary.isForSource:
		l.openExports.Prefetch(digests[0][:])
		return &digests[0]
	case summary.isForDestination:
		l.waitingOrders.Prefetch(digests[0][:])
		l.orderDecisions.Prefetch(digests[0][:])
		l.prefetchReceiptID(summary.receiptID[:])
		l.prefetchEarlyConfirms((*receipt.OrderID)(&digests[0]), &digests[len(digests)-1])
	}
	return nil
}

func (l *Ledger) prefetchRequest(request *PreparedRequest) {
	table.PrefetchBytes(request.Encoded)
	l.requestDecisions.Prefetch(request.ID[:])
	l.prefetchRecord(request.firstInputID[:])
	// Only the record tells whether this ledger is an issuer.
	l.registry.Prefetch(request.firstStepDigests[0][:])
	l.registry.Prefetch(request.firstStepDigests[1][:])
}

func (l *Ledger) prefetchExportedReceipts(orderID *receipt.Digest) {
	value, _ := l.openExports.Get(orderID[:])
	for offset := openExportPrefixSize; offset < len(value); offset += openInputSize {
		l.prefetchReceiptID(value[offset : offset+idSize])
	}
}

func (l *Ledger) prefetchRecord(id []byte) {
	l.receipts.Prefetch(id)
	l.receiptTails.Prefetch(id)
}

func (l *Ledger) prefetchReceiptID(id []byte) {
	l.prefetchRecord(id)
	l.tombstones.Prefetch(id)
}

func (l *Ledger) prefetchEarlyConfirms(orderID *receipt.OrderID, transit *receipt.Digest) {
	key := makeEarlyConfirmKey(orderID, transit)
	l.earlyConfirms.Prefetch(key[:])
}

// prefetchSettlement covers an order with several receipts, of which a summary names only the first.
func (l *Ledger) prefetchSettlement(s *settlement) {
	for index := range s.states {
		l.prefetchReceiptID(s.states[index].ID[:])
		l.prefetchEarlyConfirms(&s.orderID, &s.inputs[index].step.Produced[0])
	}
	for index := range s.outputs {
		if output := &s.outputs[index]; output.Version == 0 {
			l.prefetchReceiptID(output.ID[:])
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
		l.prefetchReceiptID(states[index].state.ID[:])
		l.registry.Prefetch(states[index].digest[:])
		l.warrants.Prefetch(states[index].warrantHash[:warrantKeySize])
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
