package orderstore

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tevora-clearing/tessera/internal/common/heapsize"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// A filter that has filterKeysPerWord keys for each word has about 3% false positives, and is replaced by a larger one.
	filterKeysPerWord, filterBitsPerKey = 8, 4
	filterGrowthFactor                  = 8
	minFilterBytes, maxFilterBytes      = 2 << 20, 128 << 20
	// filterMemoryDivisor gives the filter at most this fraction of the memory.
	filterMemoryDivisor = 64
	// filterScanKeyCount keys are read at a time, so that the scan does not delay a freeze or Close.
	filterScanKeyCount = 4096
)

// keyFilter is a Bloom filter of the database keys of bindings and requests, from lowerBound on. Almost
// every key that the gateway looks up is new, and Pebble would search each memtable and level for it.
type keyFilter struct {
	seed       maphash.Seed
	words      []atomic.Uint64
	lowerBound []byte
	// isComplete is set once it has the keys that precede its creation.
	isComplete atomic.Bool
	keyCount   atomic.Int64
	// full is closed once keyCount reaches the capacity.
	full chan struct{}
}

// newKeyFilter omits the orders whose deadlines have passed, which are most.
func newKeyFilter(sizeBytes int64) *keyFilter {
	return &keyFilter{
		seed: maphash.MakeSeed(), words: make([]atomic.Uint64, sizeBytes/8), full: make(chan struct{}),
		lowerBound: encodeOrderBound(receipt.NewTimestamp(time.Now())),
	}
}

func (f *keyFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, key)
	for range filterBitsPerKey {
		mask |= 1 << (hash % 64)
		hash /= 64
	}
	return &f.words[hash%uint64(len(f.words))], mask
}

// isFilteredKey reports whether a filter covers key.
func isFilteredKey(key []byte) bool {
	return key[0] == prefixKey || key[0] == prefixOrder && key[len(key)-1] == suffixRequest
}

// addKey must precede the write of key.
func (f *keyFilter) addKey(key []byte) {
	if !isFilteredKey(key) {
		return
	}
	word, mask := f.locateKey(key)
	word.Or(mask)
	if f.keyCount.Add(1) == int64(len(f.words))*filterKeysPerWord {
		close(f.full)
	}
}

// excludesKey reports that no generation has key.
func (f *keyFilter) excludesKey(key []byte) bool {
	if !f.isComplete.Load() || !isFilteredKey(key) || bytes.Compare(key, f.lowerBound) < 0 {
		return false
	}
	word, mask := f.locateKey(key)
	return word.Load()&mask != mask
}

// maintainFilter completes d.filter, and replaces it whenever it is full and can grow.
func (d *database) maintainFilter(filter *keyFilter) {
	maxBytes := min(heapsize.ReadUsableBytes()/filterMemoryDivisor, maxFilterBytes)
	for {
		if err := d.loadFilter(filter); err != nil {
			return // All lookups then search the database, and report its damage.
		}
		select {
		case <-d.closing:
			return
		case <-filter.full:
		}
		sizeBytes := int64(len(filter.words)) * 8
		if sizeBytes >= maxBytes {
			return
		}
		filter = newKeyFilter(min(sizeBytes*filterGrowthFactor, maxBytes))
		d.usage.Lock() // No write is in progress that only the earlier filter has.
		d.filter = filter
		d.usage.Unlock()
	}
}

// loadFilter adds the stored keys to filter. It leaves a filter that they fill incomplete.
func (d *database) loadFilter(filter *keyFilter) (err error) {
	for start := filter.lowerBound; start != nil; {
		start, err = d.scanKeys(start, filter.addKey)
		select {
		case <-filter.full:
			return err
		default:
		}
		if err != nil {
			return err
		}
	}
	filter.isComplete.Store(true)
	return nil
}

// scanKeys visits at least the keys of all generations from start up to next, which is nil after the last.
func (d *database) scanKeys(start []byte, visit func(key []byte)) (next []byte, _ error) {
	d.usage.RLock()
	defer d.usage.RUnlock()
	if d.isClosed.Load() {
		return nil, errClosed
	}
	if err := d.committer.checkProgress(); err != nil { // A failed freeze can leave a generation closed.
		return nil, err
	}
	for _, scanned := range append([]generation{{db: d.db}}, d.frozen...) {
		iterator, err := scanned.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: next})
		if err != nil {
			return nil, err
		}
		isValid := iterator.First()
		for count := 0; isValid && count < filterScanKeyCount; count++ {
			visit(iterator.Key())
			isValid = iterator.Next()
		}
		if isValid {
			next = slices.Clone(iterator.Key())
		}
		if err := errors.Join(iterator.Error(), iterator.Close()); err != nil {
			return nil, err
		}
	}
	return next, nil
}
