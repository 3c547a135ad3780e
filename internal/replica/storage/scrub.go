package storage

import "slices"

const (
	// startupCheckSegments is how many closed segments Open verifies. Verifying all
	// would make restart time grow with the archive.
	startupCheckSegments = 4
	// scrubIntervalBlocks paces the background verification of the others.
	scrubIntervalBlocks = 100
)

// selectScrubStep requires the mutex; the step that it returns runs without it.
func (s *Store) selectScrubStep() func() error {
	if s.active.endHeight() <= s.scrubHeight {
		return nil
	}
	for _, closed := range slices.Backward(s.closedSegments) {
		if closed.needsScrub {
			return func() error { return s.scrubSegment(closed) }
		}
	}
	return nil
}

func (s *Store) scrubSegment(closed *segment) error {
	scan, err := scanSegmentFile(s.directory, closed.firstHeight)
	if err != nil && !isDamage(err) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	closed.needsScrub, s.scrubHeight = false, s.active.endHeight()+scrubIntervalBlocks
	closed.needsRescan = closed.needsRescan || err != nil || scan.segment.commitCount < closed.commitCount
	return nil
}
