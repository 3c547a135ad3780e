package storage_test

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

var smallRetention = storage.Options{SegmentBytes: 16 << 10, RetentionBytes: 40 << 10, ListIndexKeys: listIndexKeys}

// workload rolls over, indexes, snapshots and prunes, and records what the Store
// has confirmed as durable.
type workload struct {
	directory                    *memfs.FS
	syncedHeight, snapshotHeight uint64
}

func newWorkload(t *testing.T, seed uint64) *workload {
	w := &workload{directory: memfs.New(seed)}
	requireNoError(t, storage.Create(w.directory, smallRetention, makeField("state", 0)))
	return w
}

// runThrough opens the directory, checks it, and commits until an operation fails.
func (w *workload) runThrough(t *testing.T, lastHeight uint64) error {
	store, err := storage.Open(w.directory, smallRetention)
	if err != nil {
		return err
	}
	w.requireDurableData(t, store)
	// What a restarted replica has seen must survive a later power loss.
	w.syncedHeight, w.snapshotHeight = store.HighestHeight(), store.SnapshotHeight()
	for height := store.CommittedHeight() + 1; height <= lastHeight; height++ {
		if err := commitHeight(store, height); err != nil {
			requireError(t, store.Sync(), err)
			return err
		}
		w.syncedHeight = height
		if height%8 == 0 {
			if err := writeSnapshot(store, height); err != nil {
				return err
			}
			w.snapshotHeight = height
		}
	}
	return store.Close()
}

func (w *workload) requireDurableData(t *testing.T, store *storage.Store) {
	t.Helper()
	firstHeight, _ := store.FirstHeight()
	if store.HighestHeight() < w.syncedHeight || store.CommittedHeight()+1 < w.syncedHeight ||
		bytes.Compare(store.State(), makeField("state", w.syncedHeight)) < 0 ||
		store.SnapshotHeight() < w.snapshotHeight || firstHeight > store.SnapshotHeight()+1 {
		t.Fatalf("heights %d to %d, snapshot %d, state %q, damage %q; expected height %d and snapshot %d", firstHeight,
			store.HighestHeight(), store.SnapshotHeight(), store.State(), store.Damage(), w.syncedHeight, w.snapshotHeight)
	}
	requireHeights(t, store, firstHeight, store.CommittedHeight())
	if store.SnapshotHeight() > 0 {
		requireNoError(t, verifySnapshot(store, store.SnapshotHeight()))
	}
}

func crashAtEachOperation(t *testing.T, stopProcess func(*memfs.FS)) {
	t.Parallel()
	for operationCount := 0; ; operationCount++ {
		for variant := range 6 {
			w := newWorkload(t, uint64(operationCount*6+variant))
			w.directory.FailAfter(operationCount)
			err := w.runThrough(t, 26)
			if err == nil {
				t.Logf("the workload has %d operations", operationCount)
				return
			}
			requireError(t, err, memfs.ErrInjected)
			stopProcess(w.directory)
			w.directory.FailAfter(variant*2 + operationCount%2) // The recovery fails too.
			requireError(t, w.runThrough(t, 40), memfs.ErrInjected)
			w.directory.Crash()
			requireNoError(t, w.runThrough(t, w.syncedHeight+3))
		}
	}
}

func TestFaultScenarios(t *testing.T) {
	t.Parallel()
	t.Run("torn_log_tail", func(t *testing.T) { crashAtEachOperation(t, (*memfs.FS).Crash) })
	t.Run("kill_then_power_loss", func(t *testing.T) { crashAtEachOperation(t, (*memfs.FS).Kill) })
	t.Run("corrupt_synced_log", testCorruptSyncedLog)
	t.Run("disk_full", testDiskFull)
}

func testDiskFull(t *testing.T) {
	t.Parallel()
	var messages string
	for limitBytes := int64(4096); limitBytes < 72<<10; limitBytes += 101 {
		w := newWorkload(t, 1)
		w.directory.SetSpaceLimit(limitBytes)
		err := w.runThrough(t, 40)
		requireError(t, err, syscall.ENOSPC)
		messages += err.Error()
		w.directory.Kill()
		w.directory.SetSpaceLimit(-1)
		requireNoError(t, w.runThrough(t, w.syncedHeight+3))
	}
	for _, suffix := range []string{".log", ".index", ".snapshot", ".data"} {
		if !strings.Contains(messages, suffix) {
			t.Errorf("no error names a %s file", suffix)
		}
	}
}

