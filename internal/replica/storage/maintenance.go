package storage

// maxPinnedBytes is how far SetPruneLimit and SetLeasedHeight can take the log
// beyond twice the retention size. Without a bound, a liar could fill the disk
// with one receipt that is never confirmed, or one lease that never ends.
const maxPinnedBytes = 4 << 30

// SetPruneLimit protects the blocks from height on, and those from time on, from
// pruning, up to maxPinnedBytes. The heights from the latest snapshot on are
// always protected. It is concurrent.
func (s *Store) SetPruneLimit(height uint64, time int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pruneLimit, s.pruneLimitTime, s.mayHaveTask = height, time, s.mayHaveTask || s.options.RetentionBytes > 0
}

// SetLeasedHeight protects height and all higher ones for a peer that fetches a
// snapshot, up to maxPinnedBytes. It is concurrent.
func (s *Store) SetLeasedHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leasedHeight, s.mayHaveTask = height, s.mayHaveTask || height != s.leasedHeight
}

// ArchiveBytes returns the size of all log segments. It is concurrent.
func (s *Store) ArchiveBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sumSegmentBytes()
}

func (s *Store) sumSegmentBytes() int64 {
	total := s.active.sizeBytes
	for _, closed := range s.closedSegments {
		total += closed.sizeBytes
	}
	return total
}

// NextTask returns pending maintenance (indexing, pruning, rescanning a damaged
// segment), or nil. The caller must run it once, on any goroutine; until it has
// returned there is no other. Sync and Err report its failure.
func (s *Store) NextTask() func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.taskRunning || !s.mayHaveTask {
		return nil
	}
	s.mayHaveTask = false
	if s.selectStep() == nil {
		return nil
	}
	s.taskRunning = true
	return func() {
		for {
			s.mutex.Lock()
			step := s.selectStep()
			s.taskRunning = step != nil
			s.mutex.Unlock()
			if step == nil {
				return
			}
			_ = s.recordError(step())
		}
	}
}

// selectStep requires the mutex; the step that it returns runs without it.
func (s *Store) selectStep() func() error {
	if s.err != nil || len(s.closedSegments) == 0 {
		return nil
	}
	if oldest := s.closedSegments[0]; s.isPrunable(oldest) {
		s.prunedHeight = max(s.prunedHeight, oldest.endHeight())
		return func() error { return s.removeClosedSegment(oldest) }
	}
	for _, closed := range s.closedSegments {
		if closed.needsRescan {
			return func() error { return s.repairSegment(closed, closed.endHeight()) }
		}
		if closed.memoryIndex != nil {
			view := newSegmentView(closed)
			return func() error { return s.writeIndexFile(view) }
		}
	}
	return s.selectScrubStep()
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
	s.replaceClosedSegment(removed)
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
