package postings

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// endPosting is after every posting.
var endPosting = Posting{math.MaxUint64, math.MaxUint64}

// Reader decodes one run, for one search or merge. Damage causes storagetypes.ErrCorrupt.
type Reader struct {
	Range
	PageCount uint64
	// ReadPages returns the bytes of the run from a page on: at least that page, unless the file is truncated.
	ReadPages func(pageNumber uint64) ([]byte, error)

	nextPage    uint64
	unread      []byte // the bytes from nextPage on that ReadPages has returned
	page        *[PageBytes]byte
	offset, end int
	current     Posting
	err         error
}

// loadNextPage returns the page's level.
func (r *Reader) loadNextPage() (level uint8, err error) {
	if len(r.unread) < PageBytes {
		r.unread, err = r.ReadPages(r.nextPage)
		if err != nil {
			return 0, err
		}
	}
	if len(r.unread) < PageBytes {
		return 0, fmt.Errorf("%w: page %d of %d is missing", storagetypes.ErrCorrupt, r.nextPage, r.PageCount)
	}
	page := (*[PageBytes]byte)(r.unread)
	if r.computeChecksum(r.nextPage, page) != binary.LittleEndian.Uint32(page[checksumOffset:]) {
		return 0, fmt.Errorf("%w: checksum mismatch in page %d", storagetypes.ErrCorrupt, r.nextPage)
	}
	r.page, r.unread = page, r.unread[PageBytes:]
	r.nextPage++
	r.offset, r.end = headerBytes, int(binary.LittleEndian.Uint16(page[1:]))
	r.current = Posting{0, r.FirstHeight}
	return page[0], nil
}

// loadNextLeaf reports false at the end of the run and after an error.
func (r *Reader) loadNextLeaf() bool {
	for r.err == nil && r.nextPage < r.PageCount {
		var level uint8
		level, r.err = r.loadNextPage()
		if r.err == nil && level == 0 && r.offset < r.end {
			return true
		}
	}
	r.offset = r.end
	return false
}

// advance sets current to the next posting, or to endPosting.
func (r *Reader) advance() {
	if r.offset >= r.end && !r.loadNextLeaf() {
		r.current = endPosting
		return
	}
	r.current, r.offset = decodeEntry(r.page, r.offset, r.current, r.FirstHeight)
}

// Seek moves to the first posting that is not before target.
func (r *Reader) Seek(target Posting) error {
	for r.nextPage = r.PageCount - 1; ; r.nextPage = r.findChild(target) {
		r.unread = nil
		var level uint8
		level, r.err = r.loadNextPage()
		if r.err != nil {
			return r.err
		}
		if level == 0 {
			return r.skipPostings(target)
		}
	}
}

// SeekFromPage is Seek for a target that is after all postings before pageNumber. It reads no earlier page.
func (r *Reader) SeekFromPage(pageNumber uint64, target Posting) error {
	r.nextPage, r.unread, r.offset = pageNumber, nil, r.end
	return r.skipPostings(target)
}

func (r *Reader) skipPostings(target Posting) error {
	r.advance()
	for r.current.IsBefore(target) {
		r.advance()
	}
	return r.err
}

// findChild returns the last child of the loaded inner page that does not start after target, or else the first.
func (r *Reader) findChild(target Posting) (pageNumber uint64) {
	readField := func(index, field int) uint64 {
		return binary.LittleEndian.Uint64(r.page[headerBytes+index*innerEntryBytes+field*8:])
	}
	after := sort.Search((r.end-headerBytes)/innerEntryBytes, func(index int) bool {
		return target.IsBefore(Posting{readField(index, 0), readField(index, 1)})
	})
	return readField(max(after-1, 0), 2)
}

// AppendHeights appends the heights with from.Hash, ascending from from.Height, until heights has limit elements.
func (r *Reader) AppendHeights(heights []uint64, from Posting, limit int) ([]uint64, error) {
	if err := r.Seek(from); err != nil {
		return heights, err
	}
	return r.AppendNextHeights(heights, from.Hash, limit)
}

// AppendNextHeights is AppendHeights after a seek.
func (r *Reader) AppendNextHeights(heights []uint64, hash uint64, limit int) ([]uint64, error) {
	for r.current.Hash == hash && len(heights) < limit {
		heights = append(heights, r.current.Height)
		r.advance()
	}
	return heights, r.err
}

// Err returns the error that ended a merge of this run, or nil.
func (r *Reader) Err() error { return r.err }
