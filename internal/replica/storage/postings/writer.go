package postings

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A page has its level (0 for a leaf), the offset at which its entries end, the entries,
// and a checksum. Pages follow their children, so the last one is the root.
const (
	// PageBytes is the size of every page.
	PageBytes      = 4096
	headerBytes    = 3
	checksumOffset = PageBytes - crc32.Size
	// An inner entry has the first posting of a child, and the child's page number.
	innerEntryBytes = 24
	// A leaf entry has a byte with the sizes of two little-endian numbers: the increase of the
	// hash, and the increase of the height, from the run's first height if the hash is new.
	// lastEntryOffset leaves room to access both as 8 bytes, which avoids a branch per byte.
	lastEntryOffset = checksumOffset - innerEntryBytes
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Range is the heights that a run covers, without EndHeight.
type Range struct{ FirstHeight, EndHeight uint64 }

// computeChecksum also covers the page's address, so that a misplaced page is invalid.
func (r Range) computeChecksum(pageNumber uint64, page *[PageBytes]byte) uint32 {
	address := HashKey(HashKey(HashKey(r.FirstHeight)+r.EndHeight) + pageNumber)
	return crc32.Update(uint32(address), castagnoliTable, page[:checksumOffset])
}

type pageBuilder struct {
	data  [PageBytes]byte
	end   int
	first Posting
}

// Writer encodes one run.
type Writer struct {
	heights    Range
	appendPage func(page []byte)
	pageCount  uint64
	levels     []*pageBuilder // the unfinished page of each level
	previous   Posting
}

// NewWriter returns a Writer that passes each page to appendPage, which must copy it.
func NewWriter(heights Range, appendPage func(page []byte)) *Writer {
	return &Writer{heights: heights, appendPage: appendPage, levels: []*pageBuilder{{end: headerBytes}}}
}

// AddPosting appends a posting in the run's Range that is after all earlier ones.
func (w *Writer) AddPosting(posting Posting) { w.addPostings([]Posting{posting}) }

func (w *Writer) addPostings(postings []Posting) {
	leaf, firstHeight := w.levels[0], w.heights.FirstHeight
	end, previous := leaf.end, w.previous
	for _, posting := range postings {
		if end > lastEntryOffset {
			leaf.end, end = end, headerBytes
			w.finishChild(0)
		}
		if end == headerBytes {
			leaf.first, previous = posting, Posting{0, firstHeight}
		}
		hashDelta, baseHeight := posting.Hash-previous.Hash, firstHeight
		if hashDelta == 0 {
			baseHeight = previous.Height
		}
		heightDelta := posting.Height - baseHeight
		hashBytes, heightBytes := uint(bits.Len64(hashDelta)+7)/8, uint(bits.Len64(heightDelta)+7)/8
		entry := (*[innerEntryBytes]byte)(leaf.data[end:])
		entry[0] = byte(hashBytes<<4 | heightBytes)
		binary.LittleEndian.PutUint64(entry[1:], hashDelta)
		binary.LittleEndian.PutUint64(entry[1+hashBytes&15:], heightDelta)
		end, previous = end+int(1+hashBytes+heightBytes), posting
	}
	leaf.end, w.previous = end, previous
}

// finishChild emits the page of level, and adds it to its parent.
func (w *Writer) finishChild(level int) {
	first, pageNumber := w.levels[level].first, w.pageCount
	w.emitPage(level)
	if level+1 == len(w.levels) {
		w.levels = append(w.levels, &pageBuilder{end: headerBytes})
	}
	parent := w.levels[level+1]
	if parent.end > lastEntryOffset {
		w.finishChild(level + 1)
	}
	if parent.end == headerBytes {
		parent.first = first
	}
	for _, value := range [...]uint64{first.Hash, first.Height, pageNumber} {
		binary.LittleEndian.PutUint64(parent.data[parent.end:], value)
		parent.end += 8
	}
}

func (w *Writer) emitPage(level int) {
	page := w.levels[level]
	page.data[0] = byte(level)
	binary.LittleEndian.PutUint16(page.data[1:], uint16(page.end))
	clear(page.data[page.end:])
	binary.LittleEndian.PutUint32(page.data[checksumOffset:], w.heights.computeChecksum(w.pageCount, &page.data))
	w.appendPage(page.data[:])
	w.pageCount++
	page.end = headerBytes
}

// Finish emits the remaining pages, and returns the number of all pages.
func (w *Writer) Finish() (pageCount uint64) {
	for level := 0; level < len(w.levels)-1; level++ { // finishChild may add a level.
		w.finishChild(level)
	}
	w.emitPage(len(w.levels) - 1)
	return w.pageCount
}
