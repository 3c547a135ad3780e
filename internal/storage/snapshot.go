package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/archive"
	"github.com/tevora-clearing/tessera/internal/codec"
)

// A snapshot file has a header page, which locates the description; the chunks;
// and the description.
const firstChunkOffset = pageBytes

type snapshotWriter struct {
	store    *Store
	name     string
	output   *appender
	snapshot archive.Snapshot
}

func (s *Store) newSnapshotWriter(entry archive.Entry, epochChain []byte, name string, file File) *snapshotWriter {
	output := &appender{file: file, bufferOffset: firstChunkOffset, writtenBytes: firstChunkOffset}
	return &snapshotWriter{store: s, name: name, output: output, snapshot: archive.Snapshot{Entry: entry, EpochChain: epochChain}}
}

// CreateSnapshot starts the snapshot of the state after entry. It is concurrent.
func (s *Store) CreateSnapshot(entry archive.Entry, epochChain []byte) (archive.SnapshotWriter, error) {
	name := formatFileName(entry.Height, snapshotSuffix+temporarySuffix)
	file, err := s.directory.Open(name, ModeWrite|ModeTruncate|ModeDirect)
	if err != nil {
		return nil, err
	}
	return s.newSnapshotWriter(entry, epochChain, name, file), nil
}

// ResumeSnapshot starts a copy of a peer's snapshot, and keeps the matching
// chunks of an interrupted copy. It is concurrent.
func (s *Store) ResumeSnapshot(expected *archive.Snapshot) (archive.SnapshotWriter, error) {
	file, err := s.directory.Open(downloadFileName, ModeWrite|ModeDirect)
	if err != nil {
		return nil, err
	}
	writer := s.newSnapshotWriter(expected.Entry, expected.EpochChain, downloadFileName, file)
	reader := snapshotReader{file, downloadFileName, expected}
	for index, hash := range expected.ChunkHashes {
		chunk, err := reader.ReadChunk(index)
		if err != nil {
			break
		}
		writer.describeChunk(len(chunk), hash)
	}
	if writer.output, err = resumeAppender(file, firstChunkOffset+int64(writer.snapshot.SizeBytes)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

func (w *snapshotWriter) describeChunk(size int, hash [32]byte) {
	w.snapshot.ChunkBytes = max(w.snapshot.ChunkBytes, uint64(size))
	w.snapshot.SizeBytes += uint64(size)
	w.snapshot.ChunkHashes = append(w.snapshot.ChunkHashes, hash)
}

func (w *snapshotWriter) ChunkCount() int { return len(w.snapshot.ChunkHashes) }

func (w *snapshotWriter) AppendChunk(chunk []byte) error {
	count, limit := uint64(w.ChunkCount()), w.snapshot.ChunkBytes
	if count == 0 {
		limit = archive.MaxChunkBytes
	} else if count == archive.MaxChunkCount || w.snapshot.SizeBytes != count*limit {
		limit = 0
	}
	if len(chunk) == 0 || uint64(len(chunk)) > limit {
		return fmt.Errorf("%s: chunk %d has %d bytes, limit is %d", w.name, count, len(chunk), limit)
	}
	w.describeChunk(len(chunk), sha256.Sum256(chunk))
	w.output.appendBytes(chunk)
	return w.output.flushBuffer()
}

func (w *snapshotWriter) Commit() error {
	description := encodeEnvelope(snapshotMagic, w.snapshot.AppendTo(nil))
	location := binary.BigEndian.AppendUint64(nil, uint64(w.output.size()))
	headerPage := allocateAligned(pageBytes)
	copy(headerPage, encodeEnvelope(snapshotMagic, binary.BigEndian.AppendUint32(location, uint32(len(description)))))
	if _, err := w.output.file.WriteAt(headerPage, 0); err != nil {
		return err
	}
	w.output.appendBytes(description)
	height := w.snapshot.Entry.Height
	if err := w.output.publishFile(w.store.directory, w.name, formatFileName(height, snapshotSuffix)); err != nil {
		return err
	}
	return w.store.removeOldSnapshots(height)
}

// Close removes an uncommitted file. Only an interrupted process leaves one.
func (w *snapshotWriter) Close() error {
	return errors.Join(w.output.file.Close(), removeFiles(w.store.directory, w.name))
}

// removeOldSnapshots records a durable snapshot and keeps only the latest.
func (s *Store) removeOldSnapshots(durableHeight uint64) error {
	s.mutex.Lock()
	s.snapshotHeight = max(s.snapshotHeight, durableHeight)
	latestHeight := s.snapshotHeight
	s.mutex.Unlock()
	names, err := s.directory.List()
	for _, height := range parseFileHeights(names, snapshotSuffix) {
		if height < latestHeight {
			err = errors.Join(err, removeFiles(s.directory, formatFileName(height, snapshotSuffix)))
		}
	}
	return err
}

// SnapshotHeight returns the height of the latest snapshot, or 0. It is concurrent.
func (s *Store) SnapshotHeight() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshotHeight
}

// DiscardSnapshot removes the latest snapshot, because it is corrupt. No other
// goroutine may be using the Store.
func (s *Store) DiscardSnapshot() error {
	name := formatFileName(s.snapshotHeight, snapshotSuffix)
	s.snapshotHeight = 0
	return removeFiles(s.directory, name)
}

// OpenSnapshot opens the snapshot at height. It is concurrent, and fails with
// fs.ErrNotExist if a later snapshot has just replaced that one.
func (s *Store) OpenSnapshot(height uint64) (archive.SnapshotReader, error) {
	name := formatFileName(height, snapshotSuffix)
	file, err := s.directory.Open(name, ModeDirect)
	if err != nil {
		return nil, err
	}
	reader := snapshotReader{file, name, &archive.Snapshot{}}
	if err := reader.readDescription(height); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

type snapshotReader struct {
	file     File
	name     string
	snapshot *archive.Snapshot
}

func (r snapshotReader) readEnvelope(offset int64, size int) (codec.Reader, error) {
	data, err := readRange(r.file, offset, size)
	if err == nil {
		data, err = parseEnvelope(r.name, snapshotMagic, data)
	}
	return codec.NewReader(data), err
}

func (r snapshotReader) readDescription(height uint64) error {
	header, err := r.readEnvelope(0, pageBytes)
	if err != nil {
		return err
	}
	description, err := r.readEnvelope(int64(header.ReadUint64()), int(header.ReadUint32()))
	if err != nil {
		return err
	}
	if r.snapshot.Decode(&description); description.Finish() != nil || r.snapshot.Entry.Height != height {
		return fmt.Errorf("%w: %s does not describe a snapshot at height %d", ErrCorrupt, r.name, height)
	}
	return nil
}

func (r snapshotReader) Snapshot() *archive.Snapshot { return r.snapshot }

func (r snapshotReader) ReadChunk(index int) ([]byte, error) {
	if index < 0 || index >= len(r.snapshot.ChunkHashes) {
		return nil, fmt.Errorf("%s: chunk index is %d, chunk count is %d", r.name, index, len(r.snapshot.ChunkHashes))
	}
	offset := uint64(index) * r.snapshot.ChunkBytes
	chunk, err := readRange(r.file, firstChunkOffset+int64(offset), int(min(r.snapshot.ChunkBytes, r.snapshot.SizeBytes-offset)))
	if err == nil && sha256.Sum256(chunk) != r.snapshot.ChunkHashes[index] {
		return nil, fmt.Errorf("%w: hash mismatch in chunk %d of %s", ErrCorrupt, index, r.name)
	}
	return chunk, err
}

func (r snapshotReader) Close() error { return r.file.Close() }
