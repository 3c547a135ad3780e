// Package listing lists live receipts on several ledgers while orders keep
// settling. It scans each ledger, and then applies the events that the ledgers
// committed meanwhile, so a receipt that moves among them is listed once.
package listing

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxEventRounds stops dishonest ledgers from citing each other's new blocks without end.
const maxEventRounds = 16

// ErrLimitExceeded matches the error of a ledger whose scan or events do not end.
var ErrLimitExceeded = errors.New("listing limit exceeded")

// ClaimReader reads receipts from a quorum.
type ClaimReader interface {
	// ReadClaims returns the current views of ids, in order.
	ReadClaims(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error)
}

// Source queries the ledgers for one listing. No result may rest on a single
// replica. All methods are called concurrently.
type Source[T any] interface {
	// GetHeight returns a committed height that covers every block certified before the call.
	GetHeight(ctx context.Context, ledger label.LedgerID) (uint64, error)
	// ScanRange visits at least the selected receipts in one range of the
	// receipt table of ledger, each at minHeight or later.
	ScanRange(ctx context.Context, ledger label.LedgerID, minHeight uint64, rangeIndex uint32, visit func(*message.ReceiptView)) (isLastRange bool, err error)
	// ReadEvents visits at least the events of selected receipts in the blocks
	// after afterHeight, up to a lastHeight that is at most maxHeight.
	ReadEvents(ctx context.Context, ledger label.LedgerID, afterHeight, maxHeight uint64, visit func(height uint64, event *message.Event)) (lastHeight uint64, err error)
	ClaimReader
	// SelectReceipt reports whether a live view belongs in the listing, and converts it.
	SelectReceipt(ledger label.LedgerID, view *message.ReceiptView) (T, bool)
}

// listing is the state of one call of ListReceipts.
type listing[T any] struct {
	source Source[T]
	scans  map[label.LedgerID]*ledgerScan[T]
}

// ListReceipts returns the selected receipts on ledgers, ordered by ID, and the
// error of each ledger whose part may be incomplete, indexed by ledger.
func ListReceipts[T any](ctx context.Context, source Source[T], ledgers label.Set) ([]T, []error) {
	return newListing(source, ledgers).listReceipts(ctx)
}

func newListing[T any](source Source[T], ledgers label.Set) *listing[T] {
	l := &listing[T]{source: source, scans: map[label.LedgerID]*ledgerScan[T]{}}
	for ledger := range ledgers.All() {
		l.scans[ledger] = &ledgerScan[T]{source: source, ledger: ledger, changes: map[message.ReceiptVersion]*change[T]{}}
	}
	return l
}

func (l *listing[T]) listReceipts(ctx context.Context) ([]T, []error) {
	// The events start before any scanHeight is read, so they include the
	// consumption of each version that is created after a scanHeight.
	l.readStartHeights(ctx)
	l.runPhase(func(scan *ledgerScan[T]) error { return scan.scanTable(ctx) })
	if errs := l.listErrors(); isTooLarge(errs) {
		return nil, errs
	}
	l.findSettledExports(ctx)
	values := l.correctScans(ctx)
	return values, l.listErrors()
}

func (l *listing[T]) listErrors() []error {
	errs := make([]error, label.MaxLedgers)
	for ledger, scan := range l.scans {
		errs[ledger] = scan.err
	}
	return errs
}

// correctScans applies the events and merges the scans. A receipt can leave the
// selection and return between the reads of two ledgers' events, so an ID counts
// as copied only if it is still live twice after one more round.
func (l *listing[T]) correctScans(ctx context.Context) []T {
	wasDuplicate := map[HeldVersion]bool{}
	for roundCount := 1; ; roundCount++ {
		l.readEvents(ctx)
		l.recordConsumers()
		l.runPhase(func(scan *ledgerScan[T]) error { return scan.applyChanges(ctx) })
		values, duplicates := l.mergeScans()
		previousCount := len(wasDuplicate)
		for _, duplicate := range duplicates {
			wasDuplicate[duplicate] = true
		}
		if len(wasDuplicate) == previousCount || roundCount == maxEventRounds {
			return values
		}
	}
}

// runPhase calls phase concurrently for the scans that have not failed, and waits for all.
func (l *listing[T]) runPhase(phase func(*ledgerScan[T]) error) {
	var group sync.WaitGroup
	for _, scan := range l.scans {
		if scan.err == nil {
			group.Go(func() { scan.err = phase(scan) })
		}
	}
	group.Wait()
}

// WithHalfTimeout returns a context with half of the time that ctx has left, for
// a step in which a ledger that is down must leave time for the others.
func WithHalfTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Until(deadline)/2)
}

func (l *listing[T]) readStartHeights(ctx context.Context) {
	ctx, cancel := WithHalfTimeout(ctx)
	defer cancel()
	l.runPhase(func(scan *ledgerScan[T]) (err error) {
		scan.eventHeight, err = l.source.GetHeight(ctx, scan.ledger)
		return err
	})
}

// readEvents reads each ledger's events up to the present, and further until they
// include the export of every settlement that was read.
func (l *listing[T]) readEvents(ctx context.Context) {
	l.runPhase(func(scan *ledgerScan[T]) error { return scan.readEvents(ctx, math.MaxUint64) })
	var cited, previous [label.MaxLedgers]uint64
	for roundCount := 0; ; roundCount++ {
		for _, scan := range l.scans {
			for source, height := range scan.sourceHeights {
				cited[source] = max(cited[source], height)
			}
		}
		if cited == previous {
			return
		}
		l.runPhase(func(scan *ledgerScan[T]) error {
			switch height := cited[scan.ledger]; {
			case height == previous[scan.ledger] || height <= scan.eventHeight:
				return nil
			case roundCount == maxEventRounds:
				return fmt.Errorf("%w: newer blocks of ledger %d are still cited after %d rounds", ErrLimitExceeded, scan.ledger, maxEventRounds)
			default:
				return scan.readEvents(ctx, height)
			}
		})
		previous = cited
	}
}
