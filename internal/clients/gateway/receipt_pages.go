package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxPartsPerPage ends a page early if the ledgers keep reporting almost empty parts.
const maxPartsPerPage = 4

// receiptKey orders the receipts of a part.
type receiptKey struct {
	IsSuspect bool       `json:"suspect,omitzero"`
	ID        receipt.ID `json:"id"`
	// Copy is nil in a cursor that is past all copies of ID, so that a receipt that moves is not listed again.
	Copy *copyLocation `json:"copy,omitzero"`
}

func compareReceiptKeys(a, b receiptKey) int {
	switch order := bytes.Compare(a.ID[:], b.ID[:]); {
	case a.IsSuspect && !b.IsSuspect:
		return -1
	case b.IsSuspect && !a.IsSuspect:
		return 1
	case order != 0 || a.Copy == nil || b.Copy == nil:
		return order
	}
	return cmp.Or(cmp.Compare(a.Copy.Ledger, b.Copy.Ledger), cmp.Compare(a.Copy.Variant, b.Copy.Variant))
}

// receiptPart is the receipts in one window of IDs, as in listing.Part.
type receiptPart[T any] struct {
	items  []T
	cursor api.ListCursor
	next   *api.ListCursor
	// fields go in the response.
	fields map[string]any
	// The first suspectCount items are listed before the others, and have suspectHash.
	suspectCount int
	suspectHash  uint64
}

func (p *receiptPart[T]) isWholeList() bool { return p.cursor.Window == api.IDWindow{} }

// receiptTotals sums the parts of a list.
type receiptTotals[T any] interface {
	addReceipts(items []T)
	getFields() map[string]any
}

// receiptPager serves one page of a list of receipts.
type receiptPager[T any] struct {
	*listRequest
	gateway *gateway
	// readPart returns the part at cursor, ordered by ID.
	readPart  func(ctx context.Context, cursor api.ListCursor, maxCount int) (*receiptPart[T], error)
	newTotals func() receiptTotals[T]
	getID     func(T) receipt.ID
	locate    func(T) copyLocation
	// isSuspect is nil unless suspect receipts are listed first.
	isSuspect func(T) bool
}

// getPage returns the page's receipts, and the other fields of the response.
func (p *receiptPager[T]) getPage() (items []T, fields map[string]any, err error) {
	hasTotals, err := parseBoolean(p.Request, "totals")
	if err == nil {
		err = getCall(p.Request).memory.reserveBytes(int64(p.limit) * pageReceiptBytes)
	}
	if err != nil {
		return nil, nil, err
	}
	fields = map[string]any{"next_cursor": nil}
	var part *receiptPart[T]
	for partCount, hasNext := 0, true; hasNext && len(items) < p.limit && partCount < maxPartsPerPage; partCount++ {
		part, err = p.getPart()
		if err != nil {
			return nil, nil, err
		}
		isTaintUnverified := fields["taint_unverified"] == true
		maps.Copy(fields, part.fields)
		if isTaintUnverified {
			fields["taint_unverified"] = true
		}
		items, hasNext = p.takeItems(part, items)
		fields["next_cursor"] = nil
		if hasNext {
			fields["next_cursor"] = encodeCursor(p.cursor)
		}
	}
	if hasTotals && !part.isWholeList() {
		err = p.sumAllParts(fields)
	}
	return items, fields, err
}

// takeItems fills items from part, and advances the cursor.
func (p *receiptPager[T]) takeItems(part *receiptPart[T], items []T) (_ []T, hasNext bool) {
	start := 0
	if after := p.cursor.After; after != nil {
		start = sort.Search(len(part.items), func(index int) bool { return compareReceiptKeys(p.getKey(part, index), *after) > 0 })
	}
	end := min(start+p.limit-len(items), len(part.items))
	items = append(items, part.items[start:end]...)
	if end < len(part.items) {
		last := p.getKey(part, end-1)
		if p.getID(part.items[end]) != last.ID {
			last.Copy = nil
		}
		p.cursor.After = &last
		p.gateway.lists.storeList(p.getCacheKey(), part, int64(len(part.items))*listedReceiptBytes)
		return items, true
	}
	p.gateway.lists.storeList(p.getCacheKey(), nil, 0)
	if part.next == nil {
		return items, false
	}
	p.cursor.Part = *part.next
	if after := p.cursor.After; after != nil && part.cursor.Window.Contains(after.ID) { // A part that is read again can end before it.
		p.cursor.After = nil
	}
	return items, true
}

