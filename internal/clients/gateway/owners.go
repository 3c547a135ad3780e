package gateway

import (
	"errors"
	"net/http"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

type holdingsList struct {
	views             []*message.ReceiptView
	totals            []display.KindTotal
	unavailable       label.Set
	isTaintUnverified bool
}

func (g *gateway) listHoldings(request *http.Request) (any, error) {
	owner, ledgers, err := parseScope(request)
	if err != nil {
		return nil, err
	}
	isSuspectFirst, err := parseBoolean(request, "suspect_first")
	if err != nil {
		return nil, err
	}
	holdings, selected, err := g.holdings.getPage(request, func() (holdingsList, int, error) {
		views, unavailable, err := g.client.ListHoldings(request.Context(), owner, ledgers)
		if isSuspectFirst {
			views = display.ListSuspectFirst(views)
		}
		list := holdingsList{views, display.SumByKind(views), unavailable, display.HasUnverifiedTaint(views)}
		if errors.Is(err, client.ErrTaintUnverified) {
			err = nil
		}
		return list, len(views), err
	})
	if err != nil {
		return nil, err
	}
	result := map[string]any{
		"receipts": display.NewReceipts(holdings.views[selected.start:selected.end]), "next_cursor": selected.NextCursor,
		"receipt_count": len(holdings.views), "totals_by_kind": holdings.totals,
		"ledgers": ledgers, "unavailable_ledgers": holdings.unavailable, "taint_unverified": holdings.isTaintUnverified,
	}
	g.addRetiredLedgers(result)
	return result, nil
}
