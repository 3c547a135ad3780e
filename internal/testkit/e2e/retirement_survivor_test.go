package e2e

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestRetirementRelaysAnExportFromARetiredDestination(t *testing.T) {
	t.Parallel()
	authority, network := startDevnet(t, "--ledgers", "3", "--require-confirmed=false", "--endorse", "manual")
	visitReplicas := func(ledger label.LedgerID, count uint8, visit func(proof.ReplicaID) error) {
		for index := range count {
			requireNoError(t, visit(proof.ReplicaID{Ledger: ledger, Index: index}))
		}
	}
	holder := authority.newOwner()
	state := holder.transferReceipt(holder.issueReceipt(0), 1).State
	holder.waitForStatus(0, state.ID, message.StatusMoved)
	visitReplicas(0, proof.ReplicaCount, network.KillReplica)
	// The issuer itself fetches only the last Export from the survivors, not that of the order inside ledger 1.
	holder.transferReceipt(holder.transferReceipt(state, 1).State, 2)
	visitReplicas(1, proof.ReplicaCount, network.KillReplica)
	visitReplicas(2, 2, network.KillReplica)
	visitReplicas(0, proof.ReplicaCount, network.StartReplica)
	arguments := []string{"ledger", "retire", "--reason", "destroyed", "--yes", "--force"}
	authority.requireExitCode(1, append(arguments, "1", "--timeout", "2s")...)
	report := runForResult[retirement.Report](authority, append(arguments, "2")...)
	requireDeepEqual(t, "relay and reclaimed count", []any{report.RelayedCount > 0, report.ReclaimedCount}, []any{true, 1})
}
