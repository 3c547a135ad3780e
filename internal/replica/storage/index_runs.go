package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

const (
	runSuffix = ".postings"
	// IndexVersion must change with the encoding of runs or the keys of stored blocks: other runs are removed and rebuilt.
	IndexVersion = "v3"
	// runNameFormat holds a whole description, so that Open reads no run.
	runNameFormat = "%020d_%d_%d_%d_" + IndexVersion + runSuffix
	// A run is written once it has this many postings or blocks. They bound its
	// memory, and the blocks to read again after a restart.
	maxBufferPostings   = 1 << 18
	defaultBufferBlocks = 4096
)

// indexRun has all postings of a range of heights. The Store's mutex guards it.
type indexRun struct {
	postings.Range
	lastTime int64
	// pageCount is 0 while the postings are in buffer.
	pageCount uint64
	buffer    postings.Buffer
	file      File // nil until the first search
	isMerging bool
}

// archiveIndex finds blocks by key. Its runs do not depend on the files that hold the blocks,
// and any archived height without a run is indexed from its block. That one rule covers a
// restart, a backfill, a damaged run, a restored backup and an archive of an earlier release.
type archiveIndex struct {
	runs []*indexRun // ascending and disjoint; there may be gaps
	// openRun is the last of runs while commits extend it, and otherwise nil.
	openRun       *indexRun
	obsoleteNames []string
	mayHaveTask   bool
	taskRunning   bool

	// Only the index task uses these fields.
	merges []*indexMerge // in progress; the last one is advanced
	// After a full disk, no merge of failedMergePages or more starts below mergeRetryHeight.
	failedMergePages, mergeRetryHeight uint64

	// buildMutex keeps searches and the task from reading the same blocks twice.
	buildMutex sync.Mutex
}

func (r *indexRun) formatName() string {
	return fmt.Sprintf(runNameFormat, r.FirstHeight, r.EndHeight, r.lastTime, r.pageCount)
}

// closeFile makes a concurrent search fail with fs.ErrClosed, and start again.
func (r *indexRun) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
	}
}

func newIndexRun(firstHeight uint64) *indexRun {
	return &indexRun{Range: postings.Range{FirstHeight: firstHeight, EndHeight: firstHeight}}
}

// addBlock extends a run that is in memory.
func (r *indexRun) addBlock(time int64, keyLists ...[]uint64) {
	for _, keys := range keyLists {
		r.buffer = r.buffer.AppendKeys(r.EndHeight-r.FirstHeight, keys)
	}
	r.lastTime = time
	r.EndHeight++
}

// searchRuns returns the index of the first run that ends above height.
func (x *archiveIndex) searchRuns(height uint64) int {
	return sort.Search(len(x.runs), func(index int) bool { return x.runs[index].EndHeight > height })
}

// insertRun reports false if added overlaps another run.
func (x *archiveIndex) insertRun(added *indexRun) bool {
	index := x.searchRuns(added.FirstHeight)
	if index < len(x.runs) && x.runs[index].FirstHeight < added.EndHeight {
		return false
	}
	x.runs, x.mayHaveTask = slices.Insert(x.runs, index, added), true
	return true
}

// removeRun also schedules the removal of its file. It ignores a run that is not listed.
func (x *archiveIndex) removeRun(removed *indexRun) {
	index := slices.Index(x.runs, removed)
	if index >= 0 {
		x.runs, x.mayHaveTask = slices.Delete(x.runs, index, index+1), true
		x.obsoleteNames = append(x.obsoleteNames, removed.formatName())
		removed.closeFile()
	}
}

// loadRuns adopts the runs among names. It discards those past endHeight, whose last commits
// a crash has lost, and the inputs of a merge that was interrupted before it removed them.
func (x *archiveIndex) loadRuns(names []string, endHeight uint64) {
	var candidates []*indexRun
	for _, name := range names {
		if !isRunName(name) {
			continue
		}
		run := &indexRun{}
		_, err := fmt.Sscanf(name, runNameFormat, &run.FirstHeight, &run.EndHeight, &run.lastTime, &run.pageCount)
		if err == nil && name == run.formatName() && run.FirstHeight < run.EndHeight && run.EndHeight <= endHeight && run.pageCount > 0 {
			candidates = append(candidates, run)
		} else {
			x.obsoleteNames = append(x.obsoleteNames, name)
		}
	}
	slices.SortStableFunc(candidates, func(first, second *indexRun) int {
		return cmp.Compare(second.EndHeight-second.FirstHeight, first.EndHeight-first.FirstHeight)
	})
	for _, run := range candidates {
		isInserted := x.insertRun(run)
		if !isInserted {
			x.obsoleteNames = append(x.obsoleteNames, run.formatName())
		}
	}
	x.mayHaveTask = true
}

// isRunName reports whether name is that of a run of any version, finished or not.
func isRunName(name string) bool {
	return strings.HasSuffix(strings.TrimSuffix(name, temporarySuffix), runSuffix)
}

func (s *Store) getBufferBlocks() uint64 {
	return uint64(min(cmp.Or(s.options.IndexBufferBlocks, defaultBufferBlocks), postings.MaxBufferBlocks))
}

// indexCommit requires the mutex.
func (s *Store) indexCommit(height uint64, time int64, keyLists ...[]uint64) {
	x := &s.index
	if x.openRun == nil || x.openRun.EndHeight != height {
		x.openRun = newIndexRun(height)
		x.insertRun(x.openRun)
	}
	x.openRun.addBlock(time, keyLists...)
	if len(x.openRun.buffer) >= maxBufferPostings || height+1-x.openRun.FirstHeight >= s.getBufferBlocks() {
		x.openRun, x.mayHaveTask = nil, true
	}
}

// discardDamagedRun makes the heights of a run unindexed if cause is damage, and reports whether the run is gone.
func (s *Store) discardDamagedRun(run *indexRun, cause error) bool {
	if !isDamage(cause) && !errors.Is(cause, fs.ErrClosed) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(s.index.runs, run) { // Otherwise a merge has removed its file.
		s.logger.Warn("an index file is damaged; rebuilding it from the archive", "file", run.formatName(), "error", cause)
		s.index.removeRun(run)
	}
	return true
}
