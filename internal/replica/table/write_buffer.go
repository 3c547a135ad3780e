package table

import (
	"slices"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/common/cpucache"
)

const (
	minWriteBufferBuckets = 128
	maxWritesPerBucket    = 4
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
	// The size of buckets is a power of two.
	buckets []writeChain
}

// writeChain has 1 + the index of its first write, or 0, and above that a filter with one bit for each write. So the lookup
// of an absent key rarely takes a mispredicted branch.
type writeChain uint64

func (c writeChain) getLink() uint32 { return uint32(c) }

func selectFilterBit(keyHash uint64) writeChain { return 1 << (32 + keyHash>>59) }

type bufferedWrite struct {
	keyHash uint64
	// next is the chain before this write.
	next              writeChain
	offset, valueSize int32
	kind              writeKind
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

func (b *writeBuffer) getBucket(keyHash uint64) *writeChain {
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
	for chain := *b.getBucket(keyHash); chain&selectFilterBit(keyHash) != 0; chain = b.writes[chain.getLink()-1].next {
		index := int(chain.getLink() - 1)
		if b.writes[index].keyHash != keyHash {
			continue
		}
		if writtenKey, value := b.getWrite(index, len(key)); areKeysEqual(key, writtenKey) {
			return value, true
		}
	}
	return nil, false
}

func (b *writeBuffer) addWrite(kind writeKind, keyHash uint64, key, value []byte) {
	if len(b.writes) >= maxWritesPerBucket*len(b.buckets) {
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
	write := &b.writes[index]
	bucket := b.getBucket(write.keyHash)
	write.next, *bucket = *bucket, *bucket>>32<<32|selectFilterBit(write.keyHash)|writeChain(index+1)
}

func (b *writeBuffer) removeLastWrite() {
	last := &b.writes[len(b.writes)-1]
	*b.getBucket(last.keyHash) = last.next
	b.writes, b.data = b.writes[:len(b.writes)-1], b.data[:last.offset]
}
