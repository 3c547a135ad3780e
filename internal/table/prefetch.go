package table

import "unsafe"

const (
	// prefetchStageGap is the number of calls of Prefetch between two loads of one lookup.
	prefetchStageGap = 6
	// PrefetchDepth is the number of later calls of Prefetch after which a prefetch is complete.
	PrefetchDepth = 3 * prefetchStageGap
	// prefetchRingSize is the next power of two.
	prefetchRingSize = 32
	// maxPrefetchedBytes limits the prefetch of one range. The processor detects longer sequential reads.
	maxPrefetchedBytes = 512
)

// prefetchPipeline holds the lookups in progress. A lookup is four dependent loads:
// segment, bucket, page and slot. Each is requested once the one before has had time
// to arrive, so that the caller's work overlaps all the cache and TLB misses.
type prefetchPipeline struct {
	lookups   [prefetchRingSize]pendingLookup
	callCount uint
}

type pendingLookup struct {
	// entry has the hash and, after the bucket is read, the location. It is 0 if no load remains.
	entry   indexEntry
	tableID uint32
}

func (p *prefetchPipeline) getLookup(age uint) *pendingLookup {
	return &p.lookups[(p.callCount-age)%prefetchRingSize]
}

// Prefetch starts to load what Get, Put and Delete need for key into the processor's
// cache. It changes no result. Later calls, on any table of the store, continue it.
func (t *Table) Prefetch(key []byte) {
	if t.residentCount > 0 {
		probe := makeIndexEntry(t.hashKey(key), 0)
		prefetchValue(t.index.getSegment(probe))
		t.store.advancePrefetches(pendingLookup{probe, t.id})
	}
}

// FinishPrefetches issues the remaining loads of all calls of Prefetch.
func (s *Store) FinishPrefetches() {
	for range PrefetchDepth {
		s.advancePrefetches(pendingLookup{})
	}
}

// advancePrefetches relies on segments and pages never being freed before the contents are replaced.
func (s *Store) advancePrefetches(started pendingLookup) {
	p := &s.prefetches
	p.callCount++
	*p.getLookup(0) = started
	if lookup := p.getLookup(prefetchStageGap); lookup.entry != 0 {
		s.tables[lookup.tableID].index.prefetchBuckets(lookup.entry)
	}
	if lookup := p.getLookup(2 * prefetchStageGap); lookup.entry != 0 {
		lookup.entry = s.tables[lookup.tableID].prefetchPage(lookup.entry)
	}
	if lookup := p.getLookup(3 * prefetchStageGap); lookup.entry != 0 {
		t := s.tables[lookup.tableID]
		class, index := t.splitLocation(lookup.entry.getLocation())
		t.slabs[class].prefetchSlot(index)
	}
}

// prefetchPage returns the entry with probe's hash in the first two buckets, or 0.
func (t *Table) prefetchPage(probe indexEntry) indexEntry {
	target := t.index.getSegment(probe)
	first := target.getBucket(probe, 0)
	entry := first.findEntry(probe)
	if entry == 0 && first.hasOverflowed() {
		entry = target.getBucket(probe, 1).findEntry(probe)
	}
	if entry != 0 {
		class, index := t.splitLocation(entry.getLocation())
		prefetchValue(t.slabs[class].getPage(index))
	}
	return entry
}

func (s *slab) prefetchSlot(index uint32) {
	PrefetchBytes(s.getSlot(index))
	if capture := s.getPage(index).captures; capture != nil {
		prefetchValue(capture)
	}
}

// PrefetchBytes starts to load the beginning of data into the processor's cache.
func PrefetchBytes(data []byte) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(min(len(data), maxPrefetchedBytes)))
}

func prefetchValue[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// prefetchBuckets loads the first bucket of probe and the cache line after it.
func (x *hashIndex) prefetchBuckets(probe indexEntry) {
	prefetchRange(unsafe.Pointer(x.getSegment(probe).getBucket(probe, 0)), 2*unsafe.Sizeof(bucket{}))
}
