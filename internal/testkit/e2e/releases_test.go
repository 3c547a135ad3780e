package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/freeport"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/proof"
)

// TestReleasedNetworks starts the devnets that scripts/write_fixtures.sh stored with
// released versions. They must repeat the recorded answers, and settle a new transfer.
func TestReleasedNetworks(t *testing.T) {
	t.Parallel()
	directories, err := filepath.Glob("testdata/releases/*")
	if len(directories) == 0 {
		t.Fatalf("no fixture in testdata/releases: %v", err)
	}
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			user := startReleasedNetwork(t, filepath.Join(directory, "profile.tar.gz"))
			answers, err := os.ReadFile(filepath.Join(directory, "answers.jsonl"))
			requireNoError(t, err)
			for line := range bytes.Lines(answers) {
				var recorded struct {
					Command string
					Output  any
				}
				var actual any
				requireNoError(t, json.Unmarshal(line, &recorded))
				user.runJSONCommand(&actual, strings.Fields(recorded.Command)...)
				if id, isHistory := strings.CutPrefix(recorded.Command, "history "); isHistory && removeRedeemedState(recorded.Output) {
					checkRedemption(user, id)
				}
				compareRecordedJSON(t, recorded.Command+": ", actual, recorded.Output)
			}
			isFast := func() bool {
				return !strings.Contains(user.runCommand("policy", "show", "--ledger", "0"), "Require confirmed: true")
			}
			// The adoption of rules version 3 can turn the policy on between two commands.
			waitUntil(t, func() error {
				wasFast := isFast()
				hasWarning := strings.Contains(user.runCommand("status"), "tessera policy set --ledger 0 --require-confirmed")
				if isFast() != wasFast {
					return errors.New("the policy changed during the status command")
				}
				requireDeepEqual(t, "status warns of the policy", hasWarning, wasFast)
				return nil
			})
			holder := user.newOwner()
			holder.transferReceipt(holder.issueReceipt(0), 1)
		})
	}
}

func TestTradeProofsOfReleasesNameTheirUncertifiedIssuers(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"release-4", "release-5"} {
		user := extractProfile(t, filepath.Join("testdata", "releases", release, "profile.tar.gz"))
		paths, _ := filepath.Glob(user.joinPath("proofs", "*", "*.json"))
		dependentCount := 0
		for _, path := range paths {
			if trade := runForResult[display.ProvenTrade](user, "proof", "verify", path); !trade.DependsOn.IsEmpty() {
				dependentCount++
				requireContains(t, user.runCommand("proof", "verify", path), "The proof has no certificate of the issuer")
			}
		}
		if dependentCount == 0 {
			t.Errorf("%s: none of %d proofs has depends_on, expected it for the sales to another ledger", release, len(paths))
		}
	}
}

// startReleasedNetwork moves the replicas to free ports, and restores one from the stored backup.
func startReleasedNetwork(t *testing.T, archivePath string) profile {
	user, network := prepareReleasedNetwork(t, archivePath)
	requireNoError(t, network.Start(newContext(t)))
	return user
}

func extractProfile(t *testing.T, archivePath string) profile {
	user := newProfile(t)
	if output, err := exec.Command("tar", "-xf", archivePath, "-C", user.directory).CombinedOutput(); err != nil {
		t.Fatalf("extract %s: %v\n%s", archivePath, err, output)
	}
	return user
}

// findUnlistedPorts avoids the fixture's own ports, because a manifest may not list an address twice.
func findUnlistedPorts(t *testing.T, network *devnet.Network, portCount int) int {
	for {
		basePort, err := freeport.FindRange(portCount)
		requireNoError(t, err)
		hasListedPort := false
		for _, ledger := range network.Manifest.Ledgers {
			for _, replica := range ledger.Replicas {
				port := int(netip.MustParseAddrPort(replica.Address).Port())
				hasListedPort = hasListedPort || port >= basePort && port < basePort+portCount
			}
		}
		if !hasListedPort {
			return basePort
		}
	}
}

func prepareReleasedNetwork(t *testing.T, archivePath string) (profile, *devnet.Network) {
	user := extractProfile(t, archivePath)
	backup, err := os.Stat(user.joinPath("backup"))
	requireNoError(t, err)
	if time.Now().Before(backup.ModTime()) {
		t.Skipf("the clock precedes the fixture's blocks of %v, so every order would be expired", backup.ModTime())
	}
	network, err := devnet.Open(user.directory)
	requireNoError(t, err)
	// The extracted files are copies, which a replica refuses once it has a high-water mark.
	marks, _ := filepath.Glob(user.joinPath("replicas", "*", "*.mark"))
	if len(marks) > 0 {
		user.runCommand("devnet", "adopt", "--yes")
	}
	ids := network.ListReplicas()
	basePort := findUnlistedPorts(t, network, 2*len(ids))
	formatAddress := func(offset int) string { return net.JoinHostPort(devnet.LoopbackHost, strconv.Itoa(basePort+offset)) }
	for index, id := range ids {
		user.runCommand("manifest", "set-address", formatAddress(2*index), "--ledger", fmt.Sprint(id.Ledger), "--replica", fmt.Sprint(id.Index))
		config, err := network.LoadConfig(id)
		requireNoError(t, err)
		config.MonitorAddress = formatAddress(2*index + 1)
		requireNoError(t, config.WriteFile(network.ConfigPath(id)))
		if id == (proof.ReplicaID{Index: 3}) {
			requireNoError(t, os.RemoveAll(config.DataDirectory))
			user.runCommand("replica", "restore", "--config", network.ConfigPath(id), "--input", "backup")
		}
	}
	stopDevnetAfterTest(user, devnet.LoopbackHost)
	network.Executable = executablePath
	return user, network
}

// removeRedeemedState reports whether a recorded history ends with a redemption, and removes the fields that its release left empty.
func removeRedeemedState(history any) bool {
	events := history.(map[string]any)["events"].([]any)
	last := events[len(events)-1].(map[string]any)
	if last["type"] != "redeemed" {
		return false
	}
	for _, name := range []string{"kind", "quantity", "backing", "owner", "owner_address"} {
		delete(last["receipts"].([]any)[0].(map[string]any), name)
	}
	return true
}

// compareRecordedJSON allows added fields and reworded descriptions.
func compareRecordedJSON(t *testing.T, path string, actual, expected any) {
	t.Helper()
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for name, value := range expected {
			if name != "description" {
				compareRecordedJSON(t, path+"."+name, fields[name], value)
			}
		}
	case []any:
		elements, isArray := actual.([]any)
		if !isArray || len(elements) != len(expected) {
			t.Errorf("%s is %v, expected %v", path, actual, expected)
			return
		}
		for index, value := range expected {
			compareRecordedJSON(t, fmt.Sprintf("%s[%d]", path, index), elements[index], value)
		}
	default:
		if actual != expected {
			t.Errorf("%s is %v, expected %v", path, actual, expected)
		}
	}
}
