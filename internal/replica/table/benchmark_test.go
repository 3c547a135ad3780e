package table

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
)

func BenchmarkLargeTable(b *testing.B) {
	const recordCount, blockSize = 5_000_000, 1000
	store := NewStore(Options{})
	defer store.Close()
	table := store.NewTable("receipts", 16, 64)
	var key [16]byte
	var value [64]byte
	random := rand.New(rand.NewPCG(1, 0))
	runInBlocks := func(count int, operation func(number int)) {
		for start := 0; start < count; start += blockSize {
			store.Begin()
			for number := start; number < min(start+blockSize, count); number++ {
				operation(number)
			}
			requireNoError(b, store.Commit())
		}
	}
	putRecord := func(number int) {
		binary.BigEndian.PutUint64(key[:], uint64(number))
		table.Put(key[:], value[:])
	}
	updateRandomRecord := func(int) { putRecord(random.IntN(recordCount)) }
	runInBlocks(recordCount, putRecord)

	b.Run("update", func(b *testing.B) { runInBlocks(b.N, updateRandomRecord) })
	b.Run("update_prefetched", func(b *testing.B) {
		const prefetchBatchSize = 64
		keys := make([]byte, prefetchBatchSize*len(key))
		runInBlocks(b.N, func(number int) {
			if number%prefetchBatchSize == 0 {
				for offset := 0; offset < len(keys); offset += len(key) {
					binary.BigEndian.PutUint64(keys[offset:], random.Uint64N(recordCount))
					table.Prefetch(keys[offset:][:len(key)])
				}
				store.FinishPrefetches()
			}
			table.Put(keys[number%prefetchBatchSize*len(key):][:len(key)], value[:])
		})
	})
	b.Run("update_during_snapshot", func(b *testing.B) {
		defer store.Snapshot().Release()
		runInBlocks(b.N, updateRandomRecord)
	})
	b.Run("take_snapshot", func(b *testing.B) {
		for b.Loop() {
			store.Snapshot().Release()
		}
	})
	b.Run("write_snapshot", func(b *testing.B) {
		for b.Loop() {
			requireNoError(b, store.Snapshot().WriteChunks(func([]byte) error { return nil }))
		}
	})
	b.Run("restore", func(b *testing.B) {
		encoded := encodeSnapshot(b, store.Snapshot())
		for b.Loop() {
			requireNoError(b, restoreSnapshot(store, encoded))
		}
	})
}

// BenchmarkColdTables rotates over more small tables than the processor's cache holds.
func BenchmarkColdTables(b *testing.B) {
	const tableCount, recordCount, keyCount = 1000, 5000, 32
	store := NewStore(Options{})
	defer store.Close()
	var value [88]byte
	for range tableCount {
		table := store.NewTable("receipts", 8, len(value))
		store.Begin()
		for number := range recordCount {
			table.Put(encodeNumber(number), value[:])
		}
		requireNoError(b, store.Commit())
	}
	random, keys := rand.New(rand.NewPCG(1, 0)), make([]byte, 8*keyCount)
	b.ResetTimer()
	for start := 0; start < b.N; start += keyCount {
		table := store.tables[random.IntN(tableCount)]
		for index := range keyCount {
			binary.BigEndian.PutUint64(keys[8*index:], random.Uint64N(recordCount))
			table.Prefetch(keys[8*index:][:8])
		}
		store.Begin()
		store.FinishPrefetches()
		for index := range keyCount {
			table.Put(keys[8*index:][:8], value[:])
		}
		_, err := store.WriteDigest()
		requireNoError(b, errors.Join(err, store.Commit()))
	}
}

func BenchmarkInsert(b *testing.B) {
	store := NewStore(Options{})
	defer store.Close()
	var value [88]byte
	table := store.NewTable("receipts", 8, len(value))
	for start := 0; start < b.N; start += 1000 {
		store.Begin()
		for number := range 1000 {
			table.Put(encodeNumber(start+number), value[:])
		}
		requireNoError(b, store.Commit())
	}
}
