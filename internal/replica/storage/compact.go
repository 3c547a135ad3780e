package storage

import (
	"cmp"
	"errors"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
)

const (
	// A compaction starts once its segments have defaultCompactionBlocks blocks or half of maxCompactionBytes.
	defaultCompactionBlocks = 256
	// maxCompactionBytes bounds the log that becomes one archive file, and so the duration of a task.
	maxCompactionBytes = 256 << 20
	// A start lists every file, so both limits are multiplied by 1 more for each filesPerScaleStep
	// files. A long archive thus has larger files, and pays with a log that is longer by one of them.
	filesPerScaleStep = 4096
	maxBytesScale     = 4
	maxBlocksScale    = 64
)

// compactionBuffers outlive a compaction. The runtime would return their memory to the kernel
// between two compactions, and faulting it in again costs more than the compaction itself.
type compactionBuffers struct {
	input, output []byte
	encoder       compaction.FrameEncoder
}

// selectCompaction returns the consecutive log segments to compact next, if any. It requires the mutex.
func (s *Store) selectCompaction() (selected []*segment) {
	scale := 1 + len(s.closedSegments)/filesPerScaleStep
	limitBytes := int64(maxCompactionBytes * min(scale, maxBytesScale))
	if s.options.RetentionBytes > 0 {
		limitBytes = min(limitBytes, s.options.RetentionBytes/4) // Pruning removes whole files.
	}
	var sizeBytes int64
	commitCount := 0
	for _, closed := range s.logSegments {
		if !s.isDueForCompaction(closed) {
			break
		}
		isReady := !closed.skipsCompaction && s.hasHeights(closed.endHeight(), compaction.GetWindowEnd(closed.endHeight()-1))
		if len(selected) > 0 && (!isReady || selected[len(selected)-1].endHeight() != closed.firstHeight) {
			break
		}
		if len(selected) > 0 && (sizeBytes+closed.sizeBytes > limitBytes || commitCount+closed.commitCount > MaxSegmentCommits) {
			return selected
		}
		if isReady {
			selected, sizeBytes, commitCount = append(selected, closed), sizeBytes+closed.sizeBytes, commitCount+closed.commitCount
		}
	}
	if len(selected) == 0 {
		return nil
	}
	minBlocks, percent := cmp.Or(s.options.CompactionBlocks, defaultCompactionBlocks*min(scale, maxBlocksScale)), 100
	if s.compactionBuffers == nil {
		percent -= s.options.CompactionLeadPercent
	}
	isLarge := sizeBytes >= limitBytes/2*int64(percent)/100 || commitCount >= minBlocks*percent/100
	if isLarge || !s.isLogContiguous(selected[0].firstHeight) {
		return selected
	}
	return nil
}

// isDueForCompaction requires the mutex. A restart replays the blocks after the
// snapshot, and a peer that is behind fetches the recent ones.
func (s *Store) isDueForCompaction(closed *segment) bool {
	return closed.endHeight() <= min(s.snapshotHeight, s.leasedHeight) && closed.lastTime < s.pruneLimitTime
}

// isLogContiguous reports whether log segments have all heights from firstHeight on.
// Otherwise waiting may not make a compaction from there larger. It requires the mutex.
func (s *Store) isLogContiguous(firstHeight uint64) bool {
	return firstHeight+uint64(countCommits(s.logSegments[searchSegments(s.logSegments, firstHeight):])) == s.active.firstHeight
}

// hasHeights reports whether the heights are committed and not known to be damaged. It requires the mutex.
func (s *Store) hasHeights(firstHeight, lastHeight uint64) bool {
	for firstHeight <= lastHeight {
		found := s.findSegment(firstHeight)
		if found == nil || found.needsRescan || found.endHeight() <= firstHeight {
			return false
		}
		firstHeight = found.endHeight()
	}
	return true
}

// compactSegments replaces consecutive log segments by one archive file. It removes
// them only after that file is durable.
func (s *Store) compactSegments(sources []*segment) error {
	firstHeight, lastHeight := sources[0].firstHeight, sources[len(sources)-1].endHeight()-1
	if s.compactionBuffers == nil {
		s.compactionBuffers = new(compactionBuffers)
	}
	reader, pacer := &backwardReader{store: s, buffer: &s.compactionBuffers.input}, s.newCompactionPacer(sources)
	created, err := s.writeArchiveFile(lastHeight, compaction.IterateEntries(firstHeight, lastHeight, reader.readEntry), pacer, s.compactionBuffers)
	if errors.Is(err, compaction.ErrRoundTrip) {
		// Stopping would halt the ledger, whose other replicas compact the same blocks.
		s.logger.Error("a compaction failed; its blocks stay in the log until the next start", "first_height", firstHeight, "error", err)
		s.skipCompaction(sources)
		return removeFiles(s.volumes, formatTemporaryArchiveName(lastHeight))
	}
	if errors.Is(err, ErrCorrupt) {
		// The read has scheduled a repair of the log, after which the compaction is selected again.
		return removeFiles(s.volumes, formatTemporaryArchiveName(lastHeight))
	}
	if err != nil {
		return err
	}
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	s.replaceClosedSegments(sources, created)
	s.logger.Debug("compacted the log", "first_height", firstHeight, "last_height", lastHeight,
		"log_bytes", sumBytes(sources), "archive_bytes", created.sizeBytes)
	for _, source := range sources {
		if err := s.removeSegmentFiles(source); err != nil {
			return err
		}
		pacer.addBytes(int(source.sizeBytes / removalWeightDivisor))
	}
	return nil
}

func (s *Store) skipCompaction(sources []*segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, source := range sources {
		source.skipsCompaction = true
	}
}
