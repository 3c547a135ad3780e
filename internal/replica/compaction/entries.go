package compaction

import (
	"bytes"
	"iter"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// SplitEntry is a compact entry whose block is Block followed by BlockParts. They alias
// the whole block, so that a frame is its only copy.
type SplitEntry struct {
	storagetypes.Entry
	BlockParts [][]byte
}

func sumBytes(parts [][]byte) (sizeBytes int) {
	for _, part := range parts {
		sizeBytes += len(part)
	}
	return sizeBytes
}

func (e *SplitEntry) countBytes() int { return e.SizeBytes() + sumBytes(e.BlockParts) }

// IterateSplitEntries yields the compact entries from lastHeight down to firstHeight, which
// is at least 1, or up to the first error. After RemoveUncertifiedOutlines they are equal on all
// replicas, whichever form readEntry returns. It also reads the heights up to GetWindowEnd(lastHeight).
func IterateSplitEntries(firstHeight, lastHeight uint64, readEntry func(height uint64) (storagetypes.Entry, error)) iter.Seq2[SplitEntry, error] {
	return func(yield func(SplitEntry, error) bool) {
		var remover proofRemover
		for height := GetWindowEnd(lastHeight); height >= firstHeight; height-- {
			entry, err := readEntry(height)
			if err != nil {
				yield(SplitEntry{}, err)
				return
			}
			if height == GetWindowEnd(height) {
				remover.startWindow()
			}
			parts := remover.compactBlock(entry.Block)
			if !entry.IsCompact {
				entry.ProofOutlines = remover.outlines
			}
			entry.IsCompact, entry.Block = true, nil
			entry.Fingerprints = nil // The index derives its keys from the contents.
			if height <= lastHeight && !yield(SplitEntry{entry, parts}, nil) {
				return
			}
		}
	}
}

// IterateEntries is IterateSplitEntries with each block in one new slice.
func IterateEntries(firstHeight, lastHeight uint64, readEntry func(height uint64) (storagetypes.Entry, error)) iter.Seq2[storagetypes.Entry, error] {
	return func(yield func(storagetypes.Entry, error) bool) {
		for split, err := range IterateSplitEntries(firstHeight, lastHeight, readEntry) {
			split.Block = bytes.Join(split.BlockParts, nil)
			if !yield(split.Entry, err) {
				return
			}
		}
	}
}
