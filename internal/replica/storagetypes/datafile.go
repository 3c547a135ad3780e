package storagetypes

import (
	"crypto/sha256"
	"errors"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// ErrDamagedFile reports a data file that is missing or fails its checks. Any one peer can replace it.
var ErrDamagedFile = errors.New("data file is missing or damaged")

// FileHash names a data file by its contents.
type FileHash [32]byte

// FileAccess is how a data file is read, which determines how it is stored.
type FileAccess uint8

const (
	// AccessSequential files are compressed, and are read by chunk only.
	AccessSequential FileAccess = iota
	// AccessRandom files also support ReadAt, through the page cache.
	AccessRandom
)

// FileDescription describes a data file: an immutable part of the state, which
// any number of snapshots can name.
type FileDescription struct {
	Access FileAccess
	ChunkList
}

// AppendTo appends the canonical encoding.
func (d *FileDescription) AppendTo(buffer []byte) []byte {
	return d.appendChunkList(append(buffer, byte(d.Access)))
}

// Decode reads the canonical encoding.
func (d *FileDescription) Decode(r *codec.Reader) {
	d.Access = FileAccess(r.ReadBounded("access", uint64(AccessRandom)))
	d.decodeChunkList(r, r.ReadUvarint())
}

// ComputeHash returns the file's name, which is equal on all replicas.
func (d *FileDescription) ComputeHash() FileHash {
	return sha256.Sum256(d.AppendTo([]byte("tessera/data-file")))
}

// DataFile is a reference to a data file, which keeps it on the disk until Release.
// It is safe for concurrent use. Reads fail with ErrDamagedFile.
type DataFile interface {
	Description() *FileDescription
	// IsIntact reports whether the file exists and has no known damage.
	IsIntact() bool
	// ReadChunk verifies the chunk's hash.
	ReadChunk(index int) ([]byte, error)
	// ReadAt fills buffer. The caller verifies it, and calls ReportDamage if that fails.
	ReadAt(buffer []byte, offset int64) error
	// NeedsPrefetch reports whether recent reads have waited for the disk.
	NeedsPrefetch() bool
	// Prefetch starts to load a range for ReadAt, without waiting.
	Prefetch(offset int64, size int)
	// ReportDamage schedules the file's repair, and returns cause as an ErrDamagedFile.
	ReportDamage(cause error) error
	Release()
}

// DataFileWriter writes one data file, on one goroutine at a time.
type DataFileWriter interface {
	AppendChunk(chunk []byte) error
	// Commit makes the file durable.
	Commit() (DataFile, error)
	// Close must be called, with or without Commit.
	Close() error
}

// CreateFileFunc starts a data file.
type CreateFileFunc func(access FileAccess) (DataFileWriter, error)

// WriteFile creates a data file from what writeContents writes, which must not be empty.
// Errors of output are sticky, so writeContents need not check each write.
func WriteFile(createFile CreateFileFunc, access FileAccess, writeContents func(output *ChunkWriter) error) (file DataFile, err error) {
	writer, err := createFile(access)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	output := &ChunkWriter{AppendChunk: writer.AppendChunk}
	if err := writeContents(output); err != nil {
		return nil, err
	}
	if err := output.Flush(); err != nil {
		return nil, err
	}
	return writer.Commit()
}

// ReleaseFiles releases each of files.
func ReleaseFiles(files []DataFile) {
	for _, file := range files {
		file.Release()
	}
}
