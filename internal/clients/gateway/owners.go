package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func (g *gateway) sumHoldings(views []*message.ReceiptView) map[string]any {
	sums := display.KindSums{}
	sums.AddReceipts(g.client.Manifest(), views)
	return map[string]any{"receipt_count": len(views), "totals_by_kind": sums.ListTotals(g.client.Manifest())}
}

func (g *gateway) listHoldings(request *http.Request) (any, error) {
	asOf, isCSV, err := parseStatementParameters(request)
	if err != nil {
		return nil, err
	}
	if !asOf.IsZero() || isCSV {
		return g.getHoldingsStatement(request, asOf, isCSV)
	}
	list, err := parseListRequest(request)
	if err != nil {
		return nil, err
	}
	owner, ledgers, err := parseScope(list.Request)
	isSuspectFirst, orderErr := parseBoolean(list.Request, "suspect_first")
	if err := cmp.Or(err, orderErr); err != nil {
		return nil, err
	}
	pager := receiptPager[*message.ReceiptView]{
		listRequest: list, gateway: g,
		sumItems: g.sumHoldings,
		getID:    func(view *message.ReceiptView) receipt.ID { return view.State.ID },
		locate: func(view *message.ReceiptView) copyLocation {
			return copyLocation{view.State.Controller, listing.ComputeVariant(&view.State)}
		},
	}
	if isSuspectFirst {
		pager.isSuspect = display.IsSuspect
	}
	pager.readPart = func(ctx context.Context, cursor api.ListCursor, maxCount int) (*receiptPart[*message.ReceiptView], error) {
		part, err := g.client.ListHoldingsPart(ctx, owner, ledgers, cursor, maxCount)
		if errors.Is(err, client.ErrTaintUnverified) {
			err = nil
		}
		for _, view := range part.Receipts {
			g.client.GetManifestFor(ctx, view.State) // The page and its totals need the units.
		}
		fields := map[string]any{"ledgers": ledgers, "unavailable_ledgers": part.Cursor.Unavailable, "taint_unverified": display.HasUnverifiedTaint(part.Receipts)}
		return &receiptPart[*message.ReceiptView]{items: part.Receipts, cursor: part.Cursor, next: part.Next, fields: fields}, err
	}
	views, fields, err := pager.getPage()
	if err != nil {
		return nil, err
	}
	fields["receipts"] = display.NewHoldings(g.client.Manifest(), views)
	g.addRetiredLedgers(fields)
	return fields, nil
}
