package overflow

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	testPath = "/data/overflow"
	// The test's records are three times what Pebble holds in memory before it blocks writes.
	testValueBytes  = 256 << 10
	testRecordCount = 6 * memTableBytes / testValueBytes
	// childVariable marks the process in which Pebble may exit.
	childVariable = "TESSERA_OVERFLOW_TEST_CHILD"
)

// fullDisk fails the writes that isSelected accepts, until isStopped is set. From
// then on, every operation blocks, as if its process had ended.
type fullDisk struct {
	isSelected func(errorfs.Op) bool
	isStopped  atomic.Bool
	applyCount atomic.Int64
}

func (d *fullDisk) wrapFileSystem(files vfs.FS) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if d.isStopped.Load() {
			select {}
		}
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && d.isSelected(operation) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (d *fullDisk) waitUntilWriterBlocks() {
	for previous := int64(-1); previous != d.applyCount.Load(); time.Sleep(200 * time.Millisecond) {
		previous = d.applyCount.Load()
	}
}

// runLifetime starts a database, writes to it, reads the first record back and closes it.
func (d *fullDisk) runLifetime(fileSystem vfs.FS) error {
	result := make(chan error, 1)
	go func() {
		database, err := newDatabase(fileSystem, testPath)
		values := [][]byte{make([]byte, testValueBytes)}
		for key := uint64(0); key < testRecordCount && err == nil; key++ {
			err = database.Apply([][]byte{binary.BigEndian.AppendUint64(nil, key)}, values)
			d.applyCount.Add(1)
		}
		if value, _, readErr := database.Get(make([]byte, 8)); err == nil && len(value) != testValueBytes {
			err = errors.Join(errors.New("the first record is missing"), readErr)
		}
		result <- errors.Join(err, database.DeleteRange([]byte{0}, []byte{1}), database.Close())
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(time.Minute):
		return errors.New("a call is still blocked after a minute")
	}
}

func TestDiskFull(t *testing.T) {
	for name, scenario := range map[string]struct {
		kind         errorfs.OpKind
		pathPart     string
		blocksWriter bool
	}{
		"directory":                 {errorfs.OpMkdirAll, testPath, false},
		"options_file":              {errorfs.OpFileWrite, "temporary", false},
		"table_write":               {errorfs.OpFileWrite, ".sst", false},
		"table_sync":                {errorfs.OpFileSyncData, ".sst", false},
		"table_with_blocked_writer": {errorfs.OpCreate, ".sst", true},
	} {
		t.Run("disk_full/"+name, func(t *testing.T) {
			var disk fullDisk
			disk.isSelected = func(operation errorfs.Op) bool {
				isSelected := operation.Kind == scenario.kind && strings.Contains(operation.Path, scenario.pathPart)
				if isSelected && scenario.blocksWriter {
					disk.waitUntilWriterBlocks()
				}
				return isSelected
			}
			files := vfs.NewMem()
			if err := disk.runLifetime(disk.wrapFileSystem(files)); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), testPath) {
				t.Errorf("error is %v, expected ENOSPC and the path %s", err, testPath)
			}
			disk.isStopped.Store(true)
			unlockedFiles := vfs.NewMem()
			_, err := vfs.Clone(files, unlockedFiles, testPath, testPath)
			if err := errors.Join(err, disk.runLifetime(unlockedFiles)); err != nil {
				t.Errorf("restart with free space: %v", err)
			}
		})
	}
}

// Pebble cannot continue after a failed write of its manifest, so that ends the process.
func TestDiskFullInManifest(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		var disk fullDisk
		disk.isSelected = func(operation errorfs.Op) bool {
			return disk.applyCount.Load() > 0 && strings.Contains(operation.Path, "MANIFEST")
		}
		t.Log(disk.runLifetime(disk.wrapFileSystem(vfs.NewMem())))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestDiskFullInManifest$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(output), testPath) || !strings.Contains(string(output), syscall.ENOSPC.Error()) {
		t.Errorf("the process ended with %v and output %q, expected a failure with ENOSPC and the path %s", err, output, testPath)
	}
}
