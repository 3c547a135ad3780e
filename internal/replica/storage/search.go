package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// A search indexes missing blocks itself within these limits, which exceed what a restart leaves.
const (
	defaultSearchBuildBytes = 256 << 20
	maxSearchBuildSteps     = 4096
)

// indexQuery selects the first limit blocks with a hash from fromHeight on. Those before minTime are optional.
type indexQuery struct {
	hash, fromHeight uint64
	minTime          int64
	limit            int
}

func newIndexQuery(indexKey uint64) indexQuery {
	return indexQuery{hash: postings.HashKey(indexKey), minTime: math.MinInt64, limit: math.MaxInt}
}

// FindHeights returns, in ascending order, the archived heights that have indexKey, and rarely
// others. If some of the archive is not indexed yet, it returns those that it knows together
// with storagetypes.ErrIndexIncomplete, or with ErrUnavailable. It is concurrent.
func (s *Store) FindHeights(indexKey uint64) ([]uint64, error) {
	return s.searchIndex(newIndexQuery(indexKey))
}

// FindHeightsSince is FindHeights, but may omit blocks whose time is before minTime.
func (s *Store) FindHeightsSince(indexKey uint64, minTime int64) ([]uint64, error) {
	query := newIndexQuery(indexKey)
	query.minTime = minTime
	return s.searchIndex(query)
}

// FindHeightsFrom is FindHeights for the first limit heights from fromHeight on.
func (s *Store) FindHeightsFrom(indexKey, fromHeight uint64, limit int) ([]uint64, error) {
	query := newIndexQuery(indexKey)
	query.fromHeight, query.limit = fromHeight, limit
	return s.searchIndex(query)
}

// FindHeightsOfKeys returns the union of FindHeightsSince for indexKeys. It waits for object storage only once.
func (s *Store) FindHeightsOfKeys(indexKeys []uint64, minTime int64) ([]uint64, error) {
	hashes := make([]uint64, len(indexKeys))
	for index, key := range indexKeys {
		hashes[index] = postings.HashKey(key)
	}
	return s.searchHashes(indexQuery{minTime: minTime, limit: math.MaxInt}, hashes)
}

func (s *Store) searchIndex(query indexQuery) ([]uint64, error) {
	return s.searchHashes(query, []uint64{query.hash})
}

// searchHashes runs query for each of hashes.
func (s *Store) searchHashes(query indexQuery, hashes []uint64) ([]uint64, error) {
	return retryRead(func() (heights []uint64, err error) {
		runs, incompleteErr := s.prepareRuns(query)
		for _, query.hash = range hashes {
			for _, view := range runs.views {
				if len(heights) >= query.limit {
					break
				}
				heights, err = s.searchViewOrDiscard(heights, view, query)
				if err != nil {
					return nil, err
				}
			}
		}
		if len(runs.remoteHeights) > 0 {
			found, err := s.options.Remote.FindHeights(RemoteQuery{hashes, runs.remoteHeights, query.minTime, query.limit})
			heights, incompleteErr = append(heights, found...), cmp.Or(incompleteErr, err)
		}
		slices.Sort(heights)
		heights = slices.Compact(heights)
		return heights[:min(len(heights), query.limit)], incompleteErr
	})
}

// searchViewOrDiscard makes retryRead start again if the run is damaged or gone.
func (s *Store) searchViewOrDiscard(heights []uint64, view runView, query indexQuery) ([]uint64, error) {
	heights, err := s.searchRun(heights, view, query)
	if s.discardDamagedRun(view.original, err) {
		return nil, fmt.Errorf("%w: %w", errReplaced, err)
	}
	return heights, err
}

func (s *Store) getSearchBuildBytes() int64 {
	return cmp.Or(s.options.SearchBuildBytes, defaultSearchBuildBytes)
}

// runView is a copy of a run, for use without the mutex.
type runView struct {
	indexRun
	original *indexRun
	// lowestHeight is the first height of the archive. A run keeps the postings of pruned blocks.
	lowestHeight uint64
}

// runSelection is what one search must read.
type runSelection struct {
	views []runView
	// remoteHeights are in object storage, and in none of views.
	remoteHeights HeightSet
}

