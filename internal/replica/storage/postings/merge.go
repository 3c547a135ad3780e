package postings

import (
	"encoding/binary"
	"math"
	"slices"
)

// Merger combines runs in steps of bounded duration.
type Merger struct{ cursors []cursor }

// NewMerger reads the first page of inputs, whose ranges must ascend.
func NewMerger(inputs []*Reader) *Merger {
	for _, input := range inputs {
		input.advance()
	}
	return newMergerAtSeeks(inputs)
}

func newMergerAtSeeks(inputs []*Reader) *Merger {
	m := &Merger{make([]cursor, len(inputs))}
	for index, input := range inputs {
		m.cursors[index] = cursor{reader: input, postings: []Posting{input.current}}
	}
	return m
}

// MergePostings adds up to count postings to output, and reports whether none remain.
func (m *Merger) MergePostings(output *Writer, count int) (isComplete bool, err error) {
	return m.visitBatches(HashLimit, count, output.addPostings)
}

// VisitPostings visits the postings of inputs in order, from their last seek up to endHash. Their ranges must ascend.
// Afterwards, an input needs another seek.
func VisitPostings(inputs []*Reader, endHash uint64, visit func(Posting)) error {
	_, err := newMergerAtSeeks(inputs).visitBatches(endHash, math.MaxInt, func(batch []Posting) {
		for _, posting := range batch {
			visit(posting)
		}
	})
	return err
}

// cursor has the decoded rest of a Reader's leaf. Decoding, selection and encoding each
// wait for their previous result, and are twice as fast in loops of their own.
type cursor struct {
	reader   *Reader
	postings []Posting
	position int
}

// decodeLeaf replaces the postings by the next ones, or by endPosting.
func (c *cursor) decodeLeaf() {
	r := c.reader
	r.advance()
	postings, posting, offset := append(c.postings[:0], r.current), r.current, r.offset
	for offset < r.end {
		posting, offset = decodeEntry(r.page, offset, posting, r.FirstHeight)
		postings = append(postings, posting)
	}
	c.postings, c.position, r.current, r.offset = postings, 0, posting, offset
}

// packHead combines the next hash with index, because of equal hashes, the earlier input has the lower heights.
func (c *cursor) packHead(index uint64) uint64 {
	hash := c.postings[c.position].Hash
	if hash == endPosting.Hash {
		return math.MaxUint64
	}
	return hash<<positionBits | index
}

func (m *Merger) visitBatches(endHash uint64, count int, visit func([]Posting)) (isComplete bool, err error) {
	const batchSize = 256
	heads, batch := make([]uint64, len(m.cursors)), make([]Posting, batchSize)
	for index := range m.cursors {
		heads[index] = m.cursors[index].packHead(uint64(index))
	}
	slices.Sort(heads)
	for isComplete = len(heads) == 0; count > 0 && !isComplete; count -= batchSize {
		size := min(count, batchSize)
		selectedCount := m.selectPostings(heads, endHash, batch[:size])
		visit(batch[:selectedCount])
		isComplete = selectedCount < size
	}
	for index := range m.cursors {
		if err := m.cursors[index].reader.err; err != nil {
			return false, err
		}
	}
	return isComplete, nil
}

// selectPostings fills batch, unless the postings below endHash end first. heads must ascend, and stay so.
func (m *Merger) selectPostings(heads []uint64, endHash uint64, batch []Posting) (count int) {
	for count = range batch {
		least := heads[0]
		if least == math.MaxUint64 || least>>positionBits >= endHash {
			return count
		}
		index := least % MaxBufferBlocks
		c := &m.cursors[index]
		batch[count] = c.postings[c.position]
		c.position++
		if c.position == len(c.postings) {
			c.decodeLeaf()
		}
		// This insertion has no branch and no address that depends on the data, so the CPU mispredicts neither.
		inserted := c.packHead(index)
		for position, head := range heads[1:] {
			heads[position], inserted = min(inserted, head), max(inserted, head)
		}
		heads[len(heads)-1] = inserted
	}
	return len(batch)
}

// decodeEntry returns the posting after previous, and the offset of the next entry.
func decodeEntry(page *[PageBytes]byte, offset int, previous Posting, firstHeight uint64) (posting Posting, nextOffset int) {
	entry := page[offset:]
	hashBytes, heightBytes := uint(entry[0]>>4), uint(entry[0]&15)
	hashDelta := binary.LittleEndian.Uint64(entry[1:]) & (1<<(8*hashBytes) - 1)
	if hashDelta == 0 {
		firstHeight = previous.Height
	}
	heightDelta := binary.LittleEndian.Uint64(entry[1+hashBytes:]) & (1<<(8*heightBytes) - 1)
	return Posting{previous.Hash + hashDelta, firstHeight + heightDelta}, offset + int(1+hashBytes+heightBytes)
}
