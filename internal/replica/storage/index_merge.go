package storage

import (
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

const (
	// mergeGrowthFactor is how many times its largest input a merged run must be. An index
	// that is so many times larger has written each posting once more, and has about 4 more runs.
	mergeGrowthFactor = 7
	// maxMergeInputs bounds a merge's memory and its time per posting.
	maxMergeInputs = 32
	// mergeStepPostings bounds one step, and so the write that may delay a sync of the log.
	mergeStepPostings = 1 << 18
	postingsPerYield  = 1 << 13
	mergeReadBytes    = 256 << 10
	// mergeRetryBlocks is the pause after a merge has filled the disk: an hour of a busy ledger.
	mergeRetryBlocks = 72_000
)

// indexMerge replaces adjacent runs by one.
type indexMerge struct {
	sources []*indexRun
	// The other fields are set by the first step.
	inputs []*postings.Reader
	merger *postings.Merger
	writer *runWriter
}

func (m *indexMerge) countSourcePages() (pageCount uint64) {
	for _, source := range m.sources {
		pageCount += source.pageCount
	}
	return pageCount
}

// selectMergeSources returns the adjacent runs with the fewest pages, below limitPages, that are worth a merge.
func selectMergeSources(runs []*indexRun, limitPages uint64) (selected []*indexRun) {
	for first := range runs {
		var totalPages, largestPages uint64
		for count, run := range runs[first:min(len(runs), first+maxMergeInputs)] {
			totalPages, largestPages = totalPages+run.pageCount, max(largestPages, run.pageCount)
			isAdjacent := count == 0 || runs[first+count-1].EndHeight == run.FirstHeight
			if !isAdjacent || run.pageCount == 0 || run.isMerging || totalPages >= limitPages {
				break
			}
			if totalPages >= mergeGrowthFactor*largestPages {
				selected, limitPages = runs[first:first+count+1], totalPages
			}
		}
	}
	return slices.Clone(selected)
}

// startMerge suspends a merge in progress for a new one, so that new runs do not
// accumulate while a large merge takes minutes. It requires the mutex.
func (s *Store) startMerge() {
	x := &s.index
	limitPages := uint64(math.MaxUint64)
	if s.active.endHeight() < x.mergeRetryHeight {
		limitPages = x.failedMergePages
	}
	runs := x.runs[x.searchRuns(s.getLowestHeight()):]
	if len(runs) > 0 && runs[0].FirstHeight < s.getLowestHeight() {
		runs = runs[1:] // A merge would postpone the removal of its pruned postings.
	}
	sources := selectMergeSources(runs, limitPages)
	for _, source := range sources {
		source.isMerging = true
	}
	if len(sources) > 0 {
		x.merges = append(x.merges, &indexMerge{sources: sources})
	}
}

// advanceMerge takes one step of the latest merge.
func (s *Store) advanceMerge() error {
	merge := s.index.merges[len(s.index.merges)-1]
	isComplete, err := s.writeMergeStep(merge)
	if !isComplete && err == nil {
		return nil
	}
	isDamaged := false
	for index, input := range merge.inputs {
		isDamaged = s.discardDamagedRun(merge.sources[index], input.Err()) || isDamaged
	}
	isDiskFull := errors.Is(err, syscall.ENOSPC)
	closeErr := s.finishMerge(merge, err == nil, isDiskFull)
	if isDamaged || isDiskFull {
		return closeErr
	}
	return errors.Join(err, closeErr)
}

func (s *Store) writeMergeStep(merge *indexMerge) (isComplete bool, err error) {
	if merge.writer == nil {
		// A merge that took the last free bytes would make a write of the log fail.
		if s.options.GetArchiveFreeBytes != nil && s.options.GetArchiveFreeBytes()/2 < int64(merge.countSourcePages())*postings.PageBytes {
			return false, syscall.ENOSPC
		}
		last := merge.sources[len(merge.sources)-1]
		merge.writer, err = s.createRunWriter(postings.Range{FirstHeight: merge.sources[0].FirstHeight, EndHeight: last.EndHeight}, last.lastTime)
		if err != nil {
			return false, err
		}
		for _, source := range merge.sources {
			merge.inputs = append(merge.inputs, source.newReader(func(offset int64) ([]byte, error) {
				size := min(mergeReadBytes, int64(source.pageCount)*postings.PageBytes-offset)
				return readFileRange(s.volumes, source.formatName(), ModeDirect, offset, int(size))
			}))
		}
		merge.merger = postings.NewMerger(merge.inputs)
	}
	for count := 0; count < mergeStepPostings && !isComplete && err == nil; count += postingsPerYield {
		s.yieldThread()
		isComplete, err = merge.merger.MergePostings(merge.writer.Writer, postingsPerYield)
	}
	switch {
	case err != nil:
		return false, err
	case isComplete:
		return true, merge.writer.publishRun(s.volumes)
	default:
		return false, merge.writer.output.flushBuffer()
	}
}

// finishMerge replaces the sources by the output if that isPublished, and otherwise discards the output.
func (s *Store) finishMerge(merge *indexMerge, isPublished, isDiskFull bool) error {
	err := merge.closeOutput()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	x := &s.index
	x.merges = slices.Delete(x.merges, len(x.merges)-1, len(x.merges))
	totalPages := merge.countSourcePages()
	for _, source := range merge.sources {
		// If a source was discarded meanwhile, its heights may have new runs already.
		isPublished = isPublished && slices.Contains(x.runs, source)
		source.isMerging = false
	}
	if isDiskFull {
		s.logger.Warn("the disk has no space for a merge of index files; searches are slower until it has", "bytes", totalPages*postings.PageBytes)
		x.failedMergePages, x.mergeRetryHeight = totalPages/2, s.active.endHeight()+mergeRetryBlocks
	}
	if isPublished {
		for _, source := range merge.sources {
			x.removeRun(source)
		}
		x.insertRun(merge.writer.created)
	} else if merge.writer != nil {
		x.obsoleteNames = append(x.obsoleteNames, merge.writer.temporaryName, merge.writer.created.formatName())
	}
	return err
}

func (m *indexMerge) closeOutput() error {
	if m.writer == nil {
		return nil
	}
	return m.writer.output.file.Close()
}
