package table

import (
	"slices"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/common/cpucache"
)

const (
	minWriteBufferBuckets = 256
	bucketsPerWrite       = 2
)

type writeKind uint8

const (
	writePut writeKind = iota
	// writeInsertion is a Put of a key that has no record on disk.
	writeInsertion
	// writeDeletion is of a key that has a record.
	writeDeletion
)

// writeBuffer is a log of one partition's writes to one table, with a chained hash index. The newest
// write of a bucket is the first in its chain, so a write needs no lookup and the last one can be removed.
type writeBuffer struct {
	partition *Partition
	writes    []bufferedWrite
	data      []byte // the key and value of each write
	// buckets holds 1 + the index of a write, or 0. Its size is a power of two.
	buckets []int32
}

type bufferedWrite struct {
	keyHash                 uint64
	offset, valueSize, next int32
	kind                    writeKind
}

func (b *writeBuffer) reset() {
	b.writes, b.data, b.buckets = b.writes[:0], b.data[:0], b.buckets[:0]
}

// growIndex starts small in each run, so that the whole index is in the cache of the thread that uses it.
func (b *writeBuffer) growIndex() {
	size := max(minWriteBufferBuckets, 4*len(b.buckets))
	b.buckets = slices.Grow(b.buckets[:0], size)[:size]
	cpucache.PrefetchRange(unsafe.Pointer(&b.buckets[0]), uintptr(size)*unsafe.Sizeof(b.buckets[0]))
	clear(b.buckets)
	for index := range b.writes {
		b.linkWrite(index)
	}
}

func (b *writeBuffer) getBucket(keyHash uint64) *int32 {
	return &b.buckets[keyHash&uint64(len(b.buckets)-1)]
}

// getWrite returns a nil value for a deletion.
func (b *writeBuffer) getWrite(index, keySize int) (key, value []byte) {
	write := &b.writes[index]
	start := int(write.offset) + keySize
	if end := start + int(write.valueSize); write.kind != writeDeletion {
		value = b.data[start:end:end]
	}
	return b.data[write.offset:start], value
}

// findValue returns that of the newest write of key, as getWrite does.
func (b *writeBuffer) findValue(keyHash uint64, key []byte) (value []byte, isWritten bool) {
	if len(b.writes) == 0 {
		return nil, false
	}
	for link := *b.getBucket(keyHash); link != 0; link = b.writes[link-1].next {
		if b.writes[link-1].keyHash != keyHash {
			continue
		}
		if writtenKey, value := b.getWrite(int(link-1), len(key)); areKeysEqual(key, writtenKey) {
			return value, true
		}
	}
	return nil, false
}

func (b *writeBuffer) addWrite(kind writeKind, keyHash uint64, key, value []byte) {
	if bucketsPerWrite*len(b.writes) >= len(b.buckets) {
		b.growIndex()
	}
	// The fields are set one by one. A copy of the whole value would wait for all earlier stores, some of which miss the cache.
	b.writes = append(b.writes, bufferedWrite{})
	write := &b.writes[len(b.writes)-1]
	write.keyHash, write.offset, write.valueSize, write.kind = keyHash, int32(len(b.data)), int32(len(value)), kind
	b.linkWrite(len(b.writes) - 1)
	b.data = append(append(b.data, key...), value...)
	PrefetchSpare(b.writes)
	PrefetchSpareBytes(b.data, len(key)+len(value))
}

func (b *writeBuffer) linkWrite(index int) {
	bucket := b.getBucket(b.writes[index].keyHash)
	b.writes[index].next, *bucket = *bucket, int32(index+1)
}

func (b *writeBuffer) removeLastWrite() {
	last := &b.writes[len(b.writes)-1]
	*b.getBucket(last.keyHash) = last.next
	b.writes, b.data = b.writes[:len(b.writes)-1], b.data[:last.offset]
}
