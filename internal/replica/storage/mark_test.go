package storage_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func openMark(t testing.TB, data storage.FS, location storage.MarkLocation) *storage.MarkFile {
	t.Helper()
	marks, err := storage.OpenMark(data, location)
	if err != nil {
		t.Fatal(err)
	}
	return marks
}

// openMarkIn opens root/replica/mark as the mark of root/replica/data.
func openMarkIn(t testing.TB, root string) *storage.MarkFile {
	dataPath := filepath.Join(root, "replica/data")
	if err := os.MkdirAll(dataPath, 0o700); err != nil {
		t.Fatal(err)
	}
	return openMark(t, storage.NewDirectoryFS(dataPath), storage.NewMarkLocation(dataPath, filepath.Join(root, "replica/mark")))
}

func TestMarkBindingDetectsCopies(t *testing.T) {
	for name, test := range map[string]struct {
		command       string
		expectedBound bool
	}{
		"untouched":                   {"true", true},
		"renamed_and_back":            {"mv replica/data other && mv other replica/data", true},
		"data_overwritten":            {"cp copy/data/* replica/data/", false},
		"data_recreated":              {"rm -r replica/data && cp -a copy/data replica/", false},
		"all_overwritten":             {"cp -a copy/. replica/", false},
		"all_recreated":               {"rm -r replica && cp -a copy replica", false},
		"copy_renamed":                {"rm -r replica && mv copy replica", false},
		"mark_replaced":               {"cp copy/mark new && mv new replica/mark", false},
		"mark_backdated":              {"cp -p copy/mark replica/mark", false},
		"mark_overwritten":            {"sleep 1 && cp copy/mark replica/mark", false},
		"mark_removed":                {"rm replica/mark", false},
		"mark_damaged":                {"echo text > replica/mark", false},
		"group_reapplied":             {"sleep 1 && chgrp -R $(id -g) replica && chmod -R g+rw replica", true},
		"atime_restored":              {"sleep 1 && tar --atime-preserve -cf backup.tar replica", true},
		"data_overwritten_with_times": {"cp -a copy/data/. replica/data/", false},
		"overwritten_then_chgrp":      {"cp -a copy/. replica/ && chgrp -R $(id -g) replica", false},
		"mark_sparse_copy":            {"cp -p --sparse=always copy/mark replica/mark", false},
		"mark_not_truncated":          {"dd conv=notrunc status=none if=copy/mark of=replica/mark && touch -r copy/mark replica/mark", false},
		"mark_sector_patched":         {"sleep 1 && dd conv=notrunc status=none count=1 if=copy/mark of=replica/mark", false},
		"mark_patched_and_backdated":  {"dd conv=notrunc,sparse status=none if=copy/mark of=replica/mark && touch -r copy/mark replica/mark", false},
		"archive_extracted":           {"tar -C copy -cf old.tar . && tar -C replica -xf old.tar", false},
		"archive_overwritten":         {"tar -C copy --format=posix --sparse -cf old.tar . && tar -C replica --overwrite -xf old.tar", false},
		"hard_linked":                 {"cp -al replica linked", false},
		"released_copy_put":           {"rm replica/data/ANCHOR", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			marks := openMarkIn(t, root)
			command := exec.Command("sh", "-c", "sleep 0.1 && "+test.command)
			copyCommand := exec.Command("cp", "-a", "replica", "copy")
			command.Dir, copyCommand.Dir = root, root
			requireNoError(t, errors.Join(marks.CheckBinding(), marks.WriteMark([]byte("1")), copyCommand.Run(), marks.WriteMark([]byte("2")), marks.Close(), command.Run()))
			marks = openMarkIn(t, root)
			defer marks.Close()
			if err := marks.CheckBinding(); (err == nil) != test.expectedBound {
				t.Fatalf("CheckBinding returned %v, expected bound to be %t", err, test.expectedBound)
			}
		})
	}
}

// mv keeps a file's inode and blocks, as chgrp does.
func TestFilesThatWereMovedAsideAndBackAreNotBound(t *testing.T) {
	root := t.TempDir()
	for _, script := range []string{"mkdir old && mv replica/* old/", "rm -r replica/* && mv old/* replica/"} {
		marks, command := openMarkIn(t, root), exec.Command("sh", "-c", "sleep 0.1 && "+script)
		command.Dir = root
		requireNoError(t, errors.Join(marks.WriteMark([]byte(script)), marks.Close(), command.Run()))
	}
	marks := openMarkIn(t, root)
	defer marks.Close()
	if marks.CheckBinding() == nil {
		t.Error("CheckBinding returned nil, expected an error")
	}
}

