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
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const strandingConcurrency = 4

// retirementFigures describe the retirement of the last ledger.
type retirementFigures struct {
	StrandedCount int     `json:"stranded_receipts"`
	DryRunSeconds float64 `json:"dry_run_seconds"`
	Seconds       float64 `json:"seconds"`
	// RepeatSeconds is the time of a second run, which only searches the archives.
	RepeatSeconds float64 `json:"repeat_seconds"`
}

// runRetirement strands receipts at the last ledger, kills it, and retires it while the other ledgers
// carry the load. No scenario can follow it.
func runRetirement(ctx context.Context, n *network, p parameters, result *summary) error {
	load := n.getNextWorkload(p.rate, p.seconds)
	load.LedgerCount--
	retired, figures := label.LedgerID(load.LedgerCount), &retirementFigures{StrandedCount: p.strandedCount}
	result.Retirement = figures
	err := n.strandReceipts(ctx, retired, p.strandedCount)
	if err != nil {
		return err
	}
	timeCommand := func(flags string, expectedCount int, seconds *float64) error {
		start := time.Now()
		output, err := newCommand(ctx, fmt.Sprintf("ledger retire %d --json %s", retired, flags)).Output()
		*seconds = time.Since(start).Seconds()
		var report retirement.Report
		err = cmp.Or(err, json.Unmarshal(output, &report))
		if err == nil && report.ReclaimedCount != expectedCount {
			return fmt.Errorf("ledger retire %s: reclaimed is %d, expected %d", flags, report.ReclaimedCount, expectedCount)
		}
		return err
	}
	_, err = n.runLoad(ctx, load, result, func() error {
		restart, err := n.InjectFault(ctx, chaos.Fault{Kind: chaos.Kill, Target: chaos.Selector(fmt.Sprint(retired))})
		if err != nil {
			return err
		}
		const flags = "--reason measure --yes"
		return errors.Join(timeCommand("--dry-run", p.strandedCount, &figures.DryRunSeconds), timeCommand(flags, p.strandedCount, &figures.Seconds),
			timeCommand(flags, 0, &figures.RepeatSeconds), restart())
	})
	return cmp.Or(err, newCommand(ctx, "reconcile").Run())
}

// strandReceipts moves count new receipts to destination, from the lower ledgers in turn.
func (n *network) strandReceipts(ctx context.Context, destination label.LedgerID, count int) error {
	owner, err := n.newParticipant("stranded")
	if err != nil {
		return err
	}
	defer owner.Client.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(strandingConcurrency)
	const basketSize = min(message.MaxWarrants, receipt.MaxInputs)
	for offset := 0; offset < count && ctx.Err() == nil; offset += basketSize {
		group.Go(func() error {
			issuer := label.LedgerID(offset / basketSize % int(destination))
			issued, err := owner.IssueReceipts(ctx, issuer, min(basketSize, count-offset), client.Options{})
			if err == nil {
				_, err = owner.TransferReceipts(ctx, driver.ListStates(issued), destination, client.Options{})
			}
			return err
		})
	}
	return group.Wait()
}
