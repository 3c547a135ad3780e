package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/timing"
)

const (
	// maxDirectoryCalls bounds the threads that a stalled volume can block.
	maxDirectoryCalls = 128
	// temporarySuffix gives each object one temporary name, so that repeated crashes leave no more files.
	temporarySuffix = ".tmp"
)

// directoryBackend has one file for each object.
type directoryBackend struct {
	path  string
	calls *semaphore.Weighted
}

func newDirectoryBackend(path string) directoryBackend {
	return directoryBackend{path, semaphore.NewWeighted(maxDirectoryCalls)}
}

// runCall abandons call once ctx ends.
func (b directoryBackend) runCall(ctx context.Context, name string, call func(path string) error) error {
	if err := b.calls.Acquire(ctx, 1); err != nil {
		return err
	}
	_, err := timing.AwaitCall(ctx, func() (struct{}, error) {
		defer b.calls.Release(1)
		return struct{}{}, call(filepath.Join(b.path, name))
	})
	return err
}

// checkDirectory fails if the whole directory is missing. Like a missing bucket, that says nothing about its objects.
func (b directoryBackend) checkDirectory() error {
	_, err := os.Stat(b.path)
	return err
}

func (b directoryBackend) readObject(ctx context.Context, name string, offset, size int64, output io.Writer) error {
	return b.runCall(ctx, name, func(path string) error {
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) && b.checkDirectory() == nil {
			return ErrNotFound
		}
		if err != nil {
			return err
		}
		_, err = io.Copy(output, io.NewSectionReader(file, offset, size))
		if errors.Is(err, syscall.EIO) {
			err = nil // A bad sector ends the object, so that it is repaired.
		}
		return errors.Join(err, file.Close())
	})
}

func (b directoryBackend) writeObject(ctx context.Context, name string, content *io.SectionReader) error {
	return b.runCall(ctx, name, func(path string) error {
		if err := b.checkDirectory(); err != nil {
			return err
		}
		if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
			return err
		}
		file, err := os.OpenFile(path+temporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		if err := errors.Join(err, file.Sync(), file.Close(), ctx.Err()); err != nil {
			return errors.Join(err, os.Remove(file.Name()))
		}
		if err := os.Rename(file.Name(), path); err != nil {
			return err
		}
		return durable.SyncDirectory(filepath.Dir(path))
	})
}

func (b directoryBackend) listObjects(ctx context.Context, directory, startAfter string, limit int) ([]Object, error) {
	var objects []Object
	err := b.runCall(ctx, directory, func(path string) error {
		entries, err := os.ReadDir(path)
		if errors.Is(err, fs.ErrNotExist) {
			return b.checkDirectory()
		}
		for _, entry := range entries {
			if len(objects) == limit || entry.Name() <= startAfter || strings.HasSuffix(entry.Name(), temporarySuffix) {
				continue
			}
			info, err := entry.Info()
			if err == nil {
				objects = append(objects, Object{entry.Name(), info.Size()})
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return err
	})
	if err != nil {
		return nil, err // An abandoned call may still append.
	}
	return objects, nil
}

// deleteObject also removes the directory that it has emptied.
func (b directoryBackend) deleteObject(ctx context.Context, name string) error {
	return b.runCall(ctx, name, func(path string) error {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) && err != nil {
			return err
		}
		_ = os.Remove(filepath.Dir(path)) // It fails while the directory has other files.
		return nil
	})
}
