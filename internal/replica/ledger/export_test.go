package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/message"
)

// CopyWithoutSummaries returns copies of batches for which ExecuteBlock decodes every
// message, instead of using the summaries and plans of PrepareBatches.
func CopyWithoutSummaries(batches []PreparedBatch) []PreparedBatch {
	batches = slices.Clone(batches)
	for batchIndex := range batches {
		batch := &batches[batchIndex]
		batch.arena = &batchArena{
			fill: func() {}, summaries: slices.Clone(batch.arena.summaries), digests: batch.arena.digests, unsignedSteps: batch.arena.unsignedSteps,
			outputs: batch.arena.outputs,
		}
		for index := range batch.Encoded {
			if summary := batch.getSummary(index); !summary.isMalformed {
				summary.kind, summary.isSingleTransfer, summary.hasPlan = message.KindTick, false, false
			}
		}
	}
	return batches
}

// MaxScannedWaitingOrders bounds the orders that a policy change evaluates in one block.
const MaxScannedWaitingOrders = maxScannedWaitingOrders

// MaxPendingTableBytes bounds pending orders of equal size.
const MaxPendingTableBytes = maxPendingTableBytes

// CountPendingBytes returns the total size of the pending orders.
func (l *Ledger) CountPendingBytes() (byteCount int) {
	l.pendingOrders.Scan(0, func(_, value []byte) bool {
		byteCount += len(value)
		return true
	})
	return byteCount
}

// CountHeldExports returns the number of Exports that wait for a decision or for their Returns.
func (l *Ledger) CountHeldExports() int { return l.heldExports.Len() }

// ExhaustBudget simulates the work that the last timers of a committed or reverted block leave counted.
func (l *Ledger) ExhaustBudget() { l.chargeWork(maxPhaseWorkBytes) }

// CountAwaitedConfirms returns the number of ancestors and pins of exported receipts.
func (l *Ledger) CountAwaitedConfirms() int { return l.ancestors.Len() + l.exportedPins.Len() }
