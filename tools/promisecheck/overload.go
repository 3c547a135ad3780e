package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	overloadSeconds = 12
	// overloadReceiptsPerRate gives the overload enough receipts, since each has one order at a time.
	overloadReceiptsPerRate = 10
	// overloadedLedger is the busiest in the standard workload.
	overloadedLedger label.LedgerID = 0
	// overloadCallInterval separates the recorded requests that share the client of the overload.
	overloadCallInterval = 50 * time.Millisecond
	// fullWindowCallCount of them, the last ones, follow fillWindow.
	fullWindowCallCount = 10
	overloadSyncDelay   = 700 * time.Millisecond
)

// recordOverload sends transfers through the client of burst, which sheds them like its own. It repeats
// none that was shed, so that only the final reads show whether it had an effect.
func (r *recorder) recordOverload(cluster *chaos.Cluster, burst *unrecordedLoad) error {
	transfers := make([]order, overloadSeconds*time.Second/overloadCallInterval)
	var group errgroup.Group
	for index := range transfers {
		group.Go(func() error {
			state, err := r.createReceiptAlong([]label.LedgerID{overloadedLedger})
			if err == nil {
				options := client.Options{Reference: rand.Text(), Lifetime: 3 * overloadSeconds * time.Second, AllowTainted: true}
				transfers[index], err = r.signTransfer(state, overloadedLedger+1, state.Owner, options)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	group.Go(func() error { return r.runBurst(cluster, burst) })
	fillerIndex := len(transfers) - fullWindowCallCount - 1
	for index, signed := range transfers {
		time.Sleep(overloadCallInterval)
		if index == fillerIndex {
			group.Go(func() error { r.submitUntilFinal(signed, callTimeout); return nil })
			continue
		}
		if index > fillerIndex {
			fillWindow(r.ctx, burst.sdk, transfers[fillerIndex].request)
		}
		group.Go(func() error {
			if !r.submitThrough(burst.sdk, signed).IsShed {
				r.submitUntilFinal(signed, callTimeout)
			}
			return nil
		})
	}
	return group.Wait()
}

// fillWindow repeats a pending request until sdk sheds orders on its route. Slow disks raise the latency
// but hardly lower the capacity, so the burst alone is shed only for moments, which all recorded calls can miss.
func fillWindow(ctx context.Context, sdk *client.Client, pending *client.Request) {
	const maxCopyCount = 20_000
	for count := 0; count < maxCopyCount && sdk.CheckLoad(pending) == nil; count++ {
		sdk.SubmitAsync(ctx, pending, func(client.Outcome, error) {})
	}
}

// runBurst also slows the disks of overloadedLedger in its second half, so that its orders queue on any machine.
func (r *recorder) runBurst(cluster *chaos.Cluster, burst *unrecordedLoad) error {
	const halfDuration = overloadSeconds * time.Second / 2
	burst.startLoad()
	time.Sleep(halfDuration)
	endFault, err := cluster.InjectFault(r.ctx, chaos.Fault{
		Kind: chaos.SlowDisk, Target: chaos.Selector(fmt.Sprint(overloadedLedger)), Delay: chaos.Duration{Duration: overloadSyncDelay},
	})
	if err != nil {
		return err
	}
	time.Sleep(halfDuration)
	burst.endTrace()
	return endFault()
}

// checkShedOrders requires that an order whose only submission was shed left its input as it was.
func (c *checker) checkShedOrders(live map[receipt.ID]message.ReceiptView) {
	for _, shed := range c.shedOrders {
		input := shed.Inputs[0]
		view, isLive := live[input.ID]
		c.require(isLive && view.State.Version == input.Version, ruleOverload, shed,
			"order %v was shed, but receipt %v is no longer live at version %d", shed.OrderID, input.ID, input.Version)
	}
}

func (r *recorder) submitThrough(sdk *client.Client, signed order) call {
	signed.terms.Kind = callSubmit
	return r.recordCall(signed.terms, callTimeout, func(ctx context.Context, recorded *call) error {
		err := recorded.setOutcome(sdk.Submit(ctx, signed.request))
		recorded.IsShed = errors.Is(err, client.ErrOverloaded)
		return err
	})
}
