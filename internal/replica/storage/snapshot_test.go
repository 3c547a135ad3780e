package storage_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

func TestOpenSnapshotOutlivesItsReplacement(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, directory storage.FS) {
		store := createStore(t, directory, smallSegments)
		commitThrough(t, store, 9)
		requireNoError(t, writeSnapshot(store, 4))
		reader, err := store.OpenSnapshot(4)
		requireNoError(t, err)
		requireNoError(t, writeSnapshot(store, 9))
		requireNoError(t, writeSnapshot(store, 6))
		if names := listFiles(t, directory, ".snapshot"); len(names) != 1 {
			t.Fatalf("snapshot files are %v, expected only the latest", names)
		}
		requireNoError(t, verifyChunks(reader, 4))
		requireNoError(t, verifySnapshot(store, 9))
		requireNoError(t, reader.Close())
		requireNoError(t, store.Close())
	})
}

func TestDamagedSnapshotIsReported(t *testing.T) {
	t.Parallel()
	original, store := createHistory(t, 1)
	requireNoError(t, writeSnapshot(store, 1))
	name := listFiles(t, original, ".snapshot")[0]
	for offset, value := range original.ReadFile(name) {
		if value != 0 {
			directory := original.Clone()
			directory.FlipBit(name, offset)
			requireError(t, verifySnapshot(openStore(t, directory, smallSegments), 1), storage.ErrCorrupt)
		}
	}
}

func TestResumeSnapshotKeepsOnlyMatchingChunks(t *testing.T) {
	_, peer := createHistory(t, 5)
	requireNoError(t, writeSnapshot(peer, 5))
	reader, err := peer.OpenSnapshot(5)
	requireNoError(t, err)
	directory := memfs.New(1)
	writer, err := openStore(t, directory, smallSegments).ResumeSnapshot(reader.Snapshot())
	requireNoError(t, err)
	requireNoError(t, writer.AppendChunk(makeChunks(5)[0]))
	requireNoError(t, writer.AppendChunk(makeChunks(4)[1]))
	directory.Kill()

	caughtUp := directory.Clone()
	other := openStore(t, caughtUp, smallSegments)
	commitThrough(t, other, 6)
	requireNoError(t, writeSnapshot(other, 6))
	if names := listFiles(t, caughtUp, ".download"); len(names) > 0 {
		t.Fatalf("%v remains after the replica took its own snapshot", names)
	}

	store := openStore(t, directory, smallSegments)
	writer, err = store.ResumeSnapshot(reader.Snapshot())
	requireNoError(t, err)
	if writer.ChunkCount() != 1 {
		t.Fatalf("resumed after %d chunks, expected 1", writer.ChunkCount())
	}
	requireNoError(t, finishSnapshot(writer, 5))
	requireNoError(t, verifySnapshot(store, 5))
}

func TestSkipLeavesGapAndKeepsState(t *testing.T) {
	_, peer := createHistory(t, 30)
	directory, store := createHistory(t, 3)
	entry, err := peer.ReadEntry(25)
	requireNoError(t, err)
	requireNoError(t, store.SkipToEntry(entry))
	directory.Crash()
	store = openStore(t, directory, smallSegments)
	if height, time := store.FirstHeight(); height != 25 || time != 250 || !bytes.Equal(store.State(), makeField("state", 3)) {
		t.Fatalf("first height is %d at time %d with state %q", height, time, store.State())
	}
	requireError(t, verifyHeight(store, 24), storage.ErrPruned)
	requireError(t, store.FillGap([]storagetypes.Entry{entry}), storage.ErrSequence)
	commitThrough(t, store, 30)
	fillGaps(t, store, peer)
	requireHeights(t, store, 1, 30)
}

func TestPruningRespectsEveryLimit(t *testing.T) {
	store := createStore(t, memfs.New(1), smallRetention)
	requireFirstHeight := func(minimum, maximum uint64) {
		t.Helper()
		runTasks(store)
		height, _ := store.FirstHeight()
		if _, _, hasGap := store.FindGap(); hasGap || height < minimum || height > maximum {
			t.Fatalf("first height is %d (gap to fill: %t), expected %d to %d", height, hasGap, minimum, maximum)
		}
		requireHeights(t, store, height, 200)
		requireError(t, verifyHeight(store, height-1), storage.ErrPruned)
	}
	commitThrough(t, store, 200)
	requireFirstHeight(1, 1)
	store.SetPruneLimit(30, math.MaxInt64)
	requireNoError(t, writeSnapshot(store, 60))
	requireFirstHeight(20, 30)
	store.SetPruneLimit(math.MaxUint64, 450)
	requireFirstHeight(35, 45)
	store.SetPruneLimit(math.MaxUint64, math.MaxInt64)
	requireFirstHeight(50, 60)
	store.SetLeasedHeight(60)
	requireNoError(t, writeSnapshot(store, 200))
	requireFirstHeight(50, 60)
	store.SetLeasedHeight(math.MaxUint64)
	requireFirstHeight(100, 200)
	if size := store.ArchiveBytes(); size > smallRetention.RetentionBytes {
		t.Fatalf("archive has %d bytes, expected at most the retention size of %d", size, smallRetention.RetentionBytes)
	}
}
