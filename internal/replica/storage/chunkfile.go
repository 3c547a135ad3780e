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

// Snapshots and data files have a header page, which locates the description; the
// chunks; and the description. A compressed chunk is stored as its size and an S2
// block. Its hash covers the plain bytes, because S2's output differs between platforms.
const (
	firstChunkOffset = pageBytes
	chunkPrefixBytes = 4
)

// chunkFileWriter writes such a file under a temporary name.
type chunkFileWriter struct {
	directory    FS
	name         string
	output       *appender
	isCompressed bool
	yield        func()
	chunks       storagetypes.ChunkList
	// chunkEnds has the encoded end offset of each chunk.
	chunkEnds []byte
}

func (s *Store) newChunkFileWriter(name string, file File, isCompressed bool) chunkFileWriter {
	output := &appender{file: file, bufferOffset: firstChunkOffset, writtenBytes: firstChunkOffset}
	return chunkFileWriter{directory: s.directory, name: name, output: output, isCompressed: isCompressed, yield: s.yieldThread}
}

func (w *chunkFileWriter) describeChunk(chunk []byte, endOffset int64) error {
	if err := w.chunks.AddChunk(chunk); err != nil {
		return fmt.Errorf("%s: %w", w.name, err)
	}
	w.chunkEnds = binary.BigEndian.AppendUint64(w.chunkEnds, uint64(endOffset))
	return nil
}

func (w *chunkFileWriter) ChunkCount() int { return len(w.chunks.ChunkHashes) }

func (w *chunkFileWriter) AppendChunk(chunk []byte) error {
	w.output.reserveBytes(chunkPrefixBytes + s2.MaxEncodedLen(len(chunk)))
	w.yield()
	buffer := w.output.buffer
	if w.isCompressed {
		compressedSize := len(s2.Encode(buffer[len(buffer)+chunkPrefixBytes:cap(buffer)], chunk))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(compressedSize))
		buffer = buffer[:len(buffer)+compressedSize]
	} else {
		buffer = append(buffer, chunk...)
	}
	w.yield()
	if err := w.describeChunk(chunk, w.output.bufferOffset+int64(len(buffer))); err != nil {
		return err
	}
	w.output.buffer = buffer
	return w.output.flushBuffer()
}

// syncWithDescription completes the file and makes its contents durable.
func (w *chunkFileWriter) syncWithDescription(magic string, body []byte) error {
	description := encodeEnvelope(magic, append(body, w.chunkEnds...))
	location := binary.BigEndian.AppendUint64(nil, uint64(w.output.size()))
	headerPage := allocateAligned(pageBytes)
	copy(headerPage, encodeEnvelope(magic, binary.BigEndian.AppendUint32(location, uint32(len(description)))))
	if _, err := w.output.file.WriteAt(headerPage, 0); err != nil {
		return err
	}
	w.output.appendBytes(description)
	if err := w.output.flushBuffer(); err != nil {
		return err
	}
	return w.output.file.Sync()
}

// Close removes an uncommitted file. Only an interrupted process leaves one.
func (w *chunkFileWriter) Close() error {
	return errors.Join(w.output.file.Close(), removeFiles(w.directory, w.name))
}

// chunkFileReader reads such a file. ReadChunk is safe for concurrent use.
type chunkFileReader struct {
	file         File
	name         string
	isCompressed bool
	chunks       *storagetypes.ChunkList
	// chunkOffsets has the start of each chunk, and the end of the last.
	chunkOffsets []int64
}

func newChunkFileReader(file File, name string, chunks *storagetypes.ChunkList, isCompressed bool) *chunkFileReader {
	return &chunkFileReader{file, name, isCompressed, chunks, []int64{firstChunkOffset}}
}

func (r *chunkFileReader) readEnvelope(magic string, offset int64, size int) (codec.Reader, error) {
	data, err := readRange(r.file, offset, size)
	if err == nil {
		data, err = parseEnvelope(r.name, magic, data)
	}
	return codec.NewReader(data), err
}

// readDescription calls decodeBody, which must fill r.chunks.
func (r *chunkFileReader) readDescription(magic string, decodeBody func(*codec.Reader)) error {
	header, err := r.readEnvelope(magic, 0, pageBytes)
	if err != nil {
		return err
	}
	description, err := r.readEnvelope(magic, int64(header.ReadUint64()), int(header.ReadUint32()))
	if err != nil {
		return err
	}
	decodeBody(&description)
	for range r.chunks.ChunkHashes {
		r.chunkOffsets = append(r.chunkOffsets, int64(description.ReadUint64()))
	}
	if err := description.Finish(); err != nil {
		return fmt.Errorf("%w: description of %s: %w", ErrCorrupt, r.name, err)
	}
	return nil
}

func (r *chunkFileReader) ReadChunk(index int) ([]byte, error) {
	if index < 0 || index >= len(r.chunks.ChunkHashes) {
		return nil, fmt.Errorf("%s: chunk index is %d, chunk count is %d", r.name, index, len(r.chunks.ChunkHashes))
	}
	start := r.chunkOffsets[index]
	chunk, err := readRange(r.file, start, int(min(r.chunkOffsets[index+1]-start, 2*storagetypes.MaxChunkBytes)))
	if err != nil {
		return nil, err
	}
	if r.isCompressed {
		chunk = decompressChunk(chunk)
	}
	if sha256.Sum256(chunk) != r.chunks.ChunkHashes[index] {
		return nil, fmt.Errorf("%w: hash mismatch in chunk %d of %s", ErrCorrupt, index, r.name)
	}
	return chunk, nil
}

// decompressChunk returns nil if stored is malformed.
func decompressChunk(stored []byte) []byte {
	reader := codec.NewReader(stored)
	compressed := reader.ReadFixed(int(reader.ReadUint32()))
	size, err := s2.DecodedLen(compressed)
	if err != nil || size > storagetypes.MaxChunkBytes {
		return nil
	}
	chunk, _ := s2.Decode(nil, compressed)
	return chunk
}

// discoverChunk extends chunkOffsets by the next chunk of a compressed file that has
// no description yet. It returns nil unless that chunk is complete and valid.
func (r *chunkFileReader) discoverChunk() []byte {
	index := len(r.chunkOffsets) - 1
	prefix, _ := readRange(r.file, r.chunkOffsets[index], chunkPrefixBytes)
	if len(prefix) < chunkPrefixBytes {
		return nil
	}
	r.chunkOffsets = append(r.chunkOffsets, r.chunkOffsets[index]+chunkPrefixBytes+int64(binary.BigEndian.Uint32(prefix)))
	chunk, _ := r.ReadChunk(index)
	return chunk
}

func (r *chunkFileReader) Close() error { return r.file.Close() }
