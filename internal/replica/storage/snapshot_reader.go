package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// OpenSnapshot opens the snapshot at height. It is concurrent, and fails with
// fs.ErrNotExist if a later snapshot has just replaced that one.
func (s *Store) OpenSnapshot(height uint64) (storagetypes.SnapshotReader, error) {
	name := formatFileName(height, snapshotSuffix)
	file, err := s.directory.Open(name, ModeDirect)
	if err != nil {
		return nil, err
	}
	reader := newSnapshotReader(file, name, &storagetypes.Snapshot{})
	if err := reader.readDescription(height); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

type snapshotReader struct {
	file     File
	name     string
	snapshot *storagetypes.Snapshot
	// chunkOffsets has the start of each chunk, and the end of the last.
	chunkOffsets []int64
}

func newSnapshotReader(file File, name string, snapshot *storagetypes.Snapshot) *snapshotReader {
	return &snapshotReader{file, name, snapshot, []int64{firstChunkOffset}}
}

func (r *snapshotReader) readEnvelope(offset int64, size int) (codec.Reader, error) {
	data, err := readRange(r.file, offset, size)
	if err == nil {
		data, err = parseEnvelope(r.name, snapshotMagic, data)
	}
	return codec.NewReader(data), err
}

func (r *snapshotReader) readDescription(height uint64) error {
	header, err := r.readEnvelope(0, pageBytes)
	if err != nil {
		return err
	}
	description, err := r.readEnvelope(int64(header.ReadUint64()), int(header.ReadUint32()))
	if err != nil {
		return err
	}
	r.snapshot.Decode(&description)
	for range r.snapshot.ChunkHashes {
		r.chunkOffsets = append(r.chunkOffsets, int64(description.ReadUint64()))
	}
	if description.Finish() != nil || r.snapshot.Entry.Height != height {
		return fmt.Errorf("%w: %s does not describe a snapshot at height %d", ErrCorrupt, r.name, height)
	}
	return nil
}

func (r *snapshotReader) Snapshot() *storagetypes.Snapshot { return r.snapshot }

func (r *snapshotReader) ReadChunk(index int) ([]byte, error) {
	if index < 0 || index >= len(r.snapshot.ChunkHashes) {
		return nil, fmt.Errorf("%s: chunk index is %d, chunk count is %d", r.name, index, len(r.snapshot.ChunkHashes))
	}
	start := r.chunkOffsets[index]
	stored, err := readRange(r.file, start, int(min(r.chunkOffsets[index+1]-start, 2*storagetypes.MaxChunkBytes)))
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(stored)
	compressed := reader.ReadFixed(int(reader.ReadUint32()))
	if size, err := s2.DecodedLen(compressed); err == nil && size <= storagetypes.MaxChunkBytes {
		if chunk, err := s2.Decode(nil, compressed); err == nil && sha256.Sum256(chunk) == r.snapshot.ChunkHashes[index] {
			return chunk, nil
		}
	}
	return nil, fmt.Errorf("%w: hash mismatch in chunk %d of %s", ErrCorrupt, index, r.name)
}

// discoverChunk extends chunkOffsets by the next chunk of a file that has no
// description yet. It returns nil unless that chunk is complete and valid.
func (r *snapshotReader) discoverChunk() []byte {
	index := len(r.chunkOffsets) - 1
	prefix, _ := readRange(r.file, r.chunkOffsets[index], chunkPrefixBytes)
	if len(prefix) < chunkPrefixBytes {
		return nil
	}
	r.chunkOffsets = append(r.chunkOffsets, r.chunkOffsets[index]+chunkPrefixBytes+int64(binary.BigEndian.Uint32(prefix)))
	chunk, _ := r.ReadChunk(index)
	return chunk
}

func (r *snapshotReader) Close() error { return r.file.Close() }