// prepareRuns returns the runs to search for query, after it has indexed the local heights that they lack.
func (s *Store) prepareRuns(query indexQuery) (runSelection, error) {
	for range maxSearchBuildSteps {
		runs, unindexedBytes := s.listRuns(query)
		if unindexedBytes == 0 {
			return runs, nil
		}
		if unindexedBytes > s.getSearchBuildBytes() {
			break
		}
		err := s.buildNextRun(query)
		if err != nil {
			return runs, fmt.Errorf("%w: %w", storagetypes.ErrIndexIncomplete, err)
		}
	}
	runs, _ := s.listRuns(query)
	return runs, storagetypes.ErrIndexIncomplete
}

func (s *Store) listRuns(query indexQuery) (runs runSelection, unindexedBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lowestHeight := s.getLowestHeight()
	if len(s.remote.Blocks) > 0 {
		lowestHeight = min(lowestHeight, s.remote.Blocks[0].FirstHeight)
	}
	fromHeight := max(query.fromHeight, lowestHeight)
	for _, run := range s.index.runs[s.index.searchRuns(fromHeight):] {
		if run.lastTime >= query.minTime {
			runs.views = append(runs.views, runView{*run, run, lowestHeight})
		} else {
			fromHeight = run.EndHeight
		}
	}
	runs.remoteHeights = s.excludeLocalRuns(s.remote.Blocks.Intersect(HeightRange{fromHeight, s.active.endHeight()}))
	return runs, s.sumUnindexedBytes(query)
}

// sumUnindexedBytes stops once the sum exceeds Options.SearchBuildBytes. It requires the mutex.
func (s *Store) sumUnindexedBytes(query indexQuery) (unindexedBytes int64) {
	for unindexed := range s.iterateUnindexed(query) {
		unindexedBytes += unindexed.estimateBytes()
		if unindexedBytes > s.getSearchBuildBytes() {
			break
		}
	}
	return unindexedBytes
}

// IsIndexIncomplete reports whether too many blocks lack an index for a search of the whole archive. It is concurrent.
func (s *Store) IsIndexIncomplete() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sumUnindexedBytes(indexQuery{minTime: math.MinInt64}) > s.getSearchBuildBytes() || s.lacksRemoteIndex()
}

// getLowestHeight returns the first local height, below any gap. It requires the mutex.
func (s *Store) getLowestHeight() uint64 {
	if len(s.closedSegments) > 0 {
		return s.closedSegments[0].firstHeight
	}
	return s.active.firstHeight
}

var pageBufferPool = sync.Pool{New: func() any { return new(readBuffer) }}

func (s *Store) searchRun(heights []uint64, view runView, query indexQuery) ([]uint64, error) {
	from := postings.Posting{Hash: query.hash, Height: max(query.fromHeight, view.lowestHeight)}
	if view.pageCount == 0 {
		return view.buffer.AppendHeights(heights, view.FirstHeight, from, query.limit), nil
	}
	file, err := s.openRun(view)
	if err != nil {
		return nil, err
	}
	page := pageBufferPool.Get().(*readBuffer)
	defer pageBufferPool.Put(page)
	reader := view.newReader(func(offset int64) ([]byte, error) { return page.readRange(file, offset, postings.PageBytes) })
	return reader.AppendHeights(heights, from, query.limit)
}

// openRun returns a file that stays open until the run is removed: opening it costs as much as a search.
func (s *Store) openRun(view runView) (File, error) {
	if view.file != nil {
		return view.file, nil
	}
	file, err := s.volumes.Open(view.formatName(), 0)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !slices.Contains(s.index.runs, view.original):
		return nil, errors.Join(fs.ErrClosed, file.Close())
	case view.original.file != nil:
		return view.original.file, file.Close()
	}
	view.original.file = file
	return file, nil
}

func (r *indexRun) newReader(readAt func(offset int64) ([]byte, error)) *postings.Reader {
	return &postings.Reader{Range: r.Range, PageCount: r.pageCount, ReadPages: func(pageNumber uint64) ([]byte, error) {
		return readAt(int64(pageNumber) * postings.PageBytes)
	}}
}
