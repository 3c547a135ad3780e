package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"unique"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Suspect is a receipt that may be behind a difference.
type Suspect struct {
	ID         receipt.ID     `json:"id"`
	Version    uint64         `json:"version"`
	Controller label.LedgerID `json:"controller"`
	// Quantity is the issuer's share of the receipt.
	Quantity uint64 `json:"quantity,string"`
	Amount   string `json:"amount,omitempty"`
	// Reason is "void", or "duplicate" if the ID is live twice, and else "unconfirmed" or "tainted".
	Reason string `json:"reason"`
}

// Balance compares one issuer's metal of one kind with the receipts for it.
type Balance struct {
	Issuer label.LedgerID `json:"issuer"`
	Kind   string         `json:"kind"`
	// Outstanding is issued less redeemed, and Difference is Held less Outstanding.
	Outstanding Quantity `json:"outstanding"`
	Held        Quantity `json:"held"`
	Difference  Quantity `json:"difference"`
	// Void is the quantity of the copies that came through a retired ledger and will never be confirmed.
	// They are not in Held if they explain the whole difference.
	Void Quantity `json:"void"`
	// The amounts are those quantities in the unit of a registered kind.
	OutstandingAmount string `json:"outstanding_amount,omitempty"`
	HeldAmount        string `json:"held_amount,omitempty"`
	DifferenceAmount  string `json:"difference_amount,omitempty"`
	VoidAmount        string `json:"void_amount,omitempty"`
	// Suspects is set only if there is a difference or a void copy.
	Suspects []Suspect `json:"receipts,omitempty"`
}

// setUnit sets the display kind and the amounts.
func (b *Balance) setUnit(manifest *proof.Manifest) {
	b.Kind = manifest.GetDisplayKind(&receipt.State{Kind: b.Kind, Backing: receipt.Backing{{Issuer: b.Issuer}}})
	format := func(sum *Quantity) string { return manifest.FormatAmount(b.Kind, sum.String()) }
	b.OutstandingAmount, b.HeldAmount, b.DifferenceAmount, b.VoidAmount = format(&b.Outstanding), format(&b.Held), format(&b.Difference), format(&b.Void)
	for index := range b.Suspects {
		b.Suspects[index].Amount = manifest.GetAmount(b.Kind, b.Suspects[index].Quantity)
	}
}

// Reconciliation holds the balances at one consistent cut of the network.
type Reconciliation struct {
	Balances        []*Balance `json:"balances"`
	DifferenceCount int        `json:"difference_count"`
	// Retired holds the ledgers whose own metal has no balance, because what they issued is unknown.
	Retired label.Set `json:"retired,omitzero"`
}

func (r *Reconciliation) deductVoidCopies() {
	for _, balance := range r.Balances {
		if balance.Void.Sign() > 0 && balance.Void.Cmp(&balance.Difference.Int) == 0 {
			balance.Held.Set(&balance.Outstanding.Int)
			balance.Difference.SetInt64(0)
			r.DifferenceCount--
		}
	}
}

// maxPassCount bounds the attempts of Reconcile.
const maxPassCount = 4

var errLedgersChanged = fmt.Errorf("%w: ledgers were admitted or retired during the scan", client.ErrUnavailable)

// networkClient is the part of client.Client that a reconciliation uses.
type networkClient interface {
	ledgerClient
	ListLedgers(ctx context.Context) label.Set
	Read(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error)
}

// Reconcile compares what each issuer has outstanding with what the controllers
// hold, while orders keep settling. One lying replica in each ledger cannot change the result.
func Reconcile(ctx context.Context, c *client.Client) (result Reconciliation, err error) {
	for range maxPassCount {
		result, err = reconcileLedgers(ctx, c, c.ListLedgers(ctx), c.Keyring().RetiredLedgers())
		if !errors.Is(err, errLedgersChanged) && !errors.Is(err, client.ErrPruned) {
			break
		}
	}
	for _, balance := range result.Balances {
		balance.setUnit(c.Manifest())
	}
	return result, err
}

func reconcileLedgers(ctx context.Context, c networkClient, remaining, retired label.Set) (Reconciliation, error) {
	cuts, err := readNetworkCut(ctx, c, remaining)
	if c.ListLedgers(ctx) != remaining {
		err = errLedgersChanged
	}
	if err != nil {
		return Reconciliation{}, err
	}
	balances, err := sumCuts(cuts)
	if err != nil {
		return Reconciliation{}, err
	}
	maps.DeleteFunc(balances, func(key account, _ *Balance) bool { return retired.Contains(key.issuer) })
	result := sortBalances(balances)
	result.Retired = retired
	err = findSuspects(ctx, c, cuts, balances, retired)
	result.deductVoidCopies()
	return result, err
}

