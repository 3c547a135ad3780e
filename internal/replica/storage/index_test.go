package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const runSuffix = ".postings"

// smallRuns writes a run for every two blocks, and so merges after 14.
var smallRuns = storage.Options{SegmentBytes: 16 << 10, IndexBufferBlocks: 2, ListIndexKeys: listIndexKeys}

func runAllTasks(store *storage.Store) {
	for task := store.NextTask(); task != nil; task = store.NextTask() {
		task()
	}
}

func commitAndIndex(store *storage.Store, lastHeight uint64) error {
	for height := store.CommittedHeight() + 1; height <= lastHeight; height++ {
		if err := commitHeight(store, height); err != nil {
			return err
		}
		runAllTasks(store)
	}
	return store.Sync()
}

func listHeights(firstHeight, lastHeight uint64) (heights []uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		heights = append(heights, height)
	}
	return heights
}

func requireCompleteIndex(t *testing.T, store *storage.Store) {
	t.Helper()
	firstHeight, _ := store.FirstHeight()
	heights, err := store.FindHeights(sharedIndexKey)
	if err != nil || !slices.Equal(heights, listHeights(firstHeight, store.CommittedHeight())) {
		t.Fatalf("the shared key has heights %v (error %v), expected %d to %d", heights, err, firstHeight, store.CommittedHeight())
	}
	requireHeights(t, store, firstHeight, store.CommittedHeight())
}

func requireRecoveredIndex(t *testing.T, directory *memfs.FS) {
	t.Helper()
	store := openStore(t, directory, smallRuns)
	requireCompleteIndex(t, store)
	requireNoError(t, commitAndIndex(store, store.CommittedHeight()+3))
	requireCompleteIndex(t, store)
	runs, unfinished := listFiles(t, directory, runSuffix), listFiles(t, directory, ".tmp")
	if len(runs) >= 7 || len(unfinished) > 0 {
		t.Fatalf("the directory has the runs %v and %v, expected fewer than 7 and none unfinished", runs, unfinished)
	}
}

func TestIndexSurvivesACrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	for operationCount := 0; ; operationCount++ {
		for _, stopProcess := range []func(*memfs.FS){(*memfs.FS).Crash, (*memfs.FS).Kill} {
			directory := memfs.New(uint64(operationCount))
			store := createStore(t, directory, smallRuns)
			directory.FailAfter(operationCount)
			err := commitAndIndex(store, 30)
			if err == nil {
				return
			}
			requireError(t, err, memfs.ErrInjected)
			stopProcess(directory)
			directory.FailAfter(-1)
			requireRecoveredIndex(t, directory)
		}
	}
}

func TestIndexSurvivesAFullDisk(t *testing.T) {
	t.Parallel()
	mergeCount, bufferCount := 0, 0
	for freeBytes := int64(0); freeBytes < 16<<10; freeBytes += 512 {
		directory := memfs.New(1)
		store := createStore(t, directory, smallRuns)
		requireNoError(t, commitAndIndex(store, 13))
		store.AppendBlock(14, makeBlock(14), nil)
		store.AppendCommit(14, 140, makeField("header", 14), makeField("events", 14), []uint64{14}, sharedIndexKey)
		requireNoError(t, store.Sync())
		directory.SetSpaceLimit(directory.UsedBytes() + freeBytes)
		runAllTasks(store)
		requireCompleteIndex(t, store)
		if store.Err() != nil {
			requireError(t, store.Err(), syscall.ENOSPC)
			bufferCount++
		} else if len(listFiles(t, directory, runSuffix)) == 7 && len(listFiles(t, directory, ".tmp")) == 0 {
			mergeCount++
		}
		directory.Kill()
		directory.SetSpaceLimit(-1)
		requireRecoveredIndex(t, directory)
	}
	if mergeCount == 0 || bufferCount == 0 {
		t.Errorf("%d merges were postponed and %d writes of a buffer failed, expected some of each", mergeCount, bufferCount)
	}
}

func TestMergeLeavesHalfOfTheFreeSpace(t *testing.T) {
	const mergeBytes = 7 * 4096
	for freeBytes, expectedCount := range map[int64]int{2*mergeBytes - 1: 7, 2 * mergeBytes: 1} {
		options, directory := smallRuns, memfs.New(1)
		options.GetArchiveFreeBytes = func() int64 { return freeBytes }
		requireNoError(t, commitAndIndex(createStore(t, directory, options), 14))
		runs := listFiles(t, directory, runSuffix)
		if len(runs) != expectedCount {
			t.Errorf("with %d free bytes the runs are %v, expected %d", freeBytes, runs, expectedCount)
		}
	}
}

func TestDamagedRunIsRebuilt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		directory := memfs.New(seed)
		store := createStore(t, directory, smallRuns)
		requireNoError(t, commitAndIndex(store, 20))
		names := listFiles(t, directory, runSuffix)
		switch name := names[int(seed)%len(names)]; seed % 3 {
		case 0:
			directory.FlipRandomBit(runSuffix)
		case 1:
			requireNoError(t, directory.Remove(name))
		default:
			_, err := directory.Open(name, storage.ModeWrite|storage.ModeTruncate)
			requireNoError(t, err)
		}
		if seed%2 == 0 { // A merge finds the damage before a search does.
			requireNoError(t, commitAndIndex(store, 40))
		}
		requireCompleteIndex(t, store)
		runAllTasks(store)
		requireNoError(t, store.Close())
		requireRecoveredIndex(t, directory)
	}
}

