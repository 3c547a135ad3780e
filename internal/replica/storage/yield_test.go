package storage_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

// countCompactionYields commits blockCount blocks, and only then compacts them.
func countCompactionYields(t *testing.T, blockCount uint64) (yieldCount int) {
	options := streamingCompaction
	options.Yield = func() { yieldCount++ }
	store := createStore(t, memfs.New(1), options)
	for height := uint64(1); height <= blockCount; height++ {
		store.AppendBlock(height, makeCompressibleBytes(height, 4<<10), nil)
		store.AppendCommit(height, int64(height), nil, nil, nil)
	}
	runTasks(store)
	return yieldCount
}

func TestCompactionYieldsOnlyForTheLatestWindow(t *testing.T) {
	if oneWindow, tenWindows := countCompactionYields(t, 70), countCompactionYields(t, 646); oneWindow == 0 || tenWindows > 2*oneWindow {
		t.Errorf("one window has %d yields and ten have %d, expected about as many, and at least 1", oneWindow, tenWindows)
	}
}

func TestDataFilesYieldForEachChunk(t *testing.T) {
	options, yieldCount := streamingCompaction, 0
	options.Yield = func() { yieldCount++ }
	_, err := writeDataFiles(createStore(t, memfs.New(1), options), 1)
	requireNoError(t, err)
	for _, chunks := range listFileChunks(1) {
		yieldCount -= len(chunks)
	}
	if yieldCount < 0 {
		t.Errorf("there are %d fewer yields than chunks, expected none fewer", -yieldCount)
	}
}
