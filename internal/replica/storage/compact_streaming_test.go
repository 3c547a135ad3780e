package storage_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

// These tests compact while blocks are committed, as a running replica does: each file
// has several batches, and waits for a snapshot under its temporary name.

const (
	streamingHeight         = 280
	streamingSnapshotBlocks = 90
)

var streamingCompaction = storage.Options{SegmentBytes: 64 << 10, CompactionBlocks: 80, RecentBytes: 1 << 20}

// commitWithSnapshots returns the last height that was synced.
func commitWithSnapshots(store *storage.Store, lastHeight uint64) (syncedHeight uint64, err error) {
	for height := store.CommittedHeight() + 1; height <= lastHeight; height++ {
		err = commitHeight(store, height)
		if err == nil && height%streamingSnapshotBlocks == 0 {
			err = errors.Join(store.Sync(), writeSnapshot(store, height))
		}
		if err != nil {
			return height - 1, err
		}
	}
	return lastHeight, store.Sync()
}

func requireCommitsWithSnapshots(t *testing.T, store *storage.Store, lastHeight uint64) {
	t.Helper()
	_, err := commitWithSnapshots(store, lastHeight)
	requireNoError(t, err)
}

func requireStreamedHistory(t *testing.T, store *storage.Store) {
	t.Helper()
	runTasks(store)
	requireHeights(t, store, 1, streamingHeight)
	for height := uint64(1); height <= 160; height++ {
		if !store.IsCompact(height) {
			t.Fatalf("height %d is in the log, expected an archive file", height)
		}
	}
}

type logReadCounter struct {
	storage.FS
	openCount int
}

func (c *logReadCounter) Open(name string, mode storage.OpenMode) (storage.File, error) {
	if strings.HasSuffix(name, ".log") && mode&storage.ModeWrite == 0 {
		c.openCount++
	}
	return c.FS.Open(name, mode)
}

func TestCompactionReadsTheLogOnlyBeyondRecentBytes(t *testing.T) {
	for recentBytes, expectsReads := range map[int64]bool{0: true, 100 << 10: true, 1 << 20: false} {
		directory, options := &logReadCounter{FS: memfs.New(1)}, streamingCompaction
		options.RecentBytes = recentBytes
		store := createStore(t, directory, options)
		directory.openCount = 0
		for height := uint64(1); height <= streamingHeight; height++ {
			store.AppendBlock(height, makeBlock(height), nil)
			store.AppendCommit(height, int64(height)*10, makeField("header", height), makeField("events", height), []uint64{height})
			requireNoError(t, errors.Join(store.Sync(), writeSnapshot(store, height)))
			runTasks(store)
		}
		readCount := directory.openCount
		requireStreamedHistory(t, store)
		if expectsReads != (readCount > 0) {
			t.Errorf("RecentBytes %d: the log was read %d times, expected reads: %t", recentBytes, readCount, expectsReads)
		}
	}
}

// failEachStep repeats the history with injectFault at each step, until one passes.
func failEachStep(t *testing.T, expected error, injectFault func(archive *memfs.FS, step int)) {
	t.Parallel()
	for step := 0; ; step++ {
		volumes := testVolumes{memfs.New(uint64(step)), memfs.New(uint64(step))}
		store := createStore(t, volumes.join(), streamingCompaction)
		injectFault(volumes.archive, step/2)
		syncedHeight, err := commitWithSnapshots(store, streamingHeight)
		if err == nil && step >= 40 {
			return
		}
		requireError(t, err, expected)
		volumes.stopProcess([]func(*memfs.FS){(*memfs.FS).Crash, (*memfs.FS).Kill}[step%2])
		volumes.archive.SetSpaceLimit(-1)
		store = openStore(t, volumes.join(), streamingCompaction)
		temporaryNames := listFiles(t, volumes.archive, ".tmp")
		if store.HighestHeight() < syncedHeight || len(temporaryNames) > 0 {
			t.Fatalf("step %d: height is %d with the files %v, expected %d and no temporary file", step, store.HighestHeight(), temporaryNames, syncedHeight)
		}
		requireCommitsWithSnapshots(t, store, streamingHeight)
		requireStreamedHistory(t, store)
	}
}

func TestStreamingCompactionSurvivesACrashAtEachOperation(t *testing.T) {
	failEachStep(t, memfs.ErrInjected, (*memfs.FS).FailAfter)
}

func TestStreamingCompactionSurvivesAFullDisk(t *testing.T) {
	failEachStep(t, syscall.ENOSPC, func(archive *memfs.FS, step int) { archive.SetSpaceLimit(int64(step) * 25_000) })
}

func TestDamageDuringAStreamingCompactionIsRepaired(t *testing.T) {
	t.Parallel()
	_, peer := createHistory(t, streamingHeight)
	for damageHeight := uint64(70); damageHeight < 180; damageHeight += 15 {
		for _, suffix := range []string{".log", ".index", ".tmp"} {
			directory := memfs.New(damageHeight)
			store := createStore(t, directory, streamingCompaction)
			requireCommitsWithSnapshots(t, store, damageHeight)
			name := listFiles(t, directory, suffix)[0]
			directory.FlipBit(name, len(directory.ReadFile(name))/2)
			failedCount := 0
			for _, lastHeight := range []uint64{damageHeight, streamingHeight} {
				requireCommitsWithSnapshots(t, store, lastHeight)
				failedCount += countUnreadableHeights(t, store, lastHeight)
				runTasks(store)
				fillGaps(t, store, peer)
			}
			if failedCount == 0 {
				t.Errorf("no read reported the damage to %s at height %d", name, damageHeight)
			}
			directory.Crash()
			requireStreamedHistory(t, openStore(t, directory, streamingCompaction))
		}
	}
}

