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
	// filterDeadlineLead is the default lifetime of an order. Reading the stored orders with earlier deadlines costs more than it saves.
	filterDeadlineLead = 30 * time.Second
	// filterScanKeyCount keys are read at a time, so that the scan does not delay a freeze or Close.
	filterScanKeyCount = 4096
)

// keyFilter is a Bloom filter of the database keys of bindings and requests. Almost
// every key that the gateway looks up is new, and Pebble would search each memtable and level for it.
type keyFilter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// lowerBound is the least key from which on it has all. It falls while the stored keys are added.
	lowerBound atomic.Pointer[[]byte]
	keyCount   atomic.Int64
	// full is closed once keyCount reaches the capacity.
	full chan struct{}
}

func newKeyFilter(sizeBytes int64) *keyFilter {
	filter := &keyFilter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, sizeBytes/8), full: make(chan struct{})}
	filter.lowerBound.Store(&[]byte{prefixKey + 1})
	return filter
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
	if !isFilteredKey(key) || bytes.Compare(key, *f.lowerBound.Load()) < 0 {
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
			return // Lookups below the bound then search the database, and report its damage.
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

// loadFilter adds the stored keys until filter is full. It descends, so that the bindings come first.
func (d *database) loadFilter(filter *keyFilter) error {
	start := encodeOrderBound(receipt.NewTimestamp(time.Now().Add(filterDeadlineLead)))
	for end := *filter.lowerBound.Load(); !bytes.Equal(start, end); {
		select {
		case <-filter.full:
			return nil
		default:
		}
		next, err := d.scanKeys(start, end, filter.addKey)
		if err != nil {
			return err
		}
		end = next
		filter.lowerBound.Store(&next)
	}
	return nil
}

// scanKeys visits at least the keys of all generations from next up to end. next is not below start.
func (d *database) scanKeys(start, end []byte, visit func(key []byte)) (next []byte, _ error) {
	d.usage.RLock()
	defer d.usage.RUnlock()
	if d.isClosed.Load() {
		return nil, errClosed
	}
	if err := d.committer.checkProgress(); err != nil { // A failed freeze can leave a generation closed.
		return nil, err
	}
	next = start
	for _, scanned := range append([]generation{{db: d.db}}, d.frozen...) {
		iterator, err := scanned.db.NewIter(&pebble.IterOptions{LowerBound: next, UpperBound: end})
		if err != nil {
			return nil, err
		}
		for count, isValid := 1, iterator.Last(); isValid; count, isValid = count+1, iterator.Prev() {
			visit(iterator.Key())
			if count == filterScanKeyCount {
				next = slices.Clone(iterator.Key())
				break
			}
		}
		if err := errors.Join(iterator.Error(), iterator.Close()); err != nil {
			return nil, err
		}
	}
	return next, nil
}
