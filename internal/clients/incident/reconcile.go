package incident

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"unique"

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
	// Suspects is set only if there is a difference or a void copy.
	Suspects []Suspect `json:"receipts,omitempty"`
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

// Reconcile compares what each issuer has outstanding with what the controllers
// hold, while orders keep settling. A pass reads one replica of each ledger, so
// it repeats with other replicas until two passes find the same differences.
func Reconcile(ctx context.Context, c *client.Client) (Reconciliation, error) {
	var faulty label.Set
	for _, incident := range ListIncidents(ctx, c).Incidents {
		faulty.Add(incident.Accused)
	}
	remaining := c.Keyring().RemainingLedgers()
	nextReplicas, summaries := make([]uint8, len(c.Manifest().Ledgers)), map[string]bool{}
	err := errors.New("each pass found other differences")
	for range proof.ReplicaCount {
		cuts, errs := CallLedgers(remaining, func(ledger label.LedgerID) (*ledgerCut, error) {
			cut, err := scanLedger(ctx, c, ledger, nextReplicas[ledger]+1)
			if err == nil {
				nextReplicas[ledger] = cut.replica.Index
			}
			return cut, err
		})
		cuts = cuts[:len(nextReplicas)]
		retired := label.NewRangeSet(len(cuts)).Subtract(remaining)
		for ledger := range retired.All() {
			cuts[ledger] = newLedgerCut(c, proof.ReplicaID{Ledger: ledger})
		}
		if failure := cmp.Or(errs...); failure != nil {
			return Reconciliation{}, failure
		}
		if failure := completeCut(ctx, c, cuts, remaining, faulty); failure != nil {
			err = failure
			continue
		}
		balances := sumCuts(cuts)
		maps.DeleteFunc(balances, func(key account, _ *Balance) bool { return retired.Contains(key.issuer) })
		result, summary := sortBalances(balances)
		if summaries[summary] {
			result.Retired = retired
			err = findSuspects(ctx, c, cuts, balances)
			result.deductVoidCopies()
			return result, err
		}
		summaries[summary] = true
	}
	return Reconciliation{}, fmt.Errorf("no two of %d passes agree: %w", proof.ReplicaCount, err)
}

// sumCuts reduces the holdings of each cut to the live ones, and sums them.
func sumCuts(cuts []*ledgerCut) map[account]*Balance {
	balances, consumed := map[account]*Balance{}, map[listing.HeldVersion]bool{}
	getBalance := func(key account) *Balance {
		if balances[key] == nil {
			balances[key] = &Balance{Issuer: key.issuer, Kind: key.kind.Value()}
		}
		return balances[key]
	}
	for _, cut := range cuts {
		for _, held := range cut.consumed {
			if int(held.Controller) < len(cuts) && cuts[held.Controller].mayBeConsumedBy(cut.replica.Ledger, held.ReceiptVersion) {
				consumed[held] = true
			}
		}
	}
	for _, cut := range cuts {
		ledger, created, live := cut.replica.Ledger, map[message.ReceiptVersion]bool{}, cut.holdings[:0]
		for _, held := range cut.holdings[cut.scannedCount:] {
			created[held.ReceiptVersion] = true
		}
		for index, held := range cut.holdings {
			switch {
			case index < cut.scannedCount && created[held.ReceiptVersion]:
			case cut.redeemed[held.ReceiptVersion]:
				quantity := new(big.Int).SetUint64(held.quantity)
				cut.addOutstanding(held.kind.Value(), quantity.Neg(quantity))
			case !consumed[listing.HeldVersion{ReceiptVersion: held.ReceiptVersion, Controller: ledger}]:
				live = append(live, held)
				getBalance(held.account).Held.addUint64(held.quantity)
			}
		}
		cut.holdings = live
		for kind, quantity := range cut.totals.Outstanding {
			getBalance(account{unique.Make(kind), ledger}).Outstanding.Set(cmp.Or(quantity, new(big.Int)))
		}
	}
	return balances
}

// sortBalances computes the differences, and a summary that is equal for equal ones.
func sortBalances(balances map[account]*Balance) (result Reconciliation, summary string) {
	result.Balances = slices.AppendSeq([]*Balance{}, maps.Values(balances))
	slices.SortFunc(result.Balances, func(a, b *Balance) int { return cmp.Or(cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.Kind, b.Kind)) })
	for _, balance := range result.Balances {
		if balance.Difference.Sub(&balance.Held.Int, &balance.Outstanding.Int).Sign() != 0 {
			result.DifferenceCount++
			summary += fmt.Sprintf("%d %q %s\n", balance.Issuer, balance.Kind, &balance.Difference.Int)
		}
	}
	return result, summary
}

// findSuspects names the receipts behind each difference. It reads them again,
// since honest receipts are also unconfirmed for a moment after each transfer.
func findSuspects(ctx context.Context, c *client.Client, cuts []*ledgerCut, balances map[account]*Balance) error {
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
	for _, cut := range cuts {
		candidates := slices.DeleteFunc(cut.holdings, func(held holding) bool { return !held.isSuspect && copyCounts[share{held.ID, held.issuer}] == 1 })
		if len(candidates) == 0 {
			continue
		}
		slices.SortFunc(candidates, func(a, b holding) int { return bytes.Compare(a.ID[:], b.ID[:]) })
		ids := make([]receipt.ID, len(candidates))
		for index := range candidates {
			ids[index] = candidates[index].ID
		}
		views, err := c.Read(ctx, cut.replica.Ledger, ids...)
		if err != nil {
			return err
		}
		for index, held := range candidates {
			suspect := Suspect{ID: held.ID, Version: held.Version, Controller: cut.replica.Ledger, Quantity: held.quantity}
			switch view := &views[index]; {
			case view.Status.IsLive() && !view.Confirmed && view.Label.Ledgers().Intersects(c.Keyring().RetiredLedgers()):
				suspect.Reason = "void"
				balances[held.account].Void.addUint64(held.quantity)
			case copyCounts[share{held.ID, held.issuer}] > 1:
				suspect.Reason = "duplicate"
			case view.Status.IsLive() && view.State.Version == held.Version && !view.Confirmed:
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
