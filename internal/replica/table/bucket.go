package table

import "math/bits"

const (
	bucketEntryCount = 7
	// The low bucketIndexBits of a hash select a bucket. The next seven are its tag.
	bucketIndexBits = 10

	tagLowBits  = 0x01_01_01_01_01_01_01
	tagHighBits = tagLowBits << 7

	overflowUnit = 1 << (8 * bucketEntryCount)
	// An overflow count that reaches saturatedOverflow stays there until its segment grows.
	saturatedOverflow = 255 * overflowUnit
)

// bucket is one cache line of a hash index. Most lookups, of absent keys too, read only one.
type bucket struct {
	// Byte i of control is 0 if entries[i] is empty, and otherwise 0x80 + its tag. The
	// highest byte counts the entries that found this bucket full and are in a later one.
	control uint64
	entries [bucketEntryCount]indexEntry
}

// entrySet has the high bit of byte i set if it contains a bucket's entry i.
type entrySet uint64

func (s entrySet) getFirstIndex() int { return bits.TrailingZeros64(uint64(s)) >> 3 }

func (e indexEntry) getTag() uint64 { return uint64(e.getHash()>>bucketIndexBits)&0x7f | 0x80 }

func (b *bucket) hasOverflowed() bool { return b.control >= overflowUnit }

// matchTag returns the entries with probe's tag. It may add other entries, but no empty one.
func (b *bucket) matchTag(probe indexEntry) entrySet {
	differences := b.control ^ probe.getTag()*tagLowBits
	return entrySet((differences - tagLowBits) &^ differences & tagHighBits)
}

// findEntry returns the first entry that has probe's hash, or 0.
func (b *bucket) findEntry(probe indexEntry) indexEntry {
	for matches := b.matchTag(probe); matches != 0; matches &= matches - 1 {
		if entry := b.entries[matches.getFirstIndex()]; entry.getHash() == probe.getHash() {
			return entry
		}
	}
	return 0
}

// getBucket returns the bucket at distance in the probe sequence of entry.
func (s *segment) getBucket(entry indexEntry, distance int) *bucket {
	return &s.buckets[(int(entry.getHash())+distance)&(len(s.buckets)-1)]
}

func (s *segment) insertEntry(entry indexEntry) {
	s.count++
	for distance := 0; ; distance++ {
		current := s.getBucket(entry, distance)
		if empty := entrySet(^current.control & tagHighBits); empty != 0 {
			index := empty.getFirstIndex()
			current.entries[index] = entry
			current.control |= entry.getTag() << (8 * index)
			return
		}
		if current.control < saturatedOverflow {
			current.control += overflowUnit
		}
	}
}

func (s *segment) removeEntry(entry indexEntry) {
	s.count--
	for distance := 0; ; distance++ {
		current := s.getBucket(entry, distance)
		for matches := current.matchTag(entry); matches != 0; matches &= matches - 1 {
			if index := matches.getFirstIndex(); current.entries[index] == entry {
				current.entries[index] = 0
				current.control &^= 0xff << (8 * index)
				return
			}
		}
		if current.control < saturatedOverflow {
			current.control -= overflowUnit
		}
	}
}
