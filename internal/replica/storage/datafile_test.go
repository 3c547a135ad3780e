package storage_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

func TestDataFilesLastAsLongAsTheirReferences(t *testing.T) {
	directory, store := createHistory(t, 9)
	requireFileCount := func(snapshotHeight uint64, expected int) {
		t.Helper()
		requireNoError(t, writeSnapshot(store, snapshotHeight))
		if names := listFiles(t, directory, ".data"); len(names) != expected {
			t.Fatalf("data files are %v, expected %d", names, expected)
		}
	}
	requireFileCount(4, 2)
	reader, err := store.OpenSnapshot(4)
	requireNoError(t, err)
	requireFileCount(5, 3)
	requireFileCount(6, 3)
	requireNoError(t, reader.Close())
	requireFileCount(7, 2)
}

func TestDamagedDataFileIsListedUntilItIsReplaced(t *testing.T) {
	original, store := createHistory(t, 1)
	requireNoError(t, writeSnapshot(store, 1))
	for _, name := range listFiles(t, original, ".data") {
		data := original.ReadFile(name)
		for offset := -1; offset < len(data); offset += 1 + min(max(offset, 0)/8, 36) {
			directory := original.Clone()
			switch {
			case offset < 0:
				requireNoError(t, directory.Remove(name))
			case data[offset] == 0: // It may be padding.
				continue
			default:
				directory.FlipBit(name, offset)
			}
			requireError(t, verifySnapshot(openStore(t, directory, smallSegments), 1), storagetypes.ErrDamagedFile)
			directory.Kill()
			store = openStore(t, directory, smallSegments)
			countBefore := len(store.ListDamagedFiles())
			requireError(t, verifySnapshot(store, 1), storagetypes.ErrDamagedFile)
			files, err := writeDataFiles(store, 1)
			requireNoError(t, errors.Join(err, verifySnapshot(store, 1)))
			storagetypes.ReleaseFiles(files)
			if countAfter := len(store.ListDamagedFiles()) + len(listFiles(t, directory, ".damaged")); countBefore != 1 || countAfter != 0 {
				t.Fatalf("offset %d: %d files are damaged before the repair and %d after it, expected 1 and 0", offset, countBefore, countAfter)
			}
		}
	}
}

func TestSnapshotsScrubTheirFiles(t *testing.T) {
	directory, store := createHistory(t, 20)
	files, err := writeDataFiles(store, 1)
	requireNoError(t, err)
	directory.FlipBit(listFiles(t, directory, ".data")[0], 5000)
	for height := uint64(1); len(store.ListDamagedFiles()) == 0; height++ {
		requireNoError(t, writeSnapshotFile(store, height, files)) // It fails above height 20.
	}
}

// createOutdatedBackup returns a source at height 60 and its backup from height 50.
func createOutdatedBackup(t *testing.T) (source, backup *memfs.FS) {
	source, store := createHistory(t, 50)
	requireNoError(t, writeSnapshot(store, 48))
	backup = memfs.New(2)
	_, err := storage.Backup(source, backup, ignoreProgress)
	requireNoError(t, err)
	commitThrough(t, store, 60)
	requireNoError(t, writeSnapshot(store, 58))
	return source, backup
}

func requireRestorable(t *testing.T, backup storage.FS, minHeight uint64) {
	t.Helper()
	target := memfs.New(3)
	summary, err := storage.Restore(backup, target, smallSegments.Identity, ignoreProgress)
	requireNoError(t, err)
	store := openStore(t, target, smallSegments)
	requireHeights(t, store, 1, max(minHeight, summary.Height))
	requireNoError(t, verifySnapshot(store, summary.SnapshotHeight))
}

func TestBackupUpdateCopiesOnlyNewFiles(t *testing.T) {
	source, backup := createOutdatedBackup(t)
	segmentNames := listFiles(t, backup, ".log")
	copiedBytes, expectedBytes := 0, len(source.ReadFile(segmentNames[len(segmentNames)-1]))
	for _, name := range listFiles(t, source, "") {
		if backup.ReadFile(name) == nil {
			expectedBytes += len(source.ReadFile(name))
		}
	}
	summary, err := storage.Backup(source, backup, func(count int) { copiedBytes += count })
	requireNoError(t, err)
	if summary.Height != 60 || copiedBytes > expectedBytes || len(listFiles(t, backup, ".data")) != 2 {
		t.Errorf("summary is %+v after copying %d bytes for %d new ones, with data files %v", summary, copiedBytes, expectedBytes, listFiles(t, backup, ".data"))
	}
	requireRestorable(t, backup, 60)

	otherReplica, _ := createHistory(t, 70)
	_, err = storage.Backup(otherReplica, backup, ignoreProgress)
	requireError(t, err, storage.ErrExists)
	otherLedger := memfs.New(4)
	createStore(t, otherLedger, storage.Options{Identity: "other ledger"})
	_, err = storage.Backup(otherLedger, backup, ignoreProgress)
	requireError(t, err, storage.ErrIdentity)
	requireRestorable(t, backup, 60)
}

func TestInterruptedBackupUpdateStaysRestorable(t *testing.T) {
	source, original := createOutdatedBackup(t)
	for expectedErr, injectFault := range map[error]func(backup *memfs.FS, step int){
		memfs.ErrInjected: (*memfs.FS).FailAfter,
		syscall.ENOSPC:    func(backup *memfs.FS, step int) { backup.SetSpaceLimit(backup.UsedBytes() + int64(step)*4000) },
	} {
		for step, err := 0, expectedErr; err != nil; step++ {
			requireError(t, err, expectedErr)
			backup := original.Clone()
			injectFault(backup, step)
			_, err = storage.Backup(source, backup, ignoreProgress)
			backup.Crash()
			backup.SetSpaceLimit(-1)
			requireRestorable(t, backup, 50)
			_, retryErr := storage.Backup(source, backup, ignoreProgress)
			requireNoError(t, retryErr)
			requireRestorable(t, backup, 60)
		}
	}
}
