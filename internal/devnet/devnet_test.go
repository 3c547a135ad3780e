package devnet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func createNetwork(t *testing.T, directory string, options Options) *Network {
	t.Helper()
	network, err := Create(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := network.Stop(); err != nil {
			t.Error(err)
		}
	})
	return network
}

func TestPlacementSpreadsReplicasAndLeaders(t *testing.T) {
	layout := placement{sites: [][]string{{"a0", "a1", "a2", "a3"}, {"b0", "b1", "b2", "b3", "b4", "b5", "b6", "b7"}}, basePort: 7000}
	isPortUsed, isLeaderHost := map[int]bool{}, map[string]bool{}
	for ledger := range label.LedgerID(16) {
		var hosts []string
		for index := range uint8(proof.ReplicaCount) {
			host, port := layout.locateReplica(proof.ReplicaID{Ledger: ledger, Index: index})
			if !slices.Contains(layout.sites[ledger%2], host) || slices.Contains(hosts, host) || isPortUsed[port] {
				t.Fatalf("ledger %d is on %v and %s:%d, expected distinct hosts of site %d and an unused port", ledger, hosts, host, port, ledger%2)
			}
			hosts, isPortUsed[port], isPortUsed[port+1] = append(hosts, host), true, true
		}
		isLeaderHost[hosts[0]] = true
	}
	if len(isLeaderHost) != 12 {
		t.Errorf("first leaders are on %v, expected all 12 hosts", isLeaderHost)
	}
}

func TestReplicaWithItsOwnHostUsesTheWholeMachine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	sites := [][]string{{"a0", "a1", "a2", "a3"}, {"b"}}
	network := createNetwork(t, t.TempDir(), Options{LedgerCount: 2, Sites: sites, BasePort: 7000})
	for ledger, expected := range []struct {
		isShared    bool
		threadCount int
	}{{false, 16}, {true, 4}} {
		id := proof.ReplicaID{Ledger: label.LedgerID(ledger)}
		network.Host = sites[ledger][0]
		config, err := network.LoadConfig(id)
		if err != nil {
			t.Fatal(err)
		}
		if threadCount := network.newReplicaProcess(id).threadCount; config.SharedMachine != expected.isShared || threadCount != expected.threadCount {
			t.Errorf("replica %s has shared_machine %t and %d threads, expected %+v", id, config.SharedMachine, threadCount, expected)
		}
	}
}

func TestCreateCompletesButNeverReplaces(t *testing.T) {
	directory, options := t.TempDir(), Options{LedgerCount: 2, BasePort: 7000}
	first := createNetwork(t, directory, options)
	if _, err := Create(directory, options); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second creation: error is %v, expected fs.ErrExist", err)
	}
	if err := os.Remove(filepath.Join(directory, "manifest.json")); err != nil {
		t.Fatal(err)
	}
	if completed := createNetwork(t, directory, options); completed.Manifest.Digest() != first.Manifest.Digest() {
		t.Errorf("manifest is %+v, expected %+v", completed.Manifest, first.Manifest)
	}
}

func TestProcessIsFoundByItsLock(t *testing.T) {
	network, id := createNetwork(t, t.TempDir(), Options{LedgerCount: 1}), proof.ReplicaID{}
	network.Executable, network.ReplicaArguments = "sh", []string{"-c", "exec sleep 100"}
	err := os.WriteFile(filepath.Join(network.replicaDirectory(id), pidFileName), []byte(strconv.Itoa(os.Getpid())), 0o600)
	if pid := network.FindPID(id); err != nil || pid != 0 {
		t.Fatalf("a stale PID file gives %d with error %v, expected 0", pid, err)
	}
	err = network.StartReplica(id)
	firstPID := network.FindPID(id)
	err = errors.Join(err, network.StartReplica(id))
	if err != nil || firstPID == 0 || network.FindPID(id) != firstPID {
		t.Errorf("two starts give PIDs %d and %d with error %v, expected one process", firstPID, network.FindPID(id), err)
	}
	if err := network.KillReplica(id); err != nil || network.FindPID(id) != 0 {
		t.Errorf("PID after a kill is %d with error %v, expected 0", network.FindPID(id), err)
	}
}

func TestStartReportsTheOutputOfAFailingReplica(t *testing.T) {
	network := createNetwork(t, t.TempDir(), Options{LedgerCount: 1})
	network.Executable, network.ReplicaArguments = "sh", []string{"-c", "echo address in use >&2; exit 1"}
	if err := network.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "address in use") {
		t.Errorf("error is %v, expected the replica's output", err)
	}
}

func TestChildProcessStartsNoProcess(t *testing.T) {
	network := createNetwork(t, t.TempDir(), Options{LedgerCount: 1})
	network.Executable = "true"
	t.Setenv(childVariable, "1")
	if err := network.StartReplica(proof.ReplicaID{}); err == nil || !strings.Contains(err.Error(), childVariable) {
		t.Errorf("error is %v, expected it to name %s", err, childVariable)
	}
}
