package bucket

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestHistoryMovesAndOutlastsTheDisk(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewStorage(t))
	r.growThrough(3000)
	r.requireWholeHistory()
	r.wipe()
	if firstHeight, _ := r.store.FirstHeight(); r.store.CanFillGap() || firstHeight == 1 {
		t.Fatal("the replica copies or claims history before it has read its root")
	}
	if count := r.copyFromPeers(false); count == 0 || count > 300 {
		t.Fatalf("the wiped replica copied %d blocks, expected only those that it had not uploaded", count)
	}
	r.growThrough(3600)
	r.requireWholeHistory()
}

func TestLookupsAndStartDoNotGrowWithTheHistory(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	const maxRunCount = 14
	for _, lastHeight := range []uint64{2000, 20_000} {
		r.growThrough(lastHeight)
		r.restart()
		names, err := r.disk.List()
		requireNoError(t, err)
		stored := r.root.Load()
		if r.countReads() > 0 || len(names) > 40 || len(stored.Runs) > maxRunCount || len(stored.Garbage)+len(stored.Jobs) > 0 {
			t.Fatalf("at height %d, a start has %d requests, %d files and the root %s", lastHeight, r.countReads(), len(names), stored.encoded)
		}
		requireNoError(t, r.checkHeight(500))
		if count, limit := r.countReads(), uint64(3+2*len(stored.Runs)); count > limit {
			t.Errorf("at height %d, a lookup has %d requests, limit is %d", lastHeight, count, limit)
		}
		var shardCount int
		for _, source := range stored.Runs {
			shardCount += int(source.countShards())
		}
		if roots, tables := r.objects.ListObjects("/roots/"), slices.DeleteFunc(r.objects.ListObjects("/index/"), isPart); len(roots) != 2 || len(tables) != shardCount {
			t.Errorf("there are %d roots and %d shards, expected 2 and %d", len(roots), len(tables), shardCount)
		}
	}
	if len(r.objects.ListObjects("_1.postings")) == 0 {
		t.Error("no shard has a second part")
	}
	r.requireWholeHistory()
}

func isPart(name string) bool { return strings.HasSuffix(name, ".postings") }

// The heights cross two directories of files.
func TestBlocksAreFoundByTime(t *testing.T) {
	t.Parallel()
	const firstHeight, lastHeight = groupHeights - 2000, groupHeights + 2000
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.installSnapshot(firstHeight)
	r.growThrough(lastHeight)
	for height := uint64(firstHeight); height <= lastHeight; height += 37 {
		for _, offset := range []uint64{0, 1} {
			r.caches.files.Purge()
			found, err := archive.FindHeightBefore(r.store, receipt.Timestamp(height*blockInterval+offset), lastHeight)
			if err != nil || found != height-1+offset {
				t.Fatalf("the block before the time of %d plus %d is %d, with error %v", height, offset, found, err)
			}
		}
		olderHeight, laterHeight, err := r.store.BoundHeightByTime(int64(height * blockInterval))
		if span := min(laterHeight, lastHeight) - max(olderHeight, firstHeight); err != nil || span > 300 {
			t.Fatalf("the time of block %d is bounded by %d and %d, with error %v", height, olderHeight, laterHeight, err)
		}
	}
}

func TestExistingArchiveMovesAcrossRestarts(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.usesBucket = false
	r.restart()
	r.commitThrough(6000)
	r.usesBucket = true
	resumedCount := 0
	for isBusy := true; isBusy; {
		r.restart()
		uploadPause, err := r.advanceUploads()
		requireNoError(t, err)
		indexPause, err := r.advanceIndex()
		requireNoError(t, err)
		isBusy, resumedCount = uploadPause == 0 || indexPause == 0, resumedCount+len(r.root.Load().Jobs)
		requireNoError(t, r.checkHeight(1))
	}
	if resumedCount == 0 {
		t.Error("no restart interrupted a job")
	}
	r.requireWholeHistory()
}

func TestNothingIsEvictedDuringAnOutage(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(1500)
	directory := strings.TrimPrefix(r.objects.URL, "file://")
	requireNoError(t, os.Rename(directory, directory+".away"))
	r.restart()
	r.commitThrough(3000)
	if _, err := r.advanceUploads(); err == nil || r.runSteps() == nil || r.countFailures() == 0 {
		t.Fatal("the outage had no effect")
	}
	if status := r.GetStatus(); status.Err == nil || status.BacklogBytes < retentionBytes || status.DamagedBlocks > 0 || !r.store.HasLocalBlock(1500) {
		t.Fatalf("status is %+v during the outage", status)
	}
	if _, _, hasGap := r.store.FindGap(); hasGap {
		t.Fatal("an outage causes a copy from peers")
	}
	requireNoError(t, os.Rename(directory+".away", directory))
	requireNoError(t, r.runSteps())
	r.requireWholeHistory()
}

