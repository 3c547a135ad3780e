package storagetypes

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// Limits of a ChunkList.
const (
	MaxChunkBytes = 1 << 20
	MaxChunkCount = 1 << 18
)

// ChunkList describes bytes that are stored, verified and transferred in chunks.
type ChunkList struct {
	// SizeBytes is the length of all chunks.
	SizeBytes uint64
	// ChunkBytes is the length of every chunk but the last, which may be shorter.
	ChunkBytes uint64
	// ChunkHashes has the SHA-256 of each chunk.
	ChunkHashes [][32]byte
}

// AddChunk describes one more chunk.
func (c *ChunkList) AddChunk(chunk []byte) error {
	count, limit := uint64(len(c.ChunkHashes)), c.ChunkBytes
	if count == 0 {
		limit = MaxChunkBytes
	} else if count == MaxChunkCount || c.SizeBytes != count*limit {
		limit = 0
	}
	if len(chunk) == 0 || uint64(len(chunk)) > limit {
		return fmt.Errorf("chunk %d has %d bytes, limit is %d", count, len(chunk), limit)
	}
	c.ChunkBytes = max(c.ChunkBytes, uint64(len(chunk)))
	c.SizeBytes += uint64(len(chunk))
	c.ChunkHashes = append(c.ChunkHashes, sha256.Sum256(chunk))
	return nil
}

func (c *ChunkList) appendChunkList(buffer []byte) []byte {
	return codec.AppendHashes(binary.AppendUvarint(binary.AppendUvarint(buffer, c.SizeBytes), c.ChunkBytes), c.ChunkHashes)
}

// decodeChunkList reads the fields that follow sizeBytes.
func (c *ChunkList) decodeChunkList(r *codec.Reader, sizeBytes uint64) {
	c.SizeBytes, c.ChunkBytes, c.ChunkHashes = sizeBytes, r.ReadUvarint(), r.ReadHashes(nil, "digest", MaxChunkCount)
	capacity := c.ChunkBytes * uint64(len(c.ChunkHashes))
	if c.ChunkBytes > MaxChunkBytes || c.SizeBytes > capacity || c.SizeBytes+c.ChunkBytes <= capacity {
		r.Failf("%d chunks of %d bytes cannot hold exactly %d bytes", len(c.ChunkHashes), c.ChunkBytes, c.SizeBytes)
	}
}

const smallStreamBytes = 128 << 10

// ChunkWriter cuts a stream into chunks of MaxChunkBytes. After an error it discards
// all input, and returns that error again.
type ChunkWriter struct {
	// AppendChunk must not retain chunk.
	AppendChunk func(chunk []byte) error

	buffer []byte
	err    error
}

// WriteAppended writes what appendData appends to its argument.
func (w *ChunkWriter) WriteAppended(appendData func(buffer []byte) []byte) error {
	// Growing by append would copy a large stream's first chunk several times.
	if len(w.buffer) > smallStreamBytes && cap(w.buffer) < MaxChunkBytes {
		w.buffer = slices.Grow(w.buffer, MaxChunkBytes)
	}
	if w.err == nil {
		w.buffer = appendData(w.buffer)
	}
	return w.flushChunks(MaxChunkBytes)
}

// Flush writes the last chunk.
func (w *ChunkWriter) Flush() error { return w.flushChunks(1) }

// flushChunks writes chunks while at least minSize bytes are buffered.
func (w *ChunkWriter) flushChunks(minSize int) error {
	remaining := w.buffer
	for len(remaining) >= minSize && w.err == nil {
		size := min(len(remaining), MaxChunkBytes)
		w.err = w.AppendChunk(remaining[:size:size])
		remaining = remaining[size:]
	}
	if len(remaining) < len(w.buffer) {
		w.buffer = append(w.buffer[:0], remaining...)
	}
	return w.err
}
