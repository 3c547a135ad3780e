package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchWindow is the number of inputs whose records are prefetched together.
// Their cache misses overlap, and what they load still fits the L2 cache.
const prefetchWindow = 128

// prefetchKeys holds, for each large table, the concatenated keys that the next inputs will use.
type prefetchKeys struct {
	receipts, receiptTails, tombstones, registry, openExports, requestDecisions, orderDecisions []byte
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
			keys.receiptTails = append(keys.receiptTails, summary.receiptID[:]...)
		case summary.isForSource:
			keys.openExports = append(keys.openExports, digests[0][:]...)
		case summary.isForDestination:
			keys.orderDecisions = append(keys.orderDecisions, digests[0][:]...)
			keys.addReceiptID(summary.receiptID[:])
		}
		for index := 1; summary.isForIssuer && index < len(digests); index++ {
			keys.registry = append(keys.registry, digests[index][:]...)
		}
		count, position.index = count+1, position.index+1
	}
	l.prefetchOpenExports()
	l.prefetchRecords()
	return position
}

// prefetchOpenExports adds the keys of the inputs, which only those records name.
func (l *Ledger) prefetchOpenExports() {
	keys := &l.prefetchKeys
	l.openExports.Prefetch(keys.openExports)
	for orderID := range slices.Chunk(keys.openExports, orderIDSize) {
		value, _ := l.openExports.Get(orderID)
		for offset := openExportPrefixSize; offset < len(value); offset += openInputSize {
			keys.addReceiptID(value[offset : offset+idSize])
			keys.receiptTails = append(keys.receiptTails, value[offset:offset+idSize]...)
		}
	}
	keys.openExports = keys.openExports[:0]
}

// prefetchStatement covers the states after the first, which a summary lacks.
func (l *Ledger) prefetchStatement(statement *preparedMessage) {
	for index := 1; statement.isForDestination && index < len(statement.States); index++ {
		l.prefetchKeys.addReceiptID(statement.States[index].ID[:])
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

func (k *prefetchKeys) addReceiptID(id []byte) {
	k.receipts, k.tombstones = append(k.receipts, id...), append(k.tombstones, id...)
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
		keys.addReceiptID(states[index].state.ID[:])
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
	flushKeys := func(target *table.Table, collected *[]byte) {
		if len(*collected) > 0 {
			target.Prefetch(*collected)
			*collected = (*collected)[:0]
		}
	}
	flushKeys(l.receipts, &keys.receipts)
	flushKeys(l.receiptTails, &keys.receiptTails)
	flushKeys(l.tombstones, &keys.tombstones)
	flushKeys(l.registry, &keys.registry)
	flushKeys(l.requestDecisions, &keys.requestDecisions)
	flushKeys(l.orderDecisions, &keys.orderDecisions)
}
