package storage_test

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

// badSectorFS fails the reads of one file from startOffset to endOffset, until another file takes its name.
type badSectorFS struct {
	*memfs.FS
	name                   string
	startOffset, endOffset int64
}

func (b *badSectorFS) Open(name string, mode storage.OpenMode) (storage.File, error) {
	file, err := b.FS.Open(name, mode)
	if err == nil && name == b.name {
		file = badSectorFile{file, *b}
	}
	return file, err
}

func (b *badSectorFS) Rename(oldName, newName string) error {
	if newName == b.name {
		b.name = ""
	}
	return b.FS.Rename(oldName, newName)
}

type badSectorFile struct {
	storage.File
	fault badSectorFS
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.fault.endOffset && offset+int64(len(buffer)) > f.fault.startOffset {
		return 0, &fs.PathError{Op: "read", Path: f.fault.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}

func TestUnreadableFileOfEachTypeIsRepaired(t *testing.T) {
	compacted, _ := createCompactedSource(t)
	uncompacted, _ := createOutdatedBackup(t)
	for _, original := range []*memfs.FS{compacted, uncompacted} {
		peer, activeName := openStore(t, original.Clone(), smallSegments), slices.Max(listFiles(t, original, ".log"))
		for _, name := range listFiles(t, original, "") {
			for _, offsets := range [][2]int64{{0, 1 << 30}, {4096, 4608}} {
				directory := &badSectorFS{original.Clone(), name, offsets[0], offsets[1]}
				store := openStore(t, directory, smallSegments)
				for height := uint64(1); height <= store.CommittedHeight(); height++ {
					_ = verifyHeight(store, height) // A failed read schedules the repair.
					runTasks(store)
				}
				fillGaps(t, store, peer)
				requireNoError(t, store.Err())
				requireHeights(t, store, 1, store.CommittedHeight())
				if name != activeName && name != "SYNCED" && (store.State() == nil || store.CommittedHeight() != peer.CommittedHeight()) {
					t.Fatalf("%s: the height is %d and the damage %q, expected the whole state", name, store.CommittedHeight(), store.Damage())
				}
				if name == activeName && offsets[0] == 0 && store.State() != nil {
					t.Fatalf("%s: the state is %q, expected none", name, store.State())
				}
			}
		}
	}
}

func TestRepairDeletesNoUnreadableFile(t *testing.T) {
	original, _ := createCompactedSource(t)
	for _, name := range listCopiedFiles(t, original) {
		directory := &badSectorFS{original.Clone(), name, 0, 1 << 30}
		store := openStore(t, directory, smallSegments)
		_, _ = store.ReadEntry(1) // A failed read schedules the repair.
		runTasks(store)
		if strings.HasSuffix(name, ".snapshot") {
			requireError(t, verifySnapshot(store, compactableHeight), storage.ErrCorrupt)
			requireNoError(t, store.DiscardSnapshot())
		}
		if !slices.ContainsFunc(listFiles(t, directory, ""), func(kept string) bool { return slices.Equal(directory.ReadFile(kept), original.ReadFile(name)) }) {
			t.Fatalf("no file has the contents of %s", name)
		}
	}
}

func TestUnreadableMarkProvesNoDirectory(t *testing.T) {
	data, directory := memfs.New(1), &badSectorFS{FS: memfs.New(2), endOffset: 512}
	location := storage.MarkLocation{Directory: directory, Name: "mark", ReadFileIdentity: func() (string, error) { return "identity", nil }}
	requireNoError(t, openMark(t, data, location).BindMark([]byte("1")))
	directory.name = location.Name
	if openMark(t, data, location).CheckBinding() == nil {
		t.Fatal("CheckBinding returned nil for an unreadable mark")
	}
}
