package table

import (
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// patchTrailerSize is the size of the offset and length after a patch's bytes.
	patchTrailerSize = 8
	// A page is copied once its patches exceed its size divided by patchLimitDivisor.
	// Growing them further costs more than the copy (journal/snapshots.md).
	patchLimitDivisor = 8
)

// pageCapture is a page as one snapshot sees it: the live page plus the old bytes
// of each later write. Copy-on-write of whole pages would copy nearly all of a
// large table in the first second of random writes, on the writer's thread.
type pageCapture struct {
	next *pageCapture // used by the writer only

	mutex      sync.Mutex
	data       []byte
	patches    []byte
	isDetached bool // data is no longer the live page
}

// lockCaptures saves a range of the page in each capture that still needs it, and
// excludes their readers until unlockCaptures. It unlinks the other captures.
func (p *page) lockCaptures(offset, size int) {
	for link := &p.captures; *link != nil; {
		capture := *link
		capture.mutex.Lock()
		capture.saveRange(offset, size)
		if capture.isDetached {
			capture.mutex.Unlock()
			*link = capture.next
		} else {
			link = &capture.next
		}
	}
}

func (p *page) unlockCaptures() {
	for capture := p.captures; capture != nil; capture = capture.next {
		capture.mutex.Unlock()
	}
}

// addCapture makes capture a view of the page's first size bytes as they are now.
func (p *page) addCapture(capture *pageCapture, size int) {
	// A range past the end saves nothing; this only unlinks finished captures.
	p.lockCaptures(len(p.data), 0)
	p.unlockCaptures()
	capture.data, capture.next = p.data[:size], p.captures
	p.captures = capture
}

func (c *pageCapture) saveRange(offset, size int) {
	switch {
	case c.isDetached || offset >= len(c.data):
	case len(c.patches)+size > len(c.data)/patchLimitDivisor:
		// A private copy bounds the memory that a frequently written page needs.
		c.data, c.patches, c.isDetached = c.appendOriginal(nil), nil, true
	default:
		c.patches = append(c.patches, c.data[offset:offset+size]...)
		c.patches = binary.BigEndian.AppendUint64(c.patches, uint64(offset)<<32|uint64(size))
	}
}

func (c *pageCapture) appendOriginal(buffer []byte) []byte {
	buffer = append(buffer, c.data...)
	original := buffer[len(buffer)-len(c.data):]
	for offset, oldBytes := range c.iteratePatches {
		copy(original[offset:], oldBytes)
	}
	return buffer
}

// iteratePatches yields the patches, newest first. Each covers the start of one slot.
func (c *pageCapture) iteratePatches(yield func(offset int, oldBytes []byte) bool) {
	for end := len(c.patches) - patchTrailerSize; end >= 0; {
		trailer := binary.BigEndian.Uint64(c.patches[end:])
		start := end - int(uint32(trailer))
		if !yield(int(trailer>>32), c.patches[start:end]) {
			return
		}
		end = start - patchTrailerSize
	}
}

// appendPage appends the captured bytes to buffer.
func (c *pageCapture) appendPage(buffer []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.appendOriginal(buffer)
}

// appendSlots appends the captured bytes of slots, which must be ascending.
func (c *pageCapture) appendSlots(buffer []byte, slots []int, slotSize int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := len(buffer)
	for _, slot := range slots {
		buffer = append(buffer, c.data[slot*slotSize:][:slotSize]...)
	}
	for offset, oldBytes := range c.iteratePatches {
		if position, found := slices.BinarySearch(slots, offset/slotSize); found {
			copy(buffer[start+position*slotSize:], oldBytes)
		}
	}
	return buffer
}

func (c *pageCapture) releasePage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.data, c.patches, c.isDetached = nil, nil, true
}
