package storage_test

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func ignoreProgress(int) {}

func createBackup(t *testing.T) (*memfs.FS, storage.Summary) {
	source, store := createHistory(t, 30)
	requireNoError(t, writeSnapshot(store, 20))
	backup := memfs.New(2)
	// The replica commits and replaces its snapshot during the copy.
	summary, err := storage.Backup(source, backup, func(int) {
		commitThrough(t, store, store.CommittedHeight()+5)
		requireNoError(t, writeSnapshot(store, store.CommittedHeight()))
	})
	requireNoError(t, err)
	return backup, summary
}

func TestRestoreHasDataButNoState(t *testing.T) {
	backup, summary := createBackup(t)
	if expected := (storage.Summary{Identity: smallSegments.Identity, FirstHeight: 1, Height: 30, SnapshotHeight: 20}); summary != expected {
		t.Fatalf("summary is %+v, expected %+v", summary, expected)
	}
	runOnBothFileSystems(t, func(t *testing.T, target storage.FS) {
		_, err := storage.Restore(backup, target, "other ledger", ignoreProgress)
		requireError(t, err, storage.ErrIdentity)
		_, err = storage.Restore(backup, target, summary.Identity, ignoreProgress)
		requireNoError(t, err)
		_, err = storage.Restore(backup, target, summary.Identity, ignoreProgress)
		requireError(t, err, storage.ErrExists)
		for _, directory := range []storage.FS{target, backup.Clone()} {
			store := openStore(t, directory, smallSegments)
			if store.State() != nil {
				t.Fatalf("state is %q, expected none", store.State())
			}
			requireHeights(t, store, 1, 30)
			requireNoError(t, verifySnapshot(store, 20))
			requireNoError(t, store.Close())
		}
	})
}

func TestRestoreRefusesDamagedBackup(t *testing.T) {
	original, summary := createBackup(t)
	restoreFrom := func(backup storage.FS) error {
		target := memfs.New(3)
		_, err := storage.Restore(backup, target, summary.Identity, ignoreProgress)
		if names := listFiles(t, target, ".log"); len(names) > 0 {
			t.Errorf("restore with error %v left %v", err, names)
		}
		return err
	}
	for _, name := range append(listFiles(t, original, ".log"), listFiles(t, original, ".snapshot")...) {
		backup := original.Clone()
		backup.FlipBit(name, bytes.Index(backup.ReadFile(name), []byte("events")))
		requireError(t, restoreFrom(backup), storage.ErrCorrupt)
		requireNoError(t, backup.Remove(name))
		requireError(t, restoreFrom(backup), storage.ErrCorrupt)
	}
	requireNoError(t, original.Remove("BACKUP"))
	requireError(t, restoreFrom(original), storage.ErrNotBackup)
}

func TestCloneIsCompleteOrHasNoState(t *testing.T) {
	_, source := createHistory(t, 20)
	source.AppendBlock(21, makeBlock(21), []byte("lock"))
	for operationCount, err := 0, memfs.ErrInjected; err != nil; operationCount++ {
		requireError(t, err, memfs.ErrInjected)
		target := memfs.New(uint64(operationCount))
		requireNoError(t, openStore(t, target, smallSegments).Close())
		target.FailAfter(operationCount)
		err = source.CloneTo(target, ignoreProgress)
		target.Crash()
		if clone := openStore(t, target, smallSegments); err == nil || clone.State() != nil {
			requireHeights(t, clone, 1, 20)
			if !bytes.Equal(clone.State(), source.State()) || clone.HighestHeight() != 21 {
				t.Fatalf("after %d operations: state %q at height %d", operationCount, clone.State(), clone.HighestHeight())
			}
		}
	}
}

func TestInterruptedFirstBackupCanBeRepeated(t *testing.T) {
	source, _ := createCompactedSource(t)
	expected, err := storage.Backup(source, memfs.New(1), ignoreProgress)
	requireNoError(t, err)
	for operationCount, err := 0, memfs.ErrInjected; err != nil; operationCount++ {
		requireError(t, err, memfs.ErrInjected)
		backup := memfs.New(uint64(operationCount))
		backup.FailAfter(operationCount)
		_, err = storage.Backup(source, backup, ignoreProgress)
		backup.Crash()
		actual, restoreErr := storage.Restore(backup, memfs.New(2), expected.Identity, ignoreProgress)
		if restoreErr == nil && actual != expected {
			t.Fatalf("after %d operations: restored %+v, expected an error or %+v", operationCount, actual, expected)
		}
		actual, restoreErr = storage.Restore(takeBackup(t, source, backup), memfs.New(2), expected.Identity, ignoreProgress)
		if restoreErr != nil || actual != expected {
			t.Fatalf("after %d operations and a repetition: restored %+v with error %v, expected %+v", operationCount, actual, restoreErr, expected)
		}
	}
}
