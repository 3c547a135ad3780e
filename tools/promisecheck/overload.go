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
	overloadSyncDelay    = 700 * time.Millisecond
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
	for _, signed := range transfers {
		time.Sleep(overloadCallInterval)
		group.Go(func() error {
			if !r.submitThrough(burst.sdk, signed).IsShed {
				r.submitUntilFinal(signed, callTimeout)
			}
			return nil
		})
	}
	return group.Wait()
}

// runBurst also slows the disks of overloadedLedger in its second half, so that the burst exceeds the capacity of any machine.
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
