package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/internal/testkit/tradecheck"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	strandingConcurrency = 16
	retireFlags          = "--reason measure --yes"
	// The checked trades of retire-busiest begin tradeLeadTime before the kill, and last for at most maxTradeSeconds.
	tradeLeadTime   = 5 * time.Second
	maxTradeSeconds = 120
	tradeLifetime   = time.Minute
	// restoreTime lets the inputs of the last refused trades return.
	restoreTime = 2 * time.Second
)

type retirementFigures struct {
	EstimatedCount int     `json:"estimated_receipts"`
	ReclaimedCount int     `json:"reclaimed_receipts"`
	DryRunSeconds  float64 `json:"dry_run_seconds"`
	Seconds        float64 `json:"seconds"`
	// RepeatSeconds is the time of a second run, which finds nothing.
	RepeatSeconds float64 `json:"repeat_seconds"`
	// PrunedLedgerCount counts the remaining ledgers that had pruned their archives before the kill.
	PrunedLedgerCount int               `json:"pruned_ledgers,omitempty"`
	Trades            tradecheck.Counts `json:"trades,omitempty"`
}

// timeRetirement runs a dry run, the retirement and its repetition.
func (f *retirementFigures) timeRetirement(ctx context.Context, ledger label.LedgerID) error {
	timeCommand := func(flags string, reclaimedCount *int, seconds *float64) error {
		start := time.Now()
		output, err := newCommand(ctx, fmt.Sprintf("ledger retire %d --json %s", ledger, flags)).Output()
		*seconds = roundToHundredths(time.Since(start).Seconds())
		var report retirement.Report
		err = cmp.Or(err, json.Unmarshal(output, &report))
		*reclaimedCount = report.ReclaimedCount
		return err
	}
	var repeatedCount int
	err := errors.Join(timeCommand("--dry-run", &f.EstimatedCount, &f.DryRunSeconds), timeCommand(retireFlags, &f.ReclaimedCount, &f.Seconds),
		timeCommand(retireFlags, &repeatedCount, &f.RepeatSeconds))
	if err == nil && repeatedCount > 0 {
		return fmt.Errorf("the repeated retirement has reclaimed %d receipts, expected 0", repeatedCount)
	}
	return err
}

// runRetirement strands receipts at the last ledger, kills it, and retires it while the other ledgers
// carry the load. No scenario can follow it.
func runRetirement(ctx context.Context, n *network, p parameters, result *summary) error {
	load := n.getNextWorkload(p.rate, p.seconds)
	load.LedgerCount--
	retired, figures := label.LedgerID(load.LedgerCount), new(retirementFigures)
	result.Retirement = figures
	err := n.strandReceipts(ctx, retired, p.strandedCount)
	if err != nil {
		return err
	}
	_, err = n.runLoad(ctx, load, result, func() error {
		restart, err := n.InjectFault(ctx, chaos.Fault{Kind: chaos.Kill, Target: chaos.Selector(fmt.Sprint(retired))})
		if err != nil {
			return err
		}
		return errors.Join(figures.timeRetirement(ctx, retired), restart())
	})
	if err == nil && (figures.EstimatedCount != p.strandedCount || figures.ReclaimedCount != p.strandedCount) {
		return fmt.Errorf("%d receipts were estimated and %d reclaimed, expected %d", figures.EstimatedCount, figures.ReclaimedCount, p.strandedCount)
	}
	return cmp.Or(err, newCommand(ctx, "reconcile").Run())
}

// runBusiestRetirement strands receipts at the busiest ledger and runs the standard workload. It then
// kills and retires that ledger during other trades, and checks each of those. No scenario can follow it.
func runBusiestRetirement(ctx context.Context, n *network, p parameters, result *summary) error {
	trader, err := n.newParticipant("trader")
	if err != nil {
		return err
	}
	defer trader.Client.Close()
	trades, err := tradecheck.PrepareTrades(ctx, trader, busiestLedger, p.tradeRate*maxTradeSeconds, *seed)
	if err == nil {
		err = n.strandReceipts(ctx, busiestLedger, p.strandedCount)
	}
	if err == nil {
		err = runSteady(ctx, n, p, result)
	}
	if err != nil {
		return err
	}
	figures := &retirementFigures{PrunedLedgerCount: countPrunedLedgers(ctx, trader.Client, busiestLedger)}
	result.Retirement = figures
	submission := trades.StartTrades(ctx, p.tradeRate, tradeLifetime)
	timing.Sleep(ctx, tradeLeadTime)
	_, err = n.InjectFault(ctx, chaos.Fault{Kind: chaos.Kill, Target: busiestReplicas})
	if err == nil {
		err = figures.timeRetirement(ctx, busiestLedger)
	}
	if err := errors.Join(err, submission.Finish(tradeLifetime)); err != nil {
		return err
	}
	if figures.ReclaimedCount < p.strandedCount {
		return fmt.Errorf("%d receipts were reclaimed, expected at least %d", figures.ReclaimedCount, p.strandedCount)
	}
	timing.Sleep(ctx, restoreTime)
	figures.Trades, err = trades.CheckHoldings(ctx)
	return errors.Join(err, newCommand(ctx, "reconcile").Run())
}

func countPrunedLedgers(ctx context.Context, sdk *client.Client, excluded label.LedgerID) (count int) {
	for ledger := range sdk.ListLedgers(ctx).Subtract(label.NewSet(excluded)).All() {
		history, _ := sdk.GetHistory(ctx, ledger, receipt.ID{1}) // A ledger that fails is not counted.
		count += history.Pruned.Len()
	}
	return count
}

// strandReceipts moves count new receipts to destination, from the other ledgers in turn.
func (n *network) strandReceipts(ctx context.Context, destination label.LedgerID, count int) error {
	owner, err := n.newParticipant("stranded")
	if err != nil {
		return err
	}
	defer owner.Client.Close()
	issuers := label.NewRangeSet(*ledgerCount).Subtract(label.NewSet(destination)).Members()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(strandingConcurrency)
	const basketSize = min(message.MaxWarrants, receipt.MaxInputs)
	for offset := 0; offset < count && ctx.Err() == nil; offset += basketSize {
		group.Go(func() error {
			issuer := issuers[offset/basketSize%len(issuers)]
			issued, err := owner.IssueReceipts(ctx, issuer, min(basketSize, count-offset), client.Options{})
			if err == nil {
				_, err = owner.TransferReceipts(ctx, driver.ListStates(issued), destination, client.Options{})
			}
			return err
		})
	}
	return group.Wait()
}
