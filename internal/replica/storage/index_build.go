package storage

import (
	"fmt"
	"iter"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

// maxBuildBytes bounds the stored blocks that one step indexes.
const maxBuildBytes = 16 << 20

// unindexedRange is consecutive heights of one segment that have no run.
type unindexedRange struct {
	postings.Range
	source *segment
}

func (u unindexedRange) estimateBytes() int64 {
	return u.source.estimateBytes(u.EndHeight - u.FirstHeight)
}

// iterateUnindexed yields the archived heights without a run, from the latest down to the
// bounds of query. Its time does not grow with the indexed segments. It requires the mutex.
func (s *Store) iterateUnindexed(query indexQuery) iter.Seq[unindexedRange] {
	return func(yield func(unindexedRange) bool) {
		runs := s.index.runs
		for endHeight := s.active.endHeight(); endHeight > query.fromHeight; {
			var indexedEnd uint64
			if len(runs) > 0 {
				indexedEnd = runs[len(runs)-1].EndHeight
			}
			if indexedEnd >= endHeight {
				endHeight, runs = min(endHeight, runs[len(runs)-1].FirstHeight), runs[:len(runs)-1]
				continue
			}
			source := s.findSegmentBelow(endHeight)
			if source == nil || source.lastTime < query.minTime {
				return
			}
			if source.endHeight() < endHeight {
				endHeight = source.endHeight()
				continue
			}
			heights := postings.Range{FirstHeight: max(source.firstHeight, indexedEnd), EndHeight: endHeight}
			if !yield(unindexedRange{heights, source}) {
				return
			}
			endHeight = heights.FirstHeight
		}
	}
}

// findSegmentBelow returns the last segment with a commit below endHeight, or nil. It requires the mutex.
func (s *Store) findSegmentBelow(endHeight uint64) *segment {
	if s.active.firstHeight < endHeight {
		return s.active
	}
	index := searchSegments(s.closedSegments, endHeight-1)
	if index == len(s.closedSegments) || s.closedSegments[index].firstHeight >= endHeight {
		index--
	}
	if index < 0 {
		return nil
	}
	return s.closedSegments[index]
}

// selectBuildRange returns the next heights to index for query, or an empty range. The latest come first,
// because most searches concern recent orders. It fails if only damaged segments remain. It requires the mutex.
func (s *Store) selectBuildRange(query indexQuery) (heights postings.Range, err error) {
	for unindexed := range s.iterateUnindexed(query) {
		if unindexed.source.needsRescan {
			err = fmt.Errorf("%w: the blocks from height %d wait for a repair", ErrCorrupt, unindexed.FirstHeight)
			continue
		}
		maxBlocks := uint64(max(1, maxBuildBytes*int64(unindexed.source.commitCount)/unindexed.source.sizeBytes))
		blockCount := min(unindexed.EndHeight-unindexed.FirstHeight, maxBlocks, s.getBufferBlocks())
		return postings.Range{FirstHeight: unindexed.EndHeight - blockCount, EndHeight: unindexed.EndHeight}, nil
	}
	return heights, err
}

// buildNextRun indexes the heights of selectBuildRange in memory.
func (s *Store) buildNextRun(query indexQuery) error {
	s.index.buildMutex.Lock()
	defer s.index.buildMutex.Unlock()
	s.mutex.Lock()
	heights, err := s.selectBuildRange(query)
	s.mutex.Unlock()
	if heights.EndHeight == 0 {
		return err
	}
	listIndexKeys := s.options.ListIndexKeys
	if listIndexKeys == nil {
		listIndexKeys = archive.ListIndexKeys
	}
	run := newIndexRun(heights.FirstHeight)
	for run.EndHeight < heights.EndHeight {
		entry, err := s.ReadEntry(run.EndHeight)
		if err != nil {
			return err
		}
		run.addBlock(entry.Time, listIndexKeys(&entry))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index.insertRun(run)
	return nil
}
