package table

import "slices"

const (
	// prefetchBatchSize is how many lookups overlap their cache misses.
	prefetchBatchSize = 64
	// minPrefetchedRecords is low because, with many processes per core, even a
	// small table has left the processor's cache by the next block.
	minPrefetchedRecords = 256
)

// Prefetch loads into the processor's cache what Get, Put and Delete need for each
// of the concatenated keys. It changes no result. It is cheaper than
// the cache misses it avoids, because its misses overlap.
func (t *Table) Prefetch(keys []byte) {
	if t.residentCount < minPrefetchedRecords {
		return
	}
	var buffer [prefetchBatchSize]indexEntry
	var slotBuffer [prefetchBatchSize][]byte
	for batch := range slices.Chunk(keys, prefetchBatchSize*t.keySize) {
		probes, slots := buffer[:0], slotBuffer[:0]
		for key := range slices.Chunk(batch, t.keySize) {
			probes = append(probes, makeIndexEntry(t.hashKey(key), 0))
		}
		t.index.prefetchEntries(probes)
		for _, probe := range probes {
			if entry := t.index.getSegment(probe).getBucket(probe, 0).findEntry(probe); entry != 0 {
				class, index := t.splitLocation(entry.getLocation())
				slots = append(slots, t.slabs[class].getSlot(index))
			}
		}
		var sum byte
		for _, slot := range slots {
			sum += slot[0] + slot[len(slot)/2] + slot[len(slot)-1]
		}
		t.index.prefetchSum += indexEntry(sum)
	}
}

// prefetchEntries loads the start of each probe sequence. Go has no prefetch
// instruction; independent loads in a short loop have the same effect.
func (x *hashIndex) prefetchEntries(probes []indexEntry) {
	if x.directory == nil {
		return
	}
	var sum indexEntry
	for _, probe := range probes {
		sum += x.getSegment(probe).getBucket(probe, 0).entries[0] + x.getSegment(probe).getBucket(probe, 1).entries[0]
	}
	x.prefetchSum += sum
}
