package storage_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

func readAllFiles(t *testing.T, directory *memfs.FS) map[string]string {
	contents := map[string]string{}
	for _, name := range listFiles(t, directory, "") {
		contents[name] = string(directory.ReadFile(name))
	}
	return contents
}

func requireSameFiles(t *testing.T, directory, expected *memfs.FS) {
	t.Helper()
	if !maps.Equal(readAllFiles(t, directory), readAllFiles(t, expected)) {
		t.Fatalf("the files are %v, expected %v with unchanged contents", listFiles(t, directory, ""), listFiles(t, expected, ""))
	}
}

func listCopiedFiles(t *testing.T, directory storage.FS) (names []string) {
	for _, suffix := range []string{".log", ".archive", ".snapshot", ".data"} {
		names = append(names, listFiles(t, directory, suffix)...)
	}
	return names
}

// damageFile flips a bit in a commit, a frame or a chunk.
func damageFile(directory *memfs.FS, name string) {
	offset := 5000
	if strings.HasSuffix(name, ".log") {
		offset = max(bytes.LastIndex(directory.ReadFile(name), []byte("events")), 0)
	}
	directory.FlipBit(name, offset)
}

func takeBackup(t *testing.T, source storage.FS, backup *memfs.FS) *memfs.FS {
	t.Helper()
	_, err := storage.Backup(source, backup, ignoreProgress)
	requireNoError(t, err)
	return backup
}

// createCompactedSource returns a source with an archive file, and its backup from before the compaction.
func createCompactedSource(t *testing.T) (source, backup *memfs.FS) {
	source, backup = createOutdatedBackup(t)
	source.Kill()
	store := openStore(t, source, eagerCompaction)
	commitThrough(t, store, compactableHeight)
	requireNoError(t, writeSnapshot(store, compactableHeight))
	runTasks(store)
	requireNoError(t, store.Close())
	if len(listFiles(t, source, ".archive")) == 0 {
		t.Fatal("the source has no archive file")
	}
	return source, backup
}

func TestUpdateFromDamagedSourceChangesNothing(t *testing.T) {
	intact, original := createCompactedSource(t)
	for _, name := range listCopiedFiles(t, intact) {
		if original.ReadFile(name) != nil {
			continue
		}
		source, backup := intact.Clone(), original.Clone()
		damageFile(source, name)
		_, err := storage.Backup(source, backup, ignoreProgress)
		requireError(t, err, storage.ErrCorrupt)
		requireSameFiles(t, backup, original)
		requireRestorable(t, takeBackup(t, intact, backup), compactableHeight)
	}
}

func TestUpdateFromOlderOrForkedSourceChangesNothing(t *testing.T) {
	source, options := memfs.New(1), storage.Options{Identity: smallSegments.Identity}
	store := createStore(t, source, options)
	commitThrough(t, store, 5)
	older, forked := source.Clone(), source.Clone()
	commitThrough(t, store, 20)
	original := takeBackup(t, source, memfs.New(2))
	store = openStore(t, forked, options)
	for height := uint64(6); height <= 30; height++ {
		store.AppendBlock(height, makeBlock(height+1), nil)
		store.AppendCommit(height, int64(height)*11, nil, nil, nil)
	}
	requireNoError(t, store.Sync())
	for _, source := range []*memfs.FS{older, forked} {
		backup := original.Clone()
		_, err := storage.Backup(source, backup, ignoreProgress)
		requireError(t, err, storage.ErrExists)
		requireSameFiles(t, backup, original)
	}
}

func TestUpdateReplacesDamagedFilesOfBackup(t *testing.T) {
	compacted, _ := createCompactedSource(t)
	uncompacted, _ := createOutdatedBackup(t)
	for _, source := range []*memfs.FS{uncompacted, compacted} {
		original := takeBackup(t, source, memfs.New(2))
		for _, name := range listCopiedFiles(t, original) {
			backup := original.Clone()
			damageFile(backup, name)
			_, err := storage.Restore(backup, memfs.New(3), smallSegments.Identity, ignoreProgress)
			requireError(t, err, storage.ErrCorrupt)
			requireRestorable(t, takeBackup(t, source, backup), 60)
			requireNoError(t, backup.Remove(name))
			requireRestorable(t, takeBackup(t, source, backup), 60)
		}
	}
}

func TestDamageBelowGapOfBackupIsRefused(t *testing.T) {
	source, original := createOutdatedBackup(t)
	source.Kill()
	store := openStore(t, source, storage.Options{SegmentBytes: smallSegments.SegmentBytes, RetentionBytes: 1})
	commitThrough(t, store, 90)
	requireNoError(t, writeSnapshot(store, 90))
	runTasks(store)
	summary, err := storage.Backup(source, original, ignoreProgress)
	if err != nil || summary.FirstHeight <= 51 {
		t.Fatalf("summary is %+v and error %v, expected a gap above height 50", summary, err)
	}
	name := listFiles(t, original, ".log")[1]
	damaged, incomplete := original.Clone(), original.Clone()
	damageFile(damaged, name)
	requireNoError(t, incomplete.Remove(name))
	for _, backup := range []*memfs.FS{damaged, incomplete} {
		_, err = storage.Backup(source, backup, ignoreProgress)
		requireError(t, err, storage.ErrCorrupt)
		_, err = storage.Restore(backup, memfs.New(3), smallSegments.Identity, ignoreProgress)
		requireError(t, err, storage.ErrCorrupt)
	}
}

