package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/receipt"
)

// A list is read in the order of its IDs. With suspect_first it is read twice: first for the
// suspect receipts, and then for the others. Both passes must see the same suspect receipts.

// receiptPosition follows the receipts that a pass has listed.
type receiptPosition struct {
	ID receipt.ID `json:"id"`
	// CopyCount is 0 after all copies of ID. Otherwise that many are listed, and CopiesHash identifies all, because a move reorders them.
	CopyCount  uint32 `json:"copies,omitzero"`
	CopiesHash uint64 `json:"copies_hash,omitzero"`
}

// takeItems appends the receipts of a part that follow the cursor to items, and advances the cursor. It
// reports whether one did not fit. The copies of an ID share a page unless they exceed the limit.
func (p *receiptPager[T]) takeItems(remaining, items []T) (_ []T, isFull bool, _ error) {
	after := p.cursor.After
	if after != nil {
		remaining = remaining[sort.Search(len(remaining), func(index int) bool {
			id := p.getID(remaining[index])
			return bytes.Compare(id[:], after.ID[:]) > 0 || id == after.ID && after.CopyCount > 0
		}):]
	}
	var copies []T
	for len(remaining) > 0 {
		id, suspectHash := p.getID(remaining[0]), uint64(0)
		for copies = copies[:0]; len(remaining) > 0 && p.getID(remaining[0]) == id; remaining = remaining[1:] {
			item := remaining[0]
			isSuspect := (p.cursor.IsSuspectPass || p.cursor.HasSuspects) && p.isSuspect != nil && p.isSuspect(item)
			if isSuspect {
				suspectHash += xxhash.Sum64(fmt.Append(nil, id, p.locate(item).Variant))
			}
			if isSuspect == p.cursor.IsSuspectPass {
				copies = append(copies, item)
			}
		}
		slices.SortFunc(copies, p.compareCopies)
		listedCount := 0
		if after != nil && after.ID == id {
			if after.CopiesHash != p.hashCopies(copies) {
				return nil, false, fmt.Errorf("%w: the copies of receipt %v have changed", errCursorExpired, id)
			}
			listedCount = min(int(after.CopyCount), len(copies))
		}
		if len(items)+len(copies)-listedCount > p.limit {
			if len(items) == 0 {
				p.cursor.HasSuspects = p.cursor.HasSuspects || p.cursor.IsSuspectPass
				items = copies[listedCount:][:p.limit]
				p.cursor.After = &receiptPosition{id, uint32(listedCount + p.limit), p.hashCopies(copies)}
			}
			return items, true, nil
		}
		items, p.cursor.After = append(items, copies[listedCount:]...), &receiptPosition{ID: id}
		if p.cursor.IsSuspectPass {
			p.cursor.SuspectHash += suspectHash
			p.cursor.HasSuspects = p.cursor.HasSuspects || len(copies) > 0
		} else {
			p.cursor.SuspectHash -= suspectHash
		}
	}
	return items, false, nil
}

// leavePart moves the cursor to the next part or pass.
func (p *receiptPager[T]) leavePart(part *receiptPart[T]) (hasNext bool, _ error) {
	switch cursor := &p.cursor; {
	case part.next != nil:
		p.setPartCursor(*part.next)
		if cursor.After != nil && part.cursor.Window.Contains(cursor.After.ID) { // A part that is read again can end before it.
			cursor.After = nil
		}
	case cursor.IsSuspectPass:
		cursor.Part.Window, cursor.Part.PartCount, cursor.After, cursor.IsSuspectPass = api.IDWindow{}, 0, nil, false
	case cursor.SuspectHash != 0:
		return false, fmt.Errorf("%w: the suspect receipts have changed", errCursorExpired)
	default:
		return false, nil
	}
	return true, nil
}

func (p *receiptPager[T]) compareCopies(a, b T) int {
	first, second := p.locate(a), p.locate(b)
	return cmp.Or(cmp.Compare(first.Ledger, second.Ledger), cmp.Compare(first.Variant, second.Variant))
}

func (p *receiptPager[T]) hashCopies(copies []T) uint64 {
	var text []byte
	for _, item := range copies {
		text = fmt.Append(text, p.locate(item))
	}
	return xxhash.Sum64(text)
}
