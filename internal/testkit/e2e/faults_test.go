package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/common/freeport"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestFaultScenarios(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"duplicate_replica_process":  testDuplicateReplicaProcess,
		"key_proof":                  testKeyProof,
		"health_without_quorum":      testHealthWithoutQuorum,
		"key_rotation_during_outage": testKeyRotationDuringOutage,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func testDuplicateReplicaProcess(t *testing.T) {
	user, network := startDevnet(t, "--ledgers", "2")
	finishLoad := user.startLoad(generateTrace(t, 2))
	leader, err := network.FindLeader(t.Context(), 0)
	requireNoError(t, err)
	requireContains(t, user.requireExitCode(1, "replica", "start", "--config", network.ConfigPath(leader)).stderr, "locked by another process")

	config, err := network.LoadConfig(leader)
	requireNoError(t, err)
	copyDirectory := user.joinPath("copy")
	requireNoError(t, network.SignalReplica(leader, syscall.SIGSTOP))
	requireNoError(t, os.CopyFS(copyDirectory, os.DirFS(config.DataDirectory)))
	requireNoError(t, network.SignalReplica(leader, syscall.SIGCONT))
	// Without an anchor and a mark, the copy signs at once, as a cloned machine does.
	requireNoError(t, os.Remove(user.joinPath("copy", storage.AnchorFileName)))
	config.MarkDirectory = t.TempDir()
	config.DataDirectory, config.ListenAddress, config.MonitorAddress = copyDirectory, "127.0.0.1:0", findFreeAddresses(t, 1)[0]
	requireNoError(t, config.WriteFile(user.joinPath("copy.toml")))
	stopCopy := startReplica(t, user.joinPath("copy.toml"))

	// The copy must really take part: it gets blocks that are newer than its disk.
	copiedHeight := network.GetReplicaStatus(t.Context(), leader).Height
	waitUntil(t, func() error {
		status, err := devnet.FetchStatus(t.Context(), config.MonitorAddress)
		if err == nil && status.Height < copiedHeight+20 {
			err = fmt.Errorf("the copy's height is %d, expected at least %d", status.Height, copiedHeight+20)
		}
		return err
	})
	finishLoad()
	stopCopy()
	requireNoError(t, network.WaitUntilReady(newContext(t)))
	user.requireNoFaultyLedger()
}

func testHealthWithoutQuorum(t *testing.T) {
	user, network := startDevnet(t, "--ledgers", "3")
	holder := user.newOwner()
	state := holder.issueReceipt(0)
	requireNoError(t, errors.Join(network.KillReplica(proof.ReplicaID{Ledger: 1, Index: 2}), network.KillReplica(proof.ReplicaID{Ledger: 1, Index: 3})))
	waitForCause(t, network, proof.ReplicaID{Ledger: 1, Index: 0}, "no quorum")
	waitForCause(t, network, proof.ReplicaID{Ledger: 1, Index: 1}, "no quorum")

	stuck := holder.exportReceipt(state, 1)
	report := user.requireExitCode(1, "status", "--min-age", "200ms").stdout
	requireContains(t, report, "replica 0 is not ready: no quorum")
	requireContains(t, report, fmt.Sprintf("order %s waits for the decision of Baltimore (ledger 1)", stuck.ID))
	requireContains(t, report, "Baltimore (ledger 1) has not acknowledged")
	for _, status := range network.GetStatus(t.Context()) {
		if status.Ready != (status.Ledger != 1) {
			t.Errorf("replica %s has ready %t (%s), expected only ledger 1 to be not ready", status.ReplicaID, status.Ready, status.Cause)
		}
	}

	requireNoError(t, network.Start(newContext(t)))
	holder.waitForStatus(0, state.ID, message.StatusMoved)
	if report := user.runCommand("status"); strings.Contains(report, "waits for") {
		t.Errorf("status is %q, expected no stuck order", report)
	}
}

