package storage

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// maybeRollOver closes a full or damaged segment before a record of kind. It requires writeMutex.
func (s *Store) maybeRollOver(kind recordKind) error {
	if !s.needsRollover(kind) {
		return nil
	}
	s.rolloverMutex.Lock()
	defer s.rolloverMutex.Unlock()
	return s.rollOverSegment(s.active.endHeight())
}

func (s *Store) needsRollover(kind recordKind) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A rollover just before a commit would copy its block.
	return s.active.commitCount == MaxSegmentCommits || kind != recordCommit && (s.active.sizeBytes >= s.rolloverSize || s.active.needsRescan)
}

// rollOverSegment closes the active segment, and continues at firstHeight with
// the given entries, the state and the uncommitted blocks above them.
func (s *Store) rollOverSegment(firstHeight uint64, entries ...storagetypes.Entry) error {
	if err := s.syncIfNeeded(); err != nil {
		return err
	}
	if err := s.startNextSegment(firstHeight, entries...); err != nil {
		return err
	}
	return s.markSynced()
}

// startNextSegment is startSegment with the uncommitted blocks of the active segment, which must be synced.
func (s *Store) startNextSegment(firstHeight uint64, entries ...storagetypes.Entry) error {
	var blocks []record
	for _, block := range s.uncommitted.listBlocks() {
		if block.height < firstHeight+uint64(len(entries)) {
			continue
		}
		stored, err := s.readUncommittedBlock(block)
		if err != nil {
			return err
		}
		blocks = append(blocks, stored)
	}
	return s.startSegment(firstHeight, blocks, entries...)
}

// readUncommittedBlock reads by location, because a staged block hides the locked one at its height.
func (s *Store) readUncommittedBlock(block blockRecord) (record, error) {
	if block.content.kind == recordBlock {
		return block.content, nil
	}
	view := segmentView{segment: segment{firstHeight: s.active.firstHeight, salt: s.active.salt}}
	data, err := s.readExtent(view, block.location)
	if err != nil {
		return record{}, err
	}
	return view.parseExpectedRecord(data, block.location, block.height, recordBlock)
}

// startSegment atomically creates a segment that is sufficient for a restart,
// and makes it the active one.
func (s *Store) startSegment(firstHeight uint64, blocks []record, entries ...storagetypes.Entry) error {
	created, output, err := createSegment(s.directory, firstHeight, s.options.Identity)
	if err != nil {
		return err
	}
	var uncommitted uncommittedBlocks
	appendRecord(output, created.salt, s.buildStateRecord(&uncommitted))
	appendEntries(created, output, entries)
	var buffer []byte
	for _, block := range blocks {
		location := appendRecord(output, created.salt, s.compressRecord(block, &buffer))
		uncommitted.addBlock(blockRecord{block.height, location, block}, len(block.fields[1]) > 0)
	}
	if err := publishSegment(s.directory, created, output); err != nil {
		return errors.Join(err, output.file.Close())
	}
	previous := s.output
	isPreviousFull := previous != nil && previous.size() >= s.rolloverSize
	s.mutex.Lock()
	if s.active != nil && s.active.commitCount > 0 {
		s.insertSegments(s.active)
	}
	if previous != nil && cap(previous.buffer) > cap(output.buffer) {
		output.buffer = append(previous.buffer[:0], output.buffer...)
	}
	s.active, s.output, s.uncommitted, s.mayHaveTask = created, output, uncommitted, true
	s.rolloverSize = created.sizeBytes + s.computeSegmentBytes()
	s.mutex.Unlock()
	if isPreviousFull {
		// Otherwise appends fragment the file, and each sync also writes a block of its extent tree.
		output.file.Preallocate(s.rolloverSize)
	}
	if previous == nil {
		return nil
	}
	return previous.file.Close()
}

// SkipToEntry durably commits entry, the block of an installed snapshot, and
// leaves a gap in the archive below it. The state is kept.
func (s *Store) SkipToEntry(entry storagetypes.Entry) error {
	if entry.Height < s.active.endHeight() {
		return fmt.Errorf("%w: entry height is %d, expected at least %d", ErrSequence, entry.Height, s.active.endHeight())
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	previous, wasEmpty := s.active, s.active.commitCount == 0
	err := s.rollOverSegment(entry.Height, entry)
	if err == nil && wasEmpty && previous.firstHeight < entry.Height {
		err = s.removeSegmentFiles(previous)
	}
	return s.recordError(err)
}