func TestCompactionYieldsToACongestedDiskForABoundedTime(t *testing.T) {
	const blockInterval, expectedDelay = 100 * time.Millisecond, 30 * time.Second
	var store *storage.Store
	directory, options, startHeight := memfs.New(1), streamingCompaction, uint64(0)
	commitNext := func() {
		height := store.CommittedHeight() + 1
		if startHeight == 0 && len(listFiles(t, directory, ".archive.tmp")) > 0 {
			startHeight = height
		}
		store.AppendBlock(height, makeBlock(height), nil)
		store.AppendCommit(height, int64(height)*blockInterval.Microseconds(), nil, nil, nil)
	}
	options.IsDiskCongested = func() bool { return store.CommittedHeight() < 400 }
	options.Sleep = func(time.Duration) { commitNext() }
	store = createStore(t, directory, options)
	for options.IsDiskCongested() {
		commitNext()
		runTasks(store)
	}
	delay := time.Duration(startHeight) * blockInterval
	if delay < expectedDelay || delay > expectedDelay+time.Second {
		t.Errorf("the archive file started after %v, expected %v", delay, expectedDelay)
	}
}

func TestOnlyABusyLedgerDefersCompactionAndOnlyWithinItsLimits(t *testing.T) {
	const blockBytes, blockCount, limitBytes = 4 << 10, 600, 1 << 20
	for name, test := range map[string]struct {
		blockInterval                   time.Duration
		deferrableBytes, retentionBytes int64
		isDeferred                      bool
	}{
		"busy":           {time.Millisecond, limitBytes, 0, true},
		"retention size": {10 * time.Microsecond, 100 * limitBytes, 2 * limitBytes, true},
		"idle CPUs":      {10 * time.Microsecond, 0, 0, false},
		"quiet":          {time.Second, limitBytes, 0, false},
	} {
		var store *storage.Store
		directory, options, startBytes := memfs.New(1), streamingCompaction, int64(0)
		commitNext := func() {
			height := store.CommittedHeight() + 1
			if startBytes == 0 && len(listFiles(t, directory, ".archive.tmp")) > 0 {
				startBytes = store.ArchiveBytes()
			}
			if height <= blockCount {
				store.AppendBlock(height, makeCompressibleBytes(height, blockBytes), nil)
				store.AppendCommit(height, int64(height)*test.blockInterval.Microseconds(), nil, nil, nil)
			}
		}
		options.RetentionBytes, options.Sleep = test.retentionBytes, func(time.Duration) { commitNext() }
		options.GetDeferrableBytes = func() int64 { return test.deferrableBytes * int64(min(blockCount-store.CommittedHeight(), 1)) }
		store = createStore(t, directory, options)
		for store.CommittedHeight() < blockCount {
			commitNext()
			runTasks(store)
		}
		if startBytes == 0 || startBytes > limitBytes*9/8 || (startBytes >= limitBytes) != test.isDeferred {
			t.Errorf("%s: the archive file started at %d bytes of log, expected a deferral to %d: %t", name, startBytes, limitBytes, test.isDeferred)
		}
	}
}

func TestDeferralEndsWhenTheLedgerStopsCommitting(t *testing.T) {
	directory, options, pauseCount := memfs.New(1), streamingCompaction, 0
	options.GetDeferrableBytes = func() int64 { return 1 << 30 }
	options.Sleep = func(time.Duration) {
		pauseCount++
		if pauseCount > 1000 {
			t.Fatalf("the compaction has paused %d times without a new block", pauseCount)
		}
	}
	store := createStore(t, directory, options)
	for height := uint64(1); height <= 200; height++ {
		store.AppendBlock(height, makeCompressibleBytes(height, 4<<10), nil)
		store.AppendCommit(height, int64(height), nil, nil, nil)
	}
	runTasks(store)
	if len(listFiles(t, directory, ".archive.tmp")) == 0 {
		t.Error("no archive file has started, expected one")
	}
}

func TestLongDeferralKeepsOnlyTheLatestWindowInMemory(t *testing.T) {
	const blockBytes, blockCount = 4 << 10, 200
	var store *storage.Store
	directory, options, readCounts := &logReadCounter{FS: memfs.New(1)}, streamingCompaction, map[uint64]int{}
	options.SegmentBytes, options.RecentBytes = 16<<10, 500<<10
	options.GetDeferrableBytes = func() int64 { return 1 << 30 }
	options.Sleep = func(time.Duration) {
		for _, height := range []uint64{blockCount - 20, blockCount - 7} {
			if _, isCounted := readCounts[height]; !isCounted {
				directory.openCount = 0
				_, err := store.ReadEntry(height)
				requireNoError(t, err)
				readCounts[height] = directory.openCount
			}
		}
	}
	store = createStore(t, directory, options)
	for height := uint64(1); height <= blockCount; height++ {
		store.AppendBlock(height, makeCompressibleBytes(height, blockBytes), nil)
		store.AppendCommit(height, int64(height), nil, nil, nil)
	}
	runTasks(store)
	if readCounts[blockCount-20] == 0 || readCounts[blockCount-7] != 0 {
		t.Errorf("the reads of the log by height are %v, expected some only below height 193", readCounts)
	}
}
