package storage_test

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func truncateFile(t *testing.T, directory storage.FS, name string, size int) {
	t.Helper()
	file, err := directory.Open(name, storage.ModeWrite)
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Truncate(int64(size)), file.Sync(), file.Close()))
}

// createLockedHistory returns one segment that commits lastHeight and locks the next block.
func createLockedHistory(t *testing.T, lastHeight uint64) (directory *memfs.FS, store *storage.Store, logName string) {
	directory = memfs.New(1)
	store = createStore(t, directory, storage.Options{})
	commitThrough(t, store, lastHeight)
	requireNoError(t, commitHeight(store, lastHeight+1))
	return directory, store, listFiles(t, directory, ".log")[0]
}

func requireLock(t *testing.T, store *storage.Store, height uint64) {
	t.Helper()
	_, lock, err := store.ReadBlock(height)
	if err != nil || !bytes.Equal(lock, makeField("lock", height)) || !bytes.Equal(store.State(), makeField("state", height)) {
		t.Fatalf("lock is %q (error %v), state %q and damage %q, expected those of height %d", lock, err, store.State(), store.Damage(), height)
	}
}

func TestTruncatedLogIsDetectedDespiteDamagedPosition(t *testing.T) {
	original, _, logName := createLockedHistory(t, 5)
	for name, damagePosition := range map[string]func(*memfs.FS){
		"flipped_bit": func(directory *memfs.FS) { directory.FlipBit("SYNCED", 20) },
		"truncated":   func(directory *memfs.FS) { truncateFile(t, directory, "SYNCED", 20) },
		"empty":       func(directory *memfs.FS) { truncateFile(t, directory, "SYNCED", 0) },
		"missing":     func(directory *memfs.FS) { requireNoError(t, directory.Remove("SYNCED")) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := original.Clone()
			truncateFile(t, directory, logName, bytes.Index(original.ReadFile(logName), makeField("lock", 4)))
			damagePosition(directory)
			var output strings.Builder
			requireNoError(t, openStore(t, directory, storage.Options{Logger: slog.New(slog.NewTextHandler(&output, nil))}).Close())
			if !strings.Contains(output.String(), "damaged or missing") {
				t.Errorf("the log output is %q, expected it to name the damage", output.String())
			}
			requireRecovering(t, directory)
		})
	}
}

func TestFlippedPositionBitKeepsTheState(t *testing.T) {
	original, _, _ := createLockedHistory(t, 5)
	for offset := 0; offset < len(original.ReadFile("SYNCED")); offset += 7 {
		directory := original.Clone()
		directory.FlipBit("SYNCED", offset)
		requireLock(t, openStore(t, directory, storage.Options{}), 6)
	}
}

func TestDamagedOldRecordLosesOnlyItsHeight(t *testing.T) {
	t.Parallel()
	original, peer, logName := createLockedHistory(t, 9)
	content := original.ReadFile(logName)
	for offset := range bytes.Index(content, makeField("lock", 9)) {
		isInsideBlock := bytes.Count(content[max(offset-16, 0):offset+16], []byte("block")) >= 3
		if isInsideBlock && offset%97 != 0 {
			continue
		}
		directory := original.Clone()
		directory.FlipBit(logName, offset)
		store := openStore(t, directory, storage.Options{})
		requireLock(t, store, 10)
		if firstHeight, lastHeight, found := store.FindGap(); found && firstHeight != lastHeight {
			t.Fatalf("offset %d: heights %d to %d are lost, expected at most one", offset, firstHeight, lastHeight)
		}
		fillGaps(t, store, peer)
		directory.Crash()
		store = openStore(t, directory, storage.Options{})
		requireLock(t, store, 10)
		requireHeights(t, store, 1, 9)
	}
}

func TestInterruptedRepairLosesNothingMore(t *testing.T) {
	original, _, logName := createLockedHistory(t, 9)
	for _, height := range []uint64{1, 4, 7} {
		original.FlipBit(logName, bytes.Index(original.ReadFile(logName), makeField("events", height)))
	}
	for _, isLockDamaged := range []bool{false, true} {
		for operationCount, err := 0, memfs.ErrInjected; err != nil; operationCount++ {
			directory := original.Clone()
			if isLockDamaged {
				directory.FlipBit(logName, bytes.Index(original.ReadFile(logName), makeField("lock", 10)))
			}
			directory.FailAfter(operationCount)
			_, err = storage.Open(directory, storage.Options{})
			directory.Crash()
			store := openStore(t, directory, storage.Options{})
			if !isLockDamaged {
				requireLock(t, store, 10)
			} else if store.State() != nil {
				t.Fatalf("after %d operations: state is %q, expected none", operationCount, store.State())
			}
			for _, height := range []uint64{2, 5, 8} {
				requireHeights(t, store, height, height+1)
			}
		}
	}
}

func TestRestartAfterFailedSyncMakesTheLogDurable(t *testing.T) {
	directory, options := memfs.New(1), storage.Options{BufferedIO: true}
	store := createStore(t, directory, options)
	commitThrough(t, store, 1)
	directory.FailAfter(1) // The write succeeds and the sync fails.
	requireError(t, commitHeight(store, 2), memfs.ErrInjected)
	directory.Kill()
	requireLock(t, openStore(t, directory, options), 2)
	directory.Crash()
	requireLock(t, openStore(t, directory, options), 2)
}

// openInterceptor calls beforeOpen before each Open.
type openInterceptor struct {
	storage.FS
	beforeOpen func()
}

func (i openInterceptor) Open(name string, mode storage.OpenMode) (storage.File, error) {
	i.beforeOpen()
	return i.FS.Open(name, mode)
}

func TestBackupOverlapsPruning(t *testing.T) {
	for openIndex, hasPruned := 0, true; hasPruned; openIndex++ {
		source := memfs.New(1)
		store := createStore(t, source, smallRetention)
		commitThrough(t, store, 40)
		requireNoError(t, writeSnapshot(store, 20))
		openCount := 0
		summary, err := storage.Backup(openInterceptor{source, func() {
			if openCount == openIndex {
				commitThrough(t, store, 80)
				requireNoError(t, writeSnapshot(store, 80))
				runTasks(store)
			}
			openCount++
		}}, memfs.New(2), ignoreProgress)
		if err != nil || summary.Height < 40 || summary.FirstHeight > summary.SnapshotHeight {
			t.Fatalf("pruning before open %d: summary is %+v and error %v, expected a complete backup", openIndex, summary, err)
		}
		firstHeight, _ := store.FirstHeight()
		hasPruned = firstHeight > 40
		if !hasPruned && openIndex < openCount {
			t.Fatalf("the first height is %d, expected the copied heights to be pruned", firstHeight)
		}
	}
}
