package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
)

// A long list is read in parts, each of which is the listing of a window of IDs. A receipt
// keeps its ID when it moves, so it belongs to one part (journal/list-cursors.md).
const (
	// maxWidthFactor is how much a window with too many receipts shrinks at first, and how much the one after a sparse window grows at most.
	maxWidthFactor = 1024
	// minWindowWidth ends the search for a window's end. Finding one ID in such a window takes 2^40 hashes.
	minWindowWidth = 1 << 24
	// A window that had to shrink keeps over 1/sparseFillDivisor of a part's receipts, so a ledger must list the receipts that it claims.
	sparseFillDivisor = 2 * maxWidthFactor
	// minPartCapacity has room for the copies of an ID, and for a receipt that both ledgers of its transfer report.
	minPartCapacity = 8
	// maxListCapacity bounds the capacity of all parts of a list. It is four times the receipts of the largest ledger.
	maxListCapacity = 1 << 32
	// partFillDivisor leaves room for a window with more receipts than the last one suggests.
	partFillDivisor = 2
	// A ledger with 1/sampledCountDivisor of a part's receipts is sampled. One that seems to have sampleMargin parts ends the listing early.
	sampledCountDivisor, sampleMargin = 16, 2
)

// ErrSkipped is the error of a ledger that the cursor names as unavailable.
var ErrSkipped = errors.New("the ledger did not answer for an earlier part of the list")

var errWindowTooLarge = errors.New("the window has too many receipts")

// Window selects the IDs of one listing, and bounds their number. The zero value has all IDs and no bound.
type Window struct {
	api.IDWindow
	maxCount     int64
	totalCount   atomic.Int64
	ledgerCounts [label.MaxLedgers]atomic.Int64
	samples      [label.MaxLedgers]struct {
		once sync.Once
		err  error
	}
}

type reservationKey struct{}

// WithReservation makes the listings under ctx call reserve before they load more receipts. Its error fails that ledger.
func WithReservation(ctx context.Context, reserve func(receiptCount int) error) context.Context {
	return context.WithValue(ctx, reservationKey{}, reserve)
}

// AddReceipts counts the receipts that an honest replica of ledger has reported in one range. ScanRange must return its error.
func (w *Window) AddReceipts(ctx context.Context, ledger label.LedgerID, count int) error {
	w.ledgerCounts[ledger].Add(int64(count))
	if totalCount := w.totalCount.Add(int64(count)); w.maxCount != 0 && totalCount > w.maxCount {
		return errWindowTooLarge
	}
	if reserve, hasReservation := ctx.Value(reservationKey{}).(func(int) error); hasReservation {
		return reserve(count)
	}
	return nil
}

// CheckSample may follow AddReceipts. It spares the reads of a list that is far too long for one part.
// countIDs counts the receipts of ledger in a narrow window, and may stop after limit.
func (w *Window) CheckSample(ledger label.LedgerID, countIDs func(sample api.IDWindow, limit int) (int, error)) error {
	const minSampleCount = 32
	limit := int(w.maxCount) * sampleMargin / maxWidthFactor
	if w.IDWindow != (api.IDWindow{}) || limit < minSampleCount || w.ledgerCounts[ledger].Load() < w.maxCount/sampledCountDivisor {
		return nil
	}
	sample := &w.samples[ledger]
	sample.once.Do(func() {
		var count int
		count, sample.err = countIDs(api.IDWindow{End: math.MaxUint64 / maxWidthFactor}, limit)
		if count > limit {
			sample.err = errWindowTooLarge
		}
	})
	return sample.err
}

// Part is the listing of one window.
type Part[T any] struct {
	// Values are ordered by ID.
	Values []T
	// Errors is indexed by ledger, as for ListReceipts.
	Errors []error
	// Cursor selects this part again. Next selects the following one, and is nil after the last.
	Cursor api.ListCursor
	Next   *api.ListCursor
}

