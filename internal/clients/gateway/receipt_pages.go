package gateway

import (
	"context"
	"maps"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxPartsPerPage ends a page early if the ledgers keep reporting almost empty parts.
const maxPartsPerPage = 4

// receiptPart is the receipts in one window of IDs, as in listing.Part.
type receiptPart[T any] struct {
	items  []T
	cursor api.ListCursor
	next   *api.ListCursor
	// fields go in the response.
	fields map[string]any
}

func (p *receiptPart[T]) isWholeList() bool { return p.cursor.Window == api.IDWindow{} }

// receiptPager serves one page of a list of receipts.
type receiptPager[T any] struct {
	*listRequest
	gateway *gateway
	// readPart returns the part at cursor, ordered by ID.
	readPart func(ctx context.Context, cursor api.ListCursor, maxCount int) (*receiptPart[T], error)
	// sumItems returns the fields with the totals of a whole list.
	sumItems func([]T) map[string]any
	getID    func(T) receipt.ID
	locate   func(T) copyLocation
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
	if p.isFirstPage {
		p.cursor.IsSuspectPass = p.isSuspect != nil
	}
	// The search for suspect receipts may read the whole list, and leaves time to return its cursor.
	searchCtx, cancel := listing.WithHalfTimeout(p.Context())
	defer cancel()
	fields = map[string]any{"next_cursor": nil}
	var part *receiptPart[T]
	hasNext, isFull := true, false
	for partCount := 0; hasNext && !isFull && partCount < maxPartsPerPage; {
		if part == nil || part.cursor.Window != p.cursor.Part.Window {
			part, err = p.getPart()
			if err != nil {
				return nil, nil, err
			}
		}
		isTaintUnverified := fields["taint_unverified"] == true
		maps.Copy(fields, part.fields)
		if isTaintUnverified {
			fields["taint_unverified"] = true
		}
		if !p.cursor.IsSuspectPass || searchCtx.Err() != nil {
			partCount++
		}
		items, isFull, err = p.takeItems(part.items, items)
		if err == nil && !isFull {
			hasNext, err = p.leavePart(part)
			isFull = len(items) == p.limit
		}
		if err != nil {
			return nil, nil, err
		}
	}
	fields["inexact"] = p.cursor.Part.IsInexact
	var cached any
	if hasNext {
		fields["next_cursor"] = encodeCursor(p.cursor)
		if part.cursor.Window == p.cursor.Part.Window {
			cached = part
		}
	}
	p.gateway.lists.storeList(p.getCacheKey(), cached, int64(len(part.items))*listedReceiptBytes)
	if hasTotals && !part.isWholeList() {
		err = p.sumWholeList(fields)
	}
	return items, fields, err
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
			maps.Copy(part.fields, p.sumItems(part.items))
		}
	}
	p.setPartCursor(part.cursor)
	return part, nil
}

// setPartCursor keeps IsInexact, because a cached part can be older than one that another gateway has served.
func (p *receiptPager[T]) setPartCursor(cursor api.ListCursor) {
	cursor.IsInexact = cursor.IsInexact || p.cursor.Part.IsInexact
	p.cursor.Part = cursor
}

// loadPart fails if a further ledger does not answer, unless mayOmitLedgers.
func (p *receiptPager[T]) loadPart(cursor api.ListCursor, maxCount int, mayOmitLedgers bool) (*receiptPart[T], error) {
	memory := p.gateway.memory.newReservation(getCall(p.Request).tokenName)
	defer memory.releaseBytes()
	ctx, cancel := context.WithCancelCause(p.Context())
	defer cancel(nil)
	part, err := p.readPart(listing.WithReservation(ctx, func(receiptCount int) error {
		err := memory.reserveListedReceipts(receiptCount)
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

// sumWholeList adds the totals of one listing to fields. A sum of parts could count a merge twice, or not at all.
func (p *receiptPager[T]) sumWholeList(fields map[string]any) error {
	maxCount := p.gateway.memory.maxSummedReceipts
	part, err := p.loadPart(api.ListCursor{Unavailable: p.cursor.Part.Unavailable}, maxCount, false)
	if err != nil {
		return err
	}
	if !part.isWholeList() {
		return wallet.NewInputError("totals is true, but this gateway has the memory to add up only %d receipts; use the CLI", maxCount)
	}
	maps.Copy(fields, p.sumItems(part.items))
	return nil
}
