package bucket

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

// cache keeps the latest results of fetches, and runs one fetch at a time for each key.
type cache[T any] struct {
	*lru.Cache[string, T]
	fetches *singleflight.Group
}

func newCache[T any](size int) cache[T] {
	entries, _ := lru.New[string, T](size) // The size is valid.
	return cache[T]{entries, new(singleflight.Group)}
}

func (c cache[T]) getOrFetch(key string, fetch func() (T, error)) (T, error) {
	if value, isCached := c.Get(key); isCached {
		return value, nil
	}
	value, err, _ := c.fetches.Do(key, func() (any, error) {
		value, err := fetch()
		if err == nil {
			c.Add(key, value)
		}
		return value, err
	})
	return value.(T), err
}

// caches hold only verified data, apart from listedFiles, and take up to about 80 MiB.
type caches struct {
	// files and shardTables are by name, and the others by hash.
	files         cache[*storedFile]
	listedFiles   cache[uploadedFile]
	shardTables   cache[*table]
	pages, frames cache[[]byte]
	decodedFrames cache[*decodedFrame]
	// verificationTimes has when a local file was last read back.
	verificationTimes cache[time.Time]
	// ownHeaders has hashes that are known to be of the replica's own chain.
	ownHeaders cache[struct{}]
	// decodeSlots and prefetchSlots bound the cores and the requests that readers take.
	decodeSlots, prefetchSlots chan struct{}
	// prefetches has the keys of those that are running.
	prefetches *sync.Map
}

func newCaches() caches {
	return caches{
		files: newCache[*storedFile](128), shardTables: newCache[*table](512), pages: newCache[[]byte](256),
		frames: newCache[[]byte](32), decodedFrames: newCache[*decodedFrame](4), verificationTimes: newCache[time.Time](1024),
		ownHeaders: newCache[struct{}](64), decodeSlots: make(chan struct{}, 2), prefetchSlots: make(chan struct{}, 24),
		listedFiles: newCache[uploadedFile](256), prefetches: new(sync.Map),
	}
}
