package auditor

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/common/cpucache"
)

const (
	// tableShardCount keeps the pause and the extra memory of a growth small.
	tableShardCount = 64
	minShardSlots   = 4
	// tagMask maps the keys that are likely to occur to tags other than 0.
	tagMask = 0x9e3779b97f4a7c15
)

// hashTable is a map with linear probing. Unlike a Go map, it computes the address of an entry without a cache
// miss, and so can prefetch it (journal/auditor-feeds.md). Keys are 64-bit hashes, of which one more pair collides.
type hashTable[V any] struct {
	// multiplier differs between tables, because the order of one table's entries would cluster in the other.
	multiplier uint64
	length     int
	shards     [tableShardCount]tableShard[V]
}

type tableShard[V any] struct {
	slots  []tableSlot[V]
	length int
}

// tableSlot is empty if its tag is 0.
type tableSlot[V any] struct {
	value V
	tag   uint64
}

func newHashTable[V any]() *hashTable[V] { return &hashTable[V]{multiplier: rand.Uint64() | 1<<63 | 1} }

func encodeTag(key uint64) uint64 { return max(key^tagMask, 1) }

// locateTag returns the shard of tag, and the index at which its probe starts.
func (t *hashTable[V]) locateTag(tag uint64) (shard *tableShard[V], index int) {
	high, low := bits.Mul64(tag, t.multiplier)
	shard = &t.shards[(high^low)%tableShardCount]
	start, _ := bits.Mul64(high^low, uint64(len(shard.slots)))
	return shard, int(start)
}

func (s *tableShard[V]) getNextIndex(index int) int {
	if index+1 == len(s.slots) {
		return 0
	}
	return index + 1
}

// findSlot returns the index of tag, or of the empty slot that ends its probe. The shard must have slots.
func (s *tableShard[V]) findSlot(tag uint64, index int) int {
	for s.slots[index].tag != tag && s.slots[index].tag != 0 {
		index = s.getNextIndex(index)
	}
	return index
}

// findValue returns nil if key is absent. The result is valid until the next insertion or deletion.
func (t *hashTable[V]) findValue(key uint64) *V {
	tag := encodeTag(key)
	shard, index := t.locateTag(tag)
	if shard.length == 0 {
		return nil
	}
	slot := &shard.slots[shard.findSlot(tag, index)]
	if slot.tag == 0 {
		return nil
	}
	return &slot.value
}

func (t *hashTable[V]) prefetchKey(key uint64) {
	if shard, index := t.locateTag(encodeTag(key)); shard.length > 0 {
		const typicalProbeBytes = 96
		cpucache.PrefetchRange(unsafe.Pointer(&shard.slots[index]), typicalProbeBytes)
	}
}

// setValue grows a shard by half once it is 3/4 full.
func (t *hashTable[V]) setValue(key uint64, value V) {
	tag := encodeTag(key)
	shard, index := t.locateTag(tag)
	if 4*(shard.length+1) > 3*len(shard.slots) {
		t.resizeShard(shard, max(len(shard.slots)*3/2, minShardSlots))
		_, index = t.locateTag(tag)
	}
	slot := &shard.slots[shard.findSlot(tag, index)]
	if slot.tag == 0 {
		shard.length++
		t.length++
	}
	*slot = tableSlot[V]{value, tag}
}

func (t *hashTable[V]) resizeShard(shard *tableShard[V], slotCount int) {
	oldSlots := shard.slots
	shard.slots = make([]tableSlot[V], slotCount)
	for _, slot := range oldSlots {
		if slot.tag != 0 {
			_, index := t.locateTag(slot.tag)
			shard.slots[shard.findSlot(slot.tag, index)] = slot
		}
	}
}

// deleteKey moves the later entries of the probe back, so that no tombstone remains.
func (t *hashTable[V]) deleteKey(key uint64) {
	tag := encodeTag(key)
	shard, emptied := t.locateTag(tag)
	if shard.length == 0 {
		return
	}
	emptied = shard.findSlot(tag, emptied)
	if shard.slots[emptied].tag == 0 {
		return
	}
	shard.length--
	t.length--
	shard.slots[emptied].tag = 0
	for index := shard.getNextIndex(emptied); shard.slots[index].tag != 0; index = shard.getNextIndex(index) {
		moved := shard.slots[index]
		_, start := t.locateTag(moved.tag)
		shard.slots[index].tag = 0
		shard.slots[shard.findSlot(moved.tag, start)] = moved
	}
}

// deleteAll keeps the memory.
func (t *hashTable[V]) deleteAll() {
	for index := range t.shards {
		clear(t.shards[index].slots)
		t.shards[index].length = 0
	}
	t.length = 0
}

func (t *hashTable[V]) listEntries() iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) {
		for index := range t.shards {
			for _, slot := range t.shards[index].slots {
				if slot.tag != 0 && !yield(slot.tag^tagMask, slot.value) {
					return
				}
			}
		}
	}
}
