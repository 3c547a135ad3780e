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
	*run
	ledger label.LedgerID
	unread reclaim.Heights
	// isSelected selects the orders whose statements are returned.
	isSelected func(receipt.OrderID) bool
	// awaitedInputs holds, by state digest, the ledger's own exports whose states are not yet read.
	awaitedInputs map[receipt.Digest][]ownExport
	// time is that of the last block read.
	time receipt.Timestamp
}

type ownExport struct {
	orderID   receipt.OrderID
	order     *receipt.Order
	receiptID receipt.ID
}

func (r *run) newArchiveReader(ledger label.LedgerID, heights reclaim.Heights, isSelected func(receipt.OrderID) bool) *archiveReader {
	return &archiveReader{run: r, ledger: ledger, unread: heights, isSelected: isSelected, awaitedInputs: map[receipt.Digest][]ownExport{}, time: receipt.Never}
}

func (a *archiveReader) hasUnreadBlocks() bool { return a.unread.Through > a.unread.After }

func (a *archiveReader) readRecords(ctx context.Context) ([]reclaim.Record, error) {
	heights := a.unread
	heights.After = max(heights.After+reclaim.MaxPageBlocks, heights.Through) - reclaim.MaxPageBlocks
	page, err := queryLedger[reclaim.RecordsPage](ctx, a.Network, a.ledger, reclaim.QueryRecords, reclaim.RecordsQuery{Heights: heights, Retired: a.retired})
	err = cmp.Or(err, checkPageEnd(heights, page.After))
	if err != nil {
		return nil, err
	}
	a.unread.Through, a.time = page.After, page.Time
	return page.Records, nil
}

func (a *archiveReader) readPage(ctx context.Context) (statements []*statement, err error) {
	highestHeight := a.unread.Through
	records, err := a.readRecords(ctx)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if record.Request != nil {
			a.awaitInputs(record.Request)
			continue
		}
		// An invalid statement has had no effect.
		parsed, err := transition.ParseStatement(a.Keyring.Network(), record.Author, record.Message)
		if err == nil && a.isSelected(parsed.OrderID) {
			statements = append(statements, &statement{Statement: parsed, witnesses: []witness{{a.ledger, record}}})
		}
	}
	return a.appendOwnExports(ctx, statements, reclaim.Heights{After: a.unread.Through, Through: highestHeight})
}

func checkPageEnd(heights reclaim.Heights, after uint64) error {
	if after < heights.After || after >= heights.Through {
		return fmt.Errorf("a page ends after height %d, expected %d to %d", after, heights.After, heights.Through-1)
	}
	return nil
}

func (a *archiveReader) awaitInputs(encodedRequest []byte) {
	request, err := message.ParseRequest(encodedRequest)
	order := request.Order
	if err != nil || order.Validate(label.MaxLedgers) != nil {
		return
	}
	orderID := order.ComputeID(a.Keyring.Network())
	for _, input := range order.Inputs {
		if input.Source == a.ledger && a.isSelected(orderID) {
			a.awaitedInputs[input.Digest] = append(a.awaitedInputs[input.Digest], ownExport{orderID, &order, input.ID})
		}
	}
}

// appendOwnExports appends an Export for each awaited input that was created at heights.
func (a *archiveReader) appendOwnExports(ctx context.Context, statements []*statement, heights reclaim.Heights) ([]*statement, error) {
	query := reclaim.StatesQuery{Heights: heights, Filter: reclaim.NewIDFilter(len(a.awaitedInputs))}
	for _, exports := range a.awaitedInputs {
		query.Filter.AddID(exports[0].receiptID)
	}
	for len(a.awaitedInputs) > 0 && query.Through > query.After {
		page, err := queryLedger[reclaim.StatesPage](ctx, a.Network, a.ledger, reclaim.QueryStates, query)
		err = cmp.Or(err, checkPageEnd(query.Heights, page.After))
		if err != nil {
			return nil, err
		}
		query.Through = page.After
		for offset := 0; offset < len(page.States); {
			states := make([]receipt.State, 1)
			offset, err = states[0].DecodeAt(page.States, offset)
			if err != nil {
				return nil, err
			}
			digest := states[0].Digest()
			for _, export := range a.awaitedInputs[digest] {
				statements = append(statements, buildStatement(message.KindExport, a.ledger, export.orderID, receipt.PartialOrder{Order: *export.order}, states, nil))
			}
			delete(a.awaitedInputs, digest)
		}
	}
	return statements, nil
}
