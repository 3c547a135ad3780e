package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// AppendState replaces the consensus state, which must not be empty. As after
// every append, the next Sync makes it durable or returns its error.
func (s *Store) AppendState(state []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.prepareAppend(record{kind: recordState, fields: [3][]byte{state}}) != nil {
		return
	}
	s.state = bytes.Clone(state)
	s.appendRecords(func() { s.appendToActive(s.buildStateRecord(&s.uncommitted)) })
}

func (s *Store) buildStateRecord(uncommitted *uncommittedBlocks) record {
	return record{kind: recordState, fields: [3][]byte{s.state, uncommitted.encodeLocations()}}
}

// AppendLockedBlocks replaces all uncommitted blocks from firstHeight on, and stores lock with the last of blocks. After
// a crash, the log has all of them or the earlier ones. The caller must not modify them afterwards.
func (s *Store) AppendLockedBlocks(firstHeight uint64, blocks [][]byte, lock []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	records, stored := make([]record, len(blocks)), make([]record, len(blocks))
	for index, block := range blocks {
		records[index] = record{kind: recordBlock, height: firstHeight + uint64(index), fields: [3][]byte{block}}
	}
	records[len(records)-1].fields[1] = lock
	if s.prepareAppend(records...) != nil {
		return
	}
	for index := range records {
		buffer := compressionBuffers.Get().(*[]byte)
		defer compressionBuffers.Put(buffer)
		stored[index] = s.compressRecord(records[index], buffer)
	}
	s.appendRecords(func() {
		for index := range records {
			s.appendBlockRecord(records[index], stored[index])
		}
	})
}

// AppendBlock stores one block. Without a lock, it replaces the uncommitted blocks only together with
// its commit. The caller must not modify block and lock afterwards.
func (s *Store) AppendBlock(height uint64, block, lock []byte) {
	if len(lock) > 0 {
		s.AppendLockedBlocks(height, [][]byte{block}, lock)
		return
	}
	r := record{kind: recordBlock, height: height, fields: [3][]byte{block}}
	if s.prepareAppendBesideSync(r) == nil {
		stored := s.compressRecord(r, &s.commitBuffer)
		s.appendRecords(func() { s.appendBlockRecord(r, stored) })
	}
}

// appendBlockRecord requires the mutex. stored is the result of compressRecord for r.
func (s *Store) appendBlockRecord(r, stored record) {
	if s.err == nil && r.height < s.active.endHeight() {
		s.err = fmt.Errorf("%w: block height is %d, expected at least %d", ErrSequence, r.height, s.active.endHeight())
	}
	if s.err == nil {
		s.uncommitted.addBlock(blockRecord{r.height, s.appendToActive(stored), r}, len(r.fields[1]) > 0)
	}
}

// AppendCommit commits the latest block at height, which must follow
// CommittedHeight. FindHeights returns height for each of storedKeys and otherKeys. Only
// storedKeys become Entry.Fingerprints. The caller must not modify certifiedHeader and events afterwards.
func (s *Store) AppendCommit(height uint64, time int64, certifiedHeader, events []byte, storedKeys []uint64, otherKeys ...uint64) {
	fingerprints := storagetypes.AppendFingerprints(nil, storedKeys)
	r := record{kind: recordCommit, height: height, time: time, fields: [3][]byte{certifiedHeader, events, fingerprints}}
	if s.prepareAppendBesideSync(r) != nil {
		return
	}
	stored := s.compressCommit(r)
	s.appendRecords(func() {
		block := s.uncommitted.findBlock(height)
		if hasBlock := block.location.size > 0; !hasBlock || height != s.active.endHeight() {
			s.err = fmt.Errorf("%w: commit height is %d (block appended: %t), expected %d", ErrSequence, height, hasBlock, s.active.endHeight())
			return
		}
		s.active.addCommit(commitLocation{block.location, s.appendToActive(stored)}, r)
		s.recent.addCommit(block.content, r, s.options.RecentBytes)
		s.indexCommit(height, time, storedKeys, otherKeys)
		s.uncommitted.commitBlock(height)
		s.mayHaveTask = s.mayHaveTask || height == s.scrub.dueHeight || height == compaction.GetWindowEnd(height)
	})
}

// appendRecords calls add with the mutex, unless the Store has stopped.
func (s *Store) appendRecords(add func()) {
	s.rolloverMutex.Lock()
	defer s.rolloverMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.hasUnsynced = true
		add()
	}
}

