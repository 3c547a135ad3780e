package storage

import (
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	dataMagic  = "TSRD"
	dataSuffix = ".data"
	// damagedSuffix replaces dataSuffix until a file is repaired. Its other chunks may be the last intact copies.
	damagedSuffix = ".damaged"

	// Each snapshot verifies one in scrubChunkDivisor chunks of the data files, and at least minScrubChunks.
	scrubChunkDivisor = 256
	minScrubChunks    = 2
)

func formatDataFileName(hash storagetypes.FileHash, suffix string) string {
	return hex.EncodeToString(hash[:]) + suffix
}

// parseDataFileName accepts the name of an intact or damaged data file.
func parseDataFileName(name string) (hash storagetypes.FileHash, isValid bool) {
	if !strings.HasSuffix(name, dataSuffix) && !strings.HasSuffix(name, damagedSuffix) {
		return hash, false // A start calls this for every archive file.
	}
	decoded, _ := hex.DecodeString(name[:min(len(name), hex.EncodedLen(len(hash)))])
	copy(hash[:], decoded)
	return hash, name == formatDataFileName(hash, dataSuffix) || name == formatDataFileName(hash, damagedSuffix)
}

// dataFileSet tracks the data files of a directory. It is safe for concurrent use.
type dataFileSet struct {
	directory FS
	logger    *slog.Logger
	// temporaryCount numbers the files that are being written.
	temporaryCount atomic.Uint64
	// mayHaveDamage saves ListDamagedFiles from scanning all files on every call.
	mayHaveDamage atomic.Bool

	// renameMutex orders the renaming and removal of data files. It precedes all other locks.
	renameMutex sync.Mutex

	// mutex guards the following fields and each file's referenceCount, and is not held during I/O.
	mutex sync.Mutex
	files map[storagetypes.FileHash]*dataFile
	// latestFiles are those of the snapshot at latestHeight.
	latestFiles  []storagetypes.DataFile
	latestHeight uint64
}

func newDataFileSet(directory FS, logger *slog.Logger) *dataFileSet {
	return &dataFileSet{directory: directory, logger: logger, files: map[storagetypes.FileHash]*dataFile{}}
}

// registerFiles records the data files among names.
func (d *dataFileSet) registerFiles(names []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range names {
		hash, isValid := parseDataFileName(name)
		if !isValid {
			continue
		}
		file := d.getFile(hash)
		if strings.HasSuffix(name, dataSuffix) {
			file.isIntact.Store(true)
		}
	}
}

// getFile requires the mutex.
func (d *dataFileSet) getFile(hash storagetypes.FileHash) *dataFile {
	if d.files[hash] == nil {
		d.files[hash] = &dataFile{set: d, hash: hash}
	}
	return d.files[hash]
}

func (d *dataFileSet) acquireFile(description storagetypes.FileDescription) *dataFile {
	hash := description.ComputeHash()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file := d.getFile(hash)
	if file.description == nil {
		file.description = &description
	}
	file.referenceCount++
	return file
}

// AcquireFiles returns a reference to each described file, whether it exists or not. It is concurrent.
func (s *Store) AcquireFiles(descriptions []storagetypes.FileDescription) []storagetypes.DataFile {
	files := make([]storagetypes.DataFile, len(descriptions))
	for index, description := range descriptions {
		files[index] = s.dataFiles.acquireFile(description)
	}
	return files
}

// ReadFileChunk reads a chunk of a data file that is in use. It is concurrent.
func (s *Store) ReadFileChunk(hash storagetypes.FileHash, index int) ([]byte, error) {
	d := s.dataFiles
	d.mutex.Lock()
	file := d.files[hash]
	if file == nil || file.description == nil || index < 0 || index >= len(file.description.ChunkHashes) {
		d.mutex.Unlock()
		return nil, fmt.Errorf("%w: chunk %d of data file %x", ErrNotFound, index, hash)
	}
	file.referenceCount++
	d.mutex.Unlock()
	defer file.Release()
	return file.ReadChunk(index)
}

