package storage_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func runOnBothFileSystems(t *testing.T, test func(*testing.T, storage.FS)) {
	t.Run("memory", func(t *testing.T) { test(t, memfs.New(1)) })
	t.Run("disk", func(t *testing.T) { test(t, storage.NewDirectoryFS(filepath.Join(t.TempDir(), "ledger", "data"))) })
}

func TestReopenKeepsEverything(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, directory storage.FS) {
		store := createStore(t, directory, smallSegments)
		commitThrough(t, store, 40)
		store.AppendBlock(41, makeBlock(41), []byte("lock"))
		for range 3 {
			requireHeights(t, store, 1, 40)
			block, lock, err := store.ReadBlock(41)
			requireNoError(t, err)
			if !bytes.Equal(block, makeBlock(41)) || string(lock) != "lock" || store.HighestHeight() != 41 ||
				store.CommittedHeight() != 40 || !bytes.Equal(store.State(), makeField("state", 40)) {
				t.Fatalf("lock %q, heights %d and %d, state %q", lock, store.CommittedHeight(), store.HighestHeight(), store.State())
			}
			_, _, err = store.ReadCommit(41)
			requireError(t, err, storage.ErrNotFound)
			requireNoError(t, store.Close())
			store = openStore(t, directory, smallSegments)
		}
		requireNoError(t, store.Close())
	})
}

func TestOpenRefusesLockedOrForeignDirectory(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, directory storage.FS) {
		store := createStore(t, directory, smallSegments)
		_, err := storage.Open(directory, smallSegments)
		requireError(t, err, storage.ErrLocked)
		requireNoError(t, store.Close())
		requireError(t, storage.Create(directory, smallSegments, []byte("state")), storage.ErrExists)
		_, err = storage.Open(directory, storage.Options{Identity: "other ledger"})
		requireError(t, err, storage.ErrIdentity)
		requireNoError(t, openStore(t, directory, storage.Options{}).Close())
	})
}

func TestOpenRefusesUnknownVersion(t *testing.T) {
	directory := memfs.New(1)
	requireNoError(t, createStore(t, directory, smallSegments).Close())
	file, err := directory.Open(listFiles(t, directory, ".log")[0], storage.ModeWrite)
	requireNoError(t, err)
	header := append(binary.BigEndian.AppendUint32([]byte("TSRL"), storage.FormatVersion+1), 0, 0, 0, 0)
	_, err = file.WriteAt(binary.BigEndian.AppendUint32(header, crc32.Checksum(header, crc32.MakeTable(crc32.Castagnoli))), 0)
	requireNoError(t, err)
	_, err = storage.Open(directory, smallSegments)
	requireError(t, err, storage.ErrVersion)
}

func TestEmptyDirectoryHasNoState(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, directory storage.FS) {
		for range 2 {
			store := openStore(t, directory, smallSegments)
			if store.State() != nil || store.HighestHeight() != 0 {
				t.Fatalf("state is %q at height %d, expected none", store.State(), store.HighestHeight())
			}
			requireNoError(t, store.Close())
		}
	})
}

func TestOutOfSequenceAppendStopsStore(t *testing.T) {
	for name, appendInvalid := range map[string]func(*storage.Store){
		"committed height": func(store *storage.Store) { store.AppendBlock(2, nil, nil) },
		"no block":         func(store *storage.Store) { store.AppendCommit(3, 0, nil, nil, nil) },
		"skipped height": func(store *storage.Store) {
			store.AppendBlock(4, nil, nil)
			store.AppendCommit(4, 0, nil, nil, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := createStore(t, memfs.New(1), smallSegments)
			commitThrough(t, store, 2)
			appendInvalid(store)
			requireError(t, store.Sync(), storage.ErrSequence)
			requireHeights(t, store, 1, 2)
		})
	}
}

func TestOneSyncPerBlock(t *testing.T) {
	directory := memfs.New(1)
	store := createStore(t, directory, storage.Options{})
	initialCount := directory.SyncCount()
	requireNoError(t, store.SyncIdle())
	for height := uint64(1); height <= 50; height++ {
		requireNoError(t, commitHeight(store, height))
	}
	if count := directory.SyncCount() - initialCount; count != 50 {
		t.Fatalf("50 blocks took %d syncs", count)
	}
}

func TestIndexSpansPagesAndSegments(t *testing.T) {
	t.Parallel()
	const lastHeight = storage.MaxSegmentCommits + 100
	directory := memfs.New(1)
	store := createStore(t, directory, storage.Options{})
	expected := map[uint64][]uint64{}
	for height := uint64(1); height <= lastHeight; height++ {
		keys := []uint64{sharedIndexKey, height % 997}
		store.AppendBlock(height, []byte{1}, nil)
		store.AppendCommit(height, int64(height), nil, nil, keys)
		for _, key := range keys {
			expected[key] = append(expected[key], height)
		}
	}
	runTasks(store)
	if names := listFiles(t, directory, ".index"); len(names) != 1 {
		t.Fatalf("index files are %v, expected one", names)
	}
	expected[1000] = nil
	for key, expectedHeights := range expected {
		if heights, err := store.FindHeights(key); err != nil || !slices.Equal(heights, expectedHeights) {
			t.Fatalf("key %d has %d heights and error %v, expected %d heights", key, len(heights), err, len(expectedHeights))
		}
	}
	if heights, err := store.FindHeightsSince(sharedIndexKey, lastHeight); err != nil || len(heights) != 100 {
		t.Fatalf("found %d heights and error %v, expected the 100 of the last segment", len(heights), err)
	}
}

func TestReadsRunDuringAppends(t *testing.T) {
	const lastHeight = 150
	runOnBothFileSystems(t, func(t *testing.T, directory storage.FS) {
		store := createStore(t, directory, smallSegments)
		commitThrough(t, store, 8)
		var readers sync.WaitGroup
		readers.Go(func() {
			for count := uint64(0); store.CommittedHeight() < lastHeight && !t.Failed(); count++ {
				if err := verifyHeight(store, store.CommittedHeight()-count%8); err != nil {
					t.Error(err)
				}
			}
		})
		commitThrough(t, store, lastHeight)
		readers.Wait()
		requireNoError(t, store.Close())
	})
}
