package e2e

import (
	"path/filepath"
	"testing"
)

func TestRepeatedSaleIsNotSignedWithTheBuyersKey(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "1")
	for _, name := range []string{"alice", "bob", "carol"} {
		user.createKey(name)
	}
	id, otherID := user.issueCopper("0", "alice"), user.issueCopper("0", "alice")
	user.runCommand("transfer", id, otherID, "--to-ledger", "0", "--from-owner", "alice", "--to-owner", "bob")
	path := filepath.Join(t.TempDir(), "order.json")
	user.runCommand("order", "create", "--transfer", id+"=carol", "--to-ledger", "0", "--output", path)
	requireContains(t, user.requireExitCode(1, "transfer", id, "--to-ledger", "0", "--to-owner", "carol").stderr, "--from-owner")
	requireContains(t, user.requireExitCode(1, "merge", id, otherID, "--to-ledger", "0", "--to-owner", "carol").stderr, "--from-owner")
	requireContains(t, user.requireExitCode(1, "order", "sign", path, "--yes").stderr, "--key")
	user.runCommand("transfer", id, otherID, "--to-ledger", "0", "--from-owner", "bob", "--to-owner", "carol")
}
