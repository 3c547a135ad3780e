package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// AppendState replaces the consensus state, which must not be empty. As after
// every append, the next Sync makes it durable or returns its error.
func (s *Store) AppendState(state []byte) {
	r := record{kind: recordState, fields: [3][]byte{state}}
	if s.prepareAppend(r) != nil {
		return
	}
	s.state = bytes.Clone(state)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appendToActive(r)
}

// AppendBlock stores a block and its lock, which may be empty, at the height after
// CommittedHeight. It replaces an earlier block at that height. The caller must not modify them afterwards.
func (s *Store) AppendBlock(height uint64, block, lock []byte) {
	if height < s.active.endHeight() {
		_ = s.recordError(fmt.Errorf("%w: block height is %d, expected at least %d", ErrSequence, height, s.active.endHeight()))
	}
	r := record{kind: recordBlock, height: height, fields: [3][]byte{block, lock}}
	if s.prepareAppend(r) != nil {
		return
	}
	stored := compressRecord(r, &s.compressionBuffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingBlocks[height], s.recent.lastBlock = s.appendToActive(stored), r
}

// AppendCommit commits the latest block at height, which must follow
// CommittedHeight. FindHeights returns height for each of indexKeys and ownerKeys. Only
// indexKeys become Entry.Fingerprints. The caller must not modify certifiedHeader and events afterwards.
func (s *Store) AppendCommit(height uint64, time int64, certifiedHeader, events []byte, indexKeys []uint64, ownerKeys ...uint64) {
	if _, hasBlock := s.pendingBlocks[height]; !hasBlock || height != s.active.endHeight() {
		_ = s.recordError(fmt.Errorf("%w: commit height is %d (block appended: %t), expected %d",
			ErrSequence, height, hasBlock, s.active.endHeight()))
	}
	fingerprints := storagetypes.AppendFingerprints(nil, indexKeys)
	r := record{kind: recordCommit, height: height, time: time, fields: [3][]byte{certifiedHeader, events, fingerprints}}
	if s.prepareAppend(r) != nil {
		return
	}
	stored := compressRecord(r, &s.compressionBuffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.active.addCommit(commitLocation{s.pendingBlocks[height], s.appendToActive(stored)}, r)
	s.recent.addCommit(r, s.options.RecentBytes)
	s.indexCommit(height, time, indexKeys, ownerKeys)
	delete(s.pendingBlocks, height)
	s.mayHaveTask = s.mayHaveTask || height == s.scrub.dueHeight || height == compaction.GetWindowEnd(height)
}

// prepareAppend does the I/O that must precede r: a rollover or a flush.
func (s *Store) prepareAppend(r record) error {
	err := s.Err()
	switch {
	case err != nil:
	case r.countFieldBytes() > MaxRecordBytes:
		err = fmt.Errorf("record at height %d has %d bytes, limit is %d", r.height, r.countFieldBytes(), MaxRecordBytes)
	// A rollover just before a commit would copy its block.
	case s.active.commitCount == MaxSegmentCommits || (r.kind != recordCommit && s.needsRollover()):
		err = s.rollOverSegment(s.active.endHeight())
	case len(s.output.buffer) >= flushThresholdBytes:
		err = s.flushActive()
	}
	s.hasUnsynced = true
	return s.recordError(err)
}

func (s *Store) needsRollover() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.active.sizeBytes >= s.rolloverSize || s.active.needsRescan
}

// appendToActive requires the mutex.
func (s *Store) appendToActive(r record) extent {
	location := appendRecord(s.output, s.active.salt, r)
	s.active.sizeBytes = location.end()
	return location
}

func (s *Store) flushActive() error {
	if err := s.output.writeBuffer(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output.trimBuffer()
	return nil
}

// Sync makes all appends durable. If it returns nil, they survive power loss.
// After an error, any prefix of them may be durable and every later call fails.
func (s *Store) Sync() error {
	if err := s.Err(); err != nil || !s.hasUnsynced {
		return err
	}
	return s.recordError(s.syncActive())
}

func (s *Store) syncActive() error {
	// Each sync repeats the state, so that damage to earlier records cannot lose it.
	s.mutex.Lock()
	s.appendToActive(record{kind: recordState, fields: [3][]byte{s.state}})
	s.mutex.Unlock()
	if err := s.flushActive(); err != nil {
		return err
	}
	if err := s.output.file.Sync(); err != nil {
		return err
	}
	s.hasUnsynced = false
	if s.damage != "" && s.state != nil {
		if err := errors.Join(s.directory.Remove(recoveryFileName), s.directory.SyncDirectory()); err != nil {
			return err
		}
		s.damage = ""
	}
	return s.markSynced()
}

// markSynced records that the whole active segment is durable.
func (s *Store) markSynced() error {
	s.mutex.Lock()
	marker := s.appendToActive(record{kind: recordMarker, height: s.active.salt})
	s.mutex.Unlock()
	return s.writePosition(int64(marker.offset))
}

// SyncIdle is Sync, and also makes the synced position durable, so that damage
// to the last records is not mistaken for a torn tail after a power loss. Call
// it when appends have paused. It does no I/O if nothing has changed.
func (s *Store) SyncIdle() error {
	if err := s.Sync(); err != nil || s.positionSynced {
		return err
	}
	s.positionSynced = true
	return s.recordError(s.positionFile.Sync())
}

// rollOverSegment closes the active segment, and continues at firstHeight with
// the given entries, the state and the uncommitted blocks above them.
func (s *Store) rollOverSegment(firstHeight uint64, entries ...storagetypes.Entry) error {
	if err := s.Sync(); err != nil {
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
	for _, height := range slices.Sorted(maps.Keys(s.pendingBlocks)) {
		if height >= firstHeight+uint64(len(entries)) {
			block, err := s.readRecord(height, recordBlock)
			if err != nil {
				return err
			}
			blocks = append(blocks, block)
		}
	}
	return s.startSegment(firstHeight, blocks, entries...)
}

// startSegment atomically creates a segment that is sufficient for a restart,
// and makes it the active one.
func (s *Store) startSegment(firstHeight uint64, blocks []record, entries ...storagetypes.Entry) error {
	created, output, err := createSegment(s.directory, firstHeight, s.options.Identity)
	if err != nil {
		return err
	}
	appendRecord(output, created.salt, record{kind: recordState, fields: [3][]byte{s.state}})
	appendEntries(created, output, entries)
	pendingBlocks := map[uint64]extent{}
	for _, block := range blocks {
		pendingBlocks[block.height] = appendRecord(output, created.salt, block)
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
	s.active, s.output, s.pendingBlocks, s.mayHaveTask = created, output, pendingBlocks, true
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
	previous, wasEmpty := s.active, s.active.commitCount == 0
	err := s.rollOverSegment(entry.Height, entry)
	if err == nil && wasEmpty && previous.firstHeight < entry.Height {
		err = s.removeSegmentFiles(previous)
	}
	return s.recordError(err)
}
