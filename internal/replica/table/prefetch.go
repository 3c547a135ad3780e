package table

import (
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/common/cpucache"
)

const (
	// maxQueuedPrefetches keeps what one batch of a table loads within a core's cache.
	maxQueuedPrefetches = 256
	// maxPrefetchedBytes limits the prefetch of one range. The processor detects longer sequential reads.
	maxPrefetchedBytes = 512
	// spareDistance is how far PrefetchSpare runs ahead of the appends, in bytes.
	spareDistance = 320
)

// prefetchQueue holds the hashes of a table's keys to prefetch.
type prefetchQueue struct{ probes, absentProbes []indexEntry }

// Prefetch queues key for FinishPrefetches. It changes no result.
func (t *Table) Prefetch(key []byte) { t.queuePrefetch(key, &t.queued.probes) }

// PrefetchAbsent is a cheaper Prefetch for a key that is probably absent.
func (t *Table) PrefetchAbsent(key []byte) { t.queuePrefetch(key, &t.queued.absentProbes) }

// PrefetchAbsentNow is PrefetchAbsent for a single key. It needs no FinishPrefetches, and omits cold files.
func (t *Table) PrefetchAbsentNow(key []byte) {
	if t.residentCount > 0 {
		t.index.prefetchBuckets(makeIndexEntry(t.hashKey(key), 0))
	}
}

func (t *Table) queuePrefetch(key []byte, probes *[]indexEntry) {
	if t.coldCount > 0 {
		t.queueColdPrefetch(key)
	}
	if t.residentCount == 0 {
		return
	}
	switch len(t.queued.probes) + len(t.queued.absentProbes) {
	case 0:
		t.store.prefetchedTables = append(t.store.prefetchedTables, t)
	case maxQueuedPrefetches:
		t.prefetchBuckets()
		t.prefetchPages()
		t.prefetchSlots()
	}
	probe := makeIndexEntry(t.hashKey(key), 0)
	PrefetchValue(t.index.getSegment(probe))
	*probes = append(*probes, probe)
}

// FinishPrefetches loads into the processor's cache what Get, Put and Delete need for
// the queued keys. A lookup is a chain of dependent cache misses: segment, bucket, page and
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
	for _, t := range s.prefetchedColdTables {
		t.prefetchColdBlocks()
	}
	s.prefetchedTables, s.prefetchedColdTables = s.prefetchedTables[:0], s.prefetchedColdTables[:0]
}

func (t *Table) prefetchBuckets() {
	for _, probe := range t.queued.probes {
		t.index.prefetchBuckets(probe)
	}
	for _, probe := range t.queued.absentProbes {
		t.index.prefetchBuckets(probe)
	}
	t.queued.absentProbes = t.queued.absentProbes[:0]
}

// prefetchPages replaces the probes by the entries with their hashes in the first two buckets.
func (t *Table) prefetchPages() {
	entries := t.queued.probes[:0]
	for _, probe := range t.queued.probes {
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
	t.queued.probes = entries
}

func (t *Table) prefetchSlots() {
	for _, entry := range t.queued.probes {
		class, index := t.splitLocation(entry.getLocation())
		if t.buffer != nil {
			PrefetchBytes(t.slabs[class].getSlot(index)) // A view writes no slot.
		} else {
			t.slabs[class].prefetchSlot(index)
		}
	}
	t.queued.probes = t.queued.probes[:0]
}

// prefetchSlot loads all that a write to the slot changes.
func (s *slab) prefetchSlot(index uint32) {
	cpucache.PrefetchRangeForWrite(unsafe.Pointer(&s.getSlot(index)[0]), uintptr(min(s.slotSize, maxPrefetchedBytes)))
	if wordIndex := s.getChangeWordIndex(index); wordIndex < len(s.changed) {
		prefetchValueForWrite(&s.changed[wordIndex])
	}
	if capture := s.getPage(index).captures; capture != nil {
		prefetchValueForWrite(capture)
	}
}

// PrefetchBytes starts to load the beginning of data into the processor's cache.
func PrefetchBytes(data []byte) {
	cpucache.PrefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(min(len(data), maxPrefetchedBytes)))
}

// PrefetchSpare starts to load the memory of later appends to values. A store that misses
// the cache delays all later stores, and the loads that depend on them.
func PrefetchSpare[T any](values []T) {
	if spare := values[len(values):cap(values)]; uintptr(len(spare))*unsafe.Sizeof(spare[0]) > spareDistance {
		cpucache.PrefetchRange(unsafe.Add(unsafe.Pointer(&spare[0]), spareDistance), cacheLineSize)
	}
}

// PrefetchSpareBytes is PrefetchSpare after an append of appendedSize bytes, which can be several cache lines.
func PrefetchSpareBytes(buffer []byte, appendedSize int) {
	if spare := buffer[len(buffer):cap(buffer)]; len(spare) > spareDistance+appendedSize {
		PrefetchBytes(spare[spareDistance:][:appendedSize])
	}
}

// PrefetchValue starts to load value into the processor's cache.
func PrefetchValue[T any](value *T) {
	cpucache.PrefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

func prefetchValueForWrite[T any](value *T) {
	cpucache.PrefetchRangeForWrite(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// prefetchBuckets loads only the first bucket of probe. Few lookups need the next, and the number of pending loads limits the speed.
func (x *hashIndex) prefetchBuckets(probe indexEntry) {
	cpucache.PrefetchRange(unsafe.Pointer(x.getSegment(probe).getBucket(probe, 0)), 1)
}

// PrefetchAhead keeps a sequential reader of values supplied, which is about to consume count of them.
func PrefetchAhead[T any](values []T, count int) {
	if size := unsafe.Sizeof(values[0]); uintptr(len(values)-count)*size > spareDistance && count > 0 {
		cpucache.PrefetchRange(unsafe.Add(unsafe.Pointer(&values[0]), spareDistance), min(uintptr(count)*size, maxPrefetchedBytes))
	}
}
