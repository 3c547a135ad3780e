package storage

import (
	"cmp"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
)

const (
	// An archive file can end once its segments have defaultCompactionBlocks blocks or half of maxCompactionBytes.
	defaultCompactionBlocks = 256
	// maxCompactionBytes bounds the log that becomes one archive file.
	maxCompactionBytes = 256 << 20
	// A start lists every file, so both limits are multiplied by 1 more for each filesPerScaleStep
	// files. A long archive thus has larger files, and pays with a log that is longer by one of them.
	filesPerScaleStep = 1024
	maxBytesScale     = 4
	maxBlocksScale    = 64
	// minBatchDivisor selects the part of a full frame that a quiet ledger logs before it encodes a batch.
	minBatchDivisor = 3
)

// filePlan is the heights of the next archive file that can be encoded now.
type filePlan struct {
	firstHeight, endHeight uint64
	// sources has the segments of those heights if the file ends with them, and is nil otherwise.
	sources []*segment
}

// planArchiveFile starts at the lowest log segment that is not encoded. It requires the mutex.
func (s *Store) planArchiveFile() filePlan {
	var sources []*segment
	for _, closed := range s.logSegments {
		isUsable := !closed.skipsCompaction && s.hasHeights(closed.firstHeight, min(closed.getWindowEnd(), s.active.endHeight()-1))
		if len(sources) > 0 && (!isUsable || s.endsFileBefore(sources, closed)) {
			return s.planWholeFile(sources)
		}
		if isUsable {
			sources = append(sources, closed)
		}
	}
	if len(sources) == 0 && s.active.skipsCompaction {
		return filePlan{}
	}
	if len(sources) == 0 {
		return s.planPartialFile(s.active.firstHeight)
	}
	if s.endsFileBefore(sources, s.active) {
		return s.planWholeFile(sources)
	}
	return s.planPartialFile(sources[0].firstHeight)
}

// getWindowEnd returns the highest height that a compaction of s reads.
func (s *segment) getWindowEnd() uint64 { return compaction.GetWindowEnd(s.endHeight() - 1) }

func (s *Store) planWholeFile(sources []*segment) filePlan {
	first, last := sources[0], sources[len(sources)-1]
	if last.getWindowEnd() >= s.active.endHeight() {
		return s.planPartialFile(first.firstHeight)
	}
	return filePlan{first.firstHeight, last.endHeight(), sources}
}

// planPartialFile ends with the last window that is committed.
func (s *Store) planPartialFile(firstHeight uint64) filePlan {
	endHeight := compaction.GetWindowStart(s.active.endHeight())
	if !s.hasHeights(firstHeight, endHeight-1) {
		endHeight = firstHeight
	}
	return filePlan{firstHeight: firstHeight, endHeight: endHeight}
}

// endsFileBefore reports whether the file of sources excludes next, the log segment after them.
func (s *Store) endsFileBefore(sources []*segment, next *segment) bool {
	first, last := sources[0], sources[len(sources)-1]
	if last.endHeight() != next.firstHeight || next.skipsCompaction {
		return true
	}
	if s.compactor.getEncodedEnd(first.firstHeight) > next.firstHeight {
		return false
	}
	scale := 1 + len(s.closedSegments)/filesPerScaleStep
	limitBytes := int64(maxCompactionBytes * min(scale, maxBytesScale))
	if s.options.RetentionBytes > 0 {
		limitBytes = min(limitBytes, s.options.RetentionBytes/4) // Pruning removes whole files.
	}
	sizeBytes, commitCount := sumBytes(sources), int(last.endHeight()-first.firstHeight)
	if sizeBytes+next.sizeBytes > limitBytes || commitCount+next.commitCount > MaxSegmentCommits {
		return true
	}
	minBlocks, percent := cmp.Or(s.options.CompactionBlocks, defaultCompactionBlocks*min(scale, maxBlocksScale)), 100
	if !s.compactor.hasFinishedFile {
		percent -= s.options.CompactionLeadPercent
	}
	isLarge := sizeBytes >= limitBytes/2*int64(percent)/100 || commitCount >= minBlocks*percent/100
	isBacklog := next != s.active && s.isDueForRemoval(next) && next.getWindowEnd() < s.active.endHeight()
	return isLarge && !isBacklog
}

// selectBatchEnd returns the end height of the next batch of plan, which starts at firstHeight.
// It reports false while the committed windows are too small for a frame. It requires the mutex.
func (s *Store) selectBatchEnd(plan filePlan, firstHeight uint64) (endHeight uint64, isReady bool) {
	for endHeight = firstHeight; endHeight < plan.endHeight; {
		endHeight = min(compaction.GetWindowEnd(endHeight)+1, plan.endHeight)
		if s.estimateLogBytes(firstHeight, endHeight) >= s.getFrameBytes()/minBatchDivisor {
			return endHeight, true
		}
	}
	return endHeight, plan.sources != nil
}

// expectsPruning reports whether the log alone exceeds the retention size, and still needs height.
// Its segment will then be pruned before an archive file can replace it. It requires the mutex.
func (s *Store) expectsPruning(height uint64) bool {
	if s.options.RetentionBytes == 0 || s.options.Remote != nil || sumBytes(s.logSegments) <= s.options.RetentionBytes {
		return false
	}
	return !s.isDueForRemoval(s.findSegment(height))
}

// estimateLogBytes stops at a gap. It requires the mutex.
func (s *Store) estimateLogBytes(firstHeight, endHeight uint64) (sizeBytes int64) {
	for firstHeight < endHeight {
		found := s.findSegment(firstHeight)
		if found == nil || found.endHeight() <= firstHeight {
			break
		}
		sizeBytes += found.estimateBytes(min(found.endHeight(), endHeight) - firstHeight)
		firstHeight = found.endHeight()
	}
	return sizeBytes
}

// isDueForRemoval requires the mutex. A restart replays the blocks after the
// snapshot, and a peer that is behind fetches the recent ones.
func (s *Store) isDueForRemoval(closed *segment) bool {
	if closed.endHeight() > s.snapshotHeight || closed.lastTime >= s.pruneLimitTime {
		return false
	}
	return closed.endHeight() <= s.leasedHeight || s.estimateLogBytes(closed.endHeight(), s.active.firstHeight) > maxPinnedBytes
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
