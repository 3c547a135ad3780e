package gateway

import (
	"context"
	"net/http"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

func (g *gateway) sumExposure(receipts []incident.ExposedReceipt) map[string]any {
	byKind, byOwner := incident.SumExposure(g.client.Manifest(), receipts)
	return map[string]any{"receipt_count": len(receipts), "totals_by_kind": byKind, "totals_by_owner": byOwner}
}

func (g *gateway) getExposure(request *http.Request) (any, error) {
	ledger, err := g.wallet.ParseLedger(wallet.LedgerName(request.PathValue("ledger")))
	if err != nil {
		return nil, err
	}
	list, err := parseListRequest(request)
	if err != nil {
		return nil, err
	}
	pager := receiptPager[incident.ExposedReceipt]{
		listRequest: list, gateway: g,
		sumItems: g.sumExposure,
		getID:    func(exposed incident.ExposedReceipt) receipt.ID { return exposed.ID },
		locate: func(exposed incident.ExposedReceipt) copyLocation {
			return copyLocation{exposed.Controller, exposed.Variant}
		},
	}
	pager.readPart = func(ctx context.Context, cursor api.ListCursor, maxCount int) (*receiptPart[incident.ExposedReceipt], error) {
		exposure, current, next := incident.MeasureExposurePart(ctx, g.client, ledger, g.client.ListLedgers(ctx), cursor, maxCount)
		fields := map[string]any{"ledger": ledger, "failures": exposure.Failures}
		return &receiptPart[incident.ExposedReceipt]{items: exposure.Receipts, cursor: current, next: next, fields: fields}, exposure.CheckAccess()
	}
	receipts, fields, err := pager.getPage()
	if err != nil {
		return nil, err
	}
	fields["receipts"] = append([]incident.ExposedReceipt{}, receipts...)
	return fields, nil
}
