package main

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// pebbleBackend uses an indexed batch as a block's transaction. It has no
// write-ahead log, because the replica's log could replay lost blocks, and it
// computes no write digest. Both favour it.
type pebbleBackend struct {
	database   *pebble.DB
	batch      *pebble.Batch
	key, value []byte
	err        error
}

func openPebble(directory string, cacheBytes int64) (backend, error) {
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: 32 << 20, CacheSize: cacheBytes, FormatMajorVersion: pebble.FormatNewest,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	return &pebbleBackend{database: database, batch: database.NewIndexedBatch()}, nil
}

func (p *pebbleBackend) makeKey(table byte, key []byte) []byte {
	p.key = append(append(p.key[:0], table), key...)
	return p.key
}

func (p *pebbleBackend) getValue(table byte, key []byte) ([]byte, bool) {
	value, closer, err := p.batch.Get(p.makeKey(table, key))
	if err == nil {
		p.value = append(p.value[:0], value...)
		p.err = errors.Join(p.err, closer.Close())
		return p.value, true
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		p.err = errors.Join(p.err, err)
	}
	return nil, false
}

func (p *pebbleBackend) putValue(table byte, key, value []byte) {
	p.err = errors.Join(p.err, p.batch.Set(p.makeKey(table, key), value, nil))
}

func (p *pebbleBackend) deleteValue(table byte, key []byte) {
	p.err = errors.Join(p.err, p.batch.Delete(p.makeKey(table, key), nil))
}

func (p *pebbleBackend) commitBlock() error {
	defer p.batch.Reset()
	return errors.Join(p.err, p.batch.Commit(pebble.NoSync))
}

func (p *pebbleBackend) saveAndClose() error {
	return errors.Join(p.batch.Close(), p.database.Flush(), p.database.Close())
}
