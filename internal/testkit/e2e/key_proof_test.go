package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/proof"
)

// testKeyProof starts a replica with a replaced key, no data directory and no running peer.
func testKeyProof(t *testing.T) {
	user := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), user.directory, devnet.Options{LedgerCount: 1})
	requireNoError(t, err)
	stopDevnetAfterTest(user, devnet.LoopbackHost)
	network, id := cluster.Network, proof.ReplicaID{}
	directory := filepath.Dir(network.ConfigPath(id))
	keyPath, proofPath := filepath.Join(directory, "next.key"), identity.Profile{Directory: user.directory}.KeyProofPath(id.Ledger)
	arguments := []string{"ledger", "replace-key", user.runCommand("replica", "generate-key", keyPath), "--ledger", "0", "--replica", "0"}
	user.runCommand(arguments...)
	waitForCause(t, network, id, "needs key")

	// A repeated command writes the proof again.
	requireNoError(t, os.Remove(proofPath))
	requireContains(t, user.requireExitCode(1, arguments...).stderr, "already has key")

	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.StopReplica(proof.ReplicaID{Index: index}))
	}
	config, err := server.LoadConfig(network.ConfigPath(id))
	requireNoError(t, err)
	requireNoError(t, os.RemoveAll(config.DataDirectory))
	restartWithKey(t, network, id, "next.key")
	waitForCause(t, network, id, "recovering") // The replica has saved a proof itself.

	requireNoError(t, network.StopReplica(id))
	requireNoError(t, os.RemoveAll(config.DataDirectory))
	requireNoError(t, os.Remove(config.FindMarkPath()+identity.KeyProofSuffix))
	restartWithKey(t, network, id, "next.key")
	waitForCause(t, network, id, "the key proof of a later epoch")

	requireNoError(t, network.StopReplica(id))
	requireNoError(t, os.RemoveAll(config.DataDirectory))
	requireNoError(t, os.Rename(proofPath, keyPath+identity.KeyProofSuffix))
	restartWithKey(t, network, id, "next.key")
	waitForCause(t, network, id, "recovering")
	log, err := os.ReadFile(network.LogPath(id))
	requireNoError(t, err)
	if count := bytes.Count(log, []byte("has no key proof")); count != 1 {
		t.Errorf("the four starts logged %d warnings about the key proof, expected 1", count)
	}
}