// ListPart returns the part at cursor, with at most about maxCount receipts. With a maxCount of 0 it has the whole window.
func ListPart[T any](ctx context.Context, newSource func(*Window) PartSource[T], ledgers label.Set, cursor api.ListCursor, maxCount int) Part[T] {
	if maxCount != 0 {
		maxCount = max(maxCount, minPartCapacity)
	}
	part := Part[T]{Cursor: cursor, Errors: make([]error, label.MaxLedgers)}
	for ledger := range ledgers.Intersect(cursor.Unavailable).All() {
		part.Errors[ledger] = ErrSkipped
	}
	search := windowSearch{window: cursor.Window, canShrink: uint64(cursor.PartCount)*uint64(maxCount) < maxListCapacity}
	if !search.canShrink {
		search.window.End = 0
	}
	for initial := search; ; {
		window := &Window{IDWindow: search.window, maxCount: int64(maxCount)}
		source := newSource(window)
		l := newListing(source, ledgers.Subtract(part.Cursor.Unavailable))
		values, errs := l.listReceipts(ctx)
		hasFailure := false
		for ledger, err := range errs {
			if err != nil && !errors.Is(err, errWindowTooLarge) {
				part.addFailure(label.LedgerID(ledger), err)
				hasFailure = true
			}
		}
		switch isSparse := len(values) <= maxCount/sparseFillDivisor; {
		case hasFailure && search != initial: // The excess may have been that ledger's.
			search = initial
		case !isTooLarge(errs) && (search == initial || !isSparse):
			part.Values, part.Cursor.Window = values, window.IDWindow
			l.updateExactness(ctx, source, &part.Cursor)
			if window.End != 0 && !ledgers.IsSubsetOf(part.Cursor.Unavailable) {
				factor := min(float64(cmp.Or(maxCount, math.MaxInt))/partFillDivisor/float64(len(values)), maxWidthFactor)
				part.Next = new(part.Cursor)
				part.Next.Window, part.Next.PartCount = newIDWindow(window.End, factor*float64(window.Width())), cursor.PartCount+1
			}
			return part
		case !search.moveEnd(window, isTooLarge(errs)):
			part.addFailure(search.largestLedger, fmt.Errorf("%w: ledger %d claims more receipts than it lists, or than a list can have", ErrLimitExceeded, search.largestLedger))
			search = initial
		}
	}
}

func (p *Part[T]) addFailure(ledger label.LedgerID, err error) {
	p.Errors[ledger] = err
	p.Cursor.Unavailable.Add(ledger)
}

// windowSearch bisects the end of a window, between one with almost no receipts and one with too many.
type windowSearch struct {
	window                      api.IDWindow
	canShrink                   bool
	sparseWidth, excessiveWidth uint64
	// largestLedger has reported the most receipts within excessiveWidth.
	largestLedger label.LedgerID
}

// moveEnd returns false if the bounds have met. No honest ledger has a part's receipts between those.
func (s *windowSearch) moveEnd(listed *Window, isExcessive bool) bool {
	if isExcessive {
		s.excessiveWidth = listed.Width()
		for ledger := range listed.ledgerCounts {
			if listed.ledgerCounts[ledger].Load() > listed.ledgerCounts[s.largestLedger].Load() {
				s.largestLedger = label.LedgerID(ledger)
			}
		}
	} else {
		s.sparseWidth = listed.Width()
	}
	gap := s.excessiveWidth - s.sparseWidth
	if s.sparseWidth == 0 {
		s.window.End = s.window.Start + max(gap/maxWidthFactor, minWindowWidth)
	} else {
		s.window.End = s.window.Start + s.sparseWidth + gap/2
	}
	return s.canShrink && gap > minWindowWidth
}

func isTooLarge(errs []error) bool {
	return slices.ContainsFunc(errs, func(err error) bool { return errors.Is(err, errWindowTooLarge) })
}

// newIDWindow returns a window without an end if width reaches past the last ID.
func newIDWindow(start uint64, width float64) api.IDWindow {
	if width >= math.MaxUint64 {
		return api.IDWindow{Start: start}
	}
	end := start + max(uint64(width), minWindowWidth)
	if end < start {
		end = 0
	}
	return api.IDWindow{Start: start, End: end}
}
