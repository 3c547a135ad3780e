package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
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
		switch {
		case missing.Reason == client.MissingPruned:
			c.IsPruned = true
		case missing.Reason == client.MissingRetired && c.Phase != "":
			c.LacksRetired = true
		default:
			c.Unavailable.Add(missing.Ledger)
		}
	}
}

func (r *recorder) recordHoldingsStatement(ownerIndex int, asOf receipt.Timestamp, phase statementPhase, timeout time.Duration) {
	owner := r.getOwner(ownerIndex)
	r.recordCall(call{Kind: callStatement, Owner: owner.PublicKey, AsOf: asOf, Phase: phase}, timeout, func(ctx context.Context, recorded *call) error {
		statement, err := r.reader.GetHoldingsStatement(ctx, owner, r.reader.ListLedgers(ctx), asOf.Time())
		recorded.setStatementScope(statement.StatementScope)
		for _, holding := range statement.Holdings {
			recorded.States = append(recorded.States, holding.State)
		}
		return err
	})
}

func (r *recorder) recordStock(auditor *client.Client, asOf receipt.Timestamp, phase statementPhase) {
	r.recordCall(call{Kind: callStock, AsOf: asOf, Phase: phase, Stock: map[label.LedgerID]stockRow{}}, finalCallTimeout, func(ctx context.Context, recorded *call) error {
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
	r.recordHoldingsStatement(rand.IntN(ownerCount), receipt.NewTimestamp(time.Now().Add(-rand.N(maxRecentStatementAge))), "", listingTimeout)
	return nil
}

// recordFinalStatements precedes the retirements.
func (r *recorder) recordFinalStatements() error {
	r.recordMissingBlockTimes()
	return r.recordStatements(r.drawBlockTimes(finalStatementCount, func(*call) bool { return true }), "")
}

// recordRetirementStatements follows the retirements, which have begun at start. It asks for times before, during and after them.
func (r *recorder) recordRetirementStatements(start time.Time) error {
	end := time.Now()
	before := r.drawBlockTimes(finalStatementCount/2, func(recorded *call) bool { return !recorded.IsLotTrade })
	during := slices.DeleteFunc(r.drawBlockTimes(finalStatementCount/2, func(recorded *call) bool { return recorded.IsLotTrade }), func(asOf receipt.Timestamp) bool {
		return asOf.Time().Before(start)
	})
	for _, recorded := range r.calls {
		if recorded.Kind == callRetire { // The reclaims end each command.
			for _, lead := range []time.Duration{(recorded.End - recorded.Start) / 2, rand.N(time.Second), rand.N(100 * time.Millisecond)} {
				during = append(during, receipt.NewTimestamp(r.start.Add(max(recorded.End-lead, recorded.Start))))
			}
		}
	}
	return errors.Join(r.recordStatements(before, phaseBefore), r.recordStatements(during, phaseDuring),
		r.recordStatements([]receipt.Timestamp{receipt.NewTimestamp(end)}, phaseAfter))
}

// drawBlockTimes returns times of the blocks that have saved selected calls, and the microsecond before such times, when those orders are in transit.
func (r *recorder) drawBlockTimes(count int, isSelected func(*call) bool) (drawn []receipt.Timestamp) {
	var times []receipt.Timestamp
	for index := range r.calls {
		if recorded := &r.calls[index]; recorded.BlockTime != 0 && recorded.BlockTime.Time().Before(time.Now()) && isSelected(recorded) {
			times = append(times, recorded.BlockTime)
		}
	}
	for index := 0; index < count && len(times) > 0; index++ {
		drawn = append(drawn, times[rand.IntN(len(times))]-receipt.Timestamp(index%2))
	}
	return drawn
}

// recordStatements asks once for each distinct time, because the checker adds up all statements of a time.
func (r *recorder) recordStatements(times []receipt.Timestamp, phase statementPhase) error {
	times = slices.Compact(slices.Sorted(slices.Values(times)))
	auditor, err := client.Open(r.profileDirectory)
	if err != nil {
		return err
	}
	defer auditor.Close()
	log.Printf("reading statements for %d times", len(times))
	for _, asOf := range times {
		var group sync.WaitGroup
		for ownerIndex := range ownerCount {
			group.Go(func() { r.recordHoldingsStatement(ownerIndex, asOf, phase, finalCallTimeout) })
		}
		if phase != phaseBefore {
			r.recordStock(auditor, asOf, phase)
		}
		group.Wait()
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
