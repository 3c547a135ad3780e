package e2e

import (
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/proof"
)

func TestSearchWhileAnEarlierControllerIsDown(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	id := user.issueCopper("0", user.createKey("holder"))
	user.runCommand("transfer", id, "--to-ledger", "1")
	requireMarks := func(destination string, isUnverified bool) display.Outcome {
		outcome := runForResult[display.Outcome](user, "transfer", id, "--to-ledger", destination)
		marks := []bool{outcome.Receipts[0].ControllerUnverified, outcome.Receipts[0].TaintUnverified}
		requireDeepEqual(t, "controller_unverified and taint_unverified", marks, []bool{isUnverified, false})
		return outcome
	}
	requireMarks("2", false)
	waitUntil(t, func() error {
		if shown := runForResult[display.Receipt](user, "show", id); !shown.Confirmed || shown.ControllerUnverified {
			return fmt.Errorf("receipt is %+v, expected it to be confirmed and verified", shown)
		}
		return nil
	})
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: 1, Index: index}))
	}
	shown := runForResult[display.Receipt](user, "show", id)
	requireDeepEqual(t, "status and controller_unverified", []any{shown.Status, shown.ControllerUnverified}, []any{"ACTIVE", true})
	requireContains(t, user.runCommand("show", id), "UNVERIFIED: no answer from")
	user.runCommand("transfer", id, "--to-ledger", "0")
	orderID := requireMarks("2", true).OrderID.String()

	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: 0, Index: index}))
	}
	outcome := runForResult[display.Outcome](user, "order", "status", orderID)
	requireDeepEqual(t, "taint_unverified while only the destination answers", outcome.Receipts[0].TaintUnverified, true)
}
