package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// unreadableSuffix ends the name of a file that a repair has replaced without reading all of it.
const unreadableSuffix = ".unreadable"

// isUnreadable reports whether err is how a disk or a file system reports damaged data. A failed write or sync never is.
func isUnreadable(err error) bool {
	var pathErr *fs.PathError
	return errors.As(err, &pathErr) && pathErr.Op == "read" && slices.Contains(mediaErrors, pathErr.Err)
}

// readAvailablePages is readFile, but fills each unreadable page with bytes that are neither a record nor an unwritten sector.
func readAvailablePages(directory FS, name string) (data []byte, isComplete bool, err error) {
	data, err = readFile(directory, name, ModeDirect)
	if !isUnreadable(err) {
		return data, true, err
	}
	file, err := directory.Open(name, ModeDirect)
	if err != nil {
		return nil, false, err
	}
	size, err := file.Size()
	isComplete = true
	var buffer readBuffer
	for offset := int64(0); offset < size && err == nil; offset += pageBytes {
		var page []byte
		page, err = buffer.readRange(file, offset, pageBytes)
		if isUnreadable(err) {
			page, isComplete, err = bytes.Repeat([]byte{0xff}, pageBytes), false, nil
		}
		data = append(data, page...)
	}
	return data, isComplete, errors.Join(err, file.Close())
}

// quarantineFile keeps a file that is about to be replaced, because a read error may be temporary and no peer may have a copy.
func (s *Store) quarantineFile(name string) error {
	newName := formatQuarantineName(name)
	s.logger.Error("a file cannot be read and is renamed; delete it once the replica is ready and lacks no history", "file", newName)
	return renameDurably(s.volumes, name, newName)
}

func formatQuarantineName(name string) string {
	return fmt.Sprintf("%s.%016x%s", name, generateSalt(), unreadableSuffix)
}
