package storage

import (
	"math"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// FindHeights returns, in ascending order, the archived heights that were
// committed with indexKey, and rarely others. It is concurrent.
func (s *Store) FindHeights(indexKey uint64) ([]uint64, error) {
	return s.FindHeightsSince(indexKey, math.MinInt64)
}

// FindHeightsSince is FindHeights, but may omit blocks whose time is before
// minTime. Its cost is one page read per segment searched.
func (s *Store) FindHeightsSince(indexKey uint64, minTime int64) ([]uint64, error) {
	return retryRead(func() ([]uint64, error) { return s.searchIndexes(indexKey, minTime) })
}

func (s *Store) searchIndexes(indexKey uint64, minTime int64) ([]uint64, error) {
	var views []segmentView
	s.mutex.Lock()
	for _, closed := range s.closedSegments {
		if closed.lastTime >= minTime {
			views = append(views, newSegmentView(closed))
		}
	}
	views = append(views, newSegmentView(s.active))
	s.mutex.Unlock()

	var heights []uint64
	for _, view := range views {
		positions, err := s.findPositions(view, storagetypes.ComputeFingerprint(indexKey))
		if err != nil {
			return nil, s.classifyReadError(view.original, err)
		}
		for _, position := range positions {
			if position < view.commitCount {
				heights = append(heights, view.firstHeight+uint64(position))
			}
		}
	}
	return heights, nil
}

func (s *Store) findPositions(view segmentView, fingerprint uint32) ([]int, error) {
	switch {
	case view.isArchived():
		return s.findArchivedPositions(view, fingerprint)
	case view.memoryIndex != nil:
		return view.memoryIndex.findPositions(fingerprint), nil
	default:
		return view.fileIndex.findPositions(s.directory, fingerprint)
	}
}
