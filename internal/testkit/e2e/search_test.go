package e2e

import (
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSearchWhileAnEarlierControllerIsDown(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	id := user.issueCopper("0", user.createKey("holder"))
	user.runCommand("transfer", id, "--to-ledger", "1")
	requireMarks := func(destination string, isUnverified bool) display.Outcome {
		outcome := runForResult[display.Outcome](user, "transfer", id, "--to-ledger", destination)
		marks := []bool{outcome.Receipts[0].ControllerUnverified, outcome.Receipts[0].TaintUnverified}
		requireDeepEqual(t, "controller_unverified and taint_unverified", marks, []bool{isUnverified, isUnverified})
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
	requireOpenOrderIsHidden(t, user, 1)
	shown := runForResult[display.Receipt](user, "show", id)
	requireDeepEqual(t, "status and controller_unverified", []any{shown.Status, shown.ControllerUnverified}, []any{"ACTIVE", false})
	requireDeepEqual(t, "taint_unverified and unavailable_ledgers", []any{shown.TaintUnverified, shown.UnavailableLedgers}, []any{false, []int{1}})
	requireContains(t, user.runCommand("show", id), "This receipt does not depend on that.")
	shown = runForResult[display.Receipt](user, "show", id, "--ledger", "2")
	requireDeepEqual(t, "the same without a search", []any{shown.TaintUnverified, shown.UnavailableLedgers}, []any{false, []int{1}})
	user.runCommand("transfer", id, "--to-ledger", "0")
	orderID := requireMarks("2", false).OrderID.String()
	requireDeepEqual(t, "controller_unverified of the status", runForResult[display.Outcome](user, "order", "status", orderID).Receipts[0].ControllerUnverified, false)

	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: 0, Index: index}))
	}
	outcome := runForResult[display.Outcome](user, "order", "status", orderID)
	requireDeepEqual(t, "taint_unverified while only the destination answers", outcome.Receipts[0].TaintUnverified, true)
	requireDeepEqual(t, "controller_unverified of the status", outcome.Receipts[0].ControllerUnverified, true)
	requireContains(t, user.runCommand("show", id), "UNVERIFIED: no answer from")
	user.runCommand("order", "create", "--transfer", id+"=holder", "--to-ledger", "2", "--output", "order.json")
	requireDeepEqual(t, "controller_unverified of the file", runForResult[display.Order](user, "order", "show", "order.json").ControllerUnverified, true)
}

// requireOpenOrderIsHidden exports a receipt to downLedger, and reads it as an auditor and as a participant.
func requireOpenOrderIsHidden(t *testing.T, auditor profile, downLedger label.LedgerID) {
	holder, participant := auditor.newOwner(), newProfile(t)
	enrollClient(auditor, participant, "--name", "participant")
	state := holder.issueReceipt(2)
	orderID, id := holder.exportReceipt(state, downLedger).ID, state.ID.String()
	requireDeepEqual(t, "auditor's open_order_id", runForResult[display.Receipt](auditor, "show", id, "--ledger", "2").OpenOrder, orderID)
	for _, arguments := range [][]string{{"show", id}, {"proof", "export", id, "--output", "receipt.proof"}} {
		shown := runForResult[display.Receipt](participant, append(arguments, "--ledger", "2")...)
		requireDeepEqual(t, "participant's status and open_order_id", []any{shown.Status, shown.OpenOrder}, []any{"OUTGOING", receipt.OrderID{}})
	}
}
