package storage

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

// The runs of pruned blocks stay for Options.AbsenceHorizon. They prove that those blocks had no decision on an order.

// Those runs are never merged, and are limited to this count, and to the larger of this size and Options.RetentionBytes.
const (
	maxPrunedRuns       = 64
	minPrunedIndexBytes = 16 << 20
)

// getRetainedHeight returns the height below which all blocks are pruned. It requires the mutex.
func (s *Store) getRetainedHeight() uint64 { return min(s.prunedHeight, s.getLowestHeight()) }

// removePrunedRuns requires the mutex.
func (s *Store) removePrunedRuns() {
	pruned := slices.Clone(s.index.runs[:s.index.searchRuns(s.getRetainedHeight())])
	for _, run := range pruned[:len(pruned)-s.countNeededRuns(pruned)] {
		if run != s.index.openRun {
			s.index.removeRun(run)
		}
	}
}

// countNeededRuns returns how many of the last pruned runs to keep. It includes the first one that
// ends before the horizon, because only its time shows where the next one starts. It requires the mutex.
func (s *Store) countNeededRuns(pruned []*indexRun) (count int) {
	if len(pruned) == 0 || s.options.AbsenceHorizon == 0 {
		return 0
	}
	minTime := pruned[len(pruned)-1].lastTime - s.options.AbsenceHorizon.Microseconds()
	freeBytes := max(s.options.RetentionBytes, minPrunedIndexBytes)
	if s.options.Remote != nil { // The runs then only save requests for recent orders.
		freeBytes = max(s.options.RetentionBytes/4, minPrunedIndexBytes)
	}
	for _, run := range slices.Backward(pruned) {
		freeBytes -= int64(run.pageCount) * postings.PageBytes
		if freeBytes < 0 || count == maxPrunedRuns {
			break
		}
		count++
		if run.lastTime < minTime {
			break
		}
	}
	return count
}

// LacksKeyBelow reports whether the index proves that no block from minTime
// on and below endHeight had indexKey, even if those blocks are pruned. It is concurrent.
func (s *Store) LacksKeyBelow(indexKey, endHeight uint64, minTime int64) (bool, error) {
	return retryRead(func() (bool, error) {
		views, isCovered := s.listRunsBelow(endHeight, minTime)
		query := newIndexQuery(indexKey)
		for _, view := range views {
			heights, err := s.searchViewOrDiscard(nil, view, query)
			if err != nil || len(heights) > 0 && heights[0] < endHeight {
				return false, err
			}
		}
		return isCovered, nil
	})
}

// listRunsBelow returns adjacent runs with every block from minTime on and below endHeight, or false.
func (s *Store) listRunsBelow(endHeight uint64, minTime int64) (views []runView, isCovered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range slices.Backward(s.index.runs) {
		switch {
		case run.FirstHeight >= endHeight:
		case run.EndHeight < endHeight:
			return nil, false
		case run.lastTime < minTime:
			return views, true
		default:
			views, endHeight = append(views, runView{indexRun: *run, original: run}), run.FirstHeight
		}
	}
	return views, endHeight <= 1
}

// stagePrunedRuns copies the runs of source that start below the blocks of c.files, because no block can rebuild them.
// A missing or damaged run only leaves an expiry unproven, and a search verifies each page that it reads.
func (c *directoryCopy) stagePrunedRuns(source FS) error {
	heights := collectHeights(c.files.listBlockFiles())
	names, err := source.List()
	if err != nil || len(heights) == 0 {
		return err
	}
	var index archiveIndex
	index.loadRuns(names, heights[0].EndHeight)
	for _, run := range index.runs {
		if run.FirstHeight >= heights[0].FirstHeight {
			break
		}
		if err := c.stageFile(source, run.formatName()); ignoreDamage(err) != nil {
			return err
		}
	}
	return nil
}
