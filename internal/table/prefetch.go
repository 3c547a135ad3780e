package table

import "unsafe"

const (
	// maxQueuedPrefetches keeps what one batch of a table loads within a core's cache.
	maxQueuedPrefetches = 256
	// maxPrefetchedBytes limits the prefetch of one range. The processor detects longer sequential reads.
	maxPrefetchedBytes = 512
)

// Prefetch queues key for FinishPrefetches. It changes no result.
func (t *Table) Prefetch(key []byte) {
	if t.residentCount == 0 {
		return
	}
	if len(t.queuedProbes) == 0 {
		t.store.prefetchedTables = append(t.store.prefetchedTables, t)
	} else if len(t.queuedProbes) == maxQueuedPrefetches {
		t.prefetchBuckets()
		t.prefetchPages()
		t.prefetchSlots()
	}
	t.queuedProbes = append(t.queuedProbes, makeIndexEntry(t.hashKey(key), 0))
}

// PrefetchAbsent is a cheaper Prefetch for a key that is probably absent. It needs no FinishPrefetches.
func (t *Table) PrefetchAbsent(key []byte) {
	if t.residentCount > 0 {
		t.index.prefetchBuckets(makeIndexEntry(t.hashKey(key), 0))
	}
}

// FinishPrefetches loads into the processor's cache what Get, Put and Delete need for
// the queued keys. A lookup is a chain of dependent cache misses: bucket, page and
// slot. Requesting each for all keys in turn makes the misses of different keys overlap.
func (s *Store) FinishPrefetches() {
	for _, t := range s.prefetchedTables {
		t.prefetchBuckets()
	}
	for _, t := range s.prefetchedTables {
		t.prefetchPages()
	}
	for _, t := range s.prefetchedTables {
		t.prefetchSlots()
	}
	s.prefetchedTables = s.prefetchedTables[:0]
}

func (t *Table) prefetchBuckets() {
	for _, probe := range t.queuedProbes {
		t.index.prefetchBuckets(probe)
	}
}

// prefetchPages replaces the probes by the entries with their hashes in the first two buckets.
func (t *Table) prefetchPages() {
	entries := t.queuedProbes[:0]
	for _, probe := range t.queuedProbes {
		target := t.index.getSegment(probe)
		first := target.getBucket(probe, 0)
		entry := first.findEntry(probe)
		if entry == 0 && first.hasOverflowed() {
			entry = target.getBucket(probe, 1).findEntry(probe)
		}
		if entry != 0 {
			class, index := t.splitLocation(entry.getLocation())
			PrefetchValue(t.slabs[class].getPage(index))
			entries = append(entries, entry)
		}
	}
	t.queuedProbes = entries
}

func (t *Table) prefetchSlots() {
	for _, entry := range t.queuedProbes {
		class, index := t.splitLocation(entry.getLocation())
		t.slabs[class].prefetchSlot(index)
	}
	t.queuedProbes = t.queuedProbes[:0]
}

func (s *slab) prefetchSlot(index uint32) {
	PrefetchBytes(s.getSlot(index))
	if capture := s.getPage(index).captures; capture != nil {
		PrefetchValue(capture)
	}
}

// PrefetchBytes starts to load the beginning of data into the processor's cache.
func PrefetchBytes(data []byte) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(min(len(data), maxPrefetchedBytes)))
}

// PrefetchValue starts to load value into the processor's cache.
func PrefetchValue[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// prefetchBuckets loads the first bucket of probe and the cache line after it.
func (x *hashIndex) prefetchBuckets(probe indexEntry) {
	prefetchRange(unsafe.Pointer(x.getSegment(probe).getBucket(probe, 0)), 2*unsafe.Sizeof(bucket{}))
}
