package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// countPartitionInputs sells each receipt twice, and returns how many inputs the partitions have executed
// and discarded. With isLocked, the first sale sets a lock and its holder signs the second.
func countPartitionInputs(t *testing.T, isLocked bool) (counts [2]uint64) {
	w := newWorkload(t, make([]proof.Policies, 4))
	w.usePartitions()
	w.runBlock = func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
		var output blockOutput
		execute(&output)
		for _, sent := range output.messages {
			w.receiveMessage(id, sent.to, sent.encoded)
		}
	}
	w.issueReceipts(issueSize)
	for range 2 {
		for index := range w.states {
			item := receipt.NewTransfer(&w.states[index], w.drawOwner())
			if isLocked && w.states[index].Terms == nil {
				item.Terms = &receipt.Terms{Lock: receipt.Lock{Holder: bob, Purpose: receipt.PurposeDelivery}}
			}
			item.Authorize(w.states[index:], w.now)
			w.freeRounds[index] = 1
			w.submitOrder([]receipt.Item{item}, []int{index}, []int{index})
		}
		w.checkFinalStates()
	}
	for _, target := range w.nodes {
		counts[0], counts[1] = counts[0]+target.ParallelInputCount, counts[1]+target.DiscardedInputCount
	}
	return counts
}

func TestLocksAndHoldersSalesRunInPartitions(t *testing.T) {
	t.Parallel()
	if actual, expected := countPartitionInputs(t, true), countPartitionInputs(t, false); actual != expected || actual[0] < 2*issueSize {
		t.Errorf("the partitions executed and discarded %v inputs with locks, expected %v as without them", actual, expected)
	}
}
