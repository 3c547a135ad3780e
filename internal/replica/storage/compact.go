package storage

import (
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
)

// compactor encodes blocks for the archive soon after their commit, while they are in memory. Its files keep
// a temporary name until the log no longer needs their segments, so a crash only loses work.
// While the segment task runs, only that task uses it.
type compactor struct {
	// writer is the unfinished file, or nil.
	writer          *archiveWriter
	finishedFiles   []finishedFile
	hasFinishedFile bool
	buffers         *archiveBuffers // nil until the first file
}

// finishedFile is a durable archive file that will replace sources.
type finishedFile struct {
	created *segment
	sources []*segment
}

// getEncodedEnd returns the next height to encode for the file that starts at firstHeight.
func (c *compactor) getEncodedEnd(firstHeight uint64) uint64 {
	if c.writer == nil || c.writer.created.firstHeight != firstHeight {
		return firstHeight
	}
	return c.writer.created.endHeight()
}

// selectCompactionStep requires the mutex; the step that it returns runs without it.
func (s *Store) selectCompactionStep() (step func() error, endsTask bool) {
	for index, file := range s.compactor.finishedFiles {
		if s.isObsolete(file) {
			return func() error { return s.discardFinishedFile(index) }, false
		}
		if s.isDueForRemoval(file.sources[len(file.sources)-1]) {
			return func() error { return s.replaceSources(index) }, true
		}
	}
	plan, writer := s.planArchiveFile(), s.compactor.writer
	if writer != nil && (writer.created.firstHeight != plan.firstHeight || writer.created.endHeight() > plan.endHeight) {
		return s.discardUnfinishedFile, false
	}
	firstHeight := s.compactor.getEncodedEnd(plan.firstHeight)
	endHeight, isReady := s.selectBatchEnd(plan, firstHeight)
	switch {
	case !isReady || s.expectsPruning(plan.firstHeight):
		return nil, false
	case firstHeight == endHeight:
		return func() error { return s.finishArchiveFile(plan.sources) }, false
	default:
		return func() error { return s.encodeBatch(firstHeight, endHeight) }, false
	}
}

// isObsolete reports whether a repair or pruning has changed a source of file. It requires the mutex.
func (s *Store) isObsolete(file finishedFile) bool {
	isReplaced := func(source *segment) bool { return s.findSegment(source.firstHeight) != source }
	return slices.ContainsFunc(file.sources, isReplaced) || countCommits(file.sources) != file.created.commitCount
}

// encodeBatch adds the heights to the unfinished file, or starts one with them. It may only pause instead.
func (s *Store) encodeBatch(firstHeight, endHeight uint64) (err error) {
	if s.deferBatch(firstHeight) {
		return nil
	}
	if s.yieldsToLog(firstHeight) {
		s.pauseTask(congestionPause)
		return nil
	}
	c := &s.compactor
	if c.buffers == nil {
		c.buffers = new(archiveBuffers)
	}
	if c.writer == nil {
		c.writer, err = s.createArchiveWriter(firstHeight, c.buffers)
		if err != nil {
			return err
		}
	}
	pacer := s.newBatchPacer(firstHeight, endHeight)
	defer pacer.finishBatch()
	pacer.pauseForFrame(s.options.CompactionLeadPercent)
	c.buffers.encoder.OnProgress, c.buffers.encoder.Yield = pacer.addBytes, pacer.yield
	err = c.writer.appendBatch(compaction.IterateSplitEntries(firstHeight, endHeight-1, s.ReadEntry), func() { pacer.pauseForFrame(100) })
	if errors.Is(err, compaction.ErrRoundTrip) {
		// Stopping would halt the ledger, whose other replicas compact the same blocks.
		s.logger.Error("a compaction failed; its blocks stay in the log until the next start", "first_height", firstHeight, "error", err)
		s.skipCompaction(firstHeight, endHeight)
		return s.discardUnfinishedFile()
	}
	if errors.Is(err, ErrCorrupt) {
		// The read has scheduled a repair of the log, after which the heights are selected again.
		return s.discardUnfinishedFile()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent.removeBelow(endHeight)
	return err
}

// skipCompaction excludes the segments of the heights from further files.
func (s *Store) skipCompaction(firstHeight, endHeight uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for firstHeight < endHeight {
		source := s.findSegment(firstHeight)
		source.skipsCompaction, firstHeight = true, source.endHeight()
	}
}

func (s *Store) discardUnfinishedFile() error {
	writer := s.compactor.writer
	s.compactor.writer = nil
	return errors.Join(writer.closeFile(), removeFiles(s.volumes, formatTemporaryArchiveName(writer.created)))
}

func (s *Store) finishArchiveFile(sources []*segment) error {
	c, writer := &s.compactor, s.compactor.writer
	c.writer = nil
	if err := errors.Join(writer.finishFile(), writer.closeFile()); err != nil {
		return err
	}
	c.finishedFiles, c.hasFinishedFile = append(c.finishedFiles, finishedFile{writer.created, sources}), true
	s.skipCompaction(writer.created.firstHeight, writer.created.endHeight())
	return nil
}

func (c *compactor) takeFinishedFile(index int) finishedFile {
	file := c.finishedFiles[index]
	c.finishedFiles = slices.Delete(c.finishedFiles, index, index+1)
	return file
}

func (s *Store) discardFinishedFile(index int) error {
	file := s.compactor.takeFinishedFile(index)
	s.mutex.Lock()
	for _, source := range file.sources {
		source.skipsCompaction = false
	}
	s.mutex.Unlock()
	return removeFiles(s.volumes, formatTemporaryArchiveName(file.created))
}

// replaceSources removes the segments of a finished file, after its final name is durable.
func (s *Store) replaceSources(index int) error {
	file := s.compactor.takeFinishedFile(index)
	if err := s.publishArchiveFile(file.created); err != nil {
		return err
	}
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	s.replaceClosedSegments(file.sources, file.created)
	s.logger.Debug("compacted the log", "first_height", file.created.firstHeight, "last_height", file.created.endHeight()-1,
		"log_bytes", sumBytes(file.sources), "archive_bytes", file.created.sizeBytes)
	for _, source := range file.sources {
		if err := s.removeSegmentFiles(source); err != nil {
			return err
		}
		s.pauseTask(removalPause)
	}
	return nil
}
