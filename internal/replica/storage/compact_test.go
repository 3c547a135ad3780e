package storage_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// compactableHeight ends a history whose first 64 blocks can be compacted.
const compactableHeight = 70

var eagerCompaction = storage.Options{SegmentBytes: 16 << 10, CompactionBlocks: 1, Identity: smallSegments.Identity}

type testVolumes struct{ data, archive *memfs.FS }

func (v testVolumes) join() storage.FS { return storage.JoinVolumes(v.data, v.archive) }

func (v testVolumes) clone() testVolumes { return testVolumes{v.data.Clone(), v.archive.Clone()} }

func (v testVolumes) stopProcess(stop func(*memfs.FS)) {
	stop(v.data)
	stop(v.archive)
}

// createCompactableHistory returns closed volumes whose next task is a compaction.
func createCompactableHistory(t *testing.T) testVolumes {
	directory, store := createHistory(t, compactableHeight)
	requireNoError(t, errors.Join(writeSnapshot(store, compactableHeight), store.Close()))
	return testVolumes{directory, memfs.New(1)}
}

func createCompactedHistory(t *testing.T) (testVolumes, *storage.Store) {
	volumes := createCompactableHistory(t)
	store := openStore(t, volumes.join(), eagerCompaction)
	runTasks(store)
	requireCompacted(t, volumes, store)
	return volumes, store
}

func requireCompacted(t *testing.T, volumes testVolumes, store *storage.Store) {
	t.Helper()
	requireNoError(t, store.Err())
	requireHeights(t, store, 1, compactableHeight)
	_, _, err := store.ReadBlock(1)
	requireError(t, err, storage.ErrPruned)
	logNames, archiveNames := listFiles(t, volumes.data, ".log"), listFiles(t, volumes.archive, "")
	// The next file may have started with the first segment.
	archiveNames = slices.DeleteFunc(archiveNames, func(name string) bool {
		return strings.HasPrefix(name, strings.TrimSuffix(logNames[0], ".log")) && strings.HasSuffix(name, ".tmp")
	})
	if len(logNames) > 3 || len(archiveNames) != 1 {
		t.Fatalf("the files are %v and %v, expected at most 3 segments and 1 archive file", logNames, archiveNames)
	}
}

func TestCompactionSurvivesACrashAtEachOperation(t *testing.T) {
	t.Parallel()
	original := createCompactableHistory(t)
	for _, selectVolume := range []func(testVolumes) *memfs.FS{
		func(v testVolumes) *memfs.FS { return v.data }, func(v testVolumes) *memfs.FS { return v.archive },
	} {
		operationCount := 0
		for ; ; operationCount++ {
			volumes := original.clone()
			store := openStore(t, volumes.join(), eagerCompaction)
			selectVolume(volumes).FailAfter(operationCount / 8)
			runTasks(store)
			if store.Err() == nil {
				break
			}
			requireError(t, store.Err(), memfs.ErrInjected)
			volumes.stopProcess([]func(*memfs.FS){(*memfs.FS).Crash, (*memfs.FS).Kill}[operationCount%2])
			// This start removes what the compaction left, and then loses power too.
			requireHeights(t, openStore(t, volumes.join(), eagerCompaction), 1, compactableHeight)
			volumes.stopProcess((*memfs.FS).Crash)
			store = openStore(t, volumes.join(), eagerCompaction)
			runTasks(store)
			requireCompacted(t, volumes, store)
		}
		if operationCount/8 < 8 {
			t.Errorf("the compaction has %d operations on a volume, expected at least 8", operationCount/8)
		}
	}
}

func TestCompactionSurvivesAFullDisk(t *testing.T) {
	t.Parallel()
	original := createCompactableHistory(t)
	compacted, _ := createCompactedHistory(t)
	for limitBytes := int64(0); limitBytes < compacted.archive.UsedBytes(); limitBytes += 397 {
		volumes := original.clone()
		store := openStore(t, volumes.join(), eagerCompaction)
		volumes.archive.SetSpaceLimit(limitBytes)
		runTasks(store)
		requireError(t, store.Err(), syscall.ENOSPC)
		volumes.stopProcess((*memfs.FS).Kill)
		volumes.archive.SetSpaceLimit(-1)
		store = openStore(t, volumes.join(), eagerCompaction)
		runTasks(store)
		requireCompacted(t, volumes, store)
	}
}

