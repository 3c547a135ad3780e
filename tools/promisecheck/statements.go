package main

import (
	"context"
	"log"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// finalStatementCount is the number of times for which the last phase asks for the stock and all holdings.
	finalStatementCount = 12
	// maxRecentStatementAge bounds how far back a statement during the load goes.
	maxRecentStatementAge = 5 * time.Second
)

// stockRow has the stock of recordedKind of one issuer.
type stockRow struct{ Quantity, Locked, Frozen uint64 }

func (c *call) setStatementScope(scope client.StatementScope) {
	c.EarlierTimes = scope.EarlierTimes
	for _, missing := range scope.Missing {
		if missing.Reason == client.MissingPruned {
			c.IsPruned = true
		} else {
			c.Unavailable.Add(missing.Ledger)
		}
	}
}

func (r *recorder) recordHoldingsStatement(ownerIndex int, asOf receipt.Timestamp, timeout time.Duration) {
	owner := r.getOwner(ownerIndex)
	r.recordCall(call{Kind: callStatement, Owner: owner.PublicKey, AsOf: asOf}, timeout, func(ctx context.Context, recorded *call) error {
		statement, err := r.reader.GetHoldingsStatement(ctx, owner, r.reader.ListLedgers(ctx), asOf.Time())
		recorded.setStatementScope(statement.StatementScope)
		for _, holding := range statement.Holdings {
			recorded.States = append(recorded.States, holding.State)
		}
		return err
	})
}

func (r *recorder) recordStock(auditor *client.Client, asOf receipt.Timestamp) {
	r.recordCall(call{Kind: callStock, AsOf: asOf, Stock: map[label.LedgerID]stockRow{}}, finalCallTimeout, func(ctx context.Context, recorded *call) error {
		statement, err := auditor.GetStock(ctx, asOf.Time())
		recorded.setStatementScope(statement.StatementScope)
		for _, row := range statement.Rows {
			if row.Kind == recordedKind {
				recorded.Stock[row.Issuer] = stockRow{row.Quantity.Uint64(), row.Locked.Uint64(), row.Frozen.Uint64()}
			}
		}
		return err
	})
}

func (r *recorder) recordRecentStatement() error {
	r.recordHoldingsStatement(rand.IntN(ownerCount), receipt.NewTimestamp(time.Now().Add(-rand.N(maxRecentStatementAge))), listingTimeout)
	return nil
}

// recordFinalStatements asks for the times of settling blocks and for the microsecond before them, when those orders are in transit.
func (r *recorder) recordFinalStatements() error {
	r.recordMissingBlockTimes()
	var times []receipt.Timestamp
	for _, recorded := range r.calls {
		if recorded.BlockTime != 0 && recorded.BlockTime.Time().Before(time.Now()) {
			times = append(times, recorded.BlockTime)
		}
	}
	auditor, err := client.Open(r.profileDirectory)
	if err != nil || len(times) == 0 {
		return err
	}
	defer auditor.Close()
	log.Print("reading statements")
	for index := range finalStatementCount {
		asOf := times[rand.IntN(len(times))] - receipt.Timestamp(index%2)
		var group errgroup.Group
		for ownerIndex := range ownerCount {
			group.Go(func() error { r.recordHoldingsStatement(ownerIndex, asOf, finalCallTimeout); return nil })
		}
		r.recordStock(auditor, asOf)
		_ = group.Wait() // The errors are in the record.
	}
	return nil
}

// recordMissingBlockTimes asks for the saved orders again whose certificates no call has, because only the SDK reports them.
func (r *recorder) recordMissingBlockTimes() {
	hasTime := map[receipt.OrderID]bool{}
	for _, recorded := range r.calls {
		if recorded.hasOutcome() && recorded.Status == client.Saved {
			hasTime[recorded.OrderID] = hasTime[recorded.OrderID] || recorded.BlockTime != 0
		}
	}
	var group errgroup.Group
	group.SetLimit(finalConcurrency)
	for _, signed := range r.orders {
		if isKnown, isSaved := hasTime[signed.terms.OrderID]; isSaved && !isKnown {
			group.Go(func() error { r.requestStatus(viaSDK, signed.withoutFast(), finalCallTimeout); return nil })
		}
	}
	_ = group.Wait()
}
