package e2e

import (
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Only the first source of an order has to export all of it.
func TestDestinationProvesOrdersWhoseSourcesAreDown(t *testing.T) {
	t.Parallel()
	const destination = 0
	operators := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), operators.directory, devnet.Options{LedgerCount: 3, Policies: proof.DefaultPolicies()})
	requireNoError(t, err)
	stopDevnetAfterTest(operators, devnet.LoopbackHost)
	holder := operators.newOwner()
	var orders []*client.Request
	for _, sources := range [][]label.LedgerID{{2, 1, 2, 1}, {destination, 1, 2}, {2, destination, 1, 2}} {
		for _, build := range []func([]receipt.State, label.LedgerID, receipt.PublicKey, client.Options) (*client.Request, error){holder.sdk.BuildTransfer, holder.sdk.BuildMerge} {
			var inputs []receipt.State
			for _, source := range sources {
				inputs = append(inputs, holder.transferReceipt(holder.issueReceipt(destination), source).State)
			}
			order, err := build(inputs, destination, holder.signer.PublicKey(), client.Options{Lifetime: waitTimeout})
			requireNoError(t, err)
			order.Sign(holder.signer)
			holder.requireSaved(order)
			orders = append(orders, order)
		}
	}
	for _, source := range []int{1, 2} {
		_, err = cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Kill, Target: chaos.Selector(fmt.Sprint(source))})
		requireNoError(t, err)
	}
	for _, order := range orders {
		exported, err := holder.sdk.ExportTradeProof(newContext(t), order.ID)
		requireNoError(t, err)
		trade, err := client.VerifyTradeProof(holder.sdk.Manifest(), exported)
		requireNoError(t, err)
		requireDeepEqual(t, "proven inputs", trade.Request.InputStates, order.InputStates)
	}
}
