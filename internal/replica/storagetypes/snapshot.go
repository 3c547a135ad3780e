package storagetypes

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// Limits of a snapshot.
const (
	MaxChunkBytes = 1 << 20
	MaxChunkCount = 1 << 18
)

// Snapshot describes the replicated state after one block.
type Snapshot struct {
	// Entry is that block, so that a snapshot is usable without the log.
	Entry Entry
	// EpochChain proves the keys of its certificate. Digest does not cover it.
	EpochChain []byte
	// SizeBytes is the length of all chunks.
	SizeBytes uint64
	// ChunkBytes is the length of every chunk but the last, which may be shorter.
	ChunkBytes uint64
	// ChunkHashes has the SHA-256 of each chunk.
	ChunkHashes [][32]byte
}

func (s *Snapshot) appendChunkList(buffer []byte) []byte {
	return codec.AppendHashes(binary.AppendUvarint(binary.AppendUvarint(buffer, s.SizeBytes), s.ChunkBytes), s.ChunkHashes)
}

// AppendTo appends the canonical encoding.
func (s *Snapshot) AppendTo(buffer []byte) []byte {
	return s.appendChunkList(codec.AppendBytes(s.Entry.AppendTo(buffer), s.EpochChain))
}

// Decode reads the canonical encoding. Entry aliases the input.
func (s *Snapshot) Decode(r *codec.Reader) {
	s.Entry.Decode(r)
	s.EpochChain = r.ReadBytes()
	s.SizeBytes, s.ChunkBytes, s.ChunkHashes = r.ReadUvarint(), r.ReadUvarint(), r.ReadHashes(nil, "digest", MaxChunkCount)
	capacity := s.ChunkBytes * uint64(len(s.ChunkHashes))
	if s.ChunkBytes > MaxChunkBytes || s.SizeBytes > capacity || s.SizeBytes+s.ChunkBytes <= capacity {
		r.Failf("%d chunks of %d bytes cannot hold exactly %d bytes", len(s.ChunkHashes), s.ChunkBytes, s.SizeBytes)
	}
}

// Digest is equal on all honest replicas that have a snapshot at this height.
func (s *Snapshot) Digest() [32]byte {
	entryDigest := s.Entry.Digest()
	return sha256.Sum256(s.appendChunkList(append([]byte("tessera/snapshot"), entryDigest[:]...)))
}

// SnapshotReader is an open snapshot. It stays readable until Close, even after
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
	// Commit makes the snapshot durable and removes all but the latest.
	Commit() error
	// Close must be called, with or without Commit.
	Close() error
}
