package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/gateway"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/proof"
)

func TestRestartedGatewayWhileOneLedgerIsDown(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2")
	holder := newProfile(t)
	enrollClient(user, holder, "--name", "holder")
	owner := holder.createKey("owner")
	ids := []string{user.issueCopper("0", owner), user.issueCopper("0", owner)}
	holder.runCommand("transfer", ids[1], "--to-ledger", "1", "--timeout", waitTimeout.String())
	crashed := copyProfile(holder)
	transfer := fmt.Sprintf(`{"receipts": [%q, %q], "to_ledger": 0}`, ids[0], ids[1])
	requireContains(t, holder.startGatewayProcess().sendRequest(t, "/v1/transfer", transfer), "SAVED")

	// A gateway that crashes before the order settles leaves the key without an outcome.
	source, target := gateway.NewOrderStore(identity.Profile{Directory: holder.directory}), gateway.NewOrderStore(identity.Profile{Directory: crashed.directory})
	records, err := source.FindByKey(t.Context(), "trade-1")
	requireNoError(t, err)
	records[0].Outcome = nil
	_, err = target.BindKey(t.Context(), "trade-1", nil, records[0])
	requireNoError(t, errors.Join(err, source.Close(), target.Close()))
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: 1, Index: index}))
	}

	restarted := crashed.startGatewayProcess()
	t.Run("retry of a settled order", func(t *testing.T) {
		requireContains(t, restarted.sendRequest(t, "/v1/transfer", transfer), "SAVED")
	})
	t.Run("proof for another profile", func(t *testing.T) {
		other, orderID := user, records[0].OrderID.String()
		other.t = t
		other.runCommand("order", "status", orderID, "--timeout", waitTimeout.String())
		other.runCommand("proof", "verify", other.joinPath("proofs", "ledger-0", orderID+".json"))
	})
	t.Run("feed from now", func(t *testing.T) {
		knownbug.ExpectFailure(t, "HTTP 503", func(t *testing.T) {
			requireContains(t, restarted.sendRequest(t, "/v1/owners/owner/events?cursor=now&timeout=8s", ""), "HTTP 200")
		})
	})
}
