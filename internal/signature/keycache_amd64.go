package signature

import (
	"hash/maphash"
	"runtime"
	"sync"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/offheap"
)

const (
	// maxCachedKeys bounds a verifier's comb tables to 14 MiB.
	maxCachedKeys = 512
	// A key gets a table after minUseCount valid signatures, which have then cost
	// about as much extra as building it. So no sequence of keys can thrash the cache.
	minUseCount = 16
	// missCounterCount is the size of the hashed array of uncached keys' use counts.
	missCounterCount = 1 << 13
	// agingInterval is the number of signatures after which all counts are halved.
	agingInterval = 1 << 16
)

// keyCache holds comb tables for the most frequently used public keys.
type keyCache struct {
	mutex         sync.Mutex
	capacity      int
	entries       []cachedKey // never reallocated
	entriesByKey  map[[32]byte]*cachedKey
	tables        []keyTable
	seed          maphash.Seed
	missCounts    [missCounterCount]uint32
	evictionIndex int
	usesSinceAged int
}

type cachedKey struct {
	publicKey [32]byte
	table     *keyTable
	useCount  uint32
	pinCount  uint32 // a pinned table is being read or built, and is not evicted
	isBuilt   bool
}

func newKeyCache(capacity int) *keyCache {
	return &keyCache{capacity: capacity, entriesByKey: map[[32]byte]*cachedKey{}, seed: maphash.MakeSeed()}
}

// pinKeys sets keys[i] to the entry of items[i], if it has one.
func (c *keyCache) pinKeys(items []Item, keys []*cachedKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range items {
		if entry := c.entriesByKey[items[index].PublicKey]; entry != nil && entry.isBuilt {
			entry.pinCount++
			keys[index] = entry
		}
	}
}

// unpinKeys reverses pinKeys and counts the uses. It returns the newly admitted
// entries; the caller must build each one's table and call publishKey.
func (c *keyCache) unpinKeys(items []Item, keys []*cachedKey, valid []bool) (admitted []*cachedKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range items {
		if entry := keys[index]; entry != nil {
			entry.pinCount--
			entry.useCount++
		} else if valid[index] {
			if entry := c.maybeAdmitKey(&items[index].PublicKey); entry != nil {
				admitted = append(admitted, entry)
			}
		}
	}
	if c.usesSinceAged += len(items); c.usesSinceAged >= agingInterval {
		c.halveCounts()
	}
	return admitted
}

func (c *keyCache) publishKey(entry *cachedKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.pinCount--
	entry.isBuilt = true
}

func (c *keyCache) maybeAdmitKey(publicKey *[32]byte) *cachedKey {
	useCount := &c.missCounts[maphash.Bytes(c.seed, publicKey[:])%missCounterCount]
	if *useCount++; *useCount < minUseCount || c.entriesByKey[*publicKey] != nil {
		return nil
	}
	entry := c.reclaimEntry(*useCount)
	if entry != nil {
		*entry = cachedKey{publicKey: *publicKey, table: entry.table, useCount: *useCount, pinCount: 1}
		c.entriesByKey[*publicKey] = entry
		*useCount = 0
	}
	return entry
}

// reclaimEntry returns an unused entry, or evicts the next one in circular order if
// it has less than half of useCount. Otherwise it returns nil.
func (c *keyCache) reclaimEntry(useCount uint32) *cachedKey {
	if c.tables == nil {
		memory := offheap.Allocate(c.capacity * int(unsafe.Sizeof(keyTable{})))
		runtime.AddCleanup(c, offheap.Free, memory)
		c.tables = unsafe.Slice((*keyTable)(unsafe.Pointer(&memory[0])), c.capacity)
		c.entries = make([]cachedKey, 0, c.capacity)
	}
	if count := len(c.entries); count < c.capacity {
		c.entries = append(c.entries, cachedKey{table: &c.tables[count]})
		return &c.entries[count]
	}
	c.evictionIndex = (c.evictionIndex + 1) % c.capacity
	entry := &c.entries[c.evictionIndex]
	if entry.pinCount > 0 || 2*entry.useCount >= useCount {
		return nil
	}
	delete(c.entriesByKey, entry.publicKey)
	return entry
}

func (c *keyCache) halveCounts() {
	c.usesSinceAged = 0
	for index := range c.missCounts {
		c.missCounts[index] /= 2
	}
	for index := range c.entries {
		c.entries[index].useCount /= 2
	}
}
