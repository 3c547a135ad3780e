package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
)

const (
	maxCachedLists = 1024
	// maxListAge bounds how outdated a page can be.
	maxListAge = 5 * time.Minute
)

type listCacheKey struct {
	id, path, query, tokenName string
	window                     api.IDWindow
	unavailable                label.Set
}

// listCache keeps the part of each list that a client is paging through. A miss only costs the time to read it again.
type listCache struct {
	maxBytes int64
	mutex    sync.Mutex
	// entries starts with the oldest.
	entries []cachedList
}

type cachedList struct {
	key       listCacheKey
	value     any
	sizeBytes int64
	storedAt  time.Time
}

// findList returns nil if the cache does not have key.
func (c *listCache) findList(key listCacheKey) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.key == key && time.Since(entry.storedAt) < maxListAge {
			return entry.value
		}
	}
	return nil
}

// storeList replaces the earlier part of the same listing. With a nil value it only removes that.
func (c *listCache) storeList(key listCacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := cachedList{key, value, sizeBytes, time.Now()}
	c.entries = slices.DeleteFunc(c.entries, func(other cachedList) bool {
		if other.key == key && other.value == value {
			entry.storedAt = other.storedAt
		}
		return other.key.id == key.id && other.key.tokenName == key.tokenName || time.Since(other.storedAt) >= maxListAge
	})
	if value == nil || sizeBytes > c.maxBytes {
		return
	}
	keptCount := 0
	for _, other := range slices.Backward(c.entries) {
		sizeBytes += other.sizeBytes
		if sizeBytes > c.maxBytes || keptCount == maxCachedLists-1 {
			break
		}
		keptCount++
	}
	c.entries = append(slices.Delete(c.entries, 0, len(c.entries)-keptCount), entry)
}
