package storagetypes

import (
	"crypto/sha256"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// MaxFileCount bounds the data files of a snapshot.
const MaxFileCount = 1 << 14

// fileListMarker precedes a list of files. No snapshot of format version 1, whose
// encoding must stay the same, has this value as its size.
const fileListMarker = 0

// Snapshot describes the replicated state after one block.
type Snapshot struct {
	// Entry is that block, so that a snapshot is usable without the log.
	Entry Entry
	// EpochChain proves the keys of its certificate. Digest does not cover it.
	EpochChain []byte
	// ChunkList describes the part of the state that is in the snapshot's own file.
	ChunkList
	// Files hold the rest.
	Files []FileDescription
}

func (s *Snapshot) appendContents(buffer []byte) []byte {
	if len(s.Files) > 0 {
		buffer = codec.AppendCount(append(buffer, fileListMarker), len(s.Files))
	}
	for index := range s.Files {
		buffer = s.Files[index].AppendTo(buffer)
	}
	return s.appendChunkList(buffer)
}

// AppendTo appends the canonical encoding.
func (s *Snapshot) AppendTo(buffer []byte) []byte {
	return s.appendContents(codec.AppendBytes(s.Entry.AppendTo(buffer), s.EpochChain))
}

// Decode reads the canonical encoding. Entry aliases the input.
func (s *Snapshot) Decode(r *codec.Reader) {
	s.Entry.Decode(r)
	s.EpochChain, s.Files = r.ReadBytes(), nil
	sizeBytes := r.ReadUvarint()
	if sizeBytes == fileListMarker {
		s.Files = make([]FileDescription, r.ReadCount("file", MaxFileCount))
		for index := range s.Files {
			s.Files[index].Decode(r)
		}
		sizeBytes = r.ReadUvarint()
		if len(s.Files) == 0 {
			r.Failf("the list of files is empty")
		}
	}
	s.decodeChunkList(r, sizeBytes)
}

// SumBytes returns the uncompressed size of the snapshot with its files.
func (s *Snapshot) SumBytes() uint64 {
	sizeBytes := s.SizeBytes
	for _, file := range s.Files {
		sizeBytes += file.SizeBytes
	}
	return sizeBytes
}

// Digest is equal on all honest replicas that have a snapshot at this height.
func (s *Snapshot) Digest() [32]byte {
	entryDigest := s.Entry.Digest()
	return sha256.Sum256(s.appendContents(append([]byte("tessera/snapshot"), entryDigest[:]...)))
}

// SnapshotReader is an open snapshot. It and its files stay readable until Close, even after
// a later snapshot has replaced it, and is safe for concurrent use.
type SnapshotReader interface {
	Snapshot() *Snapshot
	// ReadChunk verifies the chunk's hash, and fails with ErrCorrupt.
	ReadChunk(index int) ([]byte, error)
	Close() error
}

// SnapshotWriter writes one snapshot, on one goroutine at a time.
type SnapshotWriter interface {
	// ChunkCount returns the number of chunks that the snapshot has so far.
	ChunkCount() int
	AppendChunk(chunk []byte) error
	// Commit makes the snapshot durable and removes all but the latest. Its files must be durable.
	Commit(files []FileDescription) error
	// Close must be called, with or without Commit.
	Close() error
}
