package storage_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

// createUnmarkedTail returns a log whose last sync, from start to end, is proven by no marker and no position.
func createUnmarkedTail(t *testing.T) (directory *memfs.FS, name string, start, end int) {
	directory, store := createHistory(t, 1)
	name = listFiles(t, directory, ".log")[0]
	start = len(bytes.TrimRight(directory.ReadFile(name), "\x00")) + len("\x00\x00") // A state has two empty fields.
	store.AppendState(makeField("state", 2))
	store.AppendBlock(2, makeBlock(2), makeField("lock", 2))
	requireNoError(t, store.Sync())
	directory = directory.Clone()
	writeStalePosition(t, directory)
	return directory, name, start, bytes.LastIndex(directory.ReadFile(name), makeField("state", 2)) + len(makeField("state", 2))
}

func TestDamageToTheLastSyncIsNoTornTail(t *testing.T) {
	original, name, start, end := createUnmarkedTail(t)
	for offset := start; offset < end; offset += 1 + min(offset-start, end-offset)/30 {
		directory := original.Clone()
		directory.FlipBit(name, offset)
		store := openStore(t, directory, smallSegments)
		if store.State() != nil {
			requireLock(t, store, 2)
		}
	}
}

func TestUnwrittenSectorIsATornTail(t *testing.T) {
	const sectorBytes = 512
	original, name, start, end := createUnmarkedTail(t)
	for offset := start; offset < end; offset += sectorBytes - offset%sectorBytes {
		directory := original.Clone()
		file, err := directory.Open(name, storage.ModeWrite)
		requireNoError(t, err)
		_, err = file.WriteAt(make([]byte, sectorBytes-offset%sectorBytes), int64(offset))
		requireNoError(t, errors.Join(err, file.Close()))
		store := openStore(t, directory, smallSegments)
		if store.State() == nil {
			t.Fatalf("offset %d: the damage is %q, expected a torn tail", offset, store.Damage())
		}
	}
}
