package listing

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// concurrentRangeCount overlaps the replicas' work with the client's. More
	// ranges would lengthen the queue in front of a replica's blocks.
	concurrentRangeCount = 3
	// maxRangeCount ends the scan of a dishonest ledger that reports no last range.
	maxRangeCount = 1 << 15
	// One chunk of receipts is read at a time, within readTimeout. Its size grows by readChunkGrowth while that leaves half of the timeout.
	minReadChunkSize = 1 << 10
	maxReadChunkSize = 1 << 15
	readChunkGrowth  = 4
	readTimeout      = 10 * time.Second
)

// entry is one selected receipt version at its controller.
type entry[T any] struct {
	heldRecord
	isExported bool
	// hasSlot means that the controller has other records under the ID, which an event cannot tell from this one.
	hasSlot     bool
	destination label.LedgerID
	value       T
}

// ledgerScan is one ledger's part of a listing.
type ledgerScan[T any] struct {
	source Source[T]
	ledger label.LedgerID
	err    error

	pages [][]entry[T]
	// scanHeight is the height that the scanned replicas have committed.
	scanHeight uint64

	// The fields below cover the events from the start of the listing up to eventHeight.
	eventHeight uint64
	changes     map[message.ReceiptVersion]*change[T]
	// consumed holds the versions that this ledger claims to have consumed, at any controller.
	consumed []HeldVersion
	// sourceHeights holds, by ledger, the highest block that a settlement cites.
	sourceHeights [label.MaxLedgers]uint64
}

func (s *ledgerScan[T]) selectEntry(view *message.ReceiptView) (selected entry[T], isSelected bool) {
	if !view.Status.IsLive() {
		return selected, false
	}
	value, isSelected := s.source.SelectReceipt(s.ledger, view)
	return entry[T]{heldRecord{HeldVersion{GetVersion(view), s.ledger}, ComputeVariant(&view.State)}, view.Status == message.StatusOutgoing, view.Slot != receipt.NoSlot, view.MovedTo, value}, isSelected
}

func (s *ledgerScan[T]) scanTable(ctx context.Context) (err error) {
	s.scanHeight, err = s.source.GetHeight(ctx, s.ledger)
	if err != nil {
		return err
	}
	var (
		mutex      sync.Mutex
		rangeCount atomic.Uint32
		hasEnded   atomic.Bool
	)
	scanNextRange := func() error {
		page, isLastRange, err := s.scanRange(ctx, rangeCount.Add(1)-1)
		if isLastRange || err != nil {
			hasEnded.Store(true)
		}
		mutex.Lock()
		defer mutex.Unlock()
		s.pages = append(s.pages, page)
		return err
	}
	if err := scanNextRange(); err != nil { // A small table needs no other query.
		return err
	}
	var workers errgroup.Group
	for range concurrentRangeCount {
		workers.Go(func() (err error) {
			for !hasEnded.Load() {
				err = scanNextRange()
			}
			return err
		})
	}
	return workers.Wait()
}

// CheckRangeIndex returns ErrLimitExceeded if no honest ledger has a range with rangeIndex.
func CheckRangeIndex(ledger label.LedgerID, rangeIndex uint32) error {
	if rangeIndex >= maxRangeCount {
		return fmt.Errorf("%w: ledger %d has over %d ranges of receipts", ErrLimitExceeded, ledger, maxRangeCount)
	}
	return nil
}

func (s *ledgerScan[T]) scanRange(ctx context.Context, rangeIndex uint32) (page []entry[T], isLastRange bool, err error) {
	if err := CheckRangeIndex(s.ledger, rangeIndex); err != nil {
		return nil, false, err
	}
	isLastRange, err = s.source.ScanRange(ctx, s.ledger, s.scanHeight, rangeIndex, func(view *message.ReceiptView) {
		if selected, isSelected := s.selectEntry(view); isSelected {
			page = append(page, selected)
		}
	})
	return page, isLastRange, err
}

// readVersions visits the view that ledger now has of the ID and variant of each of versions.
func readVersions(ctx context.Context, source ClaimReader, ledger label.LedgerID, versions []heldRecord, visit func(heldRecord, *message.ReceiptView)) error {
	for chunkSize := minReadChunkSize; len(versions) > 0; {
		chunk, startedAt := versions[:min(chunkSize, len(versions))], time.Now()
		versions = versions[len(chunk):]
		ids := make([]receipt.ID, len(chunk))
		for index := range chunk {
			ids[index] = chunk[index].ID
		}
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		views, err := source.ReadClaims(ctx, ledger, ids...)
		for index := 0; err == nil && index < len(views); index++ {
			err = selectVariant(ctx, source, ledger, &chunk[index], &views[index])
		}
		cancel()
		if err != nil {
			return err
		}
		if time.Since(startedAt)*readChunkGrowth < readTimeout/2 {
			chunkSize = min(chunkSize*readChunkGrowth, maxReadChunkSize)
		}
		for index := range views {
			visit(chunk[index], &views[index])
		}
	}
	return nil
}
