package table

import (
	"encoding/binary"
	"math/bits"
)

// maxPageSize bounds a page, unless one slot is larger.
const maxPageSize = 64 << 10

// slab is an array of equally sized slots, in pages, with a free list. Records
// never move within a slab.
type slab struct {
	slotCount   uint32 // live and free
	liveCount   uint32
	freeLink    uint32 // 1 + index of the first free slot, or 0
	slotSize    int
	pageBits    uint8  // log2 of the slots per page
	spillCursor uint32 // the next slot to consider for spilling
	// reuseLimit, unless 0, keeps the free slots from that index on out of the free list.
	reuseLimit uint32
	pages      []page
	// changed has the slots that have been written since the last checkpoint.
	changed slotSet
	// copySequences has, for each page, the last checkpoint that wrote all of it.
	copySequences []uint64
	// summaries caches a value per slot for ScanMatching. A write resets it to unknownSummary.
	summaries []uint16
}

type page struct {
	data     []byte
	captures *pageCapture // one per snapshot that may not have read the page yet
}

func newSlab(slotSize int) slab {
	return slab{slotSize: slotSize, pageBits: uint8(bits.Len(uint(max(maxPageSize/slotSize, 1))) - 1)}
}

func getFreeLink(slot []byte) uint32 { return binary.BigEndian.Uint32(slot[1:]) }

func (s *slab) getPage(index uint32) *page { return &s.pages[index>>(s.pageBits&31)] }

func (s *slab) getOffset(index uint32) int { return int(index&(1<<(s.pageBits&31)-1)) * s.slotSize }

func (s *slab) getSlot(index uint32) []byte {
	offset := s.getOffset(index)
	return s.getPage(index).data[offset : offset+s.slotSize]
}

func (s *slab) getSizeBytes() int { return int(s.slotCount) * s.slotSize }

func (s *slab) countUsedPages() int { return (int(s.slotCount) + 1<<s.pageBits - 1) >> s.pageBits }

// getUsedSize returns how many bytes of a page belong to the first slotCount slots.
func (s *slab) getUsedSize(pageIndex int) int {
	return max(min(int(s.slotCount)-pageIndex<<s.pageBits, 1<<s.pageBits), 0) * s.slotSize
}

// reserveSlot allocates the memory of the slot after the last one. The first
// page grows by doubling, so that small tables stay small.
func (s *slab) reserveSlot(index uint32, memory *arena) {
	if int(index>>s.pageBits) == len(s.pages) {
		s.appendPage(s.slotSize<<min(s.pageBits, 2), memory)
	} else if first := s.pages[0].data; index>>s.pageBits == 0 && s.getOffset(index) == len(first) {
		// Captures keep the old array, which no longer changes.
		s.pages[0] = page{data: make([]byte, min(2*len(first), s.slotSize<<s.pageBits))}
		copy(s.pages[0].data, first)
	}
}

// appendPage adds a full page or, if it is the first, one of firstPageSize bytes.
func (s *slab) appendPage(firstPageSize int, memory *arena) []byte {
	var data []byte
	if len(s.pages) == 0 {
		data = make([]byte, firstPageSize)
	} else {
		data = memory.allocateBytes(s.slotSize << s.pageBits)
	}
	s.pages = append(s.pages, page{data: data})
	return data
}

// fillSlot writes record to the first free slot, or else to a new one, and returns its index.
func (s *slab) fillSlot(record []byte, memory *arena) uint32 {
	index := s.freeLink - 1
	if s.freeLink == 0 {
		index = s.slotCount
		s.reserveSlot(index, memory)
		s.slotCount++
		PrefetchSpare(s.getPage(index).data[:s.getOffset(index)])
	} else {
		s.freeLink = getFreeLink(s.getSlot(index))
		if s.freeLink != 0 {
			s.prefetchSlot(s.freeLink - 1) // for the next insertion
		}
	}
	s.liveCount++
	s.overwriteSlot(index, record, freeHeaderSize)
	return index
}

// freeSlot erases a record of up to size bytes and makes its slot the first free one.
func (s *slab) freeSlot(index uint32, size int) {
	if !s.isReusable(index) {
		s.overwriteSlot(index, nil, size)
		s.liveCount--
		return
	}
	target, slot := s.beginOverwrite(index, max(size, freeHeaderSize))
	clear(slot)
	binary.BigEndian.PutUint32(slot[1:], s.freeLink)
	target.endOverwrite()
	s.freeLink = index + 1
	s.liveCount--
}

func (s *slab) isReusable(index uint32) bool { return s.reuseLimit == 0 || index < s.reuseLimit }

// revertFreeSlot undoes the last freeSlot.
func (s *slab) revertFreeSlot(index uint32, record []byte) {
	if s.isReusable(index) {
		s.freeLink = getFreeLink(s.getSlot(index))
	}
	s.liveCount++
	s.overwriteSlot(index, record, freeHeaderSize)
}

func (s *slab) removeLastSlot() {
	s.slotCount--
	s.liveCount--
	s.overwriteSlot(s.slotCount, nil, s.slotSize)
}

// overwriteSlot replaces the first oldSize bytes of a slot by data and zero padding.
func (s *slab) overwriteSlot(index uint32, data []byte, oldSize int) {
	target, slot := s.beginOverwrite(index, max(oldSize, len(data)))
	copy(slot, data)
	if len(slot) > len(data) {
		clear(slot[len(data):])
	}
	target.endOverwrite()
}

// beginOverwrite returns the first size bytes of a slot, which the caller may change until endOverwrite.
func (s *slab) beginOverwrite(index uint32, size int) (*page, []byte) {
	target, offset := s.getPage(index), s.getOffset(index)
	if int(index) < len(s.summaries) {
		s.summaries[index] = unknownSummary
	}
	if target.captures != nil {
		target.lockCaptures(offset, size)
	}
	return target, target.data[offset : offset+size]
}

func (p *page) endOverwrite() {
	if p.captures != nil {
		p.unlockCaptures()
	}
}
