package storage_test

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

func TestArchivedEntriesOutliveTheReuseOfTheirFrames(t *testing.T) {
	const readerCount = 6
	store := openStore(t, memfs.New(1), eagerCompaction)
	requireCommitsWithSnapshots(t, store, streamingHeight)
	requireStreamedHistory(t, store)
	var expected [streamingHeight][]byte
	for index := range expected {
		entry, err := store.ReadEntry(uint64(index + 1))
		requireNoError(t, err)
		expected[index] = entry.AppendTo(nil)
	}
	var readers sync.WaitGroup
	for seed := range uint64(readerCount) {
		readers.Go(func() {
			var entries [streamingHeight]storagetypes.Entry
			var errs [streamingHeight]error
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(streamingHeight) {
				entries[index], errs[index] = store.ReadEntry(uint64(index + 1))
			}
			for index := range entries {
				if errs[index] != nil || !bytes.Equal(entries[index].AppendTo(nil), expected[index]) {
					t.Errorf("the entry at height %d differs after later reads, with error %v", index+1, errs[index])
					return
				}
			}
		})
	}
	readers.Wait()
}

func TestOnlyAnUncachedArchivedBlockNeedsADecode(t *testing.T) {
	store := openStore(t, createCompactableHistory(t).join(), eagerCompaction)
	runTasks(store)
	neededDecode := store.NeedsDecode(1)
	requireHeights(t, store, 1, 1)
	actual := [...]bool{neededDecode, store.NeedsDecode(1), store.NeedsDecode(compactableHeight)}
	if actual != [...]bool{true, false, false} {
		t.Errorf("NeedsDecode is %v before a read, after it and in the log, expected true only before it", actual)
	}
}
