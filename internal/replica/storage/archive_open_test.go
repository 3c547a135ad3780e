package storage_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// The files are empty, because Open reads only their names.
func BenchmarkOpenWithManyArchiveFiles(b *testing.B) {
	const fileCount, fileBlocks, startTime = 100_000, 1000, 1_800_000_000_000_000
	path := b.TempDir()
	directory := storage.JoinVolumes(storage.NewDirectoryFS(b.TempDir()), storage.NewDirectoryFS(path))
	requireNoError(b, storage.Create(directory, storage.Options{}, []byte("state")))
	store, err := storage.Open(directory, storage.Options{})
	requireNoError(b, err)
	requireNoError(b, errors.Join(store.SkipToEntry(storagetypes.Entry{Height: fileCount*fileBlocks + 1}), store.Close()))
	for index := range fileCount {
		name := fmt.Sprintf("%020d_%d_%d_%d_%d_%016x.archive", index*fileBlocks+1, fileBlocks, startTime+index, startTime+index, 150<<20, index)
		requireNoError(b, os.WriteFile(filepath.Join(path, name), nil, 0o600))
	}
	b.ReportAllocs()
	for b.Loop() {
		store, err := storage.Open(directory, storage.Options{})
		requireNoError(b, err)
		if !store.IsCompact(fileCount * fileBlocks) {
			b.Fatalf("height %d is not archived", fileCount*fileBlocks)
		}
		requireNoError(b, store.Close())
	}
}
