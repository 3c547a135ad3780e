package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func TestIndexProvesAbsenceFromPrunedBlocks(t *testing.T) {
	// commitHeight gives each block 10 µs, and its height as a key.
	const horizonBlocks, blockTime, unusedKey = 40, 10, 9999
	options, directory := smallRuns, memfs.New(1)
	options.RetentionBytes, options.AbsenceHorizon = 40<<10, horizonBlocks*blockTime*time.Microsecond
	store := createStore(t, directory, options)
	for height := uint64(10); height <= 400; height += 10 {
		requireNoError(t, commitAndIndex(store, height))
		requireNoError(t, writeSnapshot(store, height))
		runAllTasks(store)
	}
	firstHeight, _ := store.FirstHeight()
	expectAbsence := func(store *storage.Store, key, minHeight uint64, expected bool) {
		t.Helper()
		isAbsent, err := store.LacksKeyBelow(key, firstHeight, int64(minHeight)*blockTime)
		if err != nil || isAbsent != expected {
			t.Errorf("key %d from height %d below %d: absence is %t with error %v, expected %t", key, minHeight, firstHeight, isAbsent, err, expected)
		}
	}
	for range 2 {
		minHeight := firstHeight - horizonBlocks
		expectAbsence(store, unusedKey, minHeight, true)
		expectAbsence(store, firstHeight, minHeight, true)
		expectAbsence(store, unusedKey, 1, false)
		for height := uint64(1); height < firstHeight; height++ {
			expectAbsence(store, height, min(height, minHeight), false)
		}
		requireNoError(t, store.Close())
		store = openStore(t, directory, options)
	}

	restored, rebuilt := memfs.New(2), memfs.New(3)
	_, err := storage.Restore(takeBackup(t, directory, takeBackup(t, directory, memfs.New(4))), restored, options.Identity, ignoreProgress)
	requireNoError(t, errors.Join(err, store.CloneTo(rebuilt, ignoreProgress)))
	for _, target := range []*memfs.FS{directory.Clone(), restored, rebuilt} {
		copied := openStore(t, target, options)
		runAllTasks(copied)
		expectAbsence(copied, unusedKey, firstHeight-horizonBlocks, true)
		for height := uint64(1); height < firstHeight; height++ {
			expectAbsence(copied, height, height, false)
		}
	}

	// Each missing run leaves the keys of its blocks unknown.
	for _, name := range listFiles(t, directory, runSuffix) {
		requireNoError(t, directory.Remove(name))
		for height := firstHeight - horizonBlocks; height < firstHeight; height++ {
			expectAbsence(store, height, height, false)
		}
	}
}