// ListDamagedFiles describes the files of the latest snapshot that are missing or damaged. It is concurrent.
func (s *Store) ListDamagedFiles() (damaged []storagetypes.FileDescription) {
	d := s.dataFiles
	d.mutex.Lock()
	defer d.mutex.Unlock()
	mayHaveDamage := d.mayHaveDamage.Swap(false)
	if !mayHaveDamage {
		return nil
	}
	for _, file := range d.latestFiles {
		if !file.IsIntact() {
			damaged = append(damaged, *file.Description())
			d.mayHaveDamage.Store(true)
		}
	}
	return damaged
}

// setLatestFiles takes the references to the files of the snapshot at height.
func (d *dataFileSet) setLatestFiles(height uint64, files []storagetypes.DataFile) {
	d.mutex.Lock()
	if height >= d.latestHeight {
		d.latestHeight, d.latestFiles, files = height, files, d.latestFiles
	}
	d.mutex.Unlock()
	d.mayHaveDamage.Store(true)
	storagetypes.ReleaseFiles(files)
}

// removeUnusedFiles runs only after a new snapshot is durable. Until then, unused
// files may be part of a download, or save one from fetching them again.
func (d *dataFileSet) removeUnusedFiles() error {
	d.renameMutex.Lock()
	defer d.renameMutex.Unlock()
	var names []string
	d.mutex.Lock()
	for hash, file := range d.files {
		if file.referenceCount == 0 {
			delete(d.files, hash)
			names = append(names, formatDataFileName(hash, dataSuffix), formatDataFileName(hash, damagedSuffix))
			defer file.closeReader()
		}
	}
	d.mutex.Unlock()
	slices.Sort(names) // The simulator needs a repeatable order.
	return removeFiles(d.directory, names...)
}

// scrubFiles verifies chunks of the latest snapshot's files. It derives their
// positions from height, so that restarts do not starve any chunk.
func scrubFiles(height uint64, files []storagetypes.DataFile) {
	const goldenRatio = 0x9e3779b97f4a7c15
	var chunkCount uint64
	for _, file := range files {
		chunkCount += uint64(len(file.Description().ChunkHashes))
	}
	scrubCount := max(int(chunkCount/scrubChunkDivisor), minScrubChunks)
	start := int(height * goldenRatio >> 32 * chunkCount >> 32)
	for _, file := range files {
		count := len(file.Description().ChunkHashes)
		for index := max(start, 0); index < min(start+scrubCount, count); index++ {
			_, _ = file.ReadChunk(index) // A failure schedules the repair.
		}
		start -= count
	}
}

func (d *dataFileSet) closeReaders() {
	for _, file := range d.files {
		file.closeReader()
	}
}

type dataFileWriter struct {
	chunkFileWriter
	set    *dataFileSet
	access storagetypes.FileAccess
}

// CreateDataFile starts a data file. It is concurrent.
func (s *Store) CreateDataFile(access storagetypes.FileAccess) (storagetypes.DataFileWriter, error) {
	name := formatFileName(s.dataFiles.temporaryCount.Add(1), dataSuffix+temporarySuffix)
	file, err := s.directory.Open(name, ModeWrite|ModeTruncate|selectOpenMode(access))
	if err != nil {
		return nil, err
	}
	return &dataFileWriter{s.newChunkFileWriter(name, file, access == storagetypes.AccessSequential), s.dataFiles, access}, nil
}

func (w *dataFileWriter) Commit() (storagetypes.DataFile, error) {
	description := storagetypes.FileDescription{Access: w.access, ChunkList: w.chunks}
	if err := w.syncWithDescription(dataMagic, description.AppendTo(nil)); err != nil {
		return nil, err
	}
	file := w.set.acquireFile(description)
	if err := errors.Join(file.replaceWith(w.name), w.directory.SyncDirectory()); err != nil {
		file.Release()
		return nil, err
	}
	return file, nil
}
