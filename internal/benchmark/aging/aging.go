// Package aging makes a ledger consume many receipt IDs quickly, so that a
// benchmark can run on the tombstones of a network that has worked for long.
package aging

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// A cycle splits one receipt into partCount parts and merges them again.
	partCount   = min(receipt.MaxInputs, receipt.MaxOutputs)
	idsPerCycle = partCount + 1
	// maxConcurrentCycles keeps the ledger's blocks full.
	maxConcurrentCycles = 96
	// overloadDelay is the wait before an order that the ledger has shed is submitted again.
	overloadDelay = 50 * time.Millisecond
)

// The lifetime outlasts a checkpoint or a view change of a large ledger.
var orderOptions = client.Options{Lifetime: 2 * time.Minute}

// ConsumeIDs makes ledger consume at least count IDs, and adds each to consumedCount.
// It leaves at most maxConcurrentCycles live receipts, and involves no other ledger.
func ConsumeIDs(ctx context.Context, owner *driver.Driver, ledger label.LedgerID, count int64, consumedCount *atomic.Int64) error {
	var remainingCycles atomic.Int64
	remainingCycles.Store((count-1)/idsPerCycle + 1)
	issued, err := owner.IssueReceipts(ctx, ledger, int(min(remainingCycles.Load(), maxConcurrentCycles)), orderOptions)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, state := range driver.ListStates(issued) {
		group.Go(func() (err error) {
			for remainingCycles.Add(-1) >= 0 {
				state, err = runCycle(ctx, owner, state)
				if err != nil {
					return err
				}
				consumedCount.Add(idsPerCycle)
			}
			return nil
		})
	}
	return group.Wait()
}

func runCycle(ctx context.Context, owner *driver.Driver, state receipt.State) (receipt.State, error) {
	split, err := owner.Client.BuildSplit(state, slices.Repeat([]uint64{state.Backing.Total() / partCount}, partCount-1), orderOptions)
	if err != nil {
		return state, err
	}
	parts, err := settleOrder(ctx, owner, split)
	if err != nil {
		return state, err
	}
	merge, err := owner.Client.BuildMerge(parts, state.Controller, state.Owner, orderOptions)
	if err != nil {
		return state, err
	}
	merged, err := settleOrder(ctx, owner, merge)
	if err != nil {
		return state, err
	}
	return merged[0], nil
}

// settleOrder signs order, and submits it until the ledger admits it or its deadline passes.
func settleOrder(ctx context.Context, owner *driver.Driver, order *client.Request) ([]receipt.State, error) {
	order.Sign(owner.Owner)
	for deadline := time.Now().Add(orderOptions.Lifetime); ; time.Sleep(overloadDelay) {
		outputs, err := owner.RequireSaved(ctx, order)
		if !errors.Is(err, client.ErrOverloaded) || ctx.Err() != nil || time.Now().After(deadline) {
			return driver.ListStates(outputs), err
		}
	}
}
