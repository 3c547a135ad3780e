package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// A prefetch costs as much as a read from the page cache, so only a slower read starts prefetching.
const (
	maxCachedReadDuration = 50 * time.Microsecond
	prefetchesPerSlowRead = 128
)

// dataFile implements storagetypes.DataFile. All references to a file use one
// dataFile, so a repair takes effect for all of them.
type dataFile struct {
	set  *dataFileSet
	hash storagetypes.FileHash
	// description is nil until the first reference, and then constant.
	description    *storagetypes.FileDescription
	referenceCount int
	isIntact       atomic.Bool
	// prefetchCount is the number of further prefetches that the last slow read justifies.
	prefetchCount atomic.Int32

	readerMutex sync.RWMutex
	reader      *chunkFileReader // nil until a read needs it
}

func selectOpenMode(access storagetypes.FileAccess) OpenMode {
	if access == storagetypes.AccessRandom {
		return 0
	}
	return ModeDirect
}

func (f *dataFile) Description() *storagetypes.FileDescription { return f.description }

func (f *dataFile) IsIntact() bool { return f.isIntact.Load() }

func (f *dataFile) Release() {
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	f.referenceCount--
}

func (f *dataFile) getName() string {
	if f.IsIntact() {
		return formatDataFileName(f.hash, dataSuffix)
	}
	return formatDataFileName(f.hash, damagedSuffix)
}

func (f *dataFile) ReadChunk(index int) (chunk []byte, err error) {
	err = f.useReader(func(reader *chunkFileReader) (err error) {
		chunk, err = reader.ReadChunk(index)
		return err
	})
	return chunk, f.classifyError(err)
}

func (f *dataFile) ReadAt(buffer []byte, offset int64) error {
	return f.classifyError(f.useReader(func(reader *chunkFileReader) error {
		start := time.Now()
		_, err := reader.file.ReadAt(buffer, firstChunkOffset+offset)
		if time.Since(start) > maxCachedReadDuration {
			f.prefetchCount.Store(prefetchesPerSlowRead)
		}
		return err
	}))
}

func (f *dataFile) NeedsPrefetch() bool { return f.prefetchCount.Load() > 0 }

func (f *dataFile) Prefetch(offset int64, size int) {
	f.prefetchCount.Add(-1)
	_ = f.useReader(func(reader *chunkFileReader) error { // The read reports a failure.
		reader.file.Prefetch(firstChunkOffset+offset, size)
		return nil
	})
}

// classifyError reports as damage the failures that a new copy of the file would end.
func (f *dataFile) classifyError(err error) error {
	if isDamage(err) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return f.ReportDamage(err)
	}
	return err
}

func (f *dataFile) useReader(read func(*chunkFileReader) error) error {
	f.readerMutex.RLock()
	if f.reader != nil {
		defer f.readerMutex.RUnlock()
		return read(f.reader)
	}
	f.readerMutex.RUnlock()
	f.readerMutex.Lock()
	defer f.readerMutex.Unlock()
	if f.reader == nil {
		if err := f.openReader(); err != nil {
			return err
		}
	}
	return read(f.reader)
}

func (f *dataFile) openReader() (err error) {
	f.reader, err = openDataFile(f.set.directory, f.getName(), selectOpenMode(f.description.Access))
	return err
}

// openDataFile checks the file's description against the hash in its name.
func openDataFile(directory FS, name string, mode OpenMode) (*chunkFileReader, error) {
	file, err := directory.Open(name, mode)
	if err != nil {
		return nil, err
	}
	stored := &storagetypes.FileDescription{}
	reader := newChunkFileReader(file, name, &stored.ChunkList, false)
	err = reader.readDescription(dataMagic, stored.Decode)
	if hash, _ := parseDataFileName(name); err == nil && stored.ComputeHash() != hash {
		err = fmt.Errorf("%w: %s has the contents of another file", ErrCorrupt, name)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader.isCompressed = stored.Access == storagetypes.AccessSequential
	return reader, nil
}

func (f *dataFile) closeReader() {
	if f.reader != nil {
		_ = f.reader.Close() // The file is read-only.
		f.reader = nil
	}
}

// lockName excludes everything else that opens, renames or removes the file.
func (f *dataFile) lockName() (unlock func()) {
	f.set.renameMutex.Lock()
	f.readerMutex.Lock()
	return func() {
		f.readerMutex.Unlock()
		f.set.renameMutex.Unlock()
	}
}

// ReportDamage renames the file, so that a later start knows of the damage too.
func (f *dataFile) ReportDamage(cause error) error {
	defer f.lockName()()
	name := formatDataFileName(f.hash, dataSuffix)
	// The result does not match cause, because callers treat ErrCorrupt as damage to the log or the snapshot.
	err := fmt.Errorf("%w: %s: %s", storagetypes.ErrDamagedFile, name, cause.Error())
	wasIntact := f.isIntact.Swap(false)
	if !wasIntact {
		return err
	}
	f.set.mayHaveDamage.Store(true)
	f.set.logger.Error("a data file is damaged; it will be repaired from a peer", "file", name, "error", cause)
	if errors.Is(cause, fs.ErrNotExist) {
		return err
	}
	return errors.Join(err, f.set.directory.Rename(name, f.getName()))
}

// replaceWith makes the synced file temporaryName the intact copy.
func (f *dataFile) replaceWith(temporaryName string) error {
	defer f.lockName()()
	if err := f.set.directory.Rename(temporaryName, formatDataFileName(f.hash, dataSuffix)); err != nil {
		return err
	}
	f.closeReader()
	f.isIntact.Store(true)
	return removeFiles(f.set.directory, formatDataFileName(f.hash, damagedSuffix))
}
