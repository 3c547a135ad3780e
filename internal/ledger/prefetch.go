package ledger

import (
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchWindow is the number of inputs whose records are prefetched together.
// Their cache misses overlap, and what they load still fits the L2 cache.
const prefetchWindow = 128

// prefetchKeys holds, for each large table, the concatenated keys that the next inputs will use.
type prefetchKeys struct {
	receipts, tombstones, registry, requestDecisions, orderDecisions []byte
}

// messagePosition locates a message in a block's batches.
type messagePosition struct{ batchIndex, index int }

// prefetchMessages prefetches for the window that starts at position, and returns its end.
func (l *Ledger) prefetchMessages(batches []PreparedBatch, position messagePosition) messagePosition {
	keys := &l.prefetchKeys
	for count := 0; count < prefetchWindow && position.batchIndex < len(batches); {
		batch := &batches[position.batchIndex]
		if position.index == len(batch.Encoded) {
			position = messagePosition{batchIndex: position.batchIndex + 1}
			continue
		}
		summary := batch.getSummary(position.index)
		digests := batch.arena.digests[summary.digestStart:summary.digestEnd]
		switch {
		case summary.kind == message.KindConfirm:
			keys.receipts = append(keys.receipts, summary.receiptID[:]...)
		case summary.isForSource:
			keys.addReceiptIDs(l.findOpenExport(receipt.OrderID(digests[0]), batch.Sender))
		case summary.isForDestination:
			keys.orderDecisions = append(keys.orderDecisions, digests[0][:]...)
			keys.addReceiptIDs(summary.receiptID[:])
		}
		for index := 1; summary.isForIssuer && index < len(digests); index++ {
			keys.registry = append(keys.registry, digests[index][:]...)
		}
		count, position.index = count+1, position.index+1
	}
	l.prefetchRecords()
	return position
}

// prefetchStatement covers the states after the first, which a summary lacks.
func (l *Ledger) prefetchStatement(statement *preparedMessage) {
	for index := 1; statement.isForDestination && index < len(statement.States); index++ {
		l.prefetchKeys.addReceiptIDs(statement.States[index].ID[:])
	}
	l.prefetchRecords()
}

func (l *Ledger) prefetchInputs(order *receipt.Order) {
	for _, input := range order.Inputs {
		if input.Source == l.id {
			l.prefetchKeys.receipts = append(l.prefetchKeys.receipts, input.ID[:]...)
		}
	}
	l.prefetchRecords()
}

func (k *prefetchKeys) addReceiptIDs(ids []byte) {
	k.receipts, k.tombstones = append(k.receipts, ids...), append(k.tombstones, ids...)
}

func (l *Ledger) prefetchRequests(requests []PreparedRequest) {
	keys := &l.prefetchKeys
	for index := range requests {
		keys.requestDecisions = append(keys.requestDecisions, requests[index].ID[:]...)
		keys.receipts = append(keys.receipts, requests[index].firstInputID[:]...)
	}
	l.prefetchRecords()
}

func (l *Ledger) prefetchIssuedStates(states []issuedState) {
	keys := &l.prefetchKeys
	l.valueBuffer = l.valueBuffer[:0]
	for index := range states {
		keys.addReceiptIDs(states[index].state.ID[:])
		keys.registry = append(keys.registry, states[index].digest[:]...)
		l.valueBuffer = append(l.valueBuffer, states[index].warrantHash[:warrantKeySize]...)
	}
	l.warrants.Prefetch(l.valueBuffer)
	l.prefetchRecords()
}

func (l *Ledger) prefetchTimers(batch timerBatch) {
	keys := &l.prefetchKeys
	for kind, argument := range batch.iterateTimers {
		switch kind {
		case timerRequestDecision:
			keys.requestDecisions = append(keys.requestDecisions, argument...)
		case timerOrderDecision:
			keys.orderDecisions = append(keys.orderDecisions, argument[:orderIDSize]...)
		default:
		}
	}
	l.prefetchRecords()
}

func (l *Ledger) prefetchRecords() {
	keys := &l.prefetchKeys
	l.receipts.Prefetch(keys.receipts)
	l.tombstones.Prefetch(keys.tombstones)
	l.registry.Prefetch(keys.registry)
	l.requestDecisions.Prefetch(keys.requestDecisions)
	l.orderDecisions.Prefetch(keys.orderDecisions)
	*keys = prefetchKeys{keys.receipts[:0], keys.tombstones[:0], keys.registry[:0], keys.requestDecisions[:0], keys.orderDecisions[:0]}
}
