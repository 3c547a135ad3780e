package sim

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var retirementStride = flag.Int("retirement-stride", 3, "retire the ledgers at every Nth step of the swap; 1 tests all")

// TestRetirementAtEachStep destroys one or two ledgers of a swap before each of their sends and syncs, and retires them.
func TestRetirementAtEachStep(t *testing.T) {
	t.Parallel()
	const secondIssuer, secondSource = destination + 1, destination + 2
	for _, retired := range [][]label.LedgerID{
		{issuer}, {source}, {destination}, {destination, issuer}, {destination, source}, {issuer, secondSource},
	} {
		t.Run(label.NewSet(retired...).String(), func(t *testing.T) {
			t.Parallel()
			resultCounts := map[tracking.Result]int{}
			for step, hasStep := 0, true; hasStep; step += *retirementStride {
				options := DefaultOptions(uint64(step)).WithFrequentCompactions()
				options.LedgerCount, options.Storage.RetentionBytes = int(secondSource)+1, 1
				if *printsTrace {
					options.Trace = os.Stdout
				}
				d := newDishonestNetwork(options.withPolicies(proof.DefaultPolicies()), label.Set{})
				i := incident{dishonestNetwork: d, scenario: scenario{d.Simulation, t}}
				inputs := []receipt.State{i.moveReceipt(d.issueReceipts(issuer, 1)[0], source), d.issueReceipts(secondIssuer, 1)[0]}
				inputs[1] = i.scenario.expectSaved(i.submitOrder(secondSource, inputs[1:], receipt.NewTransfer(&inputs[1], Owner(2))))[0]
				d.RunFor(2 * time.Second)

				var nodes []*Node
				for _, id := range retired {
					nodes = append(nodes, d.Replicas(id)...)
				}
				destroyLedgers := func() {
					for _, id := range retired {
						d.destroyLedger(id)
					}
				}
				hasTriggered := i.scenario.triggerAtEffect(nodes, step, destroyLedgers)
				swap := i.submitOrder(destination, inputs, receipt.NewTransfer(&inputs[0], inputs[1].Owner), receipt.NewTransfer(&inputs[1], inputs[0].Owner))
				d.RunFor(200 * time.Millisecond)
				d.OnEffect, hasStep = nil, hasTriggered()
				i.scenario.expect(hasStep || swap.IsSaved(), "the swap has steps after the last one tested")
				destroyLedgers()
				authority := d.beginRetirement(retired...)
				authority.retireLedgers()
				authority.awaitRecovery()
				d.Close()
				i.scenario.expect(swap.Result != tracking.Retired, "step %d: the swap has no outcome", step)
				resultCounts[swap.Result]++
			}
			if resultCounts[tracking.Saved] == 0 || len(resultCounts) < 2 {
				t.Errorf("the results are %v, expected both SAVED and REFUSED swaps", resultCounts)
			}
		})
	}
}

func (i incident) submitOrder(to label.LedgerID, inputs []receipt.State, items ...receipt.Item) *Call {
	return i.Client.Submit(i.signOrder(i.createOrder(to, inputs, items...)).request, inputs)
}