func (p *receiptPager[T]) getKey(part *receiptPart[T], index int) receiptKey {
	return receiptKey{index < part.suspectCount, p.getID(part.items[index]), new(p.locate(part.items[index]))}
}

// getPart returns the part at the cursor, and makes the cursor select it again.
func (p *receiptPager[T]) getPart() (*receiptPart[T], error) {
	part, isCached := p.gateway.lists.findList(p.getCacheKey()).(*receiptPart[T])
	if !isCached {
		var err error
		part, err = p.loadPart(p.cursor.Part, p.gateway.memory.maxPartReceipts, p.isFirstPage)
		if err != nil {
			return nil, err
		}
		if part.isWholeList() {
			totals := p.newTotals()
			totals.addReceipts(part.items)
			maps.Copy(part.fields, totals.getFields())
		}
		p.sortPart(part)
	}
	if !p.isFirstPage && part.suspectHash != p.cursor.SuspectHash {
		return nil, fmt.Errorf("%w: the suspect receipts have changed", errCursorExpired)
	}
	p.cursor.Part, p.cursor.SuspectHash = part.cursor, part.suspectHash
	return part, nil
}

// loadPart fails if a further ledger does not answer, unless mayOmitLedgers.
func (p *receiptPager[T]) loadPart(cursor api.ListCursor, maxCount int, mayOmitLedgers bool) (*receiptPart[T], error) {
	memory := p.gateway.memory.newReservation(getCall(p.Request).tokenName)
	defer memory.releaseBytes()
	ctx, cancel := context.WithCancelCause(p.Context())
	defer cancel(nil)
	part, err := p.readPart(listing.WithReservation(ctx, func(receiptCount int) error {
		err := memory.reserveBytes(int64(receiptCount) * listedReceiptBytes)
		if err != nil {
			cancel(err)
		}
		return err
	}), cursor, maxCount)
	if ctx.Err() != nil && p.Context().Err() == nil {
		return nil, context.Cause(ctx)
	}
	if err == nil && !mayOmitLedgers {
		err = checkSameLedgers(cursor.Unavailable, part.cursor.Unavailable)
	}
	return part, err
}

// sortPart orders the copies of each ID and, in a whole list, moves the suspect receipts to the front.
func (p *receiptPager[T]) sortPart(part *receiptPart[T]) {
	slices.SortStableFunc(part.items, func(a, b T) int {
		first, second := receiptKey{ID: p.getID(a)}, receiptKey{ID: p.getID(b)}
		if first.ID == second.ID {
			first.Copy, second.Copy = new(p.locate(a)), new(p.locate(b))
		}
		return compareReceiptKeys(first, second)
	})
	if p.isSuspect == nil || !part.isWholeList() || !p.isFirstPage && p.cursor.SuspectHash == 0 {
		return
	}
	var suspects, others []T
	hash := xxhash.New()
	for _, item := range part.items {
		if p.isSuspect(item) {
			suspects = append(suspects, item)
			_, _ = fmt.Fprint(hash, p.getID(item), p.locate(item).Variant) // A hash does not fail.
		} else {
			others = append(others, item)
		}
	}
	if len(suspects) > 0 {
		part.items, part.suspectCount, part.suspectHash = slices.Concat(suspects, others), len(suspects), hash.Sum64()|1
	}
}

// sumAllParts reads the whole list, in as few parts as the memory permits, and adds its totals to fields.
func (p *receiptPager[T]) sumAllParts(fields map[string]any) error {
	totals := p.newTotals()
	for cursor := (&api.ListCursor{Unavailable: p.cursor.Part.Unavailable}); cursor != nil; {
		part, err := p.loadPart(*cursor, p.gateway.memory.maxSummedReceipts, false)
		if err != nil {
			return err
		}
		totals.addReceipts(part.items)
		cursor = part.next
	}
	maps.Copy(fields, totals.getFields())
	return nil
}
