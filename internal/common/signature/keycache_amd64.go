package signature

import (
	"runtime"
	"sync"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/replica/offheap"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// These bound a verifier's tables to 24 MiB and 12 MiB.
	maxNarrowTables = 32768
	maxWideTables   = 512
	// A key gets a wide table after minWideUseCount valid signatures, which have then cost
	// about as much extra as building it. So no sequence of keys can thrash the cache.
	minWideUseCount = 32
	// agingInterval is the number of signatures after which all counts are halved.
	agingInterval = 1 << 17
)

// keyCache keeps the narrow table of each key that has made a valid signature, while
// there is room, and wide tables for the most frequently used keys.
type keyCache struct {
	mutex         sync.Mutex
	narrow, wide  tableCache
	usesSinceAged int
	// unbuilt holds the admitted wide tables that wait for others to share a vector with.
	unbuilt []itemKey
}

// tableCache holds the tables of one shape, outside the Go heap.
type tableCache struct {
	shape         *combShape
	capacity      int
	keys          []cachedKey // never reallocated
	indexesByKey  map[[32]byte]int32
	entries       []combEntry
	evictionIndex int
}

type cachedKey struct {
	publicKey [32]byte
	useCount  uint32
	pinCount  uint32 // a pinned table is being read or built, and is not evicted
	isBuilt   bool
}

// itemKey is the table of a public key. cached is nil unless the table is pinned in a cache.
type itemKey struct {
	combTable
	cached *cachedKey
}

func newKeyCache(narrowCapacity, wideCapacity int) *keyCache {
	return &keyCache{
		narrow: tableCache{shape: narrowShape, capacity: narrowCapacity},
		wide:   tableCache{shape: wideShape, capacity: wideCapacity},
	}
}

// pinKeys sets keys[i] to the widest table of items[i], or to the zero value.
func (c *keyCache) pinKeys(items []signing.Item, keys []itemKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range items {
		keys[index] = c.wide.pinKey(&items[index].PublicKey)
		if keys[index].cached == nil {
			keys[index] = c.narrow.pinKey(&items[index].PublicKey)
		}
	}
}

// unpinKeys reverses pinKeys, counts the valid uses and copies their new narrow tables.
// The caller must build the returned wide tables and call publishKeys.
func (c *keyCache) unpinKeys(items []signing.Item, keys []itemKey, valid []bool) (promoted []itemKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range items {
		key, publicKey := &keys[index], &items[index].PublicKey
		if key.cached != nil {
			key.cached.pinCount--
		}
		if !valid[index] {
			continue
		}
		if key.cached == nil {
			admitted := c.narrow.maybeAdmitKey(cachedKey{publicKey: *publicKey, useCount: 1, isBuilt: true})
			if admitted.cached != nil {
				copy(admitted.entries, key.entries)
			}
		} else {
			key.cached.useCount++
			if key.shape == narrowShape && key.cached.useCount >= minWideUseCount {
				promoted = append(promoted, c.promoteKey(key.cached)...)
			}
		}
	}
	c.usesSinceAged += len(items)
	if c.usesSinceAged >= agingInterval {
		c.halveCounts()
	}
	return promoted
}

// promoteKey returns the unbuilt tables once they fill a vector, or once one of their
// keys qualifies for a second time.
func (c *keyCache) promoteKey(key *cachedKey) (promoted []itemKey) {
	_, isAdmitted := c.wide.indexesByKey[key.publicKey]
	if !isAdmitted {
		admitted := c.wide.maybeAdmitKey(cachedKey{publicKey: key.publicKey, useCount: key.useCount, pinCount: 1})
		if admitted.cached == nil {
			return nil
		}
		c.unbuilt = append(c.unbuilt, admitted)
	}
	key.useCount = 0
	if isAdmitted || len(c.unbuilt) == maxLaneCount {
		promoted, c.unbuilt = c.unbuilt, nil
	}
	return promoted
}

func (c *keyCache) publishKeys(keys []itemKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		key.cached.pinCount--
		key.cached.isBuilt = true
	}
}

func (c *keyCache) halveCounts() {
	c.usesSinceAged = 0
	for _, keys := range [][]cachedKey{c.narrow.keys, c.wide.keys} {
		for index := range keys {
			keys[index].useCount /= 2
		}
	}
}

func (c *tableCache) getKey(index int) itemKey {
	size := c.shape.countEntries()
	return itemKey{combTable{c.shape, c.entries[index*size:][:size]}, &c.keys[index]}
}

func (c *tableCache) pinKey(publicKey *[32]byte) itemKey {
	index, found := c.indexesByKey[*publicKey]
	if !found || !c.keys[index].isBuilt {
		return itemKey{}
	}
	c.keys[index].pinCount++
	return c.getKey(int(index))
}

// maybeAdmitKey gives a new key an unused table, or the next one in circular order if
// that has less than half of the key's useCount. Otherwise it returns the zero value.
func (c *tableCache) maybeAdmitKey(key cachedKey) itemKey {
	if c.keys == nil {
		memory := offheap.Allocate(c.capacity * c.shape.countEntries() * int(entrySize))
		runtime.AddCleanup(c, offheap.Free, memory)
		c.entries = unsafe.Slice((*combEntry)(unsafe.Pointer(&memory[0])), c.capacity*c.shape.countEntries())
		c.keys, c.indexesByKey = make([]cachedKey, 0, c.capacity), map[[32]byte]int32{}
	}
	if _, found := c.indexesByKey[key.publicKey]; found {
		return itemKey{}
	}
	index := len(c.keys)
	if index < c.capacity {
		c.keys = c.keys[:index+1]
	} else {
		index, c.evictionIndex = c.evictionIndex, (c.evictionIndex+1)%c.capacity
		if victim := &c.keys[index]; victim.pinCount > 0 || 2*victim.useCount >= key.useCount {
			return itemKey{}
		}
		delete(c.indexesByKey, c.keys[index].publicKey)
	}
	c.keys[index], c.indexesByKey[key.publicKey] = key, int32(index)
	return c.getKey(index)
}
