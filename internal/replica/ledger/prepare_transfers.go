package ledger

import (
	"github.com/tevora-clearing/tessera/receipt"
)

// maxUnhashedTransfers keeps the inputs of the hasher in the first-level cache.
const maxUnhashedTransfers = 64

// unhashedTransfer is a request or message that waits in the workspace's hasher.
type unhashedTransfer struct {
	inputIndex int
	// The items of the workspace's signatures in this range lack their Digest.
	itemStart, itemEnd int
}

// idStore gives the request or message at inputIndex its order ID.
type idStore func(inputIndex int, id receipt.OrderID)

// deferTransfer records the hasher's latest transfer, whose signatures start at itemStart.
func (w *workspace) deferTransfer(inputIndex, itemStart int, storeID idStore) {
	w.unhashed = append(w.unhashed, unhashedTransfer{inputIndex, itemStart, len(w.signatures.items)})
	if len(w.unhashed) == maxUnhashedTransfers {
		w.hashTransfers(storeID)
	}
}

func (w *workspace) hashTransfers(storeID idStore) {
	ids := w.hasher.ComputeIDs()
	for index, transfer := range w.unhashed {
		for itemIndex := transfer.itemStart; itemIndex < transfer.itemEnd; itemIndex++ {
			w.signatures.items[itemIndex].Digest = ids[index]
		}
		storeID(transfer.inputIndex, ids[index])
	}
	w.unhashed = w.unhashed[:0]
}
