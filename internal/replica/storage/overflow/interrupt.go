package overflow

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tevora-clearing/tessera/internal/common/durable"
)

// retryingFS repeats an interrupted fdatasync, which Pebble treats as a failed write.
type retryingFS struct{ vfs.FS }

func (f retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return retryingFile{file}, nil
}

type retryingFile struct{ vfs.File }

func (f retryingFile) SyncData() error { return durable.RetryInterrupted(f.File.SyncData) }
