package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const sharedIndexKey = 1 << 40

var smallSegments = storage.Options{SegmentBytes: 16 << 10, Identity: "test ledger", ListIndexKeys: listIndexKeys}

func listIndexKeys(entry *storagetypes.Entry) []uint64 { return []uint64{entry.Height, sharedIndexKey} }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	requireError(t, err, nil)
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// makeBlock returns blocks from a few bytes to several pages long.
func makeBlock(height uint64) []byte {
	return makeCompressibleBytes(height, len(fmt.Sprintf("block %d;", height))*[]int{1, 30, 900, 5, 200}[height%5])
}

// makeCompressibleBytes returns a field that takes about storedBytes in the log. If the log compresses it, a third of it repeats.
func makeCompressibleBytes(seed uint64, storedBytes int) []byte {
	data := make([]byte, storedBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	if storedBytes < 1024 {
		return data
	}
	return append(make([]byte, storedBytes/2), data...)
}

func makeField(kind string, height uint64) []byte { return fmt.Appendf(nil, "%s %06d", kind, height) }

func createStore(t testing.TB, directory storage.FS, options storage.Options) *storage.Store {
	t.Helper()
	requireNoError(t, storage.Create(directory, options, makeField("state", 0)))
	return openStore(t, directory, options)
}

func openStore(t testing.TB, directory storage.FS, options storage.Options) *storage.Store {
	t.Helper()
	options.ListIndexKeys = listIndexKeys
	store, err := storage.Open(directory, options)
	requireNoError(t, err)
	return store
}

func runTasks(store *storage.Store) {
	task := store.NextTask()
	if task != nil {
		task()
	}
}

// commitHeight follows consensus: it syncs the block, but not its commit.
func commitHeight(store *storage.Store, height uint64) error {
	if height%4 == 0 {
		store.AppendBlock(height, makeBlock(height+3), []byte("replaced lock"))
	}
	store.AppendState(makeField("state", height))
	store.AppendBlock(height, makeBlock(height), makeField("lock", height))
	if err := store.Sync(); err != nil {
		return err
	}
	store.AppendCommit(height, int64(height)*10, makeField("header", height), makeField("events", height),
		[]uint64{height, sharedIndexKey, height})
	runTasks(store)
	return nil
}

func commitThrough(t testing.TB, store *storage.Store, lastHeight uint64) {
	t.Helper()
	for height := store.CommittedHeight() + 1; height <= lastHeight; height++ {
		requireNoError(t, commitHeight(store, height))
	}
	requireNoError(t, store.Sync())
}

func verifyHeight(store *storage.Store, height uint64) error {
	entry, err := store.ReadEntry(height)
	if err != nil {
		return err
	}
	if !bytes.Equal(entry.Block, makeBlock(height)) || entry.Time != int64(height)*10 ||
		!bytes.Equal(entry.CertifiedHeader, makeField("header", height)) || !bytes.Equal(entry.Events, makeField("events", height)) {
		return fmt.Errorf("height %d has unexpected contents: block %.20q, events %q", height, entry.Block, entry.Events)
	}
	heights, err := store.FindHeights(height)
	if err == nil && !slices.Equal(heights, []uint64{height}) {
		return fmt.Errorf("FindHeights(%d) returned %v", height, heights)
	}
	return err
}

func requireHeights(t testing.TB, store *storage.Store, firstHeight, lastHeight uint64) {
	t.Helper()
	for height := firstHeight; height <= lastHeight; height++ {
		requireNoError(t, verifyHeight(store, height))
	}
}

func listFiles(t testing.TB, directory storage.FS, suffix string) []string {
	t.Helper()
	names, err := directory.List()
	requireNoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func makeChunks(height uint64) [][]byte {
	data := make([]byte, 8000) // The last 500 bytes stay zero, so they compress.
	_, _ = rand.NewChaCha8([32]byte{byte(height)}).Read(data[:7500])
	return slices.Collect(slices.Chunk(data, 3001))
}

// listFileChunks returns the chunks of a snapshot's data files, by FileAccess. All snapshots name the same second file.
func listFileChunks(height uint64) [][][]byte {
	return [][][]byte{makeChunks(height + 1), makeChunks(0)}
}

func writeDataFiles(store *storage.Store, height uint64) (files []storagetypes.DataFile, err error) {
	for access, chunks := range listFileChunks(height) {
		file, err := storagetypes.WriteFile(store.CreateDataFile, storagetypes.FileAccess(access), func(output *storagetypes.ChunkWriter) (err error) {
			for index := 0; index < len(chunks) && err == nil; index++ {
				err = output.AppendChunk(chunks[index])
			}
			return err
		})
		if err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}

func writeSnapshot(store *storage.Store, height uint64) error {
	files, err := writeDataFiles(store, height)
	defer storagetypes.ReleaseFiles(files)
	if err != nil {
		return err
	}
	return writeSnapshotFile(store, height, files)
}

func writeSnapshotFile(store *storage.Store, height uint64, files []storagetypes.DataFile) error {
	entry, err := store.ReadEntry(height)
	if err != nil {
		return err
	}
	writer, err := store.CreateSnapshot(entry, nil)
	if err != nil {
		return err
	}
	return errors.Join(finishSnapshot(writer, height, files...), writer.Close())
}

func finishSnapshot(writer storagetypes.SnapshotWriter, height uint64, files ...storagetypes.DataFile) error {
	for _, chunk := range makeChunks(height)[writer.ChunkCount():] {
		if err := writer.AppendChunk(chunk); err != nil {
			return err
		}
	}
	var descriptions []storagetypes.FileDescription
	for _, file := range files {
		descriptions = append(descriptions, *file.Description())
	}
	return writer.Commit(descriptions)
}

func verifySnapshot(store *storage.Store, height uint64) error {
	reader, err := store.OpenSnapshot(height)
	if err != nil {
		return err
	}
	for access, description := range reader.Snapshot().Files {
		for index, expected := range listFileChunks(height)[access] {
			chunk, readErr := store.ReadFileChunk(description.ComputeHash(), index)
			if !bytes.Equal(chunk, expected) {
				err = fmt.Errorf("data file %d of snapshot %d has unexpected contents at chunk %d: %w", access, height, index, readErr)
			}
		}
	}
	return errors.Join(err, verifyChunks(reader, height), reader.Close())
}

func verifyChunks(reader storagetypes.SnapshotReader, height uint64) error {
	for index, expected := range makeChunks(height) {
		chunk, err := reader.ReadChunk(index)
		if err != nil {
			return err
		}
		if !bytes.Equal(chunk, expected) || !bytes.Equal(reader.Snapshot().Entry.Block, makeBlock(height)) {
			return fmt.Errorf("snapshot %d has unexpected contents at chunk %d", height, index)
		}
	}
	return nil
}

func fillGaps(t testing.TB, store, peer *storage.Store) {
	t.Helper()
	for firstHeight, lastHeight, found := store.FindGap(); found; firstHeight, lastHeight, found = store.FindGap() {
		var entries []storagetypes.Entry
		for height := max(firstHeight+4, lastHeight) - 4; height <= lastHeight; height++ {
			entry, err := peer.ReadEntry(height)
			requireNoError(t, err)
			entries = append(entries, entry)
		}
		requireNoError(t, store.FillGap(entries))
		runTasks(store)
	}
}
