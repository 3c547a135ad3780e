package storage

const (
	// startupCheckSegments is how many closed segments Open verifies. Verifying all
	// would make restart time grow with the archive.
	startupCheckSegments = 4
	// scrubIntervalBlocks paces the background verification of the other files, newest first.
	scrubIntervalBlocks = 100
	// scrubPauseBlocks separates two passes: about a week of a busy ledger.
	scrubPauseBlocks = 12_000_000
)

// selectScrubStep requires the mutex; the step that it returns runs without it.
func (s *Store) selectScrubStep() func() error {
	if s.active.endHeight() <= s.scrubHeight {
		return nil
	}
	index := searchSegments(s.closedSegments, s.scrubbedFrom) - 1
	if index < 0 {
		s.scrubHeight = s.active.endHeight() + scrubPauseBlocks
		s.scrubbedFrom = s.scrubHeight
		return nil
	}
	closed := s.closedSegments[index]
	return func() error { return s.scrubSegment(closed) }
}

func (s *Store) scrubSegment(closed *segment) error {
	isIntact, err := s.verifySegment(closed)
	if err != nil && !isDamage(err) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scrubbedFrom, s.scrubHeight = closed.firstHeight, s.active.endHeight()+scrubIntervalBlocks
	if !isIntact {
		s.scheduleRepair(closed)
	}
	return nil
}

func (s *Store) verifySegment(closed *segment) (isIntact bool, err error) {
	if closed.isArchived() {
		return s.verifyArchiveFile(closed)
	}
	scan, err := scanSegmentFile(s.directory, closed.firstHeight)
	return err == nil && scan.segment.commitCount >= closed.commitCount, err
}

// scheduleRepair requires the mutex.
func (s *Store) scheduleRepair(damaged *segment) {
	if damaged.isArchived() && !damaged.needsRescan {
		s.damagedArchives = append(s.damagedArchives, damaged)
	}
	damaged.needsRescan, s.mayHaveTask = true, true
}
