package table

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"
)

const (
	// A slab of several pages is sparse if at most one in sparseSlabDivisor slots is live.
	sparseSlabDivisor = 4
	// shrinkInterval is the number of checkpoints between two scans of a sparse slab.
	shrinkInterval = 8
	// An index is rebuilt if it uses less than 1/sparseIndexDivisor of its capacity.
	sparseIndexDivisor = 16
)

// shrinkContents gives up the memory of an earlier peak, and returns the pages that are no
// longer used. It moves no record, because a resumed scan would then miss it.
func (c *contents) shrinkContents(sequence uint64) (unusedPages []page) {
	for class := range c.slabs {
		s := &c.slabs[class]
		isDue := s.liveCount == 0 || sequence%shrinkInterval == 0 || s.freeLink == 0
		if isDue && (s.isSparse() || s.reuseLimit > 0) {
			unusedPages = append(unusedPages, s.trimFreeSlots()...)
			s.rebuildFreeList()
		}
	}
	if c.index.depth > 0 && c.residentCount < len(c.index.directory)*maxSegmentBuckets*bucketEntryCount/sparseIndexDivisor {
		c.rebuildIndex()
	}
	return unusedPages
}

func (s *slab) isSparse() bool {
	return s.countUsedPages() > 1 && s.liveCount <= s.slotCount/sparseSlabDivisor
}

// trimFreeSlots removes the slots after the last live one. It leaves the free list invalid.
func (s *slab) trimFreeSlots() (unusedPages []page) {
	if s.liveCount == 0 {
		s.slotCount = 0
	}
	for s.slotCount > 0 && s.getSlot(s.slotCount - 1)[0] == tagFree {
		s.slotCount--
	}
	s.spillCursor = min(s.spillCursor, s.slotCount)
	s.clearChangesPastEnd()
	keptCount := max(s.countUsedPages(), 1)
	s.pages, unusedPages = slices.Clone(s.pages[:keptCount]), s.pages[keptCount:]
	return unusedPages
}

// rebuildFreeList confines the new records of a sparse slab to its first slots, so that the others become free.
func (s *slab) rebuildFreeList() {
	s.freeLink, s.reuseLimit = 0, 0
	if s.isSparse() {
		s.reuseLimit = 2 * s.liveCount
	}
	for link := cmp.Or(s.reuseLimit, s.slotCount); link > 0; link-- {
		slot := s.getSlot(link - 1)
		if slot[0] != tagFree {
			continue
		}
		if getFreeLink(slot) != s.freeLink {
			var header [freeHeaderSize]byte
			binary.BigEndian.PutUint32(header[1:], s.freeLink)
			s.overwriteSlot(link-1, header[:], freeHeaderSize)
			s.markChanged(link - 1)
		}
		s.freeLink = link
	}
}

func (c *contents) rebuildIndex() {
	segments := slices.Compact(c.index.directory)
	c.index = hashIndex{}
	c.index.reserveEntries(c.residentCount, c.memory)
	for _, old := range segments {
		for index := range old.buckets {
			for _, entry := range &old.buckets[index].entries {
				if entry != 0 {
					c.index.insertEntry(entry, c.memory)
				}
			}
		}
		c.memory.releaseBytes(unsafe.Slice((*byte)(unsafe.Pointer(&old.buckets[0])), len(old.buckets)*int(unsafe.Sizeof(bucket{}))))
	}
}