func TestIndexFollowsBackfillAndPruning(t *testing.T) {
	peer := createStore(t, memfs.New(1), smallRuns)
	commitThrough(t, peer, 60)
	options, directory := smallRuns, memfs.New(2)
	store := createStore(t, directory, options)
	requireNoError(t, commitAndIndex(store, 5))
	entry, err := peer.ReadEntry(60)
	requireNoError(t, err)
	requireNoError(t, store.SkipToEntry(entry))
	fillGaps(t, store, peer)
	requireCompleteIndex(t, store)
	requireNoError(t, store.Close())

	options.RetentionBytes = 40 << 10
	store = openStore(t, directory, options)
	for height := uint64(70); height <= 400; height += 10 {
		requireNoError(t, commitAndIndex(store, height))
		requireNoError(t, writeSnapshot(store, height))
		runAllTasks(store)
		requireCompleteIndex(t, store)
	}
	firstHeight, _ := store.FirstHeight()
	if oldest := listFiles(t, directory, runSuffix)[0]; firstHeight < 200 || oldest < fmt.Sprintf("%020d", firstHeight-100) {
		t.Errorf("the archive starts at height %d, but the oldest run is %s", firstHeight, oldest)
	}
}

func TestSearchReportsALargeUnindexedArchive(t *testing.T) {
	directory, block := storage.NewDirectoryFS(t.TempDir()), makeCompressibleBytes(1, 1<<20)
	options := storage.Options{SegmentBytes: 1 << 20}
	store := createStore(t, directory, options)
	for height := uint64(1); height <= 12; height++ {
		store.AppendBlock(height, block, nil)
		store.AppendCommit(height, int64(height), nil, nil, []uint64{sharedIndexKey})
	}
	requireNoError(t, store.Close())
	for _, name := range listFiles(t, directory, runSuffix) {
		requireNoError(t, directory.Remove(name))
	}
	options.SearchBuildBytes = 4 << 20
	store = openStore(t, directory, options)
	_, err := store.FindHeights(sharedIndexKey)
	requireError(t, err, storagetypes.ErrIndexIncomplete)
	for _, search := range []func() ([]uint64, error){
		func() ([]uint64, error) { return store.FindHeightsSince(sharedIndexKey, 11) },
		func() ([]uint64, error) { return store.FindHeightsFrom(sharedIndexKey, 11, 5) },
	} {
		heights, err := search()
		if err != nil || !slices.Equal(heights, []uint64{11, 12}) {
			t.Errorf("a search of the last two blocks returned %v and %v", heights, err)
		}
	}
	wasIncomplete := store.IsIndexIncomplete()
	runAllTasks(store)
	if !wasIncomplete || store.IsIndexIncomplete() {
		t.Errorf("IsIndexIncomplete is %v before the rebuild and %v after it, expected true and false", wasIncomplete, store.IsIndexIncomplete())
	}
	heights, err := store.FindHeightsFrom(sharedIndexKey, 2, 3)
	if err != nil || !slices.Equal(heights, []uint64{2, 3, 4}) {
		t.Errorf("3 heights from 2 are %v, with error %v", heights, err)
	}
	requireNoError(t, store.Close())
}

func TestSearchIsCompleteDuringMerges(t *testing.T) {
	store := createStore(t, memfs.New(1), smallRuns)
	var searcher sync.WaitGroup
	searcher.Go(func() {
		for lastHeight := uint64(0); lastHeight < 300 && store.Err() == nil; lastHeight = store.CommittedHeight() {
			heights, err := store.FindHeightsFrom(sharedIndexKey, 1, int(lastHeight))
			if err != nil || !slices.Equal(heights, listHeights(1, lastHeight)) {
				t.Errorf("the first %d heights are %v, with error %v", lastHeight, heights, err)
				return
			}
		}
	})
	err := commitAndIndex(store, 300)
	searcher.Wait()
	requireNoError(t, err)
}

type runOpenCounter struct {
	storage.FS
	count atomic.Int64
}

func (c *runOpenCounter) Open(name string, mode storage.OpenMode) (storage.File, error) {
	if strings.HasSuffix(name, runSuffix) {
		c.count.Add(1)
	}
	return c.FS.Open(name, mode)
}

func TestOpenReadsNoRunAndASearchReadsFew(t *testing.T) {
	t.Parallel()
	directory := &runOpenCounter{FS: memfs.New(1)}
	options := storage.Options{IndexBufferBlocks: 1}
	store, keys := createStore(t, directory, options), make([]uint64, 2000)
	const blockCount = 1000
	for height := uint64(1); height <= blockCount; height++ {
		for index := range keys {
			keys[index] = height<<32 | uint64(index)
		}
		store.AppendBlock(height, nil, nil)
		store.AppendCommit(height, int64(height), nil, nil, nil, keys...)
		runAllTasks(store)
	}
	requireNoError(t, store.Close())
	directory.count.Store(0)
	store = openStore(t, directory, options)
	startCount := directory.count.Load()
	heights, err := store.FindHeights(77<<32 | 5)
	if err != nil || !slices.Equal(heights, []uint64{77}) || startCount > 0 || directory.count.Load() > 25 {
		t.Errorf("Open read %d of %d runs, and a search read %d for %v (error %v); expected 0, at most 25 and [77]",
			startCount, blockCount, directory.count.Load(), heights, err)
	}
}
