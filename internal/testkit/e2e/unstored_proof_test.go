package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

func TestCommandReportsNoSavedSaleWithoutItsProof(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `(?s)exit code is 0, expected 4.*lacks the proof`, func(t *testing.T) {
		user, _ := startDevnet(t, "--ledgers", "1")
		user.createKey("alice")
		user.createKey("bob")
		id := user.issueCopper("0", "alice")
		// A file blocks the directory, also for root.
		requireNoError(t, os.WriteFile(filepath.Join(user.directory, "proofs"), nil, 0o600))
		user.requireExitCode(4, "transfer", id, "--to-ledger", "0", "--from-owner", "alice", "--to-owner", "bob", "--timeout", waitTimeout.String())
	})
}
