package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// runForOutcome runs a command that prints an outcome, and must exit with exitCode.
func (p profile) runForOutcome(exitCode int, arguments ...string) (outcome display.Outcome) {
	p.t.Helper()
	requireNoError(p.t, json.Unmarshal([]byte(p.requireExitCode(exitCode, append(arguments, "--json")...).stdout), &outcome))
	return outcome
}

func TestFastAndCancelledOrdersDuringAnIssuerOutage(t *testing.T) {
	t.Parallel()
	authority, network := startDevnet(t, "--ledgers", "3", "--require-confirmed=false")
	seller, stranger := newProfile(t), newProfile(t)
	enrollClient(authority, seller, "--name", "seller")
	enrollClient(authority, stranger, "--name", "stranger")
	owner, buyer := seller.createKey("owner"), stranger.createKey("buyer")
	var ids [4]string
	for index := range ids {
		ids[index] = authority.issueCopper("0", owner)
	}
	moved := seller.runForOutcome(0, "transfer", ids[0], ids[1], ids[2], ids[3], "--to-ledger", "1")
	requireDeepEqual(t, "depends_on of a default order", moved.DependsOn, label.Set{})
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Index: index}))
	}
	terms := []string{"--from-ledger", "1", "--to-ledger", "2", "--deadline", "10m"}

	// Both orders are sent before their source can notice the outage, which would refuse them.
	var open [2]string
	for index := range open {
		open[index] = seller.runForOutcome(4, append([]string{"transfer", ids[index], "--to-owner", buyer, "--timeout", "1s"}, terms...)...).OrderID.String()
	}
	requireContains(t, stranger.requireExitCode(1, "order", "cancel", open[0]).stderr, "needs the key of one of the order's signers")
	for index, canceller := range []profile{seller, authority} {
		requireContains(t, canceller.runForOutcome(3, "order", "cancel", open[index]).Reason, "cancelled:")
		requireContains(t, stranger.runForOutcome(3, "order", "status", open[index]).Reason, "cancelled:")
	}

	fast := seller.runForOutcome(0, append([]string{"transfer", ids[2], "--to-owner", buyer, "--fast"}, terms...)...)
	requireDeepEqual(t, "depends_on", fast.DependsOn, label.NewSet(0, 1, 2))
	seller.runCommand(append([]string{"order", "create", "--transfer", ids[3] + "=" + buyer, "--output", "order.json", "--fast"}, terms...)...)
	terms = strings.Fields(seller.runCommand("order", "sign", "order.json", "--yes"))
	requireContains(t, strings.Join(terms, " "), "Issuers Antwerp (ledger 0) Mode fast")
	fileOrderID := seller.runForOutcome(4, "order", "submit", "order.json", "--timeout", "2s").OrderID
	requireDeepEqual(t, "depends_on", seller.runForOutcome(0, "order", "submit", "order.json", "--fast").DependsOn, fast.DependsOn)
	for _, user := range []profile{seller, stranger} {
		user.runForOutcome(4, "order", "status", fast.OrderID.String(), "--timeout", "2s")
		requireDeepEqual(t, "depends_on", user.runForOutcome(0, "order", "status", fileOrderID.String(), "--fast").DependsOn, fast.DependsOn)
	}

	authority.runCommand("devnet", "up", "--detach")
	registered := stranger.runForOutcome(0, "order", "status", fast.OrderID.String(), "--timeout", waitTimeout.String())
	requireDeepEqual(t, "depends_on after the registration", registered.DependsOn, label.Set{})
	requireContains(t, seller.requireExitCode(0, "order", "cancel", fast.OrderID.String()).stderr, "not cancelled")
	seller.runCommand("transfer", ids[0], ids[1], "--to-ledger", "0", "--from-owner", owner)
}

func TestCancelledOrderFileCannotSettle(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "2")
	user.createKey("alice")
	user.createKey("bob")
	first, second := user.issueCopper("0", "alice"), user.issueCopper("1", "bob")
	for _, isByFile := range []bool{true, false} {
		created := user.runForOutcome(0, "order", "create", "--transfer", first+"=bob", "--transfer", second+"=alice", "--to-ledger", "0", "--output", "swap.json")
		user.runCommand("order", "sign", "swap.json", "--key", "alice", "--yes")
		argument := created.OrderID.String()
		if isByFile {
			argument = "swap.json"
			requireNoError(t, os.RemoveAll(user.joinPath("drafts")))
			requireContains(t, user.requireExitCode(4, "order", "cancel", created.OrderID.String(), "--timeout", "2s").stderr, "pass its file")
		}
		requireContains(t, user.runForOutcome(3, "order", "cancel", argument, "--key", "alice").Reason, "cancelled:")
		requireContains(t, user.runForOutcome(3, "order", "status", created.OrderID.String()).Reason, "cancelled:")
		user.runCommand("order", "sign", "swap.json", "--key", "bob", "--yes")
		requireContains(t, user.runForOutcome(3, "order", "submit", "swap.json").Reason, "cancelled:")
		requireNoError(t, os.Remove(user.joinPath("swap.json")))
	}
	user.requireExitCode(2, "order", "cancel", "swap.json")
	user.requireExitCode(2, "transfer", first, "--to-ledger", "1", "--fast", "--confirmed")
	merged := user.runForOutcome(0, "merge", first, second, "--to-ledger", "0", "--from-owner", "alice,bob", "--to-owner", "bob")
	requireContains(t, user.requireExitCode(0, "transfer", merged.Receipts[0].ID.String(), "--to-ledger", "1", "--fast").stderr, "--fast has no effect")
}
