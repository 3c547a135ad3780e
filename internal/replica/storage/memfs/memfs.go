// Package memfs is an in-memory storage.FS with seeded faults, for tests and the
// simulator. The same seed and calls give the same faults.
package memfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// ErrInjected is the error of the operations that FailAfter selects.
var ErrInjected = errors.New("injected I/O error")

// FS is one simulated data directory.
type FS struct {
	mutex        sync.Mutex
	random       *rand.Rand
	files        map[string]*inode
	durableFiles map[string]*inode
	// unsyncedChanges are the directory changes since SyncDirectory.
	unsyncedChanges []directoryChange
	// generation counts process deaths, each of which invalidates all handles.
	generation int
	locked     bool
	spaceLimit int64
	// remainingOperations is the number of mutations before failures start, or -1.
	remainingOperations int
	syncCount           int
}

// directoryChange atomically unlinks oldName and links newName; either may be empty.
type directoryChange struct {
	oldName, newName string
	node             *inode
}

func (c directoryChange) applyTo(files map[string]*inode) {
	delete(files, c.oldName)
	if c.newName != "" {
		files[c.newName] = c.node
	}
}

// New returns an empty directory.
func New(seed uint64) *FS {
	return &FS{
		random: rand.New(rand.NewPCG(seed, 0)), remainingOperations: -1, spaceLimit: -1,
		files: map[string]*inode{}, durableFiles: map[string]*inode{},
	}
}

func newPathError(operation, name string, err error) error {
	return &fs.PathError{Op: operation, Path: "memfs/" + name, Err: err}
}

// beginMutation counts a mutating operation and returns its injected error.
func (f *FS) beginMutation(operation, name string) error {
	if f.remainingOperations == 0 {
		return newPathError(operation, name, ErrInjected)
	}
	if f.remainingOperations > 0 {
		f.remainingOperations--
	}
	return nil
}

func (f *FS) changeDirectory(operation string, change directoryChange) error {
	if change.node == nil {
		return newPathError(operation, change.oldName, fs.ErrNotExist)
	}
	if err := f.beginMutation(operation, cmp.Or(change.oldName, change.newName)); err != nil {
		return err
	}
	change.applyTo(f.files)
	f.unsyncedChanges = append(f.unsyncedChanges, change)
	return nil
}

// Open implements storage.FS.
func (f *FS) Open(name string, mode storage.OpenMode) (storage.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.files[name] == nil {
		if mode&storage.ModeWrite == 0 {
			return nil, newPathError("open", name, fs.ErrNotExist)
		}
		if err := f.changeDirectory("create", directoryChange{newName: name, node: &inode{}}); err != nil {
			return nil, err
		}
	}
	if mode&storage.ModeTruncate != 0 {
		f.files[name].resize(0)
	}
	return &file{directory: f, node: f.files[name], name: name, mode: mode, generation: f.generation}, nil
}

// List implements storage.FS.
func (f *FS) List() ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.files)), nil
}

// Rename implements storage.FS.
func (f *FS) Rename(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changeDirectory("rename", directoryChange{oldName, newName, f.files[oldName]})
}

// Remove implements storage.FS.
func (f *FS) Remove(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changeDirectory("remove", directoryChange{oldName: name, node: f.files[name]})
}

// SyncDirectory implements storage.FS.
func (f *FS) SyncDirectory() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.beginMutation("sync", ""); err != nil {
		return err
	}
	for _, change := range f.unsyncedChanges {
		change.applyTo(f.durableFiles)
	}
	f.unsyncedChanges = nil
	return nil
}

type directoryLock struct {
	directory  *FS
	generation int
}

// Lock implements storage.FS.
func (f *FS) Lock() (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.locked {
		return nil, newPathError("lock", "", storage.ErrLocked)
	}
	f.locked = true
	return directoryLock{f, f.generation}, nil
}

func (l directoryLock) Close() error {
	l.directory.mutex.Lock()
	defer l.directory.mutex.Unlock()
	if l.generation == l.directory.generation {
		l.directory.locked = false
	}
	return nil
}
