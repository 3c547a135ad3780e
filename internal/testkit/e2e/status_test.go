package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestBacklogIsReportedWhileOneReplicaRecovers(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "1")
	// The recovery needs the stopped replica, so it cannot end.
	wiped, stopped := proof.ReplicaID{Index: 0}, proof.ReplicaID{Index: 3}
	config, err := network.LoadConfig(wiped)
	requireNoError(t, err)
	requireNoError(t, errors.Join(network.StopReplica(stopped), network.StopReplica(wiped), os.RemoveAll(config.DataDirectory), network.StartReplica(wiped)))
	waitForCause(t, network, wiped, "recovering")
	if ledger := health.CollectLedger(t.Context(), user.openClient(), 0, 0); ledger.BacklogError != "" {
		t.Fatalf("BacklogError is %q, expected the backlog of an intact replica", ledger.BacklogError)
	}
}

func TestStatusNamesOnlyTheIssuerThatASwapWaitsFor(t *testing.T) {
	t.Parallel()
	const runningIssuer, stoppedIssuer, source, destination = 0, 1, 2, 3
	user, network := startDevnet(t, "--ledgers", "4")
	first, second := user.newOwner(), user.newOwner()
	states := []receipt.State{
		first.transferReceipt(first.issueReceipt(runningIssuer), source).State, second.transferReceipt(second.issueReceipt(stoppedIssuer), source).State,
	}
	items := []receipt.Item{receipt.NewTransfer(&states[0], states[1].Owner), receipt.NewTransfer(&states[1], states[0].Owner)}
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: stoppedIssuer, Index: index}))
	}
	swap, err := first.sdk.BuildOrder(items, states, destination, client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	swap.Sign(first.signer)
	swap.Sign(second.signer)
	swap.AllowUnavailable = true
	first.sdk.SubmitAsync(t.Context(), swap, func(client.Outcome, error) {})

	// Once these two channels are empty, the destination has the running issuer's confirmation.
	waitUntil(t, func() error {
		if stuck := health.CollectLedger(t.Context(), second.sdk, destination, 0).StuckOrders; len(stuck) == 0 {
			return errors.New("the destination has no open order, expected the swap")
		}
		for _, route := range [][2]label.LedgerID{{source, runningIssuer}, {runningIssuer, destination}} {
			channels := health.CollectLedger(t.Context(), second.sdk, route[0], 0).Channels
			if slices.ContainsFunc(channels, func(channel api.ChannelBacklog) bool { return channel.Peer == route[1] }) {
				return fmt.Errorf("ledger %d has not acknowledged the batches of ledger %d", route[1], route[0])
			}
		}
		return nil
	})
	report := user.requireExitCode(1, "status").stdout
	requireContains(t, report+"\n", fmt.Sprintf("order %s waits for the confirmation of Baltimore (ledger 1)\n", swap.ID))
}
