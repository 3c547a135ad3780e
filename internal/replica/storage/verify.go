package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// verifiedFile describes a file that was read completely.
type verifiedFile struct {
	// blocks is set for an archive file, and for a segment, of which it describes the valid prefix.
	blocks *segment
	// dataFileNames is set for a snapshot.
	dataFileNames []string
}

// verifyFile checks a segment, archive file, snapshot or data file of the ledger named identity.
// Unlike Open, it changes nothing. A missing file is ErrCorrupt too.
func verifyFile(directory FS, name, identity string) (file verifiedFile, err error) {
	file.blocks = parseArchiveName(name)
	segmentHeights, snapshotHeight := parseFileHeights([]string{name}, segmentSuffix), findSnapshotHeight([]string{name})
	switch {
	case file.blocks != nil:
		err = checkArchiveFile(directory, file.blocks, identity)
	case len(segmentHeights) > 0:
		file.blocks, err = readValidPrefix(directory, segmentHeights[0], identity)
	case snapshotHeight > 0:
		file.dataFileNames, err = verifySnapshotFile(directory, snapshotHeight)
	case !isRunName(name):
		err = verifyDataFile(directory, name)
	}
	if isDamage(err) {
		err = wrapAsCorrupt(err)
	}
	return file, err
}

func checkArchiveFile(directory FS, archived *segment, identity string) error {
	if err := checkArchiveIdentity(directory, archived.archiveName, identity); err != nil {
		return err
	}
	isIntact, err := verifyArchiveFile(directory, archived)
	if err == nil && !isIntact {
		return fmt.Errorf("%w: %s has an invalid record", ErrCorrupt, archived.archiveName)
	}
	return err
}

func readValidPrefix(directory FS, firstHeight uint64, identity string) (*segment, error) {
	scan, err := scanSegmentFile(directory, firstHeight)
	switch {
	case err != nil:
		return nil, err
	case scan.segment.sizeBytes == 0:
		return nil, fmt.Errorf("%w: %s has an invalid header", ErrCorrupt, scan.segment.logName())
	case scan.identity != identity:
		return nil, fmt.Errorf("%w: the identity of %s is %q, expected %q", ErrIdentity, scan.segment.logName(), scan.identity, identity)
	}
	return scan.segment, nil
}

func verifySnapshotFile(directory FS, height uint64) (dataFileNames []string, err error) {
	reader, err := openSnapshotFile(directory, height)
	if err != nil {
		return nil, err
	}
	return listDataFileNames(reader.snapshot), errors.Join(reader.verifyChunks(), reader.Close())
}

func listDataFileNames(snapshot *storagetypes.Snapshot) (names []string) {
	for _, description := range snapshot.Files {
		names = append(names, formatDataFileName(description.ComputeHash(), dataSuffix))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func verifyDataFile(directory FS, name string) error {
	reader, err := openDataFile(directory, name, ModeDirect)
	if err != nil {
		return err
	}
	return errors.Join(reader.verifyChunks(), reader.Close())
}

func (r *chunkFileReader) verifyChunks() (err error) {
	for index := 0; index < len(r.chunks.ChunkHashes) && err == nil; index++ {
		_, err = r.ReadChunk(index)
	}
	return err
}

// readFileEntry reads from one segment or archive file of a directory that is not open.
func readFileEntry(directory FS, source *segment, height uint64) (storagetypes.Entry, error) {
	reader := &Store{directory: directory, volumes: directory, active: &segment{firstHeight: source.endHeight()}, archiveCache: newArchiveCache()}
	reader.insertSegments(source)
	return reader.ReadEntry(height)
}
