package table

import "unsafe"

const (
	maxSegmentBuckets = 1 << bucketIndexBits
	// A segment grows or splits when it is maxLoadPercent full.
	maxLoadPercent = 80
)

// indexEntry is 32 bits of a key's hash and 1 + its location. Zero is empty.
type indexEntry uint64

func makeIndexEntry(keyHash uint64, at location) indexEntry {
	return indexEntry(keyHash>>32<<32 | uint64(at+1))
}

func (e indexEntry) getHash() uint32       { return uint32(e >> 32) }
func (e indexEntry) getLocation() location { return location(e) - 1 }

// hashIndex is an extendible hash table: a hash's high bits select a segment, and
// its low bits the first bucket to probe there. It grows one segment at a time, so no
// insertion pauses for a time that depends on the table's size.
type hashIndex struct {
	directory []*segment
	depth     uint8 // log2 of len(directory)
	scratch   []bucket
	// spareSegments makes segments adjacent in memory, so that they share TLB entries.
	spareSegments []segment
}

type segment struct {
	buckets []bucket
	count   int32
	depth   uint8 // how many high bits its entries share
}

func (s *segment) isFull() bool {
	return int(s.count)*100 >= len(s.buckets)*bucketEntryCount*maxLoadPercent
}

func (x *hashIndex) getSegment(entry indexEntry) *segment {
	return x.directory[uint64(entry.getHash())<<(x.depth&63)>>32]
}

func (x *hashIndex) insertEntry(entry indexEntry, memory *arena) {
	if x.directory == nil {
		x.directory = []*segment{{buckets: make([]bucket, 1)}}
	}
	target := x.getSegment(entry)
	for target.isFull() {
		x.growSegment(target, entry, memory)
		target = x.getSegment(entry)
	}
	target.insertEntry(entry)
}

// reserveEntries sizes an empty index for count entries.
func (x *hashIndex) reserveEntries(count int, memory *arena) {
	for count>>x.depth*100 > maxSegmentBuckets*bucketEntryCount*maxLoadPercent {
		x.depth++
	}
	if x.depth > 0 {
		x.directory = make([]*segment, 1<<x.depth)
		for position := range x.directory {
			x.directory[position] = x.newSegment(x.depth, memory)
		}
	}
}

func (x *hashIndex) newSegment(depth uint8, memory *arena) *segment {
	data := memory.allocateBytes(maxSegmentBuckets * int(unsafe.Sizeof(bucket{})))
	if len(x.spareSegments) == 0 {
		x.spareSegments = make([]segment, (len(x.directory)+1)/2)
	}
	created := &x.spareSegments[0]
	x.spareSegments = x.spareSegments[1:]
	*created = segment{buckets: unsafe.Slice((*bucket)(unsafe.Pointer(&data[0])), maxSegmentBuckets), depth: depth}
	return created
}

// growSegment doubles or splits full, the segment that member belongs to.
func (x *hashIndex) growSegment(full *segment, member indexEntry, memory *arena) {
	previous := full.buckets
	if len(previous) < maxSegmentBuckets {
		full.buckets = make([]bucket, 2*len(previous))
	} else {
		x.scratch = append(x.scratch[:0], previous...)
		previous = x.scratch
		clear(full.buckets)
		x.addSibling(full, member, memory)
	}
	full.count = 0
	for index := range previous {
		for _, entry := range &previous[index].entries {
			if entry != 0 {
				x.getSegment(entry).insertEntry(entry)
			}
		}
	}
}

// addSibling points the upper half of full's directory range to a new segment.
func (x *hashIndex) addSibling(full *segment, member indexEntry, memory *arena) {
	if full.depth == x.depth {
		doubled := make([]*segment, 0, 2*len(x.directory))
		for _, target := range x.directory {
			doubled = append(doubled, target, target)
		}
		x.directory = doubled
		x.depth++
	}
	width := 1 << (x.depth - full.depth)
	start := int(member>>(64-full.depth)) * width
	full.depth++
	sibling := x.newSegment(full.depth, memory)
	for position := start + width/2; position < start+width; position++ {
		x.directory[position] = sibling
	}
}

// removeEntry removes entry, which must be present.
func (x *hashIndex) removeEntry(entry indexEntry) { x.getSegment(entry).removeEntry(entry) }
