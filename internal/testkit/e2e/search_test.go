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
	user.runCommand("transfer", id, "--to-ledger", "2")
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
	user.runCommand("transfer", id, "--to-ledger", "2")
}
