package statesync

import (
	"errors"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// chunkAddress identifies a chunk that a download needs.
type chunkAddress struct {
	// fileHashes has the hash of the chunk's data file, and is empty for the snapshot's own file.
	fileHashes [][32]byte
	index      uint32
	hash       [32]byte
}

// downloadWriter stores the chunks of a download: those of the snapshot's own file, if
// there is one, and then those of each data file that the disk lacks.
type downloadWriter struct {
	store     Store
	snapshot  *storagetypes.Snapshot // nil for the repair of a data file
	addresses []chunkAddress
	// files keeps the data files on the disk until the snapshot names them.
	files []storagetypes.DataFile

	// One background task at a time uses the following fields.
	missingFiles []*storagetypes.FileDescription
	snapshotFile storagetypes.SnapshotWriter
	dataFile     storagetypes.DataFileWriter
	storedCount  int
}

func newDownloadWriter(store Store, snapshot *storagetypes.Snapshot, files []storagetypes.FileDescription) *downloadWriter {
	w := &downloadWriter{store: store, snapshot: snapshot, files: store.AcquireFiles(files)}
	if snapshot != nil {
		w.addAddresses(nil, &snapshot.ChunkList)
	}
	for _, file := range w.files {
		if description := file.Description(); !file.IsIntact() {
			w.missingFiles = append(w.missingFiles, description)
			w.addAddresses([][32]byte{description.ComputeHash()}, &description.ChunkList)
		}
	}
	return w
}

func (w *downloadWriter) addAddresses(fileHashes [][32]byte, chunks *storagetypes.ChunkList) {
	for index, hash := range chunks.ChunkHashes {
		w.addresses = append(w.addresses, chunkAddress{fileHashes, uint32(index), hash})
	}
}

func (w *downloadWriter) isComplete() bool { return w.storedCount == len(w.addresses) }

// appendChunks stores the next chunks, and commits the snapshot after the last one. The
// first call must have none: it finds how many an interrupted download has left.
func (w *downloadWriter) appendChunks(chunks [][]byte) (err error) {
	if w.snapshot != nil && w.snapshotFile == nil {
		w.snapshotFile, err = w.store.ResumeSnapshot(w.snapshot)
		if err != nil {
			return err
		}
		w.storedCount = w.snapshotFile.ChunkCount()
	}
	for _, chunk := range chunks {
		err = w.appendChunk(w.addresses[w.storedCount], chunk)
		if err != nil {
			return err
		}
		w.storedCount++
	}
	if w.snapshot == nil || !w.isComplete() {
		return nil
	}
	return w.snapshotFile.Commit(w.snapshot.Files)
}

func (w *downloadWriter) appendChunk(address chunkAddress, chunk []byte) (err error) {
	if len(address.fileHashes) == 0 {
		return w.snapshotFile.AppendChunk(chunk)
	}
	description := w.missingFiles[0]
	if address.index == 0 {
		w.dataFile, err = w.store.CreateDataFile(description.Access)
		if err != nil {
			return err
		}
	}
	err = w.dataFile.AppendChunk(chunk)
	if err != nil || int(address.index) < len(description.ChunkHashes)-1 {
		return err
	}
	file, err := w.dataFile.Commit()
	if err != nil {
		return err
	}
	file.Release()
	err = w.dataFile.Close()
	w.dataFile, w.missingFiles = nil, w.missingFiles[1:]
	return err
}

// Close leaves the complete data files for a later download.
func (w *downloadWriter) Close() (err error) {
	storagetypes.ReleaseFiles(w.files)
	if w.dataFile != nil {
		err = w.dataFile.Close()
	}
	if w.snapshotFile != nil {
		err = errors.Join(err, w.snapshotFile.Close())
	}
	return err
}
