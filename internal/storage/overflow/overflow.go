// Package overflow implements table.Overflow on Pebble. The database is scratch
// space: snapshots and the log hold its records, so every start empties it.
package overflow

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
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
	openOnce   func() (*pebble.DB, error)
	database   atomic.Pointer[pebble.DB]
	flushError atomic.Pointer[error]
}

// New deletes the directory at path and returns an empty Database that will use
// it. The caller must hold the lock of the enclosing data directory.
func New(path string) (*Database, error) {
	d := &Database{path: path}
	d.openOnce = sync.OnceValues(d.openPebble)
	return d, os.RemoveAll(path)
}

// errorLogger drops Pebble's informational messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

func (d *Database) openPebble() (*pebble.DB, error) {
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: memTableBytes, CacheSize: blockCacheBytes, Logger: errorLogger{pebble.DefaultLogger},
		// Pebble retries a failed flush, and would in the end block writes instead of failing them.
		EventListener: &pebble.EventListener{BackgroundError: func(err error) { d.flushError.CompareAndSwap(nil, &err) }},
	}
	// Higher levels inherit both settings. The records are mostly hashes, which do not compress.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	database, err := pebble.Open(d.path, options)
	d.database.Store(database)
	return database, err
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
	if failure := d.flushError.Load(); failure != nil {
		err = *failure
	}
	if err != nil {
		return fmt.Errorf("overflow database %s: %w", d.path, err)
	}
	batch := database.NewBatch()
	for index := 0; index < len(keys) && err == nil; index++ {
		if values[index] == nil {
			err = batch.Delete(keys[index], nil)
		} else {
			err = batch.Set(keys[index], values[index], nil)
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

// DeleteRange implements table.Overflow.
func (d *Database) DeleteRange(start, end []byte) error {
	if database := d.database.Load(); database != nil {
		return database.DeleteRange(start, end, pebble.NoSync)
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

// Close closes the database. Its views must have been released.
func (d *Database) Close() error {
	if database := d.database.Swap(nil); database != nil {
		return database.Close()
	}
	return nil
}
