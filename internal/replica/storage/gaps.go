package storage

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

func buildEntry(block []byte, commit record) storagetypes.Entry {
	return storagetypes.Entry{
		Height: commit.height, Time: commit.time, Block: block,
		CertifiedHeader: commit.fields[0], Events: commit.fields[1], Fingerprints: commit.fields[2],
	}
}

func appendEntries(target *segment, output *appender, entries []storagetypes.Entry) {
	for _, entry := range entries {
		block := record{kind: recordBlock, height: entry.Height, fields: [3][]byte{entry.Block}}
		commit := record{kind: recordCommit, height: entry.Height, time: entry.Time, fields: [3][]byte{entry.CertifiedHeader, entry.Events, entry.Fingerprints}}
		target.addCommit(commitLocation{appendRecord(output, target.salt, block), appendRecord(output, target.salt, commit)}, commit)
	}
}

// FindGap returns the highest range of heights that the archive lacks, unless
// the retention size would prune it again. It is concurrent.
func (s *Store) FindGap() (firstHeight, lastHeight uint64, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.options.Remote != nil {
		gap, _ := s.findHighestGap(s.remote.Intact)
		return gap.FirstHeight, gap.EndHeight - 1, gap.FirstHeight < gap.EndHeight
	}
	above, firstHeight := s.findContiguousSuffix()
	firstHeight = max(firstHeight, s.prunedHeight)
	if s.options.RetentionBytes > 0 && s.sumSegmentBytes()+s.computeSegmentBytes() > s.options.RetentionBytes {
		firstHeight = max(firstHeight, min(s.pruneLimit, s.snapshotHeight))
	}
	return firstHeight, above.firstHeight - 1, firstHeight < above.firstHeight
}

// FillGap durably adds entries, which must be consecutive, verified, and missing
// from the log. It skips those that an archive file has. It is concurrent.
func (s *Store) FillGap(entries []storagetypes.Entry) error {
	entries, err := s.maybeCompactEntries(entries)
	if errors.Is(err, ErrUnavailable) {
		return nil // The gap remains, so the entries are fetched again.
	}
	if err != nil {
		return err
	}
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	missing, err := s.selectMissingEntries(entries)
	if err != nil {
		return err
	}
	created, err := s.writeGroups(groupEntries(missing, 1, math.MaxUint64))
	s.replaceClosedSegments(nil, created...)
	return err
}

// writeGroups returns a new file for each group. It writes the highest first: a segment
// ends where the next one starts, so a crash in a repair then hides no uncopied entry.
func (s *Store) writeGroups(groups [][]storagetypes.Entry) (created []*segment, err error) {
	created = make([]*segment, len(groups))
	for index, entries := range slices.Backward(groups) {
		if entries[0].IsCompact {
			created[index], err = s.writeArchiveFile(entries)
		} else {
			created[index], err = s.writeClosedSegment(entries)
		}
		if err != nil {
			return nil, err
		}
	}
	return created, nil
}

func iterateBackward(entries []storagetypes.Entry) iter.Seq2[compaction.SplitEntry, error] {
	return func(yield func(compaction.SplitEntry, error) bool) {
		for _, entry := range slices.Backward(entries) {
			if !yield(compaction.SplitEntry{Entry: entry}, nil) {
				return
			}
		}
	}
}

func (s *Store) writeClosedSegment(entries []storagetypes.Entry) (*segment, error) {
	created, output, err := createSegment(s.directory, entries[0].Height, s.options.Identity)
	if err != nil {
		return nil, err
	}
	appendEntries(created, output, entries)
	return created, errors.Join(publishSegment(s.directory, created, output), output.file.Close())
}

func (s *Store) selectMissingEntries(entries []storagetypes.Entry) (missing []storagetypes.Entry, err error) {
	if len(entries) == 0 || len(entries) > MaxSegmentCommits {
		return nil, fmt.Errorf("%w: entry count is %d, expected 1 to %d", ErrSequence, len(entries), MaxSegmentCommits)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, entry := range entries {
		found := s.findSegment(entry.Height)
		if entry.Height == 0 || entry.Height != entries[0].Height+uint64(index) || (found != nil && !found.isArchived()) {
			return nil, fmt.Errorf("%w: entry %d has height %d, expected consecutive missing heights", ErrSequence, index, entry.Height)
		}
		if found == nil {
			missing = append(missing, entry)
		}
	}
	return missing, s.err
}

// FirstHeight returns the lowest height from which the archive has no gap, and
// that block's time. Height 1 means the whole history. If the block is not
// committed yet, the time is 0 at height 1 and the maximum otherwise. To prove
// an absence, call it after FindHeights and before it. It is concurrent.
func (s *Store) FirstHeight() (height uint64, time int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gap, time := s.findHighestGap(s.remote.Blocks)
	return gap.EndHeight, time
}

// findHighestGap returns the highest heights that neither a file nor remoteBlocks has, and the
// time of FirstHeight for the block after them. Without a gap, it ends at height 1. It requires the mutex.
func (s *Store) findHighestGap(remoteBlocks HeightSet) (gap HeightRange, time int64) {
	first, gapHeight := s.findContiguousSuffix()
	gap, time = HeightRange{gapHeight, first.firstHeight}, first.firstTime
	if first.commitCount == 0 && first.firstHeight > 1 {
		time = math.MaxInt64
	}
	for len(remoteBlocks) > 0 && gap.EndHeight > 1 {
		remote, local := remoteBlocks.findRangeBelow(gap.EndHeight), s.findSegmentBelow(gap.EndHeight)
		switch {
		case remote.EndHeight >= gap.EndHeight:
			gap, time = HeightRange{1, remote.FirstHeight}, s.remote.FirstTimes[remote.FirstHeight]
		case local == nil:
			return HeightRange{max(remote.EndHeight, 1), gap.EndHeight}, time
		case local.endHeight() >= gap.EndHeight:
			gap, time = HeightRange{1, local.firstHeight}, local.firstTime
		default:
			return HeightRange{max(remote.EndHeight, local.endHeight()), gap.EndHeight}, time
		}
	}
	return gap, time
}

// findContiguousSuffix returns the first segment above the highest gap, and the
// first height of that gap. It requires the mutex.
func (s *Store) findContiguousSuffix() (first *segment, gapHeight uint64) {
	first, index := s.active, len(s.closedSegments)
	if index > 0 && s.closedSegments[index-1].endHeight() == first.firstHeight {
		first, index = s.closedSegments[s.suffixIndex], s.suffixIndex
	}
	if index == 0 {
		return first, 1
	}
	return first, s.closedSegments[index-1].endHeight()
}
