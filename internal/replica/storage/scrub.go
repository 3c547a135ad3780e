package storage

import "math/bits"

const (
	// startupCheckSegments is how many closed segments Open verifies. Verifying all
	// would make restart time grow with the archive.
	startupCheckSegments = 4
	// scrubIntervalBlocks paces the background verification of the other files.
	scrubIntervalBlocks = 100
	// scrubPauseBlocks separates two passes: about a week of a busy ledger.
	scrubPauseBlocks = 12_000_000
)

// scrubPass verifies the files below topHeight. It descends from splitHeight, and then from topHeight to splitHeight.
type scrubPass struct {
	// dueHeight is the committed height at which the next file is verified.
	dueHeight uint64
	// The next file is the highest one that ends at or below cursorHeight, unless it ends at or below floorHeight.
	cursorHeight, floorHeight uint64
	splitHeight, topHeight    uint64
}

// newScrubPass derives splitHeight from topHeight, so that a replica that restarts
// more often than a pass takes does not verify the same files each time.
func newScrubPass(dueHeight, topHeight uint64) scrubPass {
	splitHeight, _ := bits.Mul64(topHeight*0x9e3779b97f4a7c15, topHeight)
	return scrubPass{dueHeight: dueHeight, cursorHeight: splitHeight + 1, splitHeight: splitHeight + 1, topHeight: topHeight}
}

// selectScrubStep requires the mutex; the step that it returns runs without it.
func (s *Store) selectScrubStep() func() error {
	for pass := &s.scrub; s.active.endHeight() > pass.dueHeight; {
		index := searchSegments(s.closedSegments, pass.cursorHeight) - 1
		switch {
		case index >= 0 && s.closedSegments[index].endHeight() > pass.floorHeight:
			closed := s.closedSegments[index]
			return func() error { return s.scrubSegment(closed) }
		case pass.floorHeight < pass.splitHeight:
			pass.cursorHeight, pass.floorHeight = pass.topHeight, pass.splitHeight
		default:
			*pass = newScrubPass(s.active.endHeight()+scrubPauseBlocks, s.active.endHeight()+scrubPauseBlocks)
		}
	}
	return nil
}

func (s *Store) scrubSegment(closed *segment) error {
	isIntact, err := s.verifySegment(closed)
	if err != nil && !isDamage(err) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scrub.cursorHeight, s.scrub.dueHeight = closed.firstHeight, s.active.endHeight()+scrubIntervalBlocks
	if !isIntact {
		s.scheduleRepair(closed)
	}
	return nil
}

func (s *Store) verifySegment(closed *segment) (isIntact bool, err error) {
	if closed.isArchived() {
		return verifyArchiveFile(s.volumes, closed)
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
