package storage_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// modeRecorder collects the flags of every Open.
type modeRecorder struct {
	storage.FS
	modes storage.OpenMode
}

func (r *modeRecorder) Open(name string, mode storage.OpenMode) (storage.File, error) {
	r.modes |= mode
	return r.FS.Open(name, mode)
}

func TestBufferedAndDirectIOShareOneDirectory(t *testing.T) {
	directory, options := storage.NewDirectoryFS(t.TempDir()), smallSegments
	requireNoError(t, storage.Create(directory, options, makeField("state", 0)))
	for round := range uint64(3) {
		recorder := &modeRecorder{FS: directory}
		options.BufferedIO = round == 1
		store := openStore(t, recorder, options)
		if store.CommittedHeight() != 20*round || store.Damage() != "" {
			t.Fatalf("committed height is %d and damage %q, expected %d and none", store.CommittedHeight(), store.Damage(), 20*round)
		}
		commitThrough(t, store, 20*(round+1))
		_, err := store.ReadEntry(1)
		requireNoError(t, err)
		requireNoError(t, store.Close())
		if usedDirectIO := recorder.modes&storage.ModeDirect != 0; usedDirectIO == options.BufferedIO {
			t.Fatalf("ModeDirect used: %t, with BufferedIO=%t", usedDirectIO, options.BufferedIO)
		}
	}
}