func TestUnstampedMarkIsAcceptedOnlyUntilFirstWrite(t *testing.T) {
	root := t.TempDir()
	marks, markPath := openMarkIn(t, root), filepath.Join(root, "replica/mark")
	requireNoError(t, errors.Join(marks.WriteMark([]byte("1")), marks.Close()))
	unstamped, err := os.ReadFile(markPath)
	requireNoError(t, err)
	unstamped = append(unstamped[:504], make([]byte, 8)...) // Earlier releases write one sector without a stamp.
	for _, expectedBound := range []bool{true, false} {
		requireNoError(t, os.WriteFile(markPath, unstamped, 0o600))
		marks = openMarkIn(t, root)
		if err := marks.CheckBinding(); (err == nil) != expectedBound {
			t.Errorf("CheckBinding returned %v, expected bound to be %t", err, expectedBound)
		}
		requireNoError(t, errors.Join(marks.WriteMark([]byte("2")), marks.Close()))
	}
}

func TestUnsealedMarkIsSealedAtFirstWrite(t *testing.T) {
	root := t.TempDir()
	requireNoError(t, openMarkIn(t, root).Close())
	dataPath, markPath := filepath.Join(root, "replica/data"), filepath.Join(root, "replica/mark")
	location := storage.NewMarkLocation(dataPath, markPath)
	location.Seal = nil // As in release 877c948.
	marks := openMark(t, storage.NewDirectoryFS(dataPath), location)
	requireNoError(t, errors.Join(marks.WriteMark([]byte("1")), marks.Close()))
	for range 2 {
		marks = openMarkIn(t, root)
		requireNoError(t, errors.Join(marks.CheckBinding(), marks.WriteMark([]byte("1")), marks.Close()))
		requireNoError(t, exec.Command("sh", "-c", `sleep 0.1 && chmod -R g+r "$0"`, root).Run())
	}
}

// slowSeal acts as a disk whose syncs outlast a stamp.
type slowSeal struct{ storage.Seal }

func (s slowSeal) Apply() error {
	time.Sleep(time.Second)
	return s.Seal.Apply()
}

func TestOverwriteIsDetectedAfterSlowBinding(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	requireNoError(t, openMarkIn(t, root).Close())
	dataPath, markPath := filepath.Join(root, "replica/data"), filepath.Join(root, "replica/mark")
	location := storage.NewMarkLocation(dataPath, markPath)
	location.Seal = slowSeal{location.Seal}
	marks := openMark(t, storage.NewDirectoryFS(dataPath), location)
	overwrite := exec.Command("sh", "-c", `cp -p "$0" "$0.old" && sleep 0.1 && cp -p "$0.old" "$0"`, markPath)
	requireNoError(t, errors.Join(marks.WriteMark([]byte("1")), marks.Close(), overwrite.Run()))
	marks = openMarkIn(t, root)
	defer marks.Close()
	if marks.CheckBinding() == nil {
		t.Error("CheckBinding returned nil, expected an error")
	}
}

func TestPowerLossKeepsMarkBound(t *testing.T) {
	for seed := range uint64(200) {
		disks := []*memfs.FS{memfs.New(seed), memfs.New(seed + 1)}
		data := disks[0]
		location := storage.MarkLocation{Directory: disks[1], Name: "mark", ReadFileIdentity: func() (string, error) { return "identity", nil }}
		marks := openMark(t, data, location)
		disks[seed%2].FailAfter(int(seed / 2 % 8))
		isWritten := marks.WriteMark([]byte("1")) == nil && marks.WriteMark([]byte("2")) == nil
		disks[0].Crash()
		disks[1].Crash()
		marks = openMark(t, data, location)
		if err := marks.CheckBinding(); err != nil || isWritten && string(marks.Mark()) != "2" {
			t.Fatalf("seed %d: the mark is %q with error %v", seed, marks.Mark(), err)
		}
	}
}

func BenchmarkWriteMark(b *testing.B) {
	marks := openMarkIn(b, b.TempDir())
	defer marks.Close()
	for count := byte(0); b.Loop(); count++ {
		if err := marks.WriteMark([]byte{count}); err != nil {
			b.Fatal(err)
		}
	}
}
