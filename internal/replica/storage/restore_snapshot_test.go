package storage_test

import (
	"bytes"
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
