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

// checkCurrentViews removes the void copies from page, and marks its unverified cash.
func (r *StatementReader) checkCurrentViews(ctx context.Context, ledger label.LedgerID, page *statementPage) error {
	manifest := r.client.Manifest()
	needsView := func(holding *api.Holding) bool {
		return !holding.Upstream.IsEmpty() || r.kind != api.QueryStock && holding.State.Controller == ledger && manifest.GetKind(holding.State.Kind) != nil
	}
	var ids []receipt.ID
	for index := range page.holdings {
		if holding := &page.holdings[index]; needsView(holding) {
			ids = append(ids, holding.State.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	views, err := r.client.ReadClaims(ctx, ledger, ids...)
	kept := page.holdings[:0]
	for index := 0; index < len(page.holdings) && err == nil; index++ {
		holding, isVoid := &page.holdings[index], false
		if needsView(holding) {
			view := &views[0]
			views = views[1:]
			holding.IsUnverified = view.State.Equal(&holding.State) && manifest.GetBalanceKind(view) != manifest.GetDisplayKind(&view.State)
			isVoid, err = r.client.isVoidCopy(ctx, holding, view, page.otherErrs)
		}
		if !isVoid {
			kept = append(kept, *holding)
		}
	}
	page.holdings = kept
	return err
}

// isVoidCopy reports whether holding is the output of a fast order that a retirement has undone. Its issuer has
// reclaimed the input instead. It adds an issuer that does not answer to issuerErrs.
func (c *Client) isVoidCopy(ctx context.Context, holding *api.Holding, current *message.ReceiptView, issuerErrs ledgerErrors) (bool, error) {
	state, issuer := &holding.State, holding.State.Backing[0].Issuer
	isUnchanged := current.Status.IsLive() && current.State.Equal(state)
	switch {
	case holding.Upstream.IsEmpty() || isUnchanged && current.Confirmed || issuerErrs[issuer] != nil:
		return false, nil
	case !isUnchanged:
		return c.isOutputOfUndoneOrder(ctx, state.Controller, state)
	}
	isRegistered, err := queryMatchingJSON[bool](ctx, c, issuer, api.QueryRegistration, state.AppendTo(nil))
	if err != nil {
		issuerErrs[issuer] = err
	}
	return err == nil && !isRegistered, nil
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
