package e2e

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

func TestRepeatedSaleIsNotSignedWithTheBuyersKey(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the second sale took the first buyer's receipt", func(t *testing.T) {
		user, _ := startDevnet(t, "--ledgers", "1")
		for _, name := range []string{"alice", "bob", "carol"} {
			user.createKey(name)
		}
		id := user.issueCopper("0", "alice")
		user.runCommand("transfer", id, "--to-ledger", "0", "--from-owner", "alice", "--to-owner", "bob")
		if user.tryCommand("transfer", id, "--to-ledger", "0", "--to-owner", "carol").exitCode == 0 {
			t.Error("the second sale took the first buyer's receipt")
		}
	})
}
