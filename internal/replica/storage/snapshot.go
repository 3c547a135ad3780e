package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// A snapshot file has a header page, which locates the description; the chunks;
// and the description. A chunk is stored as its compressed size and an S2 block.
// Its hash covers the plain bytes, because S2's output differs between platforms.
const (
	firstChunkOffset = pageBytes
	chunkPrefixBytes = 4
)

type snapshotWriter struct {
	store    *Store
	name     string
	output   *appender
	snapshot storagetypes.Snapshot
	// chunkEnds has the encoded end offset of each chunk.
	chunkEnds []byte
}

func (s *Store) newSnapshotWriter(entry storagetypes.Entry, epochChain []byte, name string, file File) *snapshotWriter {
	output := &appender{file: file, bufferOffset: firstChunkOffset, writtenBytes: firstChunkOffset}
	return &snapshotWriter{store: s, name: name, output: output, snapshot: storagetypes.Snapshot{Entry: entry, EpochChain: epochChain}}
}

// CreateSnapshot starts the snapshot of the state after entry. It is concurrent.
func (s *Store) CreateSnapshot(entry storagetypes.Entry, epochChain []byte) (storagetypes.SnapshotWriter, error) {
	var err error
	s.staleDownload.Do(func() { err = removeFiles(s.directory, downloadFileName) })
	if err != nil {
		return nil, err
	}
	name := formatFileName(entry.Height, snapshotSuffix+temporarySuffix)
	file, err := s.directory.Open(name, ModeWrite|ModeTruncate|ModeDirect)
	if err != nil {
		return nil, err
	}
	return s.newSnapshotWriter(entry, epochChain, name, file), nil
}

// ResumeSnapshot starts a copy of a peer's snapshot, and keeps the matching
// chunks of an interrupted copy. It is concurrent.
func (s *Store) ResumeSnapshot(expected *storagetypes.Snapshot) (storagetypes.SnapshotWriter, error) {
	s.staleDownload.Do(func() {})
	file, err := s.directory.Open(downloadFileName, ModeWrite|ModeDirect)
	if err != nil {
		return nil, err
	}
	writer := s.newSnapshotWriter(expected.Entry, expected.EpochChain, downloadFileName, file)
	reader, validBytes := newSnapshotReader(file, downloadFileName, expected), int64(firstChunkOffset)
	for index, hash := range expected.ChunkHashes {
		chunk := reader.discoverChunk()
		if chunk == nil {
			break
		}
		validBytes = reader.chunkOffsets[index+1]
		writer.describeChunk(len(chunk), hash, validBytes)
	}
	writer.output, err = resumeAppender(file, firstChunkOffset, validBytes)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

func (w *snapshotWriter) describeChunk(size int, hash [32]byte, endOffset int64) {
	w.chunkEnds = binary.BigEndian.AppendUint64(w.chunkEnds, uint64(endOffset))
	w.snapshot.ChunkBytes = max(w.snapshot.ChunkBytes, uint64(size))
	w.snapshot.SizeBytes += uint64(size)
	w.snapshot.ChunkHashes = append(w.snapshot.ChunkHashes, hash)
}

func (w *snapshotWriter) ChunkCount() int { return len(w.snapshot.ChunkHashes) }

func (w *snapshotWriter) AppendChunk(chunk []byte) error {
	count, limit := uint64(w.ChunkCount()), w.snapshot.ChunkBytes
	if count == 0 {
		limit = storagetypes.MaxChunkBytes
	} else if count == storagetypes.MaxChunkCount || w.snapshot.SizeBytes != count*limit {
		limit = 0
	}
	if len(chunk) == 0 || uint64(len(chunk)) > limit {
		return fmt.Errorf("%s: chunk %d has %d bytes, limit is %d", w.name, count, len(chunk), limit)
	}
	w.output.reserveBytes(chunkPrefixBytes + s2.MaxEncodedLen(len(chunk)))
	buffer := w.output.buffer
	compressedSize := len(s2.Encode(buffer[len(buffer)+chunkPrefixBytes:cap(buffer)], chunk))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(compressedSize))
	w.output.buffer = buffer[:len(buffer)+compressedSize]
	w.describeChunk(len(chunk), sha256.Sum256(chunk), w.output.size())
	return w.output.flushBuffer()
}

func (w *snapshotWriter) Commit() error {
	description := encodeEnvelope(snapshotMagic, append(w.snapshot.AppendTo(nil), w.chunkEnds...))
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
	s.snapshotHeight, s.mayHaveTask = max(s.snapshotHeight, durableHeight), true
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
