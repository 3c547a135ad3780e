package bucket

import (
	"errors"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

// maxRebuildPostings bounds the run that one step derives from blocks.
const maxRebuildPostings = 1 << 19

// advanceIndex takes one step of each kind, so that one that keeps failing blocks no other.
func (a *Archive) advanceIndex() (pause time.Duration, err error) {
	pause = pollInterval
	for _, selectStep := range []func(*root) func() error{a.selectDiscardStep, a.selectJobStep, a.selectRebuildStep, a.selectDeletionStep} {
		if current := a.root.Load(); current == nil || selectStep(current) == nil {
			continue
		}
		current, refreshErr := a.refreshRoot()
		if refreshErr != nil {
			return 0, refreshErr
		}
		if step := selectStep(current); step != nil {
			pause, err = 0, errors.Join(err, step())
		}
	}
	return pause, err
}

// selectDiscardStep removes a run or a job of a release with other index keys.
func (a *Archive) selectDiscardStep(current *root) func() error {
	runs := slices.Clone(current.Runs)
	for _, job := range current.Jobs {
		runs = append(runs, job.Output)
	}
	index := slices.IndexFunc(runs, func(stored run) bool { return stored.IndexVersion != storage.IndexVersion })
	if index < 0 {
		return nil
	}
	return func() error { return a.changeRoot(func(next *root) { next.discardIndex(runs[index].HeightRange) }) }
}

func (a *Archive) selectJobStep(current *root) func() error {
	job, isFound := a.selectJob(current)
	if !isFound || a.selectDiscardStep(current) != nil {
		return nil
	}
	sources, firstHash := current.listRunsWithin(job.Output.HeightRange), job.NextShard*job.Output.getShardHashes()
	endHash := firstHash + job.Output.getShardHashes()
	return func() error {
		err := a.advanceJob(current, job, func(visit func(postings.Posting)) error {
			if len(sources) == 0 {
				return a.store.VisitPostings(job.Output.HeightRange, firstHash, endHash, visit)
			}
			return a.visitStoredPostings(sources, firstHash, endHash, visit)
		})
		if errors.Is(err, storage.ErrNotIndexed) { // The local index is lost, so the blocks are indexed again.
			return a.changeRoot(func(next *root) { next.discardIndex(job.Output.HeightRange) })
		}
		return err
	}
}

func (a *Archive) visitStoredPostings(sources []run, firstHash, endHash uint64, visit func(postings.Posting)) error {
	inputs := make([]*postings.Reader, len(sources))
	var seeks errgroup.Group
	for index, source := range sources {
		seeks.Go(func() (err error) {
			inputs[index], err = a.seekShard(source, postings.Posting{Hash: firstHash}, true)
			return err
		})
	}
	if err := seeks.Wait(); err != nil {
		return err
	}
	return postings.VisitPostings(inputs, endHash, visit)
}

// advanceJob writes the next shard of a job of planned. It abandons the job if its sources have changed meanwhile.
func (a *Archive) advanceJob(planned *root, job indexJob, scan func(visit func(postings.Posting)) error) error {
	sizeBytes, err := a.writeShard(job.Output, job.NextShard, scan)
	if err != nil {
		return err
	}
	heights := job.Output.HeightRange
	return a.changeRoot(func(next *root) {
		if slices.Equal(next.listRunsWithin(heights), planned.listRunsWithin(heights)) && slices.Contains(next.Jobs, job) == (job.NextShard > 0) {
			next.recordProgress(indexJob{job.Output, job.NextShard + 1, job.WrittenBytes + sizeBytes})
		}
	})
}

// selectRebuildStep indexes the latest blocks that only the bucket has, and that have no run anywhere.
// That follows a lost disk, a damaged run and an upgrade to other index keys.
func (a *Archive) selectRebuildStep(current *root) func() error {
	unindexed := current.listUnindexedHeights()
	if len(unindexed) == 0 || a.selectDiscardStep(current) != nil {
		return nil
	}
	for _, local := range a.store.ListLocalRuns() {
		unindexed = unindexed.Subtract(local.HeightRange)
	}
	for _, heights := range slices.Backward(unindexed.Subtract(a.getDamagedHeights()...)) {
		if !a.store.HasLocalBlock(heights.EndHeight - 1) {
			return func() error { return a.rebuildRun(current, heights) }
		}
	}
	return nil
}

// rebuildRun writes a run for the last of heights.
func (a *Archive) rebuildRun(current *root, heights storage.HeightRange) error {
	var keyLists [][]uint64
	var lastTime int64
	firstHeight := heights.EndHeight
	for keyCount := 0; firstHeight > heights.FirstHeight && keyCount < maxRebuildPostings && len(keyLists) < postings.MaxBufferBlocks; firstHeight-- {
		entry, err := a.store.ReadEntry(firstHeight - 1)
		if err != nil {
			return err
		}
		keys := a.config.ListIndexKeys(&entry)
		keyLists, keyCount, lastTime = append(keyLists, keys), keyCount+len(keys), max(lastTime, entry.Time)
	}
	var buffer postings.Buffer
	for index, keys := range slices.Backward(keyLists) {
		buffer = buffer.AppendKeys(uint64(len(keyLists)-1-index), keys)
	}
	job := a.planRun(current, newRange(firstHeight, heights.EndHeight), lastTime, 0)
	return a.advanceJob(current, job, func(visit func(postings.Posting)) error {
		reader := buffer.NewReader(postings.Range(job.Output.HeightRange))
		return errors.Join(reader.Seek(postings.Posting{}), postings.VisitPostings([]*postings.Reader{reader}, postings.HashLimit, visit))
	})
}

// selectDeletionStep deletes the objects of runs that a merge has replaced. Blocks are never deleted.
func (a *Archive) selectDeletionStep(current *root) func() error {
	if len(current.Garbage) == 0 {
		return nil
	}
	return func() error {
		var deleted []run
		for _, obsolete := range current.Garbage {
			if err := a.deleteDirectory(obsolete.formatDirectory(a.deletedShards[obsolete])); err != nil {
				return err
			}
			a.deletedShards[obsolete] += groupShards
			if a.deletedShards[obsolete] >= obsolete.countShards() {
				deleted = append(deleted, obsolete)
				delete(a.deletedShards, obsolete)
			}
		}
		if len(deleted) == 0 {
			return nil
		}
		return a.changeRoot(func(next *root) {
			next.Garbage = slices.DeleteFunc(next.Garbage, func(obsolete run) bool { return slices.Contains(deleted, obsolete) })
		})
	}
}

func (a *Archive) deleteDirectory(directory string) error {
	const deleteConcurrency = 16
	objects, err := a.config.Objects.ListAllObjects(a.ctx, directory)
	if err != nil {
		return err
	}
	var deletions errgroup.Group
	deletions.SetLimit(deleteConcurrency)
	for _, object := range objects {
		deletions.Go(func() error { return a.config.Objects.DeleteObject(a.ctx, path.Join(directory, object.Name)) })
	}
	return deletions.Wait()
}
