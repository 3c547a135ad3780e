package gateway

import (
	"cmp"
	"context"
	"net/http"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

func (g *gateway) cancelOrder(request *http.Request) (any, error) {
	id, idError := parseOrderID(request)
	timeout, timeoutError := parseDuration(request, "timeout", defaultOutcomeTimeout)
	if err := cmp.Or(idError, timeoutError); err != nil {
		return nil, err
	}
	// An ID that no ledger has takes the whole timeout.
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	return g.sendCancellation(request.WithContext(ctx), id, nil)
}

func (g *gateway) cancelOrderFile(request *http.Request) (any, error) {
	order, err := g.readOrderFile(request)
	if err != nil {
		return nil, err
	}
	return g.sendCancellation(request, order.ID, order)
}

// sendCancellation returns the outcome of order id, and keeps it for the order's idempotency key. file is that order, or nil.
func (g *gateway) sendCancellation(request *http.Request, id receipt.OrderID, file *client.Request) (any, error) {
	ctx, keys, keyName := request.Context(), getWallet(request), request.URL.Query().Get("key")
	stored, outcome, storeError := g.settler.loadOrder(ctx, id, false)
	var err error
	switch {
	case stored != nil && outcome.Status != client.Pending:
		_, err = keys.FindCancelSigner(cmp.Or(file, stored), keyName)
	case stored != nil:
		outcome, err = keys.CancelOrder(ctx, cmp.Or(file, stored), keyName) // The file may have signatures of the cancellation.
		outcome = g.settler.awaitSave(ctx, stored, outcome, true)
	case file != nil:
		outcome, err = keys.CancelOrder(ctx, file, keyName)
		outcome = g.settler.completeUnstoredOutcome(ctx, outcome, storeError)
	default:
		outcome, err = keys.CancelOrderByID(ctx, id, keyName)
		outcome = g.settler.completeUnstoredOutcome(ctx, outcome, storeError)
	}
	return g.describeOutcome(ctx, &outcome), err
}
