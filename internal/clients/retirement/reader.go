package retirement

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// archiveReader reads the statements that concern retired ledgers from one archive, newest first.
//
// An archive lacks its ledger's own Exports. The reader rebuilds each from the order's request
// and the input's state, which it meets later, in the event that created it.
type archiveReader struct {
	*archiveScan
	unread reclaim.Heights
	// isSelected selects the orders whose statements are returned.
	isSelected func(receipt.OrderID) bool
	// awaitedInputs holds, by state digest, the ledger's own exports whose states are not yet read.
	awaitedInputs map[receipt.Digest][]ownExport
	// suppliedInputs holds the keys of awaitedInputs that need no search.
	suppliedInputs []receipt.Digest
	// time is that of the last block read.
	time receipt.Timestamp
}

type ownExport struct {
	orderID receipt.OrderID
	order   *receipt.Order
	// input may match no state, since the archive also has rejected orders.
	input  *receipt.Input
	record *reclaim.Record
}

func (s *archiveScan) newArchiveReader(heights reclaim.Heights, isSelected func(receipt.OrderID) bool) *archiveReader {
	return &archiveReader{archiveScan: s, unread: heights, isSelected: isSelected, awaitedInputs: map[receipt.Digest][]ownExport{}, time: receipt.Never}
}

func (a *archiveReader) hasUnreadBlocks() bool {
	return a.unread.Through > max(a.unread.After, a.heights.After)
}

// detectPruning reports whether the ledger has pruned the block at height, and updates s.heights.
func (s *archiveScan) detectPruning(ctx context.Context, height uint64) bool {
	current, err := s.Network.GetArchivedHeights(ctx, s.ledger)
	if err == nil {
		s.heights.After = max(s.heights.After, current.After)
	}
	return height <= s.heights.After
}

// queryUnpruned calls query until it succeeds. If the ledger has pruned some of the heights meanwhile, it continues with the
// upper half of the rest, so that it outruns further pruning. It reports false if all are pruned.
func (s *archiveScan) queryUnpruned(ctx context.Context, heights reclaim.Heights, query func(reclaim.Heights) error) (bool, error) {
	for heights.After = max(heights.After, s.heights.After); heights.After < heights.Through; {
		err := query(heights)
		if err == nil || !s.detectPruning(ctx, heights.After+1) {
			return err == nil, err
		}
		heights.After = (s.heights.After + heights.Through) / 2
	}
	return false, nil
}

func (a *archiveReader) readRecords(ctx context.Context) ([]reclaim.Record, error) {
	heights := a.unread
	heights.After = max(heights.After+reclaim.MaxPageBlocks, heights.Through) - reclaim.MaxPageBlocks
	var page reclaim.RecordsPage
	isRead, err := a.queryUnpruned(ctx, heights, func(heights reclaim.Heights) (err error) {
		page, err = queryLedger[reclaim.RecordsPage](ctx, a.Network, a.ledger, reclaim.QueryRecords, reclaim.RecordsQuery{Heights: heights, Retired: a.retired})
		return cmp.Or(err, checkPageEnd(heights, page.After))
	})
	if !isRead {
		return nil, err
	}
	a.unread.Through, a.time = page.After, page.Time
	return page.Records, nil
}

func (a *archiveReader) readPage(ctx context.Context) ([]*statement, error) {
	highestHeight := a.unread.Through
	records, err := a.readRecords(ctx)
	if err != nil {
		return nil, err
	}
	return a.appendOwnExports(ctx, a.parseRecords(records), reclaim.Heights{After: a.unread.Through, Through: highestHeight})
}

// parseRecords returns the selected statements of records, and awaits the inputs of their requests.
func (a *archiveReader) parseRecords(records []reclaim.Record) (statements []*statement) {
	for _, record := range records {
		if record.Request != nil {
			a.awaitInputs(&record)
			continue
		}
		// An invalid statement has had no effect.
		parsed, err := transition.ParseStatement(a.Keyring.Network(), record.Author, record.Message)
		if err == nil && a.isSelected(parsed.OrderID) {
			statements = append(statements, &statement{Statement: parsed, witnesses: []witness{{ledger: a.ledger, record: record}}, origin: origin{record: &record}})
		}
	}
	return statements
}

func checkPageEnd(heights reclaim.Heights, after uint64) error {
	if after < heights.After || after >= heights.Through {
		return fmt.Errorf("a page ends after height %d, expected %d to %d", after, heights.After, heights.Through-1)
	}
	return nil
}

// parseOrder returns nil unless encodedRequest has a valid order.
func (r *run) parseOrder(encodedRequest []byte) (*receipt.Order, receipt.OrderID) {
	request, err := message.ParseRequest(encodedRequest)
	if err != nil || request.Order.Validate(label.MaxLedgers) != nil {
		return nil, receipt.OrderID{}
	}
	return new(request.Order), request.Order.ComputeID(r.Keyring.Network())
}

func (a *archiveReader) awaitInputs(record *reclaim.Record) {
	order, orderID := a.parseOrder(record.Request)
	if order == nil {
		return
	}
	for _, input := range order.Inputs {
		if input.Source == a.ledger && a.isSelected(orderID) {
			a.awaitedInputs[input.Digest] = append(a.awaitedInputs[input.Digest], ownExport{orderID, order, input, record})
			if _, isSupplied := a.suppliedStates[input.Digest]; isSupplied {
				a.suppliedInputs = append(a.suppliedInputs, input.Digest)
			}
		}
	}
}

// appendOwnExports appends an Export for each awaited input that is supplied or was created at heights.
func (a *archiveReader) appendOwnExports(ctx context.Context, statements []*statement, heights reclaim.Heights) ([]*statement, error) {
	for _, digest := range a.suppliedInputs {
		statements = a.appendExportsOf(statements, a.suppliedStates[digest])
	}
	a.suppliedInputs = nil
	filter := reclaim.NewIDFilter(len(a.awaitedInputs))
	for _, exports := range a.awaitedInputs {
		for _, export := range exports {
			filter.AddID(export.input.ID)
		}
	}
	for len(a.awaitedInputs) > 0 {
		var page reclaim.StatesPage
		isRead, err := a.queryUnpruned(ctx, heights, func(heights reclaim.Heights) (err error) {
			page, err = queryLedger[reclaim.StatesPage](ctx, a.Network, a.ledger, reclaim.QueryStates, reclaim.StatesQuery{Heights: heights, Filter: filter})
			return cmp.Or(err, checkPageEnd(heights, page.After))
		})
		if !isRead {
			return statements, err
		}
		heights.Through = page.After
		for offset := 0; offset < len(page.States); {
			var state receipt.State
			offset, err = state.DecodeAt(page.States, offset)
			if err != nil {
				return nil, err
			}
			statements = a.appendExportsOf(statements, state)
		}
	}
	return statements, nil
}

func (a *archiveReader) appendExportsOf(statements []*statement, state receipt.State) []*statement {
	digest := state.Digest()
	for _, export := range a.awaitedInputs[digest] {
		if export.input.Matches(&state) {
			built := buildStatement(message.KindExport, a.ledger, export.orderID, receipt.PartialOrder{Order: *export.order}, []receipt.State{state}, nil)
			built.requestHeight, built.origin = export.record.Height, origin{export.record, &state}
			statements = append(statements, built)
		}
	}
	delete(a.awaitedInputs, digest)
	return statements
}
