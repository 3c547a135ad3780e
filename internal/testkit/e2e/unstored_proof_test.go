package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestCommandReportsNoSavedSaleWithoutItsProof(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2")
	user.createKey("alice")
	user.createKey("bob")
	id := user.issueCopper("0", "alice")
	user.runCommand("transfer", id, "--to-ledger", "1", "--timeout", waitTimeout.String())
	// A file blocks the directory, also for root.
	proofDirectory := filepath.Join(user.directory, "proofs")
	requireNoError(t, os.RemoveAll(proofDirectory))
	requireNoError(t, os.WriteFile(proofDirectory, nil, 0o600))
	sale := []string{"transfer", id, "--to-ledger", "0", "--from-owner", "alice", "--to-owner", "bob", "--timeout", waitTimeout.String()}
	output := user.requireExitCode(4, sale...).stdout
	requireContains(t, output, "do not repeat it")
	orderID := strings.Fields(output)[2]
	status := []string{"order", "status", orderID, "--timeout", waitTimeout.String()}
	requireContains(t, user.requireExitCode(4, status...).stdout, "do not repeat it")
	user.requireExitCode(1, sale...) // --from-owner signs no second sale.

	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: 1, Index: index}))
	}
	requireNoError(t, os.Remove(proofDirectory))
	requireContains(t, user.requireExitCode(0, status...).stdout, "SAVED")
	user.runCommand("proof", "verify", filepath.Join(proofDirectory, "ledger-0", orderID+".json"))
	requireNoError(t, os.Remove(filepath.Join(user.directory, "pending"))) // It fails unless the directory is empty.

	// An order that is not in pending/ may be another profile's, and its query must not need a writable one.
	resaleID := strings.Fields(user.requireExitCode(0, "transfer", id, "--to-ledger", "0", "--from-owner", "bob", "--to-owner", "alice", "--from-ledger", "0").stdout)[2]
	requireNoError(t, os.RemoveAll(proofDirectory))
	requireNoError(t, os.WriteFile(proofDirectory, nil, 0o600))
	requireContains(t, user.requireExitCode(0, "order", "status", resaleID).stderr, "lacks the proof")
}
