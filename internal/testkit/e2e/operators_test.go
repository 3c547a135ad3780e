package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/freeport"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// operator runs one ledger from its own directory, with the commands of docs/operations.md.
type operator struct {
	profile
	name        string
	stopReplica [proof.ReplicaCount]func()
}

func newOperator(t *testing.T, name string, addresses []string) *operator {
	o := &operator{profile: newProfile(t), name: name}
	arguments := []string{"ledger", "describe", "--name", name, "--output", "ledger.json"}
	for index, address := range addresses {
		arguments = append(arguments, "--replica", o.runCommand("replica", "generate-key", o.joinReplicaPath(index, "replica.key"))+"@"+address)
	}
	o.runCommand(arguments...)
	return o
}

func (o *operator) joinReplicaPath(index int, name string) string {
	return o.joinPath("replica-"+strconv.Itoa(index), name)
}

func (o *operator) createReplica(index int, flags ...string) {
	o.runCommand(append([]string{"replica", "create", "--config", o.joinReplicaPath(index, "replica.toml"), "--ledger", o.name, "--replica", strconv.Itoa(index)}, flags...)...)
}

func (o *operator) startReplica(index int) {
	o.stopReplica[index] = startReplica(o.t, o.joinReplicaPath(index, "replica.toml"))
}

func (o *operator) joinNetwork(authority profile) {
	enrollClient(authority, o.profile, "--name", o.name, "--role", "operator", "--ledger", o.name)
	for index := range proof.ReplicaCount {
		o.createReplica(index, "--new-ledger")
		o.startReplica(index)
	}
}

// startOperatorNetwork creates the manifest of operators in the profile of authority, and starts their replicas.
func startOperatorNetwork(authority profile, operators ...*operator) {
	arguments := []string{"manifest", "create"}
	for _, o := range operators {
		arguments = append(arguments, o.joinPath("ledger.json"))
	}
	authority.runCommand(arguments...)
	for _, o := range operators {
		o.joinNetwork(authority)
	}
}

// generateOperatorTrace issues only at ledger, and moves receipts among three ledgers.
func generateOperatorTrace(ledger int) []byte {
	const receiptCount, transferCount, intervalMicroseconds = 20, 120, 25_000
	var output bytes.Buffer
	for number := range receiptCount {
		fmt.Fprintf(&output, `{"op":"issue","receipt":%d,"ledger":%d,"owner":1,"commodity":"copper","grade":"A","quantity_g":1000}`+"\n", number, ledger)
	}
	for step := range transferCount {
		fmt.Fprintf(&output, `{"at_us":%d,"op":"transfer","receipts":[%d],"to_ledger":%d,"to_owner":%d}`+"\n",
			step*intervalMicroseconds, step%receiptCount, (ledger+1+step/receiptCount)%3, step%7)
	}
	return output.Bytes()
}