// prepareAppend does the I/O that must precede records of one kind: a rollover or a flush. It requires writeMutex.
func (s *Store) prepareAppend(records ...record) error {
	err := s.checkRecordSizes(records...)
	if err == nil {
		err = s.maybeRollOver(records[0].kind)
	}
	if err == nil && s.isBufferFull() {
		err = s.flushActive(func() {}, func() {})
	}
	return s.recordError(err)
}

// prepareAppendBesideSync is prepareAppend for a caller without writeMutex. It leaves a flush to a holder of that.
func (s *Store) prepareAppendBesideSync(r record) error {
	if s.needsRollover(r.kind) {
		s.writeMutex.Lock()
	} else if !s.isBufferFull() || !s.writeMutex.TryLock() {
		return s.checkRecordSizes(r)
	}
	defer s.writeMutex.Unlock()
	return s.prepareAppend(r)
}

// checkRecordSizes returns the error that stopped the Store, if any.
func (s *Store) checkRecordSizes(records ...record) error {
	for _, r := range records {
		if r.countFieldBytes() > MaxRecordBytes {
			return s.recordError(fmt.Errorf("record at height %d has %d bytes, limit is %d", r.height, r.countFieldBytes(), MaxRecordBytes))
		}
	}
	return s.Err()
}

func (s *Store) isBufferFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.output.buffer) >= flushThresholdBytes
}

// appendToActive requires the mutex.
func (s *Store) appendToActive(r record) extent {
	location := appendRecord(s.output, s.active.salt, r)
	s.active.sizeBytes = location.end()
	return location
}

// flushActive writes the buffer, and requires writeMutex. With the mutex, it calls appendLast for the
// last records of this write and appendNext for the first ones of the next.
func (s *Store) flushActive(appendLast, appendNext func()) error {
	s.mutex.Lock()
	appendLast()
	s.output.detachBuffer()
	appendNext()
	s.mutex.Unlock()
	if err := s.output.writeDetached(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output.finishFlush()
	return nil
}

// Sync makes all earlier appends durable. If it returns nil, they survive power loss.
// After an error, any prefix of them may be durable and every later call fails.
func (s *Store) Sync() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.syncIfNeeded()
}

// syncThrough makes the commits up to height durable. It is concurrent.
func (s *Store) syncThrough(height uint64) error {
	if s.syncedHeight.Load() >= height {
		return nil
	}
	return s.Sync()
}

// syncIfNeeded requires writeMutex.
func (s *Store) syncIfNeeded() error {
	s.mutex.Lock()
	err, hasUnsynced := s.err, s.hasUnsynced
	s.mutex.Unlock()
	if err != nil || !hasUnsynced {
		return err
	}
	return s.recordError(s.syncActive())
}

func (s *Store) syncActive() error {
	// Each sync repeats the state, so that damage to earlier records cannot lose it. The marker must precede
	// the commits that are appended during the sync. No write includes it before the sync has succeeded.
	var marker extent
	var committedHeight uint64
	err := s.flushActive(func() { s.appendToActive(s.buildStateRecord(&s.uncommitted)) }, func() {
		marker, committedHeight, s.hasUnsynced = s.appendMarker(), s.active.endHeight()-1, false
	})
	if err != nil {
		return err
	}
	if err := s.output.file.Sync(); err != nil {
		return err
	}
	s.syncedHeight.Store(committedHeight)
	if s.damage != "" && s.state != nil {
		if err := errors.Join(s.directory.Remove(recoveryFileName), s.directory.SyncDirectory()); err != nil {
			return err
		}
		s.damage = ""
	}
	return s.writePosition(int64(marker.offset))
}

func (s *Store) appendMarker() extent {
	return s.appendToActive(record{kind: recordMarker, height: s.active.salt})
}

// markSynced records that the whole active segment is durable.
func (s *Store) markSynced() error {
	s.mutex.Lock()
	marker := s.appendMarker()
	s.mutex.Unlock()
	return s.writePosition(int64(marker.offset))
}

// SyncIdle is Sync, and also makes the synced position durable, so that damage
// to the last records is not mistaken for a torn tail after a power loss. Call
// it when appends have paused. It does no I/O if nothing has changed.
func (s *Store) SyncIdle() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.syncIfNeeded(); err != nil || s.positionSynced {
		return err
	}
	s.positionSynced = true
	return s.recordError(s.positionFile.Sync())
}
