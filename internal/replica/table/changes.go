package table

import "math/bits"

// wordBits is the log2 of the slots in one word of a slotSet.
const wordBits = 6

// slotSet is a bitmap of slots.
type slotSet []uint64

func (s slotSet) countSlots() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// appendSlots appends the members in ascending order.
func (s slotSet) appendSlots(slots []int) []int {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			slots = append(slots, index<<wordBits+bits.TrailingZeros64(word))
		}
	}
	return slots
}

// getPageWordBits returns the log2 of a page's words in s.changed. Each page has at least one.
func (s *slab) getPageWordBits() uint8 { return max(s.pageBits, wordBits) - wordBits }

func (s *slab) getChangeWordIndex(index uint32) int {
	return int(index>>s.pageBits)<<s.getPageWordBits() + int(index&(1<<s.pageBits-1))>>wordBits
}

// locateChange returns the word of s.changed that has the slot at index, and its bit.
func (s *slab) locateChange(index uint32) (word *uint64, mask uint64) {
	pageIndex, offset := int(index>>s.pageBits), int(index&(1<<s.pageBits-1))
	if wordCount := (pageIndex + 1) << s.getPageWordBits(); wordCount > len(s.changed) {
		s.changed = append(s.changed, make(slotSet, wordCount-len(s.changed))...)
	}
	return &s.changed[s.getChangeWordIndex(index)], 1 << (offset & (1<<wordBits - 1))
}

func (s *slab) markChanged(index uint32) (wasChanged bool) {
	word, mask := s.locateChange(index)
	wasChanged = *word&mask != 0
	*word |= mask
	return wasChanged
}

// unmarkChanged is needed because replicas differ in the writes that they revert.
func (s *slab) unmarkChanged(index uint32) {
	word, mask := s.locateChange(index)
	*word &^= mask
}

func (s *slab) getChangedSlots(pageIndex int) slotSet {
	start := pageIndex << s.getPageWordBits()
	if start >= len(s.changed) {
		return nil
	}
	return s.changed[start:][:1<<s.getPageWordBits()]
}

// clearChangesPastEnd forgets the removed slots of the last page.
func (s *slab) clearChangesPastEnd() {
	changed := s.getChangedSlots(int(s.slotCount >> s.pageBits))
	for offset := int(s.slotCount & (1<<s.pageBits - 1)); offset < len(changed)<<wordBits; offset++ {
		changed[offset>>wordBits] &^= 1 << (offset & (1<<wordBits - 1))
	}
}

// resizeCopySequences gives each used page an entry, which is 0 for a new one.
func (s *slab) resizeCopySequences() {
	keptCount := min(len(s.copySequences), s.countUsedPages())
	s.copySequences = append(s.copySequences[:keptCount], make([]uint64, s.countUsedPages()-keptCount)...)
}
