package storage_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

// logContents is the blocks of a log from height 1 on, and the lock of the last.
type logContents struct {
	blocks          []string
	committedHeight int
	lock            string
}

func (c logContents) isEqual(other logContents) bool {
	return slices.Equal(c.blocks, other.blocks) && c.committedHeight == other.committedHeight && c.lock == other.lock
}

func readLogContents(t *testing.T, store *storage.Store) (contents logContents) {
	t.Helper()
	contents.committedHeight = int(store.CommittedHeight())
	for height := uint64(1); height <= store.HighestHeight(); height++ {
		block, lock, err := store.ReadBlock(height)
		requireNoError(t, err)
		contents.blocks = append(contents.blocks, string(block))
		if height > store.CommittedHeight() {
			contents.lock = string(lock)
		}
	}
	return contents
}

// appendRandomRecords makes one atomic change to store, whose contents are given, and returns the new contents.
func appendRandomRecords(random *rand.Rand, store *storage.Store, contents logContents) logContents {
	generateBlock := func() []byte { return makeCompressibleBytes(random.Uint64(), 1+random.IntN(3000)) }
	uncommittedCount := len(contents.blocks) - contents.committedHeight
	switch choice := random.IntN(10); {
	case choice < 5:
		keptCount := contents.committedHeight + min(random.IntN(12), uncommittedCount)
		contents.blocks, contents.lock = slices.Clone(contents.blocks[:keptCount]), fmt.Sprint("lock ", random.Uint64())
		blocks := make([][]byte, 1+random.IntN(3))
		for index := range blocks {
			blocks[index] = generateBlock()
			contents.blocks = append(contents.blocks, string(blocks[index]))
		}
		store.AppendLockedBlocks(uint64(keptCount+1), blocks, []byte(contents.lock))
		return contents
	case choice == 5 || uncommittedCount == 0:
		block := generateBlock()
		contents.blocks = append(slices.Clone(contents.blocks[:contents.committedHeight]), string(block))
		store.AppendBlock(uint64(contents.committedHeight+1), block, nil)
		if random.IntN(2) == 0 {
			_ = store.Sync() // The caller's next Sync returns the error.
		}
	}
	contents.committedHeight++
	store.AppendCommit(uint64(contents.committedHeight), 1, []byte("header"), nil, nil)
	if contents.committedHeight == len(contents.blocks) {
		contents.lock = ""
	}
	return contents
}

func TestCrashKeepsAWholeLockedSuffix(t *testing.T) {
	for seed := range uint64(40) {
		random, directory := rand.New(rand.NewPCG(seed, 3)), memfs.New(seed)
		store, contents := createStore(t, directory, smallSegments), logContents{}
		for range 8 {
			directory.FailAfter(random.IntN(40))
			candidates := []logContents{contents}
			for store.Err() == nil {
				contents = appendRandomRecords(random, store, contents)
				candidates = append(candidates, contents)
				if random.IntN(3) == 0 && store.Sync() == nil {
					candidates = []logContents{contents}
				}
			}
			directory.Crash()
			store = openStore(t, directory, smallSegments)
			contents = readLogContents(t, store)
			if !slices.ContainsFunc(candidates, contents.isEqual) || store.State() == nil {
				t.Fatalf("seed %d: the log has %d blocks, committed height %d, lock %q and damage %q, expected one of the %d contents since the last sync",
					seed, len(contents.blocks), contents.committedHeight, contents.lock, store.Damage(), len(candidates))
			}
		}
	}
}

func TestSalvageNeedsEveryLockedBlock(t *testing.T) {
	for damagedField, keepsState := range map[string]bool{"events 000006": true, "block seven": true, "block eight": false, "block nine": false} {
		directory, store, logName := createLockedHistory(t, 5)
		store.AppendLockedBlocks(7, [][]byte{[]byte("block seven"), []byte("block eight"), []byte("block nine")}, []byte("lock"))
		requireNoError(t, store.Sync())
		store.AppendCommit(7, 70, []byte("header"), nil, nil)
		requireNoError(t, store.Close())
		directory.FlipBit(logName, bytes.Index(directory.ReadFile(logName), []byte(damagedField)))
		store = openStore(t, directory, storage.Options{})
		if actual := store.State() != nil; actual != keepsState {
			t.Fatalf("after damage to %q, the state is kept: %t, expected %t", damagedField, actual, keepsState)
		}
		block, lock, err := store.ReadBlock(9)
		if keepsState && (err != nil || string(block) != "block nine" || string(lock) != "lock") {
			t.Errorf("after damage to %q, block is %q, lock %q and error %v, expected the locked block", damagedField, block, lock, err)
		}
	}
}

// syncInterceptor calls beforeSync in each sync of a file.
type syncInterceptor struct {
	storage.FS
	beforeSync *func()
}

type interceptedFile struct {
	storage.File
	beforeSync *func()
}

func (i syncInterceptor) Open(name string, mode storage.OpenMode) (storage.File, error) {
	file, err := i.FS.Open(name, mode)
	return interceptedFile{file, i.beforeSync}, err
}

func (f interceptedFile) Sync() error {
	(*f.beforeSync)()
	return f.File.Sync()
}

