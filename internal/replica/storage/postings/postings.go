// Package postings encodes the runs of the archive index. A run is an immutable B-tree
// of postings, each of which says that a block has a key. A search reads one page per
// level, so nothing of a run stays in memory.
package postings

import (
	"math/bits"
	"slices"
	"sort"
)

const (
	// positionBits leaves 48 bits for the hash: a search among a trillion postings
	// then finds a block of another key once in 280 times.
	positionBits = 16
	// MaxBufferBlocks is the number of consecutive heights that a Buffer can hold.
	MaxBufferBlocks = 1 << positionBits
	// HashLimit is above every hash.
	HashLimit = 1 << (64 - positionBits)
)

// Posting says that the block at Height has a key with Hash. Postings are ordered by Hash, then Height.
type Posting struct{ Hash, Height uint64 }

// IsBefore reports whether p precedes other in a run.
func (p Posting) IsBefore(other Posting) bool {
	return p.Hash < other.Hash || (p.Hash == other.Hash && p.Height < other.Height)
}

// HashKey reduces an index key to the bits that are stored.
func HashKey(key uint64) uint64 { return key * 0x9e3779b97f4a7c15 >> positionBits }

// Buffer holds unsorted postings, which keeps sorting off the commit path. Each is a hash
// and a position: the distance from the buffer's first height. It only grows, so a copy of
// the slice is a consistent view.
type Buffer []uint64

// AppendKeys adds the keys of the block at position, which follows the earlier ones.
func (b Buffer) AppendKeys(position uint64, keys []uint64) Buffer {
	if len(keys) > cap(b)-len(b) {
		b = slices.Grow(b, max(len(keys), 2*len(b))) // The growth of append would copy each posting four times.
	}
	for _, key := range keys {
		b = append(b, HashKey(key)<<positionBits|position)
	}
	return b
}

func unpackPosting(packed, firstHeight uint64) Posting {
	return Posting{packed >> positionBits, firstHeight + packed%MaxBufferBlocks}
}

// AppendHeights is Reader.AppendHeights for a buffer that starts at firstHeight.
func (b Buffer) AppendHeights(heights []uint64, firstHeight uint64, from Posting, limit int) []uint64 {
	var lastHeight uint64
	start := sort.Search(len(b), func(index int) bool { return unpackPosting(b[index], firstHeight).Height >= from.Height })
	for _, packed := range b[start:] {
		if packed>>positionBits != from.Hash {
			continue
		}
		height := unpackPosting(packed, firstHeight).Height
		if height != lastHeight && len(heights) < limit {
			heights, lastHeight = append(heights, height), height
		}
	}
	return heights
}

// WriteSorted adds the distinct postings of a buffer that starts at firstHeight to writer.
func (b Buffer) WriteSorted(writer *Writer, firstHeight uint64) {
	for _, packed := range slices.Compact(b.sortCopy()) {
		writer.AddPosting(unpackPosting(packed, firstHeight))
	}
}

// NewReader encodes a buffer of heights in memory.
func (b Buffer) NewReader(heights Range) *Reader {
	var pages []byte
	writer := NewWriter(heights, func(page []byte) { pages = append(pages, page...) })
	b.WriteSorted(writer, heights.FirstHeight)
	return &Reader{Range: heights, PageCount: writer.Finish(), ReadPages: func(pageNumber uint64) ([]byte, error) { return pages[pageNumber*PageBytes:], nil }}
}

// sortCopy distributes the postings over buckets of a few each. Hashes are
// uniform, so that is four times as fast as one comparison sort.
func (b Buffer) sortCopy() []uint64 {
	bucketBits := bits.Len(uint(len(b) / 8))
	shift := 64 - bucketBits
	offsets := make([]uint32, 1<<bucketBits)
	for _, packed := range b {
		offsets[packed>>shift]++
	}
	var start uint32
	for bucket, count := range offsets {
		offsets[bucket] = start
		start += count
	}
	sorted := make([]uint64, len(b))
	for _, packed := range b {
		sorted[offsets[packed>>shift]] = packed
		offsets[packed>>shift]++
	}
	start = 0
	for _, end := range offsets {
		slices.Sort(sorted[start:end])
		start = end
	}
	return sorted
}