func copyDisk(t *testing.T, source storage.FS) storage.FS {
	copied := memfs.New(1)
	names, err := source.List()
	requireNoError(t, err)
	for _, name := range names {
		input, err := source.Open(name, 0)
		requireNoError(t, err)
		output, err := copied.Open(name, storage.ModeWrite)
		requireNoError(t, err)
		size, _ := input.Size()
		content := make([]byte, size)
		_, _ = input.ReadAt(content, 0)
		_, err = output.WriteAt(content, 0)
		requireNoError(t, err)
	}
	return copied
}

func TestOldDirectoryChangesNoNewerObject(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(1000)
	r.commitThrough(1500)
	r.restart()
	oldDisk := copyDisk(t, r.disk)
	r.growThrough(3000)
	r.close()
	r.disk = oldDisk
	r.open()
	_, uploadErr := r.advanceUploads()
	if uploadErr == nil || r.runSteps() == nil || r.config.Objects.Counters.Writes.Load()+r.config.Objects.Counters.Deletes.Load() > 0 {
		t.Fatal("a replica that is behind its bucket writes to it")
	}
	r.installSnapshot(3001)
	if count := r.copyFromPeers(true); count > 300 {
		t.Fatalf("the replica copied %d blocks that its bucket has", count)
	}
	r.growThrough(3600)
	r.requireWholeHistory()
}

// The last segments of the old directory cannot be compacted, because only the bucket has the rest of their window.
func TestOldLogSegmentsLeaveTheDiskOnceTheBucketHasThem(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(1000)
	r.restart()
	oldDisk := copyDisk(t, r.disk)
	r.growThrough(2000)
	r.close()
	r.disk = oldDisk
	r.open()
	r.installSnapshot(2001)
	r.copyFromPeers(true)
	r.growThrough(4000)
	if firstRun := r.store.ListLocalRuns()[0]; r.store.HasLocalBlock(1000) || firstRun.EndHeight <= 2001 {
		t.Fatalf("block 1000 or the run %+v is still on the disk", firstRun)
	}
	r.requireWholeHistory()
}

func TestForkedCopyDoesNotUseTheBucket(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(1000)
	r.restart()
	fork := &testReplica{t: t, objects: r.objects, disk: copyDisk(t, r.disk), owner: r.owner, usesBucket: true, chain: 1}
	fork.open()
	defer fork.close()
	r.growThrough(2000)
	fork.commitThrough(3000)
	_, err := fork.advanceUploads()
	requireError(t, err, errForked)
	if fork.config.Objects.Counters.Writes.Load() > 0 || !fork.store.HasLocalBlock(1001) {
		t.Fatal("the fork has written objects or evicted its own blocks")
	}
	r.restart()
	r.requireWholeHistory()
}

func TestBackupAndRestoreSkipWhatTheBucketHas(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.usesBucket = false
	r.restart()
	r.commitThrough(2000)
	fullBackup, backup, reportBytes := memfs.New(1), memfs.New(1), func(int) {}
	_, err := storage.Backup(r.disk, fullBackup, reportBytes)
	requireNoError(t, err)
	r.usesBucket = true
	r.restart()
	countFiles := func(directory storage.FS, suffix string) int {
		names, err := directory.List()
		requireNoError(t, err)
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }))
	}
	fullCount := countFiles(fullBackup, ".archive")
	for _, lastHeight := range []uint64{2200, 2400, 4000} {
		r.growThrough(lastHeight)
		for _, target := range []storage.FS{backup, fullBackup} {
			_, err := storage.Backup(r.disk, target, reportBytes)
			requireNoError(t, err)
		}
		if countFiles(backup, ".archive") > 0 || countFiles(backup, ".log") > countFiles(r.disk, ".log") || countFiles(fullBackup, ".archive") != fullCount {
			t.Fatalf("at height %d, a backup has copied uploaded files, kept old segments, or lost its own files", lastHeight)
		}
	}
	for _, source := range []storage.FS{backup, fullBackup} {
		stored, err := ReadStoredHeights(t.Context(), r.config)
		requireNoError(t, err)
		r.close()
		r.disk = memfs.New(1)
		_, err = storage.Restore(source, r.disk, "", reportBytes, stored...)
		requireNoError(t, err)
		r.open()
		if countFiles(r.disk, ".archive") > 0 || r.copyFromPeers(true) > 0 {
			t.Fatal("a restore has copied history")
		}
		r.requireWholeHistory()
	}
}

func TestSnapshotOfAnOldBackupContinuesWithTheBlocksOfTheBucket(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(500)
	backup, reportBytes := memfs.New(1), func(int) {}
	_, err := storage.Backup(r.disk, backup, reportBytes)
	requireNoError(t, err)
	r.growThrough(2000)
	r.close()
	names, err := r.disk.List()
	requireNoError(t, err)
	snapshot, err := r.disk.Open(names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".snapshot") })], storage.ModeWrite)
	requireNoError(t, err)
	requireNoError(t, errors.Join(snapshot.Truncate(10), snapshot.Close()))
	summary, err := storage.RestoreSnapshot(backup, r.disk, "", reportBytes)
	if err != nil || summary.SnapshotHeight != 500 {
		t.Fatalf("the restore has the result %+v and error %v, expected the snapshot at height 500", summary, err)
	}
}
