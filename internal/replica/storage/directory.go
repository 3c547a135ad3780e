package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/common/durable"
)

const lockFileName = "LOCK"

type directoryFS struct{ path string }

// NewDirectoryFS returns the operating system's directory at path.
func NewDirectoryFS(path string) FS { return directoryFS{filepath.Clean(path)} }

func (d directoryFS) Open(name string, mode OpenMode) (File, error) {
	flags := os.O_RDONLY
	if mode&ModeWrite != 0 {
		flags = os.O_RDWR | os.O_CREATE
	}
	if mode&ModeTruncate != 0 {
		flags |= os.O_TRUNC
	}
	file, err := os.OpenFile(filepath.Join(d.path, name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	if mode&ModeDirect != 0 {
		bypassPageCache(file)
	}
	return directoryFile{file}, nil
}

func (d directoryFS) List() ([]string, error) {
	directory, err := os.Open(d.path)
	if err != nil {
		return nil, err
	}
	entries, err := directory.ReadDir(0) // os.ReadDir would sort the entries, which is slower than sorting their names.
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	slices.Sort(names)
	return names, errors.Join(err, directory.Close())
}

func (d directoryFS) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

func (d directoryFS) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

func (d directoryFS) SyncDirectory() error { return durable.SyncDirectory(d.path) }

func (d directoryFS) Lock() (io.Closer, error) {
	if err := durable.CreateDirectory(d.path); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(d.path, lockFileName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	if !locked {
		return nil, fmt.Errorf("%w: %s", ErrLocked, d.path)
	}
	return lock, nil
}

type directoryFile struct{ *os.File }

// ReadAt ends at an unaligned end of the file. os.File continues from that offset,
// which direct I/O rejects if the file has grown meanwhile.
func (f directoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if count%pageBytes != 0 && errors.Is(err, syscall.EINVAL) {
		err = io.EOF
	}
	return count, err
}

func (f directoryFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f directoryFile) Sync() error { return syncFileData(f.File) }