func testKeyRotationDuringOutage(t *testing.T) {
	const rotated, absent = label.LedgerID(0), label.LedgerID(2)
	user := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), user.directory, devnet.Options{LedgerCount: 3, Policies: proof.DefaultPolicies()})
	requireNoError(t, err)
	stopDevnetAfterTest(user, devnet.LoopbackHost)
	network, holder := cluster.Network, user.newOwner()
	early := holder.requireSaved(holder.signTransfer(holder.issueReceipt(absent), rotated))
	finishLoad := user.startLoad(generateTrace(t, 2))
	endPartition, err := cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: chaos.Selector(fmt.Sprint(absent))})
	requireNoError(t, err)
	exported := holder.issueReceipt(rotated)
	holder.exportReceipt(exported, absent)

	for index := range uint8(proof.ReplicaCount) {
		id := proof.ReplicaID{Ledger: rotated, Index: index}
		if index == 0 {
			requireNoError(t, network.StopReplica(id))
		}
		publicKey := user.runCommand("replica", "generate-key", filepath.Join(filepath.Dir(network.ConfigPath(id)), "next.key"))
		user.runCommand("ledger", "replace-key", publicKey, "--ledger", "0", "--replica", strconv.Itoa(int(index)))
		restartWithKey(t, network, id, "next.key")
		user.waitForLedger(rotated)
	}

	// The partitioned ledger still commits, but has received nothing.
	holder.issueReceipt(absent)
	if status := holder.readReceipt(absent, exported.ID).Status; status != message.StatusUnknown {
		t.Fatalf("the exported receipt is %v at the partitioned ledger, expected UNKNOWN", status)
	}
	requireNoError(t, endPartition())
	// A new client knows only the manifest's keys.
	holder.sdk = user.openClient()
	holder.waitForStatus(rotated, exported.ID, message.StatusMoved)
	state := holder.transferReceipt(holder.readReceipt(absent, exported.ID).State, rotated).State
	finishLoad()
	if epoch := holder.sdk.Keyring().CurrentEpoch(rotated); epoch != proof.ReplicaCount {
		t.Errorf("the client's epoch is %d, expected %d", epoch, proof.ReplicaCount)
	}
	oldProof := early.Proof()
	requireNoError(t, holder.sdk.Keyring().VerifyCertificate(&oldProof.Certified))
	user.requireNoFaultyLedger()

	// With one replica stopped and one on its retired key, nothing commits.
	retired := proof.ReplicaID{Ledger: rotated, Index: 1}
	restartWithKey(t, network, retired, "replica.key")
	requireNoError(t, network.StopReplica(proof.ReplicaID{Ledger: rotated, Index: 2}))
	user.requireExitCode(4, "issue", "--ledger", "0", "--owner", state.Owner.Address().String(), "--kind", "tin/A", "--quantity", "1t", "--warrant", "T1", "--timeout", "3s")
	waitForCause(t, network, proof.ReplicaID{Ledger: rotated, Index: 0}, "no quorum")
	restartWithKey(t, network, retired, "next.key")
	holder.transferReceipt(state, rotated)
}

func restartWithKey(t *testing.T, network *devnet.Network, id proof.ReplicaID, keyFile string) {
	t.Helper()
	config, err := network.LoadConfig(id)
	requireNoError(t, err)
	config.KeyFile = keyFile
	requireNoError(t, errors.Join(network.StopReplica(id), config.WriteFile(network.ConfigPath(id)), network.StartReplica(id)))
}

func waitForCause(t *testing.T, network *devnet.Network, id proof.ReplicaID, expected string) {
	t.Helper()
	waitUntil(t, func() error {
		if status := network.GetReplicaStatus(t.Context(), id); status.Ready || !strings.Contains(status.Cause, expected) {
			return fmt.Errorf("replica %s has ready %t and cause %q, expected the cause %q", id, status.Ready, status.Cause, expected)
		}
		return nil
	})
}

type statusReport struct {
	Ledgers []health.Ledger `json:"ledgers"`
}

func (p profile) requireNoFaultyLedger() {
	p.t.Helper()
	var report statusReport
	p.runJSONCommand(&report, "status", "--min-age", "0s")
	for _, ledger := range report.Ledgers {
		if ledger.BacklogError != "" || !ledger.FaultyLedgers.IsEmpty() {
			p.t.Errorf("ledger %d has faulty ledgers %v (error %q), expected none", ledger.Ledger, ledger.FaultyLedgers, ledger.BacklogError)
		}
	}
}

// waitForLedger polls "tessera status" until all replicas of ledger are ready.
func (p profile) waitForLedger(ledger label.LedgerID) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		var report statusReport
		result := p.tryCommand("status", "--ledger", strconv.Itoa(int(ledger)), "--min-age", "0s", "--json")
		if json.Unmarshal([]byte(result.stdout), &report) != nil || report.Ledgers[0].CountReadyReplicas() != proof.ReplicaCount {
			return fmt.Errorf("status is %+v, expected %d ready replicas", result, proof.ReplicaCount)
		}
		return nil
	})
}

func findFreeAddresses(t *testing.T, count int) []string {
	t.Helper()
	basePort, err := freeport.FindRange(count)
	requireNoError(t, err)
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = fmt.Sprintf("%s:%d", devnet.LoopbackHost, basePort+index)
	}
	return addresses
}
