package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/proof"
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