func TestCompactionRepairsADamagedLogFirst(t *testing.T) {
	t.Parallel()
	original := createCompactableHistory(t)
	_, peer := createCompactedHistory(t)
	names := listFiles(t, original.data, ".log")
	for _, name := range names[:len(names)-3] {
		volumes := original.clone()
		store := openStore(t, volumes.join(), eagerCompaction)
		volumes.data.FlipBit(name, 3000)
		runTasks(store)
		runTasks(store)
		firstHeight, _ := store.FirstHeight()
		if firstHeight == 1 && len(listFiles(t, volumes.archive, ".archive")) == 0 {
			t.Fatalf("damage in %s was neither repaired nor reported as a gap", name)
		}
		fillGaps(t, store, peer)
		volumes.stopProcess((*memfs.FS).Crash)
		requireHeights(t, openStore(t, volumes.join(), eagerCompaction), 1, compactableHeight)
	}
}

// requireNoWrongResult accepts a reported loss of any height.
func requireNoWrongResult(t *testing.T, store *storage.Store) (lostCount int) {
	t.Helper()
	return countUnreadableHeights(t, store, compactableHeight)
}

// countUnreadableHeights fails the test if a read returns a wrong result.
func countUnreadableHeights(t *testing.T, store *storage.Store, lastHeight uint64) (lostCount int) {
	t.Helper()
	for height := uint64(1); height <= lastHeight; height++ {
		err := verifyHeight(store, height)
		if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrPruned) {
			lostCount++
		} else {
			requireNoError(t, err)
		}
	}
	return lostCount
}

func TestDamagedArchiveFileLosesOneFrameAndIsRefilled(t *testing.T) {
	t.Parallel()
	original, peer := createCompactedHistory(t)
	name := listFiles(t, original.archive, ".archive")[0]
	content := original.archive.ReadFile(name)
	for offset := len(content) - 1; offset >= 0; offset -= 1 + min(offset, len(content)-offset, 400)/3 {
		volumes := original.clone()
		volumes.archive.FlipBit(name, offset)
		damagedContent := string(volumes.archive.ReadFile(name))
		store := openStore(t, volumes.join(), eagerCompaction)
		if offset%2 == 0 {
			requireNoWrongResult(t, store) // Otherwise the scrub finds the damage.
		}
		runTasks(store)
		lostCount := requireNoWrongResult(t, store)
		if lostCount > 12 || string(volumes.archive.ReadFile(name)) == damagedContent {
			t.Fatalf("offset %d: %d heights are lost, expected a repaired file without at most one frame", offset, lostCount)
		}
		fillGaps(t, store, peer)
		volumes.stopProcess((*memfs.FS).Crash)
		requireHeights(t, openStore(t, volumes.join(), eagerCompaction), 1, compactableHeight)
	}
}

func TestArchiveRepairSurvivesACrashAtEachOperation(t *testing.T) {
	t.Parallel()
	original, peer := createCompactedHistory(t)
	original = original.clone()
	original.archive.FlipBit(listFiles(t, original.archive, ".archive")[0], int(original.archive.UsedBytes()/2))
	for operationCount, isFinished := 0, false; !isFinished; operationCount++ {
		volumes := original.clone()
		store := openStore(t, volumes.join(), eagerCompaction)
		expectedLostCount := requireNoWrongResult(t, store)
		volumes.archive.FailAfter(operationCount / 4)
		runTasks(store)
		isFinished = store.Err() == nil
		volumes.stopProcess((*memfs.FS).Crash)
		store = openStore(t, volumes.join(), eagerCompaction)
		lostCount := requireNoWrongResult(t, store)
		if lostCount != expectedLostCount || lostCount == 0 {
			t.Fatalf("after %d operations, %d heights are lost, expected %d", operationCount/4, lostCount, expectedLostCount)
		}
		runTasks(store)
		fillGaps(t, store, peer)
		requireHeights(t, store, 1, compactableHeight)
	}
}

func TestCompactionKeepsWhatAReplayOrAPeerNeeds(t *testing.T) {
	const neededHeight = 30
	for name, protect := range map[string]func(*storage.Store){
		"lease":  func(store *storage.Store) { store.SetLeasedHeight(neededHeight) },
		"recent": func(store *storage.Store) { store.SetPruneLimit(math.MaxUint64, neededHeight*10) },
		"snapshot": func(store *storage.Store) {
			requireNoError(t, errors.Join(store.DiscardSnapshot(), writeSnapshot(store, neededHeight)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, createCompactableHistory(t).join(), eagerCompaction)
			protect(store)
			runTasks(store)
			_, _, err := store.ReadBlock(1)
			requireError(t, err, storage.ErrPruned)
			_, _, err = store.ReadBlock(neededHeight)
			requireNoError(t, err)
		})
	}
}

