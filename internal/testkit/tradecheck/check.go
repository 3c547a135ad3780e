package tradecheck

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReportedErrors bounds the wrong trades that CheckHoldings describes.
const maxReportedErrors = 10

// Counts holds the number of submitted trades to the retired ledger, by shape and outcome, such as
// "swap SAVED". Those to other ledgers are under "other" instead of their shape, and those
// that the client has not sent under "unsent".
type Counts map[string]int

// CheckHoldings must follow the retirement and Submission.Finish. The metal of each remaining issuer must be
// where a SAVED trade has put it, where a REFUSED one has found it, and for a PENDING one wholly in either state.
func (t *Trades) CheckHoldings(ctx context.Context) (Counts, error) {
	statesByKind, err := t.listHoldings(ctx)
	if err != nil {
		return nil, err
	}
	counts := Counts{}
	var errs []error
	for _, planned := range t.trades {
		if err := t.checkTrade(planned, statesByKind[planned.kind]); err != nil {
			errs = append(errs, err)
		}
		switch {
		case planned.request == nil:
		case planned.isUnsent:
			counts["unsent"]++
		case planned.destination == t.target:
			counts[fmt.Sprint(planned.shape, " ", planned.status)]++
		default:
			counts[fmt.Sprint("other ", planned.status)]++
		}
	}
	if len(errs) > 0 {
		return counts, fmt.Errorf("%d of %d trades are wrong: %w", len(errs), len(t.trades), errors.Join(errs[:min(len(errs), maxReportedErrors)]...))
	}
	return counts, nil
}

// listHoldings fails for a receipt that cannot be spent.
func (t *Trades) listHoldings(ctx context.Context) (map[string][]receipt.State, error) {
	sdk, statesByKind := t.driver.Client, map[string][]receipt.State{}
	ledgers := sdk.ListLedgers(ctx)
	if ledgers.Contains(t.target) {
		return nil, fmt.Errorf("ledger %d is not retired", t.target)
	}
	for _, owner := range []client.Signer{t.seller, t.buyer} {
		views, unavailable, err := sdk.ListHoldings(ctx, client.Owner{PublicKey: owner.PublicKey(), Signer: owner}, ledgers)
		if err != nil || !unavailable.IsEmpty() {
			return nil, errors.Join(fmt.Errorf("list the holdings: unavailable ledgers are %v", unavailable), err)
		}
		for _, view := range views {
			if view.Status != message.StatusActive {
				return nil, fmt.Errorf("receipt %v of %s is %v, expected ACTIVE", view.State.ID, view.State.Kind, view.Status)
			}
			statesByKind[view.State.Kind] = append(statesByKind[view.State.Kind], view.State)
		}
	}
	return statesByKind, nil
}

func (t *Trades) checkTrade(planned *trade, held []receipt.State) error {
	var inputs []receipt.State
	for _, lot := range planned.inputs {
		inputs = append(inputs, lot.state)
	}
	var expected [][]string
	if planned.status != client.Saved {
		expected = append(expected, t.describeShares(inputs))
	}
	if planned.request != nil && planned.status != client.Refused {
		outputs, err := receipt.ApplyOrder(planned.request.ID, &planned.request.Order, planned.request.InputStates)
		if err != nil {
			return err
		}
		expected = append(expected, t.describeShares(outputs))
	}
	actual := t.describeShares(held)
	if !slices.ContainsFunc(expected, func(shares []string) bool { return slices.Equal(shares, actual) }) {
		return fmt.Errorf("%s, a %v %s to ledger %d: the shares are %q, expected one of %q", planned.kind, planned.status, planned.shape, planned.destination, actual, expected)
	}
	return nil
}

// describeShares omits the metal that the retired ledger has issued, and the IDs, which a reclaim changes.
func (t *Trades) describeShares(states []receipt.State) (shares []string) {
	for _, state := range states {
		owner := map[bool]string{false: "seller", true: "buyer"}[state.Owner == t.buyer.PublicKey()]
		for _, share := range state.Backing {
			if share.Issuer != t.target {
				shares = append(shares, fmt.Sprintf("%s: %s of issuer %d", owner, receipt.FormatQuantity(share.Quantity), share.Issuer))
			}
		}
	}
	slices.Sort(shares)
	return shares
}
