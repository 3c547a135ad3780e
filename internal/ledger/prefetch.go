package ledger

import (
	"github.com/tevora-clearing/tessera/message"
)

// prefetchWindow is the number of inputs whose records are prefetched together.
// Their cache misses overlap, and what they load still fits the L2 cache.
const prefetchWindow = 128

// prefetchKeys holds, for each large table, the concatenated keys that the next inputs will use.
type prefetchKeys struct {
	receipts, tombstones, registry, requestDecisions, orderDecisions []byte
}

func (l *Ledger) prefetchMessages(messages []*preparedMessage) {
	keys := &l.prefetchKeys
	for _, m := range messages {
		switch {
		case m.err != nil:
			continue
		case m.Kind == message.KindConfirm:
			keys.receipts = append(keys.receipts, m.ReceiptID[:]...)
		case m.Kind == message.KindSettle || m.Kind == message.KindSettleNotice:
			keys.addReceiptIDs(l.findOpenExport(m))
		case m.isForDestination:
			keys.orderDecisions = append(keys.orderDecisions, m.OrderID[:]...)
			for index := range m.States {
				keys.addReceiptIDs(m.States[index].ID[:])
			}
		}
		if !m.issuers.Contains(l.id) {
			continue
		}
		for index := range m.Steps {
			if step := &m.Steps[index]; step.Err == nil {
				keys.registry = append(append(keys.registry, step.Consumed[0][:]...), step.Produced[0][:]...)
			}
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
		for _, input := range requests[index].body.Order.Inputs {
			keys.receipts = append(keys.receipts, input.ID[:]...)
		}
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
