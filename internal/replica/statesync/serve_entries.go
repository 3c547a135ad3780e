package statesync

import (
	"errors"
	"iter"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// readEntries ends at the first entry that it cannot supply in the requested form. It
// computes the compact form from the log if needed, because replicas compact at different times.
// It fails if object storage is unavailable, because an empty answer says that the replica lacks the entry.
func (s *Syncer) readEntries(request *Message) (entries []storagetypes.Entry, err error) {
	count := min(uint64(request.Count), maxEntriesPerFetch, request.Height)
	if count == 0 || request.Height > s.store.CommittedHeight() {
		return nil, nil
	}
	firstHeight := request.Height - count + 1
	isCompact := request.Kind == KindCompactEntriesRequest || request.Kind == KindCompactDigestsRequest
	entries, err = collectEntries(s.iterateStoredEntries(firstHeight, request.Height, isCompact))
	if len(entries) == 0 && isCompact && err == nil {
		return collectEntries(compaction.IterateEntries(firstHeight, request.Height, s.store.ReadEntry))
	}
	return entries, err
}

func (s *Syncer) iterateStoredEntries(firstHeight, lastHeight uint64, isCompact bool) iter.Seq2[storagetypes.Entry, error] {
	return func(yield func(storagetypes.Entry, error) bool) {
		for height := lastHeight; height >= firstHeight; height-- {
			entry, err := s.store.ReadEntry(height)
			if err == nil && entry.IsCompact != isCompact || !yield(entry, err) {
				return
			}
		}
	}
}

func collectEntries(source iter.Seq2[storagetypes.Entry, error]) (entries []storagetypes.Entry, _ error) {
	sizeBytes := 0
	for entry, err := range source {
		if len(entries) == 0 && errors.Is(err, storagetypes.ErrUnavailable) {
			return nil, err
		}
		if err != nil {
			break
		}
		compaction.RemoveUncertifiedOutlines(&entry)
		entries, sizeBytes = append(entries, entry), sizeBytes+entry.SizeBytes()
		if sizeBytes >= entryBytesPerFetch {
			break
		}
	}
	return entries, nil
}

func computeDigests(entries []storagetypes.Entry) [][32]byte {
	digests := make([][32]byte, len(entries))
	for index := range entries {
		digests[index] = entries[index].Digest()
	}
	return digests
}
