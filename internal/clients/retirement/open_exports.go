package retirement

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Before rules version 3, a seal deletes a source's OUTGOING states and lets it prune their blocks at once. So the authority keeps them.

// ErrExportsNotCopied means that a seal would delete OUTGOING states whose orders the run has not found.
var ErrExportsNotCopied = errors.New("sealing now would lose receipts")

// copyOpenExports saves all the exports that source would delete at a seal, or fails.
func (d *drain) copyOpenExports(ctx context.Context, source label.LedgerID) error {
	err := d.fetchProgress(ctx, source)
	for destination := range d.retired.All() {
		if progress := &d.progress[source]; err == nil && !progress.KeepsExports && progress.Seals[destination].IsEmpty() {
			err = d.copyExportsTo(ctx, source, destination)
		}
	}
	return err
}

func (d *drain) copyExportsTo(ctx context.Context, source, destination label.LedgerID) error {
	d.ReportProgress("Copying the open exports of ledger %d, which is not on rules version 3.", source)
	// A source opens no export to a faulty ledger, so none can follow the copy.
	retirement, _ := proof.ParseRetirement(d.Keyring.GetRetirement(destination)) // The keyring has verified it.
	_, err := d.network.SubmitRequest(ctx, source, message.RequestDeclareFaulty, retirement.Declaration.AppendTo(nil))
	if err != nil {
		return err
	}
	heights, err := d.network.GetArchivedHeights(ctx, source)
	if err != nil {
		return err
	}
	inputs := map[receipt.OrderID][]receipt.State{}
	for page := (outgoingPage{}); !page.isLast; {
		page, err = d.fetchOutgoingPage(ctx, source, auditquery.ReceiptScan{Cursor: page.cursor, Ledger: &destination}, heights.Through)
		if err != nil {
			return err
		}
		for _, view := range page.views {
			inputs[view.OrderID] = append(inputs[view.OrderID], view.State)
		}
	}
	exports, err := d.findExports(ctx, source, heights, inputs)
	if err != nil {
		return err
	}
	return d.saveExports(source, destination, exports)
}

// outgoingPage is the part of a page of auditquery.QueryReceipts that is OUTGOING to one ledger.
type outgoingPage struct {
	cursor uint64
	isLast bool
	views  []message.ReceiptView
}

func parseOutgoingPage(answer []byte, destination label.LedgerID, minHeight uint64) (_ outgoingPage, isUsable bool) {
	page, err := auditquery.ParsePage(answer)
	parsed := outgoingPage{cursor: page.Cursor, isLast: page.IsLast}
	for index := 0; err == nil && index < len(page.Items); index++ {
		var view message.ReceiptView
		view, err = message.ParseReceiptView(page.Items[index])
		if view.Status == message.StatusOutgoing && view.MovedTo == destination {
			parsed.views = append(parsed.views, view)
		}
	}
	return parsed, err == nil && page.Height >= minHeight
}

// fetchOutgoingPage returns a page on which f+1 replicas at minHeight or above agree. Their whole answers differ by their heights.
func (d *drain) fetchOutgoingPage(ctx context.Context, source label.LedgerID, scan auditquery.ReceiptScan, minHeight uint64) (outgoingPage, error) {
	body, err := json.Marshal(scan)
	for startTime := d.network.Now(); err == nil && d.network.Now().Sub(startTime) < callTimeout; err = d.network.WaitForPoll(ctx) {
		var pages []outgoingPage
		for _, answer := range d.network.QueryReplicas(ctx, source, auditquery.QueryReceipts, body) {
			page, isUsable := parseOutgoingPage(answer, *scan.Ledger, minHeight)
			if !isUsable || !page.isLast && page.cursor <= scan.Cursor {
				continue
			}
			pages = append(pages, page)
			if countMatches(pages, func(other outgoingPage) bool { return reflect.DeepEqual(page, other) }) > proof.MaxFaultyReplicas {
				return page, nil
			}
		}
	}
	return outgoingPage{}, fmt.Errorf("list the OUTGOING receipts: %w", cmp.Or(err, client.ErrUnavailable))
}

// findExports takes the order of each entry of inputs from source's archive, and deletes the entry.
func (d *drain) findExports(ctx context.Context, source label.LedgerID, heights reclaim.Heights, inputs map[receipt.OrderID][]receipt.State) (exports []reclaim.SealedExport, _ error) {
	reader := (&archiveScan{run: d.run, ledger: source, heights: heights}).newArchiveReader(heights, selectAllOrders)
	for len(inputs) > 0 && reader.hasUnreadBlocks() {
		records, err := reader.readRecords(ctx)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			if order, orderID := d.parseOrder(record.Request); order != nil && inputs[orderID] != nil {
				exports = append(exports, describeExport(order, orderID, inputs[orderID]))
				delete(inputs, orderID)
			}
		}
	}
	if len(inputs) > 0 {
		return nil, fmt.Errorf("%w: it is not on rules version 3, and its archive lacks %d of its open orders; upgrade it, or retire it too", ErrExportsNotCopied, len(inputs))
	}
	return exports, nil
}

func describeExport(order *receipt.Order, orderID receipt.OrderID, states []receipt.State) reclaim.SealedExport {
	summary, _ := (&receipt.PartialOrder{Order: *order}).ComputeSummary() // A complete order has one.
	export := reclaim.SealedExport{Destination: order.Header.Destination, OrderID: orderID, Order: &reclaim.OrderOutline{Summary: summary, InputCount: order.InputCount()}}
	for position, input := range order.Inputs {
		if index := slices.IndexFunc(states, func(state receipt.State) bool { return state.ID == input.ID }); index >= 0 {
			export.Inputs = append(export.Inputs, reclaim.ExportedInput{State: states[index], Position: position})
		}
	}
	return export
}
