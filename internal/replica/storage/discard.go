package storage

import (
	"fmt"
	"slices"
)

func writeRecoveryFile(directory FS, cause string) error {
	return replaceFile(directory, recoveryFileName, encodeEnvelope(recoveryMagic, []byte(cause)))
}

// DiscardFrom discards the state and every block from height on, because the
// replica cannot replay that height. No task or concurrent call may be running.
func (s *Store) DiscardFrom(height uint64) error {
	if height == 0 || height > s.active.endHeight() {
		return fmt.Errorf("%w: discard from height %d, expected 1 to %d", ErrSequence, height, s.active.endHeight())
	}
	if err := s.Sync(); err != nil {
		return err
	}
	if err := s.discardLog(height, describeDamagedHeight(height)); err != nil {
		return s.recordError(err)
	}
	_ = s.recordError(s.markSynced())
	return s.SyncIdle()
}

func describeDamagedHeight(height uint64) string {
	return fmt.Sprintf("the block at height %d is damaged or missing", height)
}

// discardLog continues the log at height without state. The recovery file comes
// first, so that a crash cannot expose the state in an older segment.
func (s *Store) discardLog(height uint64, cause string) error {
	if err := writeRecoveryFile(s.directory, cause); err != nil {
		return err
	}
	s.state, s.damage = nil, cause
	for _, discarded := range slices.Backward(append(slices.Clone(s.closedSegments), s.active)) {
		if discarded.firstHeight < height {
			discarded.needsRescan = discarded.endHeight() > height // Its index must shrink too.
			discarded.commitCount = int(min(discarded.endHeight(), height) - discarded.firstHeight)
			break
		}
		discarded.commitCount = 0
		if err := s.removeSegmentFiles(discarded); err != nil {
			return err
		}
	}
	s.closedSegments = slices.DeleteFunc(s.closedSegments, func(closed *segment) bool { return closed.commitCount == 0 })
	return s.startSegment(height, nil)
}

// removeSegmentFiles syncs the directory, so that the index cannot reappear
// beside a later segment of the same name.
func (s *Store) removeSegmentFiles(removed *segment) error {
	if err := removeFiles(s.directory, removed.indexName(), removed.logName()); err != nil {
		return err
	}
	return s.directory.SyncDirectory()
}
