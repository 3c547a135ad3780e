package storage

import "slices"

// maxPinnedBytes is how far SetPruneLimit and SetLeasedHeight can take the log
// beyond twice the retention size. Without a bound, a liar could fill the disk
// with one receipt that is never confirmed, or one lease that never ends.
const maxPinnedBytes = 4 << 30

// SetPruneLimit protects the blocks from height on, and those from time on, from
// pruning, up to maxPinnedBytes. The heights from the latest snapshot on are
// always protected. The blocks from time on are not compacted either. It is concurrent.
func (s *Store) SetPruneLimit(height uint64, time int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pruneLimit, s.pruneLimitTime, s.mayHaveTask = height, time, true
}

// SetLeasedHeight protects height and all higher ones for a peer that fetches a
// snapshot, up to maxPinnedBytes. It is concurrent.
func (s *Store) SetLeasedHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leasedHeight, s.mayHaveTask = height, s.mayHaveTask || height != s.leasedHeight
}

// ArchiveBytes returns the size of the log and the archive files. It is concurrent.
func (s *Store) ArchiveBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sumSegmentBytes()
}

func (s *Store) sumSegmentBytes() int64 {
	return s.active.sizeBytes + s.closedBytes
}

// NextTask returns pending maintenance (indexing, compaction, pruning, scrubbing,
// repair), or nil. The caller must run it once, on any goroutine; until it has
// returned there is no other, except one for the index. Sync and Err report its failure.
func (s *Store) NextTask() func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task := s.selectSegmentTask()
	if task != nil {
		return task
	}
	return s.selectIndexTask()
}

func (s *Store) selectSegmentTask() func() {
	if s.taskRunning || !s.mayHaveTask {
		return nil
	}
	s.mayHaveTask = false
	step, _ := s.selectStep()
	if step == nil {
		return nil
	}
	s.taskRunning = true
	return s.runSteps
}

// runSteps returns after one archive file, so that a long backlog does not delay a shutdown.
func (s *Store) runSteps() {
	for isLast := false; !isLast; {
		var step func() error
		s.mutex.Lock()
		step, isLast = s.selectStep()
		s.mutex.Unlock()
		if step == nil {
			break
		}
		_ = s.recordError(step())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.taskRunning, s.mayHaveTask, s.index.mayHaveTask = false, true, true
}

// selectStep requires the mutex; the step that it returns runs without it.
func (s *Store) selectStep() (step func() error, endsTask bool) {
	if s.err != nil || len(s.closedSegments)+len(s.deferredArchives) == 0 {
		return nil, false
	}
	step = s.selectUrgentStep()
	if step != nil {
		return step, false
	}
	step, endsTask = s.selectCompactionStep()
	if step != nil {
		return step, endsTask
	}
	return s.selectScrubStep(), false
}

func (s *Store) selectUrgentStep() func() error {
	if s.countAttachableArchives() > 0 {
		return s.attachArchiveFiles
	}
	if len(s.closedSegments) > 0 && (s.options.Remote == nil || s.closedSegments[0].isStoredRemotely) && s.isPrunable(s.closedSegments[0]) {
		oldest := s.closedSegments[0]
		s.prunedHeight = max(s.prunedHeight, oldest.endHeight())
		return func() error { return s.removeClosedSegment(oldest) }
	}
	for _, closed := range s.logSegments {
		if closed.needsRescan {
			return func() error { return s.repairSegment(closed, closed.endHeight()) }
		}
		if closed.memoryIndex != nil {
			view := newSegmentView(closed)
			return func() error { return s.writeIndexFile(view) }
		}
	}
	s.damagedArchives = slices.DeleteFunc(s.damagedArchives, func(damaged *segment) bool { return s.findSegment(damaged.firstHeight) != damaged })
	if len(s.damagedArchives) > 0 {
		damaged := s.damagedArchives[0]
		return func() error { return s.repairArchiveFile(damaged) }
	}
	return nil
}

func (s *Store) isPrunable(oldest *segment) bool {
	limitBytes := s.options.RetentionBytes
	switch {
	case limitBytes == 0 || oldest.endHeight() > s.snapshotHeight:
		return false
	case oldest.endHeight() > min(s.pruneLimit, s.leasedHeight) || oldest.lastTime >= s.pruneLimitTime:
		limitBytes = 2*limitBytes + maxPinnedBytes
	}
	return s.sumSegmentBytes() > limitBytes
}

func (s *Store) removeClosedSegment(removed *segment) error {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	s.replaceClosedSegments([]*segment{removed})
	return s.removeSegmentFiles(removed)
}

func (s *Store) writeIndexFile(view segmentView) error {
	data := encodeIndexFile(&view.segment)
	indexed, err := parseIndexHeader(data, view.firstHeight)
	if err != nil {
		return err
	}
	if err := replaceFile(s.directory, view.indexName(), data); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view.original.memoryIndex, view.original.fileIndex = nil, indexed.fileIndex
	return nil
}
