package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
)

// maxUnhashedTransfers keeps the inputs of the hasher in the first-level cache.
const maxUnhashedTransfers = 64

// unhashedTransfer is a request or message that waits in the workspace's hasher.
type unhashedTransfer struct {
	inputIndex int
	// The items of the workspace's signatures in this range lack their Digest.
	itemStart, itemEnd int
}

// digestStore gives the request or message at inputIndex its digests.
type digestStore func(inputIndex int, digests *transition.TransferDigests)

// deferTransfer records the hasher's latest transfer, whose signatures start at itemStart.
func (w *workspace) deferTransfer(inputIndex, itemStart int, storeDigests digestStore) {
	w.unhashed = append(w.unhashed, unhashedTransfer{inputIndex, itemStart, len(w.signatures.items)})
	if len(w.unhashed) == maxUnhashedTransfers {
		w.hashTransfers(storeDigests)
	}
}

func (w *workspace) hashTransfers(storeDigests digestStore) {
	digests := w.hasher.ComputeDigests()
	for index, transfer := range w.unhashed {
		for itemIndex := transfer.itemStart; itemIndex < transfer.itemEnd; itemIndex++ {
			w.signatures.items[itemIndex].Digest = digests[index].OrderID
		}
		storeDigests(transfer.inputIndex, &digests[index])
	}
	w.unhashed = w.unhashed[:0]
}