func TestIndependentOperators(t *testing.T) {
	t.Parallel()
	addresses, authority := findFreeAddresses(t, 4*proof.ReplicaCount+1), newProfile(t)
	operators := []*operator{newOperator(t, "Alpha", addresses[0:4]), newOperator(t, "Beta", addresses[4:8]), newOperator(t, "Gamma", addresses[8:12])}
	alpha, beta, gamma := operators[0], operators[1], operators[2]
	startOperatorNetwork(authority, operators...)
	enrollClient(authority, authority, "--name", "authority", "--role", "auditor")
	var finishLoads []func()
	for ledger, o := range operators {
		finishLoads = append(finishLoads, o.startLoad(generateOperatorTrace(ledger)))
	}
	alpha.runCommand("key", "create", "alice")
	var issued struct{ Receipts []struct{ ID string } }
	alpha.runJSONCommand(&issued, "issue", "--ledger", "Alpha", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", "W-1")
	id := issued.Receipts[0].ID
	alpha.runCommand("proof", "export", id, "--output", "old.proof")
	requireContains(t, alpha.requireExitCode(1, "manifest", "add-ledger", "ledger.json").stderr, "authority's key")

	t.Log("Admit a fourth ledger.")
	delta := newOperator(t, "Delta", addresses[12:16])
	authority.runCommand("manifest", "add-ledger", delta.joinPath("ledger.json"))
	delta.joinNetwork(authority)
	authority.runCommand("manifest", "publish")

	t.Log("Change a policy.")
	requireContains(t, alpha.runCommand("policy", "show", "--ledger", "Beta"), "Require confirmed: true")
	requireContains(t, delta.runCommand("policy", "show", "--ledger", "Delta"), "Require confirmed: true")
	requireContains(t, alpha.requireExitCode(1, "policy", "set", "--ledger", "Beta", "--require-confirmed=false").stderr, "operator's key")
	beta.runCommand("policy", "set", "--ledger", "Beta", "--accept-unconfirmed-from", "Gamma")
	requireContains(t, alpha.runCommand("policy", "show", "--ledger", "Beta"), "true, except from Gamma")

	t.Log("Replace a replica's key.")
	publicKey := alpha.runCommand("replica", "generate-key", alpha.joinReplicaPath(0, "next.key"))
	requireContains(t, authority.requireExitCode(1, "ledger", "replace-key", publicKey, "--ledger", "Alpha", "--replica", "0").stderr, "operator's key")
	alpha.runCommand("ledger", "replace-key", publicKey, "--ledger", "Alpha", "--replica", "0")
	alpha.stopReplica[0]()
	requireNoError(t, os.Rename(alpha.joinReplicaPath(0, "next.key"), alpha.joinReplicaPath(0, "replica.key")))
	alpha.startReplica(0)

	t.Log("Restore a backup.")
	beta.runCommand("replica", "backup", "--config", beta.joinReplicaPath(1, "replica.toml"), "--output", "backup")
	alpha.runCommand("transfer", id, "--to-ledger", "Beta")
	beta.stopReplica[1]()
	requireNoError(t, os.RemoveAll(beta.joinReplicaPath(1, "data")))
	beta.runCommand("replica", "restore", "--config", beta.joinReplicaPath(1, "replica.toml"), "--input", "backup")
	beta.startReplica(1)

	t.Log("Move a replica to a new machine, which has only its key.")
	gamma.stopReplica[2]()
	authority.runCommand("manifest", "set-address", addresses[16], "--ledger", "Gamma", "--replica", "2")
	authority.runCommand("manifest", "publish")
	gamma.runCommand("manifest", "install", authority.joinPath("manifest.json"))
	for _, name := range []string{"data", "replica.toml", "genesis.json"} {
		requireNoError(t, os.RemoveAll(gamma.joinReplicaPath(2, name)))
	}
	gamma.createReplica(2, "--rejoin", "--genesis", gamma.joinReplicaPath(0, "genesis.json"))
	gamma.startReplica(2)

	// Each changed replica must now be part of its ledger's quorum.
	for ledger, o := range operators {
		authority.waitForLedger(label.LedgerID(ledger))
		o.stopReplica[3]()
	}
	alpha.runCommand("manifest", "install", authority.joinPath("manifest.json"))
	for _, destination := range []string{"Delta", "Gamma", "Alpha"} {
		alpha.runCommand("transfer", id, "--to-ledger", destination, "--confirmed")
	}
	for _, finishLoad := range finishLoads {
		finishLoad()
	}
	// Beta's profile still has the first manifest.
	alpha.runCommand("proof", "export", id, "--output", "new.proof")
	for _, name := range []string{"old.proof", "new.proof"} {
		requireContains(t, beta.runCommand("proof", "verify", alpha.joinPath(name)), id)
		requireContains(t, delta.runCommand("proof", "verify", alpha.joinPath(name)), id)
	}
	authority.requireNoFaultyLedger()
}

func TestPlacementOverTwoHosts(t *testing.T) {
	t.Parallel()
	basePort, err := freeport.FindRange(32)
	requireNoError(t, err)
	// Both names are this machine. Each host has its own copy of the profile.
	planner, hosts := newProfile(t), []string{"localhost", devnet.LoopbackHost}
	planner.runCommand("devnet", "plan", "--ledgers", "2", "--hosts", hosts[0], "--hosts", hosts[1],
		"--base-port", strconv.Itoa(basePort), "--data-root", t.TempDir())
	for ledger, host := range hosts {
		machine := newProfile(t)
		requireNoError(t, os.CopyFS(machine.directory, os.DirFS(planner.directory)))
		stopDevnetAfterTest(machine, host)
		var status struct{ Replicas []devnet.ReplicaStatus }
		machine.runJSONCommand(&status, "devnet", "up", "--host", host, "--create", "--detach")
		if len(status.Replicas) != proof.ReplicaCount || int(status.Replicas[0].Ledger) != ledger {
			t.Errorf("host %s runs %+v, expected only ledger %d", host, status.Replicas, ledger)
		}
	}
	holder := planner.newOwner()
	holder.transferReceipt(holder.issueReceipt(0), 1)
}
