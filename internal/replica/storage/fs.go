package storage

import (
	"errors"
	"io"
	"io/fs"
)

// OpenMode is a set of flags for FS.Open.
type OpenMode uint8

const (
	// ModeWrite opens the file for writing too, and creates it if it is missing.
	ModeWrite OpenMode = 1 << iota
	// ModeTruncate empties the file.
	ModeTruncate
	// ModeDirect bypasses the page cache where the platform can. The offset,
	// length and address of each write must be multiples of 4096.
	ModeDirect
)

// FS is one flat data directory. It is safe for concurrent use. Its errors name
// the path, and match fs.ErrNotExist for a missing file.
type FS interface {
	Open(name string, mode OpenMode) (File, error)
	// List returns the sorted names of the regular files.
	List() ([]string, error)
	// Rename atomically replaces newName.
	Rename(oldName, newName string) error
	// Remove unlinks a file. Its open handles stay usable.
	Remove(name string) error
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory() error
	// Lock creates the directory if needed and excludes other users until the
	// result is closed or the process ends. It fails with ErrLocked.
	Lock() (io.Closer, error)
}

// File is an open file. ReadAt is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the contents and the size durable.
	Sync() error
	// Prefetch starts to load a range into the page cache. It is only a hint.
	Prefetch(offset int64, size int)
	// Preallocate reserves disk space for size bytes without changing the file's size. It is only a hint.
	Preallocate(size int64)
}

// bufferedFS opens every file through the page cache.
type bufferedFS struct{ FS }

func (b bufferedFS) Open(name string, mode OpenMode) (File, error) {
	return b.FS.Open(name, mode&^ModeDirect)
}

const temporarySuffix = ".tmp"

// readRange reads size bytes at offset, or fewer if the file ends first.
func readRange(file File, offset int64, size int) ([]byte, error) {
	return new(readBuffer).readRange(file, offset, size)
}

// readBuffer reuses its memory, so the result of a read is valid until the next one.
type readBuffer struct{ pages []byte }

func (b *readBuffer) readRange(file File, offset int64, size int) ([]byte, error) {
	skipped := int(offset % pageBytes)
	if len(b.pages) < skipped+size {
		b.pages = allocateAligned(skipped + size)
	}
	data, err := readInto(file, offset-int64(skipped), b.pages[:roundUpToPage(skipped+size)])
	end := min(len(data), skipped+size)
	return data[min(skipped, end):end:end], err
}

// readInto returns the part of buffer that the file fills from offset on.
func readInto(file File, offset int64, buffer []byte) ([]byte, error) {
	count, err := file.ReadAt(buffer, offset)
	if isUnreadable(err) {
		return nil, wrapAsCorrupt(err)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return buffer[:count], nil
}

// readFileRange is readRange on a file that is not open.
func readFileRange(directory FS, name string, mode OpenMode, offset int64, size int) ([]byte, error) {
	return new(readBuffer).readFileRange(directory, name, mode, offset, size)
}

func (b *readBuffer) readFileRange(directory FS, name string, mode OpenMode, offset int64, size int) ([]byte, error) {
	file, err := directory.Open(name, mode)
	if err != nil {
		return nil, err
	}
	data, err := b.readRange(file, offset, size)
	return data, errors.Join(err, file.Close())
}

func readFileSize(directory FS, name string) (int64, error) {
	file, err := directory.Open(name, 0)
	if err != nil {
		return 0, err
	}
	size, err := file.Size()
	return size, errors.Join(err, file.Close())
}

// readFile takes the size and the contents from one handle, because a running replica can replace the file.
func readFile(directory FS, name string, mode OpenMode) (data []byte, err error) {
	file, err := directory.Open(name, mode)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err == nil {
		data, err = readRange(file, 0, int(size))
	}
	return data, errors.Join(err, file.Close())
}

// replaceFile atomically and durably sets the contents of a file.
func replaceFile(directory FS, name string, data []byte) error {
	file, err := directory.Open(name+temporarySuffix, ModeWrite|ModeTruncate)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return err
	}
	return renameDurably(directory, name+temporarySuffix, name)
}

func renameDurably(directory FS, oldName, newName string) error {
	if err := directory.Rename(oldName, newName); err != nil {
		return err
	}
	return directory.SyncDirectory()
}

// removeFiles removes those of the named files that exist.
func removeFiles(directory FS, names ...string) error {
	for _, name := range names {
		if err := directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
