package compaction

import (
	"iter"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// IterateEntries yields the compact entries from lastHeight down to firstHeight, which
// is at least 1, or up to the first error. They are equal on all replicas, whichever form
// readEntry returns. It also reads the heights up to GetWindowEnd(lastHeight).
// The Block of an entry is valid until the next iteration.
func IterateEntries(firstHeight, lastHeight uint64, readEntry func(height uint64) (storagetypes.Entry, error)) iter.Seq2[storagetypes.Entry, error] {
	return func(yield func(storagetypes.Entry, error) bool) {
		var remover proofRemover
		for height := GetWindowEnd(lastHeight); height >= firstHeight; height-- {
			entry, err := readEntry(height)
			if err != nil {
				yield(entry, err)
				return
			}
			if height == GetWindowEnd(height) {
				remover.startWindow()
			}
			entry.IsCompact, entry.Block = true, remover.compactBlock(entry.Block)
			entry.Fingerprints = nil // The index derives its keys from the contents.
			if height <= lastHeight && !yield(entry, nil) {
				return
			}
		}
	}
}
