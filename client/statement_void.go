package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// removeVoidCopies removes the outputs of the fast orders that a retirement has undone. Their issuer has reclaimed the inputs instead.
func (r *StatementReader) removeVoidCopies(ctx context.Context, ledger label.LedgerID, page *statementPage) error {
	var ids []receipt.ID
	for index := range page.holdings {
		if holding := &page.holdings[index]; !holding.Upstream.IsEmpty() {
			ids = append(ids, holding.State.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	views, err := r.client.ReadClaims(ctx, ledger, ids...)
	if err != nil {
		return err
	}
	page.holdings = slices.DeleteFunc(page.holdings, func(holding api.Holding) (isVoid bool) {
		if holding.Upstream.IsEmpty() || err != nil {
			return false
		}
		view, state, issuer := &views[0], &holding.State, holding.State.Backing[0].Issuer
		views = views[1:]
		isUnchanged := view.Status.IsLive() && view.State.Equal(state)
		switch {
		case isUnchanged && view.Confirmed || page.otherErrs[issuer] != nil:
			return false
		case !isUnchanged:
			isVoid, err = r.client.isOutputOfUndoneOrder(ctx, ledger, state)
			return isVoid
		}
		isRegistered, issuerErr := queryMatchingJSON[bool](ctx, r.client, issuer, api.QueryRegistration, state.AppendTo(nil))
		if issuerErr != nil {
			page.otherErrs[issuer] = issuerErr
		}
		return issuerErr == nil && !isRegistered
	})
	return err
}

// isOutputOfUndoneOrder is for a state that has been consumed since, and so is in no registry. It asks for the outcome of the order that brought it to ledger.
func (c *Client) isOutputOfUndoneOrder(ctx context.Context, ledger label.LedgerID, state *receipt.State) (bool, error) {
	history, err := c.readHistory(ctx, ledger, []receipt.ID{state.ID})
	if err != nil {
		return false, err
	}
	isEarlierVersion := func(view message.ReceiptView) bool { // Later ones are restorations.
		return view.State.ID == state.ID && view.State.Version <= state.Version && slices.Equal(view.State.Backing, state.Backing)
	}
	for _, event := range slices.Backward(history.events) {
		if event.Details.Kind != message.EventSettled || !slices.ContainsFunc(event.Details.Receipts, isEarlierVersion) {
			continue
		}
		outcome, err := c.GetOutcome(ctx, event.Details.ID)
		if outcome.Status == Pending {
			return false, cmp.Or(err, fmt.Errorf("%w: the issuer of receipt %v does not say whether a retirement has undone order %v", ErrUnavailable, state.ID, event.Details.ID))
		}
		return outcome.Status == Refused, nil
	}
	return false, fmt.Errorf("%w: no block settles receipt %v, which a retirement may have voided", ErrPruned, state.ID)
}
