package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

type snapshotWriter struct {
	chunkFileWriter
	store    *Store
	snapshot storagetypes.Snapshot
}

func (s *Store) newSnapshotWriter(entry storagetypes.Entry, epochChain []byte, name string, file File) *snapshotWriter {
	return &snapshotWriter{s.newChunkFileWriter(name, file, true), s, storagetypes.Snapshot{Entry: entry, EpochChain: epochChain}}
}

// CreateSnapshot starts the snapshot of the state after entry. It is concurrent.
func (s *Store) CreateSnapshot(entry storagetypes.Entry, epochChain []byte) (storagetypes.SnapshotWriter, error) {
	// A start skips to a snapshot above the log. That would lose the blocks between them, whose certificates may be on no other disk.
	err := s.syncThrough(entry.Height)
	if err == nil {
		s.staleDownload.Do(func() { err = removeFiles(s.directory, downloadFileName) })
	}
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
	reader, validBytes := newChunkFileReader(file, downloadFileName, &expected.ChunkList, true), int64(firstChunkOffset)
	for index := range expected.ChunkHashes {
		chunk := reader.discoverChunk()
		if chunk == nil {
			break
		}
		validBytes = reader.chunkOffsets[index+1]
		if err := writer.describeChunk(chunk, validBytes); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	writer.output, err = resumeAppender(file, firstChunkOffset, validBytes)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

func (w *snapshotWriter) Commit(descriptions []storagetypes.FileDescription) error {
	s, height := w.store, w.snapshot.Entry.Height
	w.snapshot.ChunkList, w.snapshot.Files = w.chunks, descriptions
	if err := w.syncWithDescription(snapshotMagic, w.snapshot.AppendTo(nil)); err != nil {
		return err
	}
	if err := renameDurably(s.directory, w.name, formatFileName(height, snapshotSuffix)); err != nil {
		return err
	}
	files := s.AcquireFiles(descriptions)
	scrubFiles(height, files)
	s.dataFiles.setLatestFiles(height, files)
	return errors.Join(s.removeOldSnapshots(height), s.dataFiles.removeUnusedFiles())
}

type snapshotReader struct {
	*chunkFileReader
	snapshot *storagetypes.Snapshot
	files    []storagetypes.DataFile
}

// OpenSnapshot opens the snapshot at height. It is concurrent, and fails with
// fs.ErrNotExist if a later snapshot has just replaced that one.
func (s *Store) OpenSnapshot(height uint64) (storagetypes.SnapshotReader, error) {
	reader, err := openSnapshotFile(s.directory, height)
	if err != nil {
		return nil, err
	}
	reader.files = s.AcquireFiles(reader.snapshot.Files)
	if s.SnapshotHeight() > height {
		return nil, errors.Join(fmt.Errorf("data files of %s: %w", reader.name, fs.ErrNotExist), reader.Close())
	}
	return reader, nil
}

func openSnapshotFile(directory FS, height uint64) (*snapshotReader, error) {
	name := formatFileName(height, snapshotSuffix)
	file, err := directory.Open(name, ModeDirect)
	if err != nil {
		return nil, err
	}
	snapshot := &storagetypes.Snapshot{}
	reader := &snapshotReader{chunkFileReader: newChunkFileReader(file, name, &snapshot.ChunkList, true), snapshot: snapshot}
	err = reader.readDescription(snapshotMagic, snapshot.Decode)
	if err == nil && snapshot.Entry.Height != height {
		err = fmt.Errorf("%w: %s describes a snapshot at height %d", ErrCorrupt, name, snapshot.Entry.Height)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

func (r *snapshotReader) Snapshot() *storagetypes.Snapshot { return r.snapshot }

func (r *snapshotReader) Close() error {
	storagetypes.ReleaseFiles(r.files)
	return r.file.Close()
}

// loadLatestSnapshot finds the snapshot and the data files among names.
func (s *Store) loadLatestSnapshot(names []string) error {
	s.dataFiles.registerFiles(names)
	height := findSnapshotHeight(names)
	// The caller of OpenSnapshot handles a snapshot that cannot be read.
	reader, _ := openSnapshotFile(s.directory, height)
	if reader == nil {
		return s.removeOldSnapshots(height)
	}
	s.dataFiles.setLatestFiles(height, s.AcquireFiles(reader.snapshot.Files))
	return errors.Join(reader.Close(), s.removeOldSnapshots(height))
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

// DiscardSnapshot removes the latest snapshot, because it is corrupt. Its data files stay,
// so that a download need not fetch them. No other goroutine may be using the Store.
func (s *Store) DiscardSnapshot() error {
	name := formatFileName(s.snapshotHeight, snapshotSuffix)
	_, err := verifySnapshotFile(s.directory, s.snapshotHeight)
	s.snapshotHeight, s.dataFiles.latestHeight = 0, 0
	s.dataFiles.setLatestFiles(0, nil)
	if err == nil || isUnreadable(err) {
		return s.quarantineFile(name)
	}
	return removeFiles(s.directory, name)
}