func requireRecovering(t *testing.T, directory *memfs.FS) {
	t.Helper()
	for range 2 {
		store := openStore(t, directory, storage.Options{})
		if store.State() != nil || store.Damage() == "" {
			t.Fatalf("state is %q and damage is %q, expected reported damage", store.State(), store.Damage())
		}
		requireHeights(t, store, 1, store.CommittedHeight())
		directory.Crash()
	}
	store := openStore(t, directory, storage.Options{})
	lastHeight := store.CommittedHeight() + 1
	commitThrough(t, store, lastHeight)
	directory.Crash()
	store = openStore(t, directory, storage.Options{})
	requireHeights(t, store, 1, lastHeight)
	if store.State() == nil {
		t.Fatalf("a synced state did not clear the damage %q", store.Damage())
	}
}

// testCorruptSyncedLog requires that no flipped bit goes unreported, and that the
// Store then has either no state or exactly the last state and lock.
func testCorruptSyncedLog(t *testing.T) {
	original, peer, name := createLockedHistory(t, 5)
	findEnd := func(field []byte) int { return bytes.Index(original.ReadFile(name), field) + len(field) }
	syncedBytes := bytes.LastIndex(original.ReadFile(name), makeField("state", 6)) + len(makeField("state", 6))
	for offset := range syncedBytes {
		if offset > 150 && offset < syncedBytes-550 && offset%61 != 0 {
			continue
		}
		directory := original.Clone()
		directory.FlipBit(name, offset)
		// Markers alone must expose damage that precedes the last sync.
		if offset < findEnd(makeField("events", 5)) {
			writeStalePosition(t, directory)
		}
		var output strings.Builder
		store := openStore(t, directory, storage.Options{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		if !strings.Contains(output.String(), "level=ERROR") {
			t.Fatalf("offset %d: the log output is %q, expected an error", offset, output.String())
		}
		if store.State() == nil || offset >= findEnd(makeField("header", 5)) {
			directory.Kill()
			requireRecovering(t, directory)
			continue
		}
		requireLock(t, store, 6)
		fillGaps(t, store, peer)
		requireHeights(t, store, 1, 5)
	}
}

// writeStalePosition gives directory a valid position that proves nothing about its log.
func writeStalePosition(t *testing.T, directory *memfs.FS) {
	other := memfs.New(1)
	requireNoError(t, createStore(t, other, storage.Options{}).Close())
	file, err := directory.Open("SYNCED", storage.ModeWrite)
	requireNoError(t, err)
	_, err = file.WriteAt(other.ReadFile("SYNCED"), 0)
	requireNoError(t, errors.Join(err, file.Close()))
}

func createHistory(t *testing.T, lastHeight uint64) (*memfs.FS, *storage.Store) {
	directory := memfs.New(1)
	store := createStore(t, directory, smallSegments)
	commitThrough(t, store, lastHeight)
	return directory, store
}

func TestLostLastSegmentIsDamage(t *testing.T) {
	directory, _ := createHistory(t, 30)
	names := listFiles(t, directory, ".log")
	requireNoError(t, directory.Remove(names[len(names)-1]))
	requireRecovering(t, directory.Clone())
}

// The damaged segment is older than those that Open verifies.
func TestDamagedArchiveIsReportedAndRefilled(t *testing.T) {
	original, peer := createHistory(t, 45)
	for _, name := range []string{listFiles(t, original, ".log")[1], listFiles(t, original, ".index")[1]} {
		size, detectedCount := len(original.ReadFile(name)), 0
		for offset := -1; offset < size; offset += 1 + max(offset, 0)/20 {
			directory := original.Clone()
			store := openStore(t, directory, smallSegments)
			if offset < 0 {
				requireNoError(t, directory.Remove(name))
			} else {
				directory.FlipBit(name, offset)
			}
			for height := uint64(1); height <= 45; height++ {
				if err := verifyHeight(store, height); errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrPruned) {
					detectedCount++
				} else {
					requireNoError(t, err)
				}
			}
			runTasks(store)
			fillGaps(t, store, peer)
			requireHeights(t, store, 1, 45)
			directory.Crash()
			requireHeights(t, openStore(t, directory, smallSegments), 1, 45)
		}
		if detectedCount == 0 {
			t.Errorf("no read reported damage in %s", name)
		}
	}
}

func TestDamageIsFoundWithoutARead(t *testing.T) {
	original, peer := createHistory(t, 45)
	names := listFiles(t, original, ".log")
	for index, name := range names {
		directory := original.Clone()
		directory.FlipBit(name, bytes.Index(directory.ReadFile(name), []byte("lock 0")))
		store := openStore(t, directory, smallSegments)
		// Open finds the damage in the last five segments, and a scrub in the others.
		if index < len(names)-5 {
			commitThrough(t, store, 500)
		}
		if _, _, found := store.FindGap(); !found || store.State() == nil {
			t.Fatalf("damage in %s: gap found is %t and state is %q", name, found, store.State())
		}
		fillGaps(t, store, peer)
		requireHeights(t, store, 1, 45)
	}
	if len(names) < 7 {
		t.Fatalf("the history has %d segments, expected at least 7", len(names))
	}
}
