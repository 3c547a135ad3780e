package storage

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

// LocalRun describes a run of a Store's index.
type LocalRun struct {
	HeightRange
	LastTime, SizeBytes int64
}

// ErrNotIndexed reports heights that have no local run.
var ErrNotIndexed = errors.New("the heights have no local index")

func (r *indexRun) getHeights() HeightRange { return HeightRange(r.Range) }

// excludeLocalRuns requires the mutex.
func (s *Store) excludeLocalRuns(heights HeightSet) HeightSet {
	if len(heights) == 0 {
		return nil
	}
	var indexed HeightSet
	for _, run := range s.index.runs {
		indexed.AddRange(run.getHeights())
	}
	return heights.Subtract(indexed...)
}

// lacksRemoteIndex reports whether object storage has blocks that no run covers. It requires the mutex.
func (s *Store) lacksRemoteIndex() bool {
	return len(s.excludeLocalRuns(s.remote.Blocks.Subtract(s.remote.Indexed...))) > 0
}

// ListLocalRuns returns the runs in ascending order. It is concurrent.
func (s *Store) ListLocalRuns() (runs []LocalRun) {
	const bytesPerPosting = 5
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range s.index.runs {
		runs = append(runs, LocalRun{run.getHeights(), run.lastTime, int64(run.pageCount)*postings.PageBytes + int64(len(run.buffer))*bytesPerPosting})
	}
	return runs
}

// VisitPostings visits the postings of heights whose hashes are from firstHash to below endHash, in order.
// It can fail if a merge replaces one of their runs meanwhile. It is concurrent.
func (s *Store) VisitPostings(heights HeightRange, firstHash, endHash uint64, visit func(postings.Posting)) error {
	views := s.listCoveringRuns(heights)
	if views == nil {
		return fmt.Errorf("%w: %+v", ErrNotIndexed, heights)
	}
	inputs := make([]*postings.Reader, len(views))
	for index, view := range views {
		if view.pageCount == 0 {
			inputs[index] = view.buffer.NewReader(view.Range)
		} else if file, err := s.volumes.Open(view.formatName(), 0); err == nil {
			defer file.Close() // It is only read.
			var buffer readBuffer
			inputs[index] = view.newReader(func(offset int64) ([]byte, error) { return buffer.readRange(file, offset, mergeReadBytes) })
		} else {
			s.discardDamagedRun(view.original, err)
			return err
		}
		_ = inputs[index].Seek(postings.Posting{Hash: firstHash}) // VisitPostings returns its error.
	}
	err := postings.VisitPostings(inputs, endHash, func(posting postings.Posting) {
		if heights.Contains(posting.Height) {
			visit(posting)
		}
	})
	for index, input := range inputs {
		s.discardDamagedRun(views[index].original, input.Err())
	}
	return err
}

// listCoveringRuns returns nil unless each of heights has a run.
func (s *Store) listCoveringRuns(heights HeightRange) (views []runView) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.excludeLocalRuns(HeightSet{heights})) > 0 {
		return nil
	}
	for _, run := range s.index.runs {
		if heights.Overlaps(run.getHeights()) {
			views = append(views, runView{indexRun: *run, original: run})
		}
	}
	return views
}