// sumCuts reduces the holdings of each cut to the live ones, and sums them.
func sumCuts(cuts networkCut) (map[account]*Balance, error) {
	balances, consumed := map[account]*Balance{}, map[listing.HeldVersion]bool{}
	getBalance := func(key account) *Balance {
		if balances[key] == nil {
			balances[key] = &Balance{Issuer: key.issuer, Kind: key.kind.Value()}
		}
		return balances[key]
	}
	for _, cut := range cuts {
		for _, held := range cut.consumed {
			if cuts[held.Controller] != nil && cuts[held.Controller].mayBeConsumedBy(cut.ledger, held.ReceiptVersion) {
				consumed[held] = true
			}
		}
	}
	for _, cut := range cuts {
		cut.removeRepeatedHoldings()
		ledger, live := cut.ledger, cut.holdings[:0]
		for _, held := range cut.holdings {
			switch height := cut.redeemed[held.ReceiptVersion]; {
			case height > 0:
				quantity := new(big.Int).SetUint64(held.quantity)
				cut.addOutstanding(height, held.kind.Value(), quantity.Neg(quantity))
			case !consumed[listing.HeldVersion{ReceiptVersion: held.ReceiptVersion, Controller: ledger}]:
				live = append(live, held)
				getBalance(held.account).Held.addUint64(held.quantity)
			}
		}
		cut.holdings = live
		outstanding, err := cut.selectOutstanding()
		if err != nil {
			return nil, err
		}
		for kind, quantity := range outstanding {
			getBalance(account{unique.Make(kind), ledger}).Outstanding.Set(quantity)
		}
	}
	return balances, nil
}

// sortBalances computes the differences.
func sortBalances(balances map[account]*Balance) (result Reconciliation) {
	result.Balances = slices.AppendSeq([]*Balance{}, maps.Values(balances))
	slices.SortFunc(result.Balances, func(a, b *Balance) int { return cmp.Or(cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.Kind, b.Kind)) })
	for _, balance := range result.Balances {
		if balance.Difference.Sub(&balance.Held.Int, &balance.Outstanding.Int).Sign() != 0 {
			result.DifferenceCount++
		}
	}
	return result
}

// findSuspects names the receipts behind each difference. It reads them again,
// since honest receipts are also unconfirmed for a moment after each transfer.
func findSuspects(ctx context.Context, c networkClient, cuts networkCut, balances map[account]*Balance, retired label.Set) error {
	type share struct {
		id     receipt.ID
		issuer label.LedgerID
	}
	copyCounts := map[share]int{}
	for _, cut := range cuts {
		cut.holdings = slices.DeleteFunc(cut.holdings, func(held holding) bool {
			return balances[held.account] == nil || balances[held.account].Difference.Sign() == 0
		})
		for _, held := range cut.holdings {
			copyCounts[share{held.ID, held.issuer}]++
		}
	}
	for _, ledger := range slices.Sorted(maps.Keys(cuts)) {
		cut := cuts[ledger]
		candidates := slices.DeleteFunc(cut.holdings, func(held holding) bool { return !held.isSuspect && copyCounts[share{held.ID, held.issuer}] == 1 })
		if len(candidates) == 0 {
			continue
		}
		ids := make([]receipt.ID, len(candidates))
		for index := range candidates {
			ids[index] = candidates[index].ID
		}
		views, err := c.Read(ctx, cut.ledger, ids...)
		if err != nil {
			return err
		}
		for index, held := range candidates {
			suspect := Suspect{ID: held.ID, Version: held.Version, Controller: cut.ledger, Quantity: held.quantity}
			view := &views[index]
			// A retired ledger confirms nothing, so only the issuer's registry tells a real receipt from a void copy.
			needsRegistry, isRegistered := view.Status.IsLive() && !view.Confirmed && view.Label.Ledgers().Intersects(retired), false
			if needsRegistry {
				isRegistered, err = queryMatchingJSON[bool](ctx, c, held.issuer, api.QueryRegistration, view.State.AppendTo(nil))
				if err != nil {
					return err
				}
			}
			switch {
			case needsRegistry && !isRegistered:
				suspect.Reason = "void"
				balances[held.account].Void.addUint64(held.quantity)
			case copyCounts[share{held.ID, held.issuer}] > 1:
				suspect.Reason = "duplicate"
			case view.Status.IsLive() && view.State.Version == held.Version && !view.Confirmed && !isRegistered:
				suspect.Reason = "unconfirmed"
			case !view.TaintedBy.IsEmpty():
				suspect.Reason = "tainted"
			default:
				continue
			}
			balances[held.account].Suspects = append(balances[held.account].Suspects, suspect)
		}
	}
	return nil
}
