// Package overflow implements table.Overflow on Pebble. The database is scratch
// space: snapshots and the log hold its records, so every start empties it.
package overflow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	memTableBytes   = 16 << 20
	blockCacheBytes = 64 << 20
	bloomBitsPerKey = 10
)

// Database is created by its first write, so a replica that spills nothing has
// none of Pebble's memory, files and goroutines. It is safe for concurrent use.
type Database struct {
	path       string
	fileSystem vfs.FS
	openOnce   func() (*pebble.DB, error)
	database   atomic.Pointer[pebble.DB]
	// failure ends with Pebble's first background error as its cause.
	failure       context.Context
	recordFailure context.CancelCauseFunc
}

// New deletes the directory at path and returns an empty Database that will use
// it. The caller must hold the lock of the enclosing data directory.
func New(path string) (*Database, error) { return newDatabase(vfs.Default, path) }

func newDatabase(fileSystem vfs.FS, path string) (*Database, error) {
	d := &Database{path: path, fileSystem: retryingFS{fileSystem}}
	d.failure, d.recordFailure = context.WithCancelCause(context.Background())
	d.openOnce = sync.OnceValues(d.openPebble)
	return d, fileSystem.RemoveAll(path)
}

// errorLogger drops Pebble's informational messages, and adds the path to fatal ones.
type errorLogger struct {
	pebble.Logger
	path string
}

func (errorLogger) Infof(string, ...any) {}

func (l errorLogger) Fatalf(format string, arguments ...any) {
	l.Logger.Fatalf("overflow database %s: %s", l.path, fmt.Sprintf(format, arguments...))
}

func (d *Database) openPebble() (*pebble.DB, error) {
	// Pebble would let every local user read the directory.
	if err := d.fileSystem.MkdirAll(d.path, 0o700); err != nil {
		return nil, err
	}
	options := &pebble.Options{
		FS: d.fileSystem, DisableWAL: true, MemTableSize: memTableBytes, CacheSize: blockCacheBytes, Logger: errorLogger{pebble.DefaultLogger, d.path},
		EventListener: &pebble.EventListener{BackgroundError: d.recordFailure},
	}
	// Higher levels inherit both settings. The records are mostly hashes, which do not compress.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	database, err := pebble.Open(d.path, options)
	d.database.Store(database)
	return database, err
}

func (d *Database) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("overflow database %s: %w", d.path, err)
}

// runUntilFailure abandons call at the first background error. Pebble retries a
// failed flush without end, and blocks its callers instead of failing them.
func (d *Database) runUntilFailure(call func() error) error {
	result := make(chan error, 1)
	if d.failure.Err() == nil {
		go func() { result <- call() }()
	}
	select {
	case err := <-result:
		return d.wrapError(err)
	case <-d.failure.Done():
		return d.wrapError(context.Cause(d.failure))
	}
}

// Get implements table.Overflow.
func (d *Database) Get(key []byte) (value []byte, found bool, err error) {
	database := d.database.Load()
	if database == nil {
		return nil, false, nil
	}
	value, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

// Apply implements table.Overflow.
func (d *Database) Apply(keys, values [][]byte) error {
	database, err := d.openOnce()
	if err != nil {
		return d.wrapError(err)
	}
	batch := database.NewBatch()
	for index := 0; index < len(keys) && err == nil; index++ {
		if values[index] == nil {
			err = batch.Delete(keys[index], nil)
		} else {
			err = batch.Set(keys[index], values[index], nil)
		}
	}
	if err != nil {
		return errors.Join(err, batch.Close())
	}
	return d.runUntilFailure(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
}

// DeleteRange implements table.Overflow.
func (d *Database) DeleteRange(start, end []byte) error {
	if database := d.database.Load(); database != nil {
		start, end := bytes.Clone(start), bytes.Clone(end) // An abandoned call still uses them.
		return d.runUntilFailure(func() error { return database.DeleteRange(start, end, pebble.NoSync) })
	}
	return nil
}

// NewView implements table.Overflow.
func (d *Database) NewView() (scan func(start, end []byte, visit func(key, value []byte) bool) error, release func()) {
	database := d.database.Load()
	if database == nil {
		return func(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }, func() {}
	}
	snapshot := database.NewSnapshot()
	scan = func(start, end []byte, visit func(key, value []byte) bool) error {
		iterator, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			return err
		}
		for valid := iterator.First(); valid && visit(iterator.Key(), iterator.Value()); {
			valid = iterator.Next()
		}
		return iterator.Close()
	}
	return scan, func() { _ = snapshot.Close() } // Snapshot.Close always returns nil.
}

// Close closes the database. Its views must have been released. After a background
// error it returns that error, and only the end of the process stops Pebble.
func (d *Database) Close() error {
	database := d.database.Swap(nil)
	if database != nil {
		return d.runUntilFailure(database.Close)
	}
	return nil
}
