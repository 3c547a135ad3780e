package e2e

import (
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRetirementOfTwoDestroyedLedgers(t *testing.T) {
	t.Parallel()
	authority := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), authority.directory, devnet.Options{LedgerCount: 3, Policies: proof.DefaultPolicies()})
	requireNoError(t, err)
	stopDevnetAfterTest(authority, devnet.LoopbackHost)
	holder := authority.newOwner()
	// These fill more than one page of the registry.
	const basketCount = 20
	for range basketCount {
		_, err = holder.getDriver().TransferReceipts(newContext(t), driver.ListStates(holder.issueReceipts(0, receipt.MaxInputs)), 1, client.Options{Lifetime: waitTimeout})
		requireNoError(t, err)
	}
	holder.transferReceipt(holder.issueReceipt(0), 2)
	for _, target := range []chaos.Selector{"1", "2"} {
		_, err = cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Kill, Target: target})
		requireNoError(t, err)
	}
	arguments := []string{"ledger", "retire", "--reason", "destroyed", "--yes", "--force"}
	authority.requireExitCode(1, append(arguments, "1", "--timeout", "2s")...)
	requireDeepEqual(t, "reclaimed count", runForResult[retirement.Report](authority, append(arguments, "2")...).ReclaimedCount, basketCount*receipt.MaxInputs+1)
	authority.runCommand("reconcile")
}