// A marker after that commit would claim that it was synced, and its loss would count as damage.
func TestCommitDuringASyncAwaitsTheNextSync(t *testing.T) {
	for seed := range uint64(30) {
		directory, beforeSync := memfs.New(seed), func() {}
		store := createStore(t, syncInterceptor{directory, &beforeSync}, storage.Options{})
		store.AppendLockedBlocks(1, [][]byte{makeBlock(1), makeBlock(2)}, []byte("lock"))
		events := makeCompressibleBytes(seed, 20<<10)
		beforeSync = func() { store.AppendCommit(1, 1, []byte("header"), events, nil) }
		requireNoError(t, store.Sync())
		if _, actual, err := store.ReadCommit(1); err != nil || !bytes.Equal(actual, events) {
			t.Fatalf("ReadCommit returns %d bytes of events and error %v, expected %d bytes", len(actual), err, len(events))
		}
		isComplete := seed == 0
		beforeSync = func() {}
		if !isComplete {
			beforeSync = func() { directory.FailAfter(0) }
		}
		_ = store.Sync() // The contents after the crash show its effect.
		directory.Crash()
		store = openStore(t, directory, storage.Options{})
		if store.State() == nil || store.HighestHeight() != 2 || isComplete && store.CommittedHeight() != 1 {
			t.Fatalf("seed %d: damage is %q, committed height %d and highest height %d, expected no damage and 2 blocks",
				seed, store.Damage(), store.CommittedHeight(), store.HighestHeight())
		}
	}
}

func TestCommitsRunBesideLockedBlocksAndRollovers(t *testing.T) {
	const lastHeight = 400
	directory := memfs.New(1)
	store, syncedHeights := createStore(t, directory, smallSegments), make(chan uint64, 7)
	go func() {
		defer close(syncedHeights)
		for height := uint64(1); height <= lastHeight && store.Sync() == nil; height++ {
			store.AppendLockedBlocks(height, [][]byte{makeBlock(height)}, makeField("lock", height))
			syncedHeights <- height
		}
	}()
	for height := range syncedHeights {
		store.AppendCommit(height, 1, makeField("header", height), makeField("events", height), nil)
		_, _, err := store.ReadCommit(height)
		requireNoError(t, err)
	}
	requireNoError(t, store.Close())
	directory.Crash()
	contents := readLogContents(t, openStore(t, directory, smallSegments))
	if contents.committedHeight != lastHeight || contents.blocks[lastHeight/2-1] != string(makeBlock(lastHeight/2)) {
		t.Errorf("the committed height is %d, expected %d with the appended blocks", contents.committedHeight, lastHeight)
	}
}

func TestPreparedEventsApplyOnlyToTheirOwnCommit(t *testing.T) {
	directory := memfs.New(1)
	store, events := createStore(t, directory, storage.Options{}), [][]byte{makeCompressibleBytes(1, 5000), makeCompressibleBytes(2, 5000)}
	store.AppendLockedBlocks(1, [][]byte{makeBlock(1), makeBlock(2)}, []byte("lock"))
	store.PrepareCommit(1, events[0])
	store.PrepareCommit(2, events[0]) // The block of these events is reverted.
	for index := range events {
		store.AppendCommit(uint64(index+1), 1, []byte("header"), events[index], nil)
	}
	requireNoError(t, store.Close())
	store = openStore(t, directory, storage.Options{})
	for index, expected := range events {
		if _, actual, err := store.ReadCommit(uint64(index + 1)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("height %d has other events than the appended ones, and error %v", index+1, err)
		}
	}
}

func TestLogMixesCompressedAndUncompressedRecords(t *testing.T) {
	const fieldBytes = 200_000
	directory, skipsCompression, field := memfs.New(1), false, make([]byte, fieldBytes)
	store := createStore(t, directory, storage.Options{SkipsCompression: func() bool { return skipsCompression }})
	for index := range 2 {
		skipsCompression = index > 0
		previousBytes := store.ArchiveBytes()
		store.AppendLockedBlocks(uint64(index+1), [][]byte{field}, []byte("lock"))
		store.AppendCommit(uint64(index+1), 1, []byte("header"), field, nil)
		if addedBytes := store.ArchiveBytes() - previousBytes; (addedBytes > 2*fieldBytes) != skipsCompression {
			t.Errorf("two fields of %d bytes take %d with skipsCompression %t", fieldBytes, addedBytes, skipsCompression)
		}
	}
	requireNoError(t, store.Close())
	store = openStore(t, directory, storage.Options{})
	for height := uint64(1); height <= 2; height++ {
		if entry, err := store.ReadEntry(height); err != nil || !bytes.Equal(entry.Block, field) || !bytes.Equal(entry.Events, field) {
			t.Errorf("height %d has other contents than the appended ones, and error %v", height, err)
		}
	}
}

// A start that skips to such a snapshot would drop the locked blocks below it, which no other replica may have.
func TestSnapshotIsNeverAheadOfTheSyncedLog(t *testing.T) {
	directory := memfs.New(1)
	store := createStore(t, directory, storage.Options{})
	store.AppendLockedBlocks(1, [][]byte{makeBlock(1), makeBlock(2)}, []byte("lock"))
	requireNoError(t, store.Sync())
	for height := uint64(1); height <= 2; height++ {
		store.AppendCommit(height, 1, makeField("header", height), nil, nil)
	}
	requireNoError(t, writeSnapshot(store, 2))
	directory.Crash()
	store = openStore(t, directory, storage.Options{})
	if store.SnapshotHeight() != 2 || store.CommittedHeight() != 2 {
		t.Errorf("the snapshot's height is %d and the committed height %d, expected 2", store.SnapshotHeight(), store.CommittedHeight())
	}
}