func TestInterruptedUpdateAfterCompactionStaysRestorable(t *testing.T) {
	t.Parallel()
	source, original := createCompactedSource(t)
	for operationCount, err := 0, memfs.ErrInjected; err != nil; operationCount++ {
		requireError(t, err, memfs.ErrInjected)
		backup := original.Clone()
		backup.FailAfter(operationCount)
		_, err = storage.Backup(source, backup, ignoreProgress)
		backup.Crash()
		requireRestorable(t, backup, 50)
		requireRestorable(t, takeBackup(t, source, backup), compactableHeight)
		if names, expected := listCopiedFiles(t, backup), listCopiedFiles(t, source); !slices.Equal(names, expected) {
			t.Fatalf("after %d operations: the backup has %v, expected %v", operationCount, names, expected)
		}
	}
}

func TestRestoreKeepsArchiveVolume(t *testing.T) {
	volumes, _ := createCompactedHistory(t)
	_, otherReplicasBackup := createOutdatedBackup(t)
	for _, backup := range []*memfs.FS{takeBackup(t, volumes.join(), memfs.New(2)), otherReplicasBackup} {
		target, damaged := testVolumes{memfs.New(3), volumes.archive.Clone()}, backup.Clone()
		damageFile(damaged, listFiles(t, damaged, ".snapshot")[0])
		_, err := storage.Restore(damaged, target.join(), smallSegments.Identity, ignoreProgress)
		requireError(t, err, storage.ErrCorrupt)
		summary, err := storage.Restore(backup, target.join(), smallSegments.Identity, ignoreProgress)
		requireNoError(t, err)
		requireHeights(t, openStore(t, target.join(), smallSegments), 1, summary.Height)
		if names, expected := listFiles(t, target.archive, ".archive"), listFiles(t, volumes.archive, ".archive"); !slices.Equal(names, expected) {
			t.Fatalf("the archive files are %v, expected %v", names, expected)
		}
	}
	otherLedger := memfs.New(4)
	createStore(t, otherLedger, storage.Options{Identity: "other ledger"})
	target := testVolumes{memfs.New(3), volumes.archive.Clone()}
	_, err := storage.Restore(takeBackup(t, otherLedger, memfs.New(5)), target.join(), "other ledger", ignoreProgress)
	if !errors.Is(err, storage.ErrIdentity) {
		t.Fatalf("error is %v beside the archive of another ledger, expected %v", err, storage.ErrIdentity)
	}
}

func TestDamagedHeadsAreRefused(t *testing.T) {
	const name = "HEADS"
	source := memfs.New(1)
	store := createStore(t, source, smallSegments)
	commitThrough(t, store, 5)
	withoutHeads := source.Clone()
	requireNoError(t, store.WriteHeads([]byte("certificates")))
	original := takeBackup(t, source, memfs.New(2))

	damaged, incomplete := original.Clone(), original.Clone()
	damaged.FlipBit(name, 15)
	requireNoError(t, incomplete.Remove(name))
	for testName, backup := range map[string]*memfs.FS{"damaged in the backup": damaged, "missing in the backup": incomplete} {
		t.Run(testName, func(t *testing.T) {
			target := memfs.New(3)
			_, err := storage.Restore(backup, target, smallSegments.Identity, ignoreProgress)
			requireError(t, err, storage.ErrCorrupt)
			_, err = storage.Backup(withoutHeads, backup, ignoreProgress)
			requireError(t, err, storage.ErrCorrupt)
			_, err = storage.Restore(takeBackup(t, source, backup), target, smallSegments.Identity, ignoreProgress)
			if err != nil || !bytes.Equal(target.ReadFile(name), source.ReadFile(name)) {
				t.Fatalf("error is %v after an update, expected a restore with the source's %s", err, name)
			}
		})
	}
	t.Run("damaged in the source", func(t *testing.T) {
		backup := original.Clone()
		source.FlipBit(name, 15)
		_, err := storage.Backup(source, backup, ignoreProgress)
		requireError(t, err, storage.ErrCorrupt)
		requireSameFiles(t, backup, original)
	})
}

func TestFirstBackupNoticesDeletedHeads(t *testing.T) {
	knownbug.ExpectFailure(t, "the backup has succeeded", func(t *testing.T) {
		source := memfs.New(1)
		store := createStore(t, source, smallSegments)
		commitThrough(t, store, 5)
		requireNoError(t, errors.Join(store.WriteHeads([]byte("certificates")), source.Remove("HEADS")))
		if _, err := storage.Backup(source, memfs.New(2), ignoreProgress); err == nil {
			t.Error("the backup has succeeded, expected an error for the missing HEADS")
		}
	})
}

func TestBackupOverlapsReplacementsOfHeads(t *testing.T) {
	source, heads := memfs.New(1), []byte("certificates")
	store := createStore(t, source, smallSegments)
	commitThrough(t, store, 5)
	_, err := storage.Backup(openInterceptor{source, func() {
		heads = append(heads, 1)
		requireNoError(t, store.WriteHeads(heads))
	}}, memfs.New(2), ignoreProgress)
	requireNoError(t, err)
}

func TestUpdateRefusesAReplicaThatHasLostItsHeads(t *testing.T) {
	source := memfs.New(1)
	store := createStore(t, source, smallSegments)
	commitThrough(t, store, 5)
	requireNoError(t, store.WriteHeads([]byte("certificates")))
	original := takeBackup(t, source, memfs.New(2))
	commitThrough(t, store, 10)
	requireNoError(t, source.Remove("HEADS"))
	backup := original.Clone()
	_, err := storage.Backup(source, backup, ignoreProgress)
	requireError(t, err, storage.ErrCorrupt)
	requireSameFiles(t, backup, original)
}
