package bucket

import (
	"cmp"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// searchConcurrency lets one key's search read all runs at once.
const searchConcurrency = 64

// FindHeights implements storage.Remote.
func (a *Archive) FindHeights(query storage.RemoteQuery) ([]uint64, error) {
	if !a.isStarted.Load() {
		return nil, wrapAsUnavailable(errNotStarted)
	}
	for {
		searched, err := a.getReadableRoot()
		if err != nil {
			return nil, err
		}
		runs, incompleteErr := searched.selectRuns(&query)
		heights, err := a.searchRuns(runs, query)
		// A merge may have deleted a run during the search.
		if !isDamage(err) || a.root.Load() == searched {
			return heights, cmp.Or(wrapAsUnavailable(err), incompleteErr)
		}
	}
}

// selectRuns removes the heights before query.MinTime, and fails if the runs do not cover the others.
func (r *root) selectRuns(query *storage.RemoteQuery) (runs []run, _ error) {
	for _, stored := range r.Runs {
		if stored.LastTime < query.MinTime {
			query.Heights = query.Heights.Intersect(newRange(stored.EndHeight, math.MaxUint64))
		}
	}
	for _, stored := range r.Runs {
		if stored.IndexVersion == storage.IndexVersion && len(query.Heights.Intersect(stored.HeightRange)) > 0 {
			runs = append(runs, stored)
		}
	}
	if len(query.Heights.Subtract(r.collectIndexedHeights()...)) > 0 {
		return runs, storagetypes.ErrIndexIncomplete
	}
	return runs, nil
}

func (a *Archive) searchRuns(runs []run, query storage.RemoteQuery) (heights []uint64, _ error) {
	var mutex sync.Mutex
	searches, ctx := errgroup.WithContext(a.ctx)
	searches.SetLimit(searchConcurrency)
	for _, source := range runs {
		for _, hash := range query.Hashes {
			searches.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				reader, err := a.seekShard(source, postings.Posting{Hash: hash, Height: query.Heights[0].FirstHeight}, false)
				if err != nil {
					return err
				}
				found, err := reader.AppendNextHeights(nil, hash, query.Limit)
				mutex.Lock()
				defer mutex.Unlock()
				heights = append(heights, found...)
				return err
			})
		}
	}
	err := searches.Wait()
	return heights, err
}
