// Package durable creates files and directories that survive power loss.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// CreateDirectory durably creates path and its missing parents, with mode 0700.
func CreateDirectory(path string) error {
	parentPath := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parentPath == path {
		return err
	}
	if err := CreateDirectory(parentPath); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(parentPath)
}

// SyncDirectory makes earlier creations, renames and removals in path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
