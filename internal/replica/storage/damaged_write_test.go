package storage_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// damagingFS flips a bit in one write to the files whose names contain pattern, after remainingWrites others.
type damagingFS struct {
	storage.FS
	pattern         string
	remainingWrites int
}

type damagingFile struct {
	storage.File
	directory *damagingFS
}

func (d *damagingFS) Open(name string, mode storage.OpenMode) (storage.File, error) {
	file, err := d.FS.Open(name, mode)
	if err != nil || !strings.Contains(name, d.pattern) {
		return file, err
	}
	return damagingFile{file, d}, nil
}

func (f damagingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.directory.remainingWrites--
	if f.directory.remainingWrites == -1 {
		damaged := &data[len(bytes.TrimRight(data, "\x00"))/2]
		*damaged ^= 1
		defer func() { *damaged ^= 1 }()
	}
	return f.File.WriteAt(data, offset)
}

// damageEachWrite calls run once for each write that it makes to the files with pattern.
func damageEachWrite(t *testing.T, pattern string, run func(damaging storage.FS, disk *memfs.FS) (isReported bool)) {
	for writeCount, reportedCount := 0, 0; ; writeCount++ {
		disk := memfs.New(1)
		damaging := &damagingFS{disk, pattern, writeCount}
		isReported := run(damaging, disk)
		if isReported {
			reportedCount++
		}
		if damaging.remainingWrites < 0 {
			continue
		}
		// A later write of the same page repairs the others.
		if isReported || reportedCount <= writeCount/3 {
			t.Errorf("%s: %d of %d damaged writes were reported, and an intact run: %t", pattern, reportedCount, writeCount, isReported)
		}
		return
	}
}

func TestDamageAtEachWriteOfACheckpointIsReported(t *testing.T) {
	for _, pattern := range []string{".data", ".snapshot"} {
		damageEachWrite(t, pattern, func(damaging storage.FS, disk *memfs.FS) bool {
			store := createStore(t, damaging, smallSegments)
			commitThrough(t, store, 8)
			err := writeSnapshot(store, 8)
			disk.Crash()
			store = openStore(t, disk, smallSegments)
			requireHeights(t, store, 1, 8)
			if err == nil && store.SnapshotHeight() > 0 {
				err = verifySnapshot(store, 8)
			}
			if !errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, storagetypes.ErrDamagedFile) {
				requireNoError(t, err)
			}
			return err != nil || store.SnapshotHeight() == 0
		})
	}
}

func TestDamageAtEachWriteOfACompactionIsRepaired(t *testing.T) {
	t.Parallel()
	_, peer := createHistory(t, streamingHeight)
	damageEachWrite(t, ".archive", func(damaging storage.FS, _ *memfs.FS) bool {
		store := createStore(t, damaging, streamingCompaction)
		requireCommitsWithSnapshots(t, store, streamingHeight)
		lostCount := countUnreadableHeights(t, store, streamingHeight)
		runTasks(store)
		remainingCount := countUnreadableHeights(t, store, streamingHeight)
		if remainingCount > 25 {
			t.Errorf("%d heights are lost, expected those of at most one frame", remainingCount)
		}
		fillGaps(t, store, peer)
		requireStreamedHistory(t, store)
		return lostCount > 0
	})
}
