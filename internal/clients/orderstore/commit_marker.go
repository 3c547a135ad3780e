package orderstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The commit marker is a file beside the database with the number of the last acknowledged commit.
// It has two copies in separate sectors, so that damage to one is harmless.
const (
	markerName      = "last-commit"
	markerCopyBytes = 512
	markerCopyCount = 2
)

func getMarkerPath(databaseDirectory string) string {
	return filepath.Join(filepath.Dir(databaseDirectory), markerName)
}

func encodeMarkerCopy(commitNumber uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, markerCopyBytes), commitNumber)
	return binary.BigEndian.AppendUint64(encoded, xxhash.Sum64(encoded))[:markerCopyBytes]
}

// readMarker returns isFound false if the database in directory has no marker.
func readMarker(fileSystem vfs.FS, directory string) (commitNumber uint64, isFound bool, _ error) {
	file, err := fileSystem.Open(getMarkerPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, markerCopyCount*markerCopyBytes))
	for encoded := range slices.Chunk(content, markerCopyBytes) {
		if len(encoded) == markerCopyBytes && bytes.Equal(encoded, encodeMarkerCopy(binary.BigEndian.Uint64(encoded))) {
			commitNumber, isFound = max(commitNumber, binary.BigEndian.Uint64(encoded)), true
		}
	}
	if err == nil && !isFound {
		err = fmt.Errorf("%w: %s has no valid checksum", ErrDamaged, markerName)
	}
	return commitNumber, isFound, err
}

// replaceMarker atomically gives the database in directory a new marker, and returns it open.
func replaceMarker(fileSystem vfs.FS, directory string, commitNumber uint64) (vfs.File, error) {
	parent, err := fileSystem.OpenDir(filepath.Dir(directory))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	temporaryPath := getMarkerPath(directory) + ".new"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	err = writeMarker(file, commitNumber)
	if err == nil {
		err = errors.Join(fileSystem.Rename(temporaryPath, getMarkerPath(directory)), parent.Sync())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func writeMarker(file vfs.File, commitNumber uint64) error {
	_, err := file.WriteAt(bytes.Repeat(encodeMarkerCopy(commitNumber), markerCopyCount), 0)
	return errors.Join(err, file.SyncData())
}
