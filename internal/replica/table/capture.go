package table

import (
	"encoding/binary"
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
	for end := len(c.patches) - patchTrailerSize; end >= 0; {
		trailer := binary.BigEndian.Uint64(c.patches[end:])
		start := end - int(uint32(trailer))
		copy(original[trailer>>32:], c.patches[start:end])
		end = start - patchTrailerSize
	}
	return buffer
}

// appendPage appends the captured bytes to buffer.
func (c *pageCapture) appendPage(buffer []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.appendOriginal(buffer)
}

func (c *pageCapture) releasePage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.data, c.patches, c.isDetached = nil, nil, true
}
