package e2e

import (
	"errors"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/proof"
)

func TestThreeRecreatedReplicasStartNoSecondChain(t *testing.T) {
	t.Parallel()
	requireNoSecondChain(t, proof.QuorumSize, 5*time.Second)
}

func TestFourRecreatedReplicasStartNoSecondChain(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "exit code is 0, expected 4", func(t *testing.T) { requireNoSecondChain(t, proof.ReplicaCount, waitTimeout) })
}

// requireNoSecondChain requires a repeated issuance to stay PENDING for timeout after recreatedCount replicas get --new-ledger again.
func requireNoSecondChain(t *testing.T, recreatedCount int, timeout time.Duration) {
	o := newOperator(t, "Alpha", findFreeAddresses(t, proof.ReplicaCount))
	startOperatorNetwork(newProfile(t), o)
	o.runCommand("key", "create", "alice")
	issue := []string{"issue", "--ledger", "Alpha", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", "W-1"}
	o.runCommand(issue...)
	for _, stop := range o.stopReplica {
		stop()
	}
	for index := range recreatedCount {
		configPath := o.joinReplicaPath(index, "replica.toml")
		config, err := server.LoadConfig(configPath)
		requireNoError(t, err)
		requireNoError(t, errors.Join(os.RemoveAll(config.DataDirectory), os.Remove(config.FindMarkPath()), os.Remove(configPath)))
		o.createReplica(index, "--new-ledger")
		o.startReplica(index)
	}
	requireContains(t, o.requireExitCode(4, append(issue, "--timeout", timeout.String())...).stdout, "PENDING")
}

func TestFirstStartWithOneLostReplica(t *testing.T) {
	t.Parallel()
	const lostIndex = 3
	o, authority := newOperator(t, "Alpha", findFreeAddresses(t, proof.ReplicaCount)), newProfile(t)
	authority.runCommand("manifest", "create", o.joinPath("ledger.json"))
	enrollClient(authority, o.profile, "--name", o.name, "--role", "operator", "--ledger", o.name)
	confirm := []string{"replica", "confirm-first-start", "--yes", "--config"}
	for index := range proof.QuorumSize {
		o.createReplica(index, "--new-ledger")
		o.runCommand(append(confirm, o.joinReplicaPath(index, "replica.toml"))...)
		o.startReplica(index)
	}
	o.runCommand("key", "create", "alice")
	o.runCommand("issue", "--ledger", "Alpha", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", "W-1")
	o.runCommand("ledger", "replace-key", o.runCommand("replica", "generate-key", o.joinReplicaPath(lostIndex, "next.key")), "--ledger", "Alpha", "--replica", strconv.Itoa(lostIndex))
	o.stopReplica[0]()
	requireContains(t, o.requireExitCode(1, append(confirm, o.joinReplicaPath(0, "replica.toml"))...).stderr, "not its ledger's first start")
}
