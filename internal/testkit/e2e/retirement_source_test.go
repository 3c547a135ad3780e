package e2e

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
)

// startSourceNetwork returns a receipt of alice that ledger 0 has issued and ledger 1 holds. Its ledgers accept fast orders.
func startSourceNetwork(t *testing.T) (_ profile, _ *chaos.Cluster, id string) {
	user := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), user.directory, devnet.Options{LedgerCount: 3})
	requireNoError(t, err)
	stopDevnetAfterTest(user, devnet.LoopbackHost)
	user.createKey("alice")
	user.createKey("bob")
	id = user.issueCopper("0", "alice")
	user.runCommand("transfer", id, "--to-ledger", "1")
	return user, cluster, id
}

func destroyAndRetireSource(user profile, cluster *chaos.Cluster) {
	_, err := cluster.InjectFault(user.t.Context(), chaos.Fault{Kind: chaos.Kill, Target: "1"})
	requireNoError(user.t, err)
	user.runCommand("ledger", "retire", "1", "--reason", "destroyed", "--yes", "--force")
}

func TestRepeatedOrderHasItsOutcomeAfterItsSourceIsRetired(t *testing.T) {
	t.Parallel()
	user, cluster, id := startSourceNetwork(t)
	uninformed := newProfile(t)
	enrollClient(user, uninformed, "--name", "uninformed")
	path := user.joinPath("order.json")
	user.runCommand("order", "create", "--transfer", id+"=bob", "--to-ledger", "2", "--output", path)
	user.runCommand("order", "sign", path, "--key", "alice", "--yes")
	user.runForOutcome(0, "order", "submit", path)
	destroyAndRetireSource(user, cluster)
	user.runForOutcome(0, "order", "submit", path)
	sale := uninformed.runForOutcome(0, "order", "submit", path)
	auditor := newProfile(t)
	enrollClient(user, auditor, "--name", "auditor")
	auditor.runCommand("order", "proof", sale.OrderID.String(), "--output", auditor.joinPath("proof.json"))
}

func TestUndoneFastOrderIsRefused(t *testing.T) {
	t.Parallel()
	user, cluster, id := startSourceNetwork(t)
	endPartition, err := cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "0"})
	requireNoError(t, err)
	sale := user.runForOutcome(0, "transfer", id, "--to-ledger", "2", "--from-owner", "alice", "--to-owner", "bob", "--fast")
	// The issuer seals the source before its resolver can fetch the Export from the destination.
	user.requireExitCode(1, "ledger", "retire", "1", "--reason", "destroyed", "--yes", "--force", "--timeout", "5s")
	requireNoError(t, endPartition())
	destroyAndRetireSource(user, cluster)
	requireContains(t, user.runCommand("holdings", "--owner", "alice"), "copper")
	user.runForOutcome(3, "order", "status", sale.OrderID.String())
	user.runForOutcome(3, "order", "status", sale.OrderID.String(), "--fast")
}

// The controller is retired after only one of two issuers has registered the split.
func TestSplitByIssuerDuringARetirementIsSaved(t *testing.T) {
	t.Parallel()
	user, cluster, id := startSourceNetwork(t)
	merge := user.runForOutcome(0, "merge", id, user.issueCopper("2", "alice"), "--to-ledger", "1")
	_, err := cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "1", Peers: "2"})
	requireNoError(t, err)
	split := user.runForOutcome(0, "split", merge.Receipts[0].ID.String(), "--by-issuer")
	user.runCommand("transfer", split.Receipts[0].ID.String(), "--to-ledger", "0")
	destroyAndRetireSource(user, cluster)
	if holdings := user.runCommand("holdings", "--owner", "alice"); strings.Count(holdings, "ACTIVE") != 2 {
		t.Errorf("holdings are %q, expected one receipt of each issuer", holdings)
	}
	user.runForOutcome(0, "order", "status", split.OrderID.String())
}
