package storage

import (
	"errors"

	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

// selectIndexTask returns one bounded step of index maintenance, or nil. It is a task of its
// own, so that a long merge and a backlog of compactions do not delay each other. It requires the mutex.
func (s *Store) selectIndexTask() func() {
	x := &s.index
	if x.taskRunning || !x.mayHaveTask || s.err != nil {
		return nil
	}
	step := s.selectIndexStep()
	x.mayHaveTask = false
	if step == nil {
		return nil
	}
	x.taskRunning = true
	return func() {
		_ = s.recordError(step())
		s.mutex.Lock()
		defer s.mutex.Unlock()
		x.taskRunning, x.mayHaveTask = false, true
	}
}

func (s *Store) selectIndexStep() func() error {
	x := &s.index
	s.removePrunedRuns()
	if len(x.obsoleteNames) > 0 {
		return s.removeObsoleteRuns // A rebuilt run may get the same name, so this comes first.
	}
	for _, run := range x.runs {
		if run.pageCount == 0 && run != x.openRun {
			return func() error { return s.writeBufferedRun(run) }
		}
	}
	s.startMerge()
	if len(x.merges) > 0 {
		return s.advanceMerge
	}
	heights, _ := s.selectBuildRange(newIndexQuery(0))
	if heights.EndHeight == 0 {
		return nil
	}
	return func() error {
		err := s.buildNextRun(newIndexQuery(0))
		if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrPruned) || errors.Is(err, ErrUnavailable) {
			return nil // The heights are gone, or the read has scheduled their repair.
		}
		return err
	}
}

func (s *Store) removeObsoleteRuns() error {
	s.mutex.Lock()
	names := s.index.obsoleteNames
	s.index.obsoleteNames = nil
	s.mutex.Unlock()
	if len(names) == 0 {
		return nil
	}
	if err := removeFiles(s.volumes, names...); err != nil {
		return err
	}
	return s.volumes.SyncDirectory()
}

// runWriter creates the file of a run.
type runWriter struct {
	*postings.Writer
	created       *indexRun
	temporaryName string
	output        *appender
}

func (s *Store) createRunWriter(heights postings.Range, lastTime int64) (*runWriter, error) {
	created := &indexRun{Range: heights, lastTime: lastTime}
	temporaryName := created.formatName() + temporarySuffix
	output, err := createAppender(s.volumes, temporaryName)
	if err != nil {
		return nil, err
	}
	return &runWriter{postings.NewWriter(heights, output.appendBytes), created, temporaryName, output}, nil
}

func (w *runWriter) publishRun(directory FS) error {
	w.created.pageCount = w.Finish()
	return w.output.publishFile(directory, w.temporaryName, w.created.formatName())
}

func (s *Store) writeBufferedRun(run *indexRun) error {
	writer, err := s.createRunWriter(run.Range, run.lastTime)
	if err != nil {
		return err
	}
	s.yieldThread()
	run.buffer.WriteSorted(writer.Writer, run.FirstHeight)
	err = errors.Join(writer.publishRun(s.volumes), writer.output.file.Close())
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run.pageCount, run.buffer = writer.created.pageCount, nil
	return nil
}

// writeBufferedRuns saves the next Open from reading their blocks again. No task or search may be running.
func (s *Store) writeBufferedRuns() error {
	if err := s.removeObsoleteRuns(); err != nil {
		return err
	}
	for _, run := range s.index.runs {
		if run.pageCount > 0 {
			continue
		}
		if err := s.writeBufferedRun(run); err != nil {
			return err
		}
	}
	return nil
}
