package listing

import (
	"cmp"
	"context"
	"errors"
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
	// maxWidthFactor is how much a window with too many receipts shrinks, and how much the one after a sparse window grows at most.
	maxWidthFactor = 1024
	// minWindowWidth ends the shrinking. Finding one ID in such a window takes 2^40 hashes.
	minWindowWidth = 1 << 24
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
	totalCount, ledgerCount := w.totalCount.Add(int64(count)), w.ledgerCounts[ledger].Add(int64(count))
	switch canShrink := w.Width() > minWindowWidth; {
	case w.maxCount == 0:
	case canShrink && totalCount > w.maxCount:
		return errWindowTooLarge
	case ledgerCount > w.maxCount:
		return ErrLimitExceeded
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
func ListPart[T any](ctx context.Context, newSource func(*Window) Source[T], ledgers label.Set, cursor api.ListCursor, maxCount int) Part[T] {
	part := Part[T]{Cursor: cursor, Errors: make([]error, label.MaxLedgers)}
	for ledger := range ledgers.Intersect(cursor.Unavailable).All() {
		part.Errors[ledger] = ErrSkipped
	}
	for {
		window := &Window{IDWindow: part.Cursor.Window, maxCount: int64(maxCount)}
		values, errs := ListReceipts(ctx, newSource(window), ledgers.Subtract(part.Cursor.Unavailable))
		for ledger, err := range errs {
			if err != nil && !errors.Is(err, errWindowTooLarge) {
				part.Errors[ledger] = err
				part.Cursor.Unavailable.Add(label.LedgerID(ledger))
			}
		}
		if isTooLarge(errs) {
			part.Cursor.Window = newIDWindow(window.Start, float64(window.Width())/maxWidthFactor)
			continue
		}
		part.Values = values
		if window.End != 0 && !ledgers.IsSubsetOf(part.Cursor.Unavailable) {
			factor := min(float64(cmp.Or(maxCount, math.MaxInt))/partFillDivisor/float64(max(len(values), 1)), maxWidthFactor)
			part.Next = &api.ListCursor{Window: newIDWindow(window.End, factor*float64(window.Width())), Unavailable: part.Cursor.Unavailable}
		}
		return part
	}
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
