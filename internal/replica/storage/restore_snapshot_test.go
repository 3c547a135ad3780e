package storage_test

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func TestRestoredSnapshotKeepsLogAndState(t *testing.T) {
	for _, lostSuffix := range []string{".snapshot", ".data"} {
		target, store := createHistory(t, 30)
		requireNoError(t, writeSnapshot(store, 20))
		backup := takeBackup(t, target, memfs.New(2))
		commitThrough(t, store, 50)
		requireNoError(t, writeSnapshot(store, 40))
		state := bytes.Clone(store.State())
		requireNoError(t, store.Close())
		restore := func() error {
			_, err := storage.RestoreSnapshot(backup, target, smallSegments.Identity, ignoreProgress)
			return err
		}
		requireError(t, restore(), storage.ErrExists)
		for _, name := range listFiles(t, target, lostSuffix) {
			requireNoError(t, target.Remove(name))
		}
		requireNoError(t, restore())
		store = openStore(t, target, smallSegments)
		if store.SnapshotHeight() != 20 || !bytes.Equal(store.State(), state) {
			t.Fatalf("the snapshot is at height %d and the state is %q, expected 20 and %q", store.SnapshotHeight(), store.State(), state)
		}
		requireNoError(t, verifySnapshot(store, 20))
		requireHeights(t, store, 1, 50)
	}
}

func TestSnapshotIsRestoredOnlyIntoALogThatHasItsBlock(t *testing.T) {
	backup, summary := createBackup(t)
	shortLog, store := createHistory(t, summary.SnapshotHeight-1)
	requireNoError(t, store.Close())
	otherChain, store := createHistory(t, summary.SnapshotHeight-1)
	store.AppendBlock(summary.SnapshotHeight, makeBlock(0), nil)
	store.AppendCommit(summary.SnapshotHeight, 999, nil, nil, nil)
	requireNoError(t, store.Sync())
	requireNoError(t, store.Close())
	for name, target := range map[string]*memfs.FS{"empty directory": memfs.New(3), "short log": shortLog, "other chain": otherChain} {
		_, err := storage.RestoreSnapshot(backup, target, summary.Identity, ignoreProgress)
		if err == nil || len(listFiles(t, target, ".snapshot")) > 0 {
			t.Errorf("%s: error is %v, expected a refusal that adds no snapshot", name, err)
		}
	}
}

func TestSnapshotBelowPrunedBlocksDoesNotBlockRepair(t *testing.T) {
	target, store := createHistory(t, 30)
	requireNoError(t, writeSnapshot(store, 20))
	oldBackup := takeBackup(t, target, memfs.New(2))
	requireNoError(t, store.Close())
	options := smallSegments
	options.RetentionBytes = 1
	store = openStore(t, target, options)
	commitThrough(t, store, 200)
	requireNoError(t, writeSnapshot(store, 190))
	store.SetPruneLimit(math.MaxUint64, math.MaxInt64)
	commitThrough(t, store, 220)
	runTasks(store)
	if firstHeight, _ := store.FirstHeight(); firstHeight <= 21 {
		t.Fatalf("the first height is %d, expected more than 21", firstHeight)
	}
	newBackup := takeBackup(t, target, memfs.New(3))
	requireNoError(t, store.Close())
	restore := func(backup storage.FS) error {
		_, err := storage.RestoreSnapshot(backup, target, options.Identity, ignoreProgress)
		return err
	}
	for _, name := range listFiles(t, target, ".data") {
		damageFile(target, name)
	}
	if err := restore(oldBackup); !errors.Is(err, storage.ErrPruned) {
		t.Errorf("the restore over a later snapshot returned %v, expected %v", err, storage.ErrPruned)
	}
	for _, name := range listFiles(t, target, ".snapshot") {
		requireNoError(t, target.Remove(name))
	}
	requireNoError(t, restore(oldBackup))
	requireNoError(t, restore(newBackup))
	requireError(t, restore(newBackup), storage.ErrExists)
	requireNoError(t, verifySnapshot(openStore(t, target, options), 190))
}
