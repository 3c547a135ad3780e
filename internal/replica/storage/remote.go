package storage

import (
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// minCopyBacklogBytes is how much a copy of the history may get ahead of its upload, however small the retention size is.
const minCopyBacklogBytes = 64 << 20

// Remote is the archive in object storage. Its methods are safe for concurrent use, and only the first three wait for it.
type Remote interface {
	// ReadEntry returns a verified compact entry. It fails with ErrPruned or ErrUnavailable.
	ReadEntry(height uint64) (storagetypes.Entry, error)
	// FindHeights returns them in any order. It fails with ErrUnavailable or storagetypes.ErrIndexIncomplete.
	FindHeights(query RemoteQuery) ([]uint64, error)
	// BoundHeightByTime is Store.BoundHeightByTime for the remote blocks.
	BoundHeightByTime(time int64) (olderHeight, laterHeight uint64, err error)
	// NeedsDecode reports whether ReadEntry would now decode a frame.
	NeedsDecode(height uint64) bool
	// PrefetchBlock starts to fetch a block. It is only a hint.
	PrefetchBlock(height uint64)
}

// RemoteQuery selects, for each of Hashes, the first Limit blocks in Heights with that hash. Those before MinTime are optional.
type RemoteQuery struct {
	Hashes  []uint64
	Heights HeightSet
	MinTime int64
	Limit   int
}

// RemoteState is what a Remote has. Its sets and its map are immutable.
type RemoteState struct {
	// IsKnown is false until the Remote has learned that.
	IsKnown bool
	// Blocks have been uploaded and verified. Intact excludes those that are known to be damaged since.
	Blocks, Intact HeightSet
	// FirstTimes has the time of the first block of each range in Blocks.
	FirstTimes map[uint64]int64
	Indexed    HeightSet
}

// SetRemoteState is called by the Remote after each change. It is concurrent.
func (s *Store) SetRemoteState(state RemoteState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remote = state
}

// HasLocalBlock reports whether a local file has the committed block at height. It is concurrent.
func (s *Store) HasLocalBlock(height uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return height < s.active.endHeight() && s.findSegment(height) != nil
}

// ReadLocalHeader returns the certified header of ReadCommit, or ErrPruned if no local file has it. It is concurrent.
func (s *Store) ReadLocalHeader(height uint64) ([]byte, error) {
	entry, err := s.readLocalEntry(height, partCommit)
	return entry.CertifiedHeader, err
}

// PrefetchBlocks starts to fetch those of the first few heights that are only in object storage. It is concurrent.
func (s *Store) PrefetchBlocks(heights []uint64) {
	const maxPrefetchedBlocks = 12
	for _, height := range heights[:min(len(heights), maxPrefetchedBlocks)] {
		if s.options.Remote != nil && !s.HasLocalBlock(height) {
			s.options.Remote.PrefetchBlock(height)
		}
	}
}

// BoundHeightByTime returns the height of a block before time, or 0, and that of a block from time on,
// or the maximum. It reads no block, so up to two files can lie between them. It is concurrent.
func (s *Store) BoundHeightByTime(time int64) (olderHeight, laterHeight uint64, err error) {
	s.mutex.Lock()
	index, _ := slices.BinarySearchFunc(s.closedSegments, time, func(closed *segment, time int64) int {
		if closed.lastTime < time {
			return -1
		}
		return 1
	})
	laterHeight = math.MaxUint64
	if index > 0 {
		olderHeight = s.closedSegments[index-1].endHeight() - 1
	}
	// A file's last commits can be hidden, so only the next file is certain to be later.
	if index+1 < len(s.closedSegments) {
		laterHeight = s.closedSegments[index+1].firstHeight
	}
	s.mutex.Unlock()
	if s.options.Remote == nil || olderHeight > 0 && s.HasLocalBlock(olderHeight+1) {
		return olderHeight, laterHeight, nil
	}
	remoteOlder, remoteLater, err := s.options.Remote.BoundHeightByTime(time)
	return max(olderHeight, remoteOlder), min(laterHeight, remoteLater), err
}

// CanFillGap reports false while FindGap may name blocks that object storage has,
// or while copies of old blocks accumulate on the disk. It is concurrent.
func (s *Store) CanFillGap() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.options.Remote == nil || !s.remote.IsKnown {
		return s.options.Remote == nil
	}
	gap, _ := s.findHighestGap(s.remote.Intact)
	if len(s.remote.Blocks) > 0 && gap.FirstHeight >= s.remote.Blocks.GetEndHeight() {
		return true // A replica that was behind must not wait for object storage.
	}
	freeBytes := max(s.options.RetentionBytes, minCopyBacklogBytes)
	for archived := range s.iterateUploadBacklog {
		freeBytes -= archived.sizeBytes
		if freeBytes < 0 {
			return false
		}
	}
	return true
}

// maybeCompactEntries compacts the entries for a gap if the rest of their last window is only in
// object storage. A compaction never waits for that, so they would stay in the log.
func (s *Store) maybeCompactEntries(entries []storagetypes.Entry) ([]storagetypes.Entry, error) {
	if s.options.Remote == nil || len(entries) == 0 {
		return entries, nil
	}
	firstHeight, lastHeight := entries[0].Height, entries[len(entries)-1].Height
	rest := HeightRange{lastHeight + 1, compaction.GetWindowEnd(lastHeight) + 1}
	s.mutex.Lock()
	isNeeded := rest.EndHeight <= s.snapshotHeight && !s.hasHeights(rest.FirstHeight, rest.EndHeight-1) && s.remote.Blocks.Contains(rest.EndHeight-1)
	s.mutex.Unlock()
	if !isNeeded || !slices.ContainsFunc(entries, func(entry storagetypes.Entry) bool { return !entry.IsCompact }) {
		return entries, nil
	}
	compact := make([]storagetypes.Entry, len(entries))
	for entry, err := range compaction.IterateEntries(firstHeight, lastHeight, func(height uint64) (storagetypes.Entry, error) {
		if height > lastHeight {
			return s.ReadEntry(height)
		}
		return entries[height-firstHeight], nil
	}) {
		if err != nil {
			return nil, ErrUnavailable
		}
		compact[entry.Height-firstHeight] = entry
	}
	return compact, nil
}