func TestReadsDuringACompactionSucceed(t *testing.T) {
	t.Parallel()
	original := createCompactableHistory(t)
	for range 20 {
		store := openStore(t, original.clone().join(), eagerCompaction)
		var group sync.WaitGroup
		group.Go(func() { runTasks(store) })
		for range 3 {
			requireHeights(t, store, 1, compactableHeight)
		}
		group.Wait()
	}
}

func TestArchiveVolumeOutlivesTheDataVolume(t *testing.T) {
	original, peer := createCompactedHistory(t)
	volumes := testVolumes{memfs.New(1), original.archive.Clone()}
	requireError(t, storage.Create(volumes.join(), eagerCompaction, makeField("state", 0)), storage.ErrExists)
	_, err := storage.Open(volumes.clone().join(), storage.Options{Identity: "another ledger"})
	requireError(t, err, storage.ErrIdentity)

	store := openStore(t, volumes.join(), eagerCompaction)
	entry, err := peer.ReadEntry(compactableHeight)
	requireNoError(t, errors.Join(err, store.SkipToEntry(entry)))
	runTasks(store)
	requireHeights(t, store, 1, 50)
	// A replay that is repaired from peers stores whole entries that the archive has.
	requireNoError(t, store.FillGap([]storagetypes.Entry{{Height: 1}}))
	fillGaps(t, store, peer)
	requireHeights(t, store, 1, compactableHeight)
}

func TestBackupDuringACompactionIsComplete(t *testing.T) {
	original := createCompactableHistory(t)
	for copyCount := range len(listCopiedFiles(t, original.data)) {
		t.Run(fmt.Sprint(copyCount), func(t *testing.T) {
			volumes, backup, restored := original.clone(), memfs.New(1), testVolumes{memfs.New(1), memfs.New(1)}
			store, remainingCount := openStore(t, volumes.join(), eagerCompaction), copyCount
			_, err := storage.Backup(volumes.join(), backup, func(int) {
				if remainingCount == 0 {
					runTasks(store)
				}
				remainingCount--
			})
			requireNoError(t, err)
			_, err = storage.Restore(backup, restored.join(), eagerCompaction.Identity, ignoreProgress)
			requireNoError(t, err)
			requireCompacted(t, restored, openStore(t, restored.join(), eagerCompaction))
		})
	}
}

func TestRetentionPrunesArchiveFiles(t *testing.T) {
	volumes, _ := createCompactedHistory(t)
	volumes = volumes.clone()
	store := openStore(t, volumes.join(), storage.Options{RetentionBytes: 1})
	runTasks(store)
	_, err := store.ReadEntry(1)
	requireError(t, err, storage.ErrPruned)
	if volumes.archive.UsedBytes() != 0 {
		t.Errorf("the archive has %d bytes, expected 0", volumes.archive.UsedBytes())
	}
}

func TestCompactionPausesForAPartOfItsBlocksTime(t *testing.T) {
	const blockInterval, blockCount = 50 * time.Millisecond, 130
	var pauses []time.Duration
	store := createStore(t, memfs.New(1), storage.Options{
		SegmentBytes: 1 << 20, Sleep: func(pause time.Duration) { pauses = append(pauses, pause) },
	})
	for height := uint64(1); height <= blockCount; height++ {
		store.AppendBlock(height, makeCompressibleBytes(height, 42<<10), nil)
		store.AppendCommit(height, int64(height)*blockInterval.Microseconds(), nil, nil, nil)
		runTasks(store)
	}
	var total time.Duration
	for _, pause := range pauses {
		total += pause
	}
	if len(pauses) < 20 || total < blockCount*blockInterval/2 || total > blockCount*blockInterval*9/10 {
		t.Errorf("the pauses are %v, expected at least 20 that take 50%% to 90%% of %v", pauses, blockCount*blockInterval)
	}
}

func TestLeadPercentStartsTheFirstCompactionEarly(t *testing.T) {
	for leadPercent, expectedCount := range map[int]int{0: 0, 50: 0, 80: 1} {
		volumes, options := createCompactableHistory(t), eagerCompaction
		options.CompactionBlocks, options.CompactionLeadPercent = 0, leadPercent
		runTasks(openStore(t, volumes.join(), options))
		names := listFiles(t, volumes.archive, ".archive")
		if len(names) != expectedCount {
			t.Errorf("CompactionLeadPercent %d: the archive files are %v, expected %d", leadPercent, names, expectedCount)
		}
	}
}
