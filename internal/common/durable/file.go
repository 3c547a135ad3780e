package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const temporaryPattern = ".temporary-*"

// CreateFile atomically and durably creates path, and its directory if needed.
// If path exists, it is unchanged and the error matches fs.ErrExist.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	err := publishFile(path, content, mode, os.Link)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	return err
}

// ReplaceFile atomically and durably creates or replaces path.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return publishFile(path, content, mode, os.Rename)
}

// RemoveTemporaryFiles deletes, as far as it can, what interrupted writes have left in
// directoryPath. A concurrent write in that directory fails, and leaves its target unchanged.
func RemoveTemporaryFiles(directoryPath string) {
	names, _ := fs.Glob(os.DirFS(directoryPath), temporaryPattern) // It fails only for a malformed pattern.
	for _, name := range names {
		_ = os.Remove(filepath.Join(directoryPath, name))
	}
}

// writeInSyncedParts bounds the writes behind which other processes' syncs wait. The caller syncs the last part.
func writeInSyncedParts(file *os.File, content []byte) (err error) {
	const partBytes = 8 << 20
	for ; len(content) > partBytes && err == nil; content = content[partBytes:] {
		_, err = file.Write(content[:partBytes])
		err = errors.Join(err, file.Sync())
	}
	if err == nil {
		_, err = file.Write(content)
	}
	return err
}

func publishFile(path string, content []byte, mode fs.FileMode, publish func(from, to string) error) error {
	directoryPath := filepath.Dir(path)
	if err := CreateDirectory(directoryPath); err != nil {
		return err
	}
	file, err := os.CreateTemp(directoryPath, temporaryPattern)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // It is already gone after a rename.
	err = errors.Join(writeInSyncedParts(file, content), file.Chmod(mode), file.Sync(), file.Close())
	if err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(directoryPath)
}
