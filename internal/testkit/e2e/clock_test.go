package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/proof"
)

// runLedgerWithClock runs the replicas of ledger 0 in this process, with clocks that are ahead by clockLead.
func runLedgerWithClock(t *testing.T, network *devnet.Network, clockLead time.Duration) (configs []server.Config, stop func()) {
	for index := range uint8(proof.ReplicaCount) {
		config, err := network.LoadConfig(proof.ReplicaID{Index: index})
		requireNoError(t, err)
		configs = append(configs, config)
	}
	return configs, runReplicasWithClock(t, configs, clockLead)
}

func runReplicasWithClock(t *testing.T, configs []server.Config, clockLead time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	for index, config := range configs {
		config.SharedMachine = false // It would change the thread count of the test process.
		running.Go(func() {
			dependencies := server.Dependencies{Clock: func() time.Time { return time.Now().Add(clockLead) }, Logger: slog.New(slog.DiscardHandler)}
			if err := server.Run(ctx, config, dependencies); err != nil {
				t.Errorf("replica %d: %v", index, err)
			}
		})
	}
	return stop
}

func TestFirstStartOfOnlyLedgerWithClocksAhead(t *testing.T) {
	t.Parallel()
	alpha := newOperator(t, "Alpha", findFreeAddresses(t, proof.ReplicaCount))
	issue := startWithClocksAheadAndCorrect(t, alpha)
	alpha.runCommand(issue...)
}

func TestIsolatedFirstStartWithClocksAhead(t *testing.T) {
	t.Parallel()
	addresses := findFreeAddresses(t, 2*proof.ReplicaCount)
	alpha, beta := newOperator(t, "Alpha", addresses[:4]), newOperator(t, "Beta", addresses[4:])
	issue := startWithClocksAheadAndCorrect(t, alpha, beta.joinPath("ledger.json"))
	for index := range 2 {
		alpha.runCommand("replica", "confirm-clock", "--config", alpha.joinReplicaPath(index, "replica.toml"))
	}
	alpha.runCommand(issue...)
}

// startWithClocksAheadAndCorrect starts no other ledger. It returns the command that it has tried before the correction.
func startWithClocksAheadAndCorrect(t *testing.T, alpha *operator, otherLedgerPaths ...string) []string {
	authority := newProfile(t)
	authority.runCommand(append([]string{"manifest", "create", alpha.joinPath("ledger.json")}, otherLedgerPaths...)...)
	enrollClient(authority, alpha.profile, "--name", alpha.name, "--role", "operator", "--ledger", alpha.name)
	alpha.runCommand("key", "create", "alice")
	var configs []server.Config
	for index := range proof.ReplicaCount {
		alpha.createReplica(index, "--new-ledger")
		config, err := server.LoadConfig(alpha.joinReplicaPath(index, "replica.toml"))
		requireNoError(t, err)
		configs = append(configs, config)
	}
	issue := []string{"issue", "--ledger", "Alpha", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", "W-1"}

	stop := runReplicasWithClock(t, configs, 24*time.Hour)
	alpha.tryCommand(append(issue, "--timeout", "6s")...) // Only a block could prove that it has expired.
	stop()

	runReplicasWithClock(t, configs, 0)
	return issue
}

func TestIsolatedStartWithClocksAhead(t *testing.T) {
	t.Parallel()
	const clockLead = 24 * time.Hour
	user, network := startDevnet(t, "--ledgers", "2")
	alice := user.newOwner()
	alice.issueReceipt(0)
	user.runCommand("devnet", "down")
	submitWithWrongClock := func(timeout time.Duration) client.Status {
		request := alice.buildIssue(0, 1)
		request.Deadline = request.Deadline.Add(clockLead)
		request = client.NewRequest(alice.sdk.Network(), request.Request)
		operator, err := client.LoadSigner(user.directory, alice.sdk.Manifest().Ledgers[0].OperatorKey)
		requireNoError(t, err)
		request.SignAsOperator(operator)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		outcome, _ := user.openClient().Submit(ctx, request)
		return outcome.Status
	}
	waitForStatusText := func(expected string) {
		waitUntil(t, func() error {
			if output := user.tryCommand("status", "--timeout", "2s").stdout; !strings.Contains(output, expected) {
				return fmt.Errorf("status is %q, expected %q in it", output, expected)
			}
			return nil
		})
	}

	_, stop := runLedgerWithClock(t, network, clockLead)
	if status := submitWithWrongClock(5 * time.Second); status == client.Saved {
		t.Fatal("the ledger committed a block with an unconfirmed clock")
	}
	waitForStatusText("confirm-clock")
	stop()

	// With corrected clocks, the ledger needs neither the other ledger nor its operator.
	_, stop = runLedgerWithClock(t, network, 0)
	user.newOwner().issueReceipt(0)
	stop()

	configs, stop := runLedgerWithClock(t, network, clockLead)
	waitForStatusText("confirm-clock")
	for _, config := range configs[:2] {
		requireNoError(t, server.ConfirmClock(config.DataDirectory, time.Now().Add(clockLead)))
	}
	if status := submitWithWrongClock(25 * time.Second); status != client.Saved {
		t.Fatalf("status is %v after the operator's confirmation, expected SAVED", status)
	}
	stop()

	runLedgerWithClock(t, network, 0)
	waitForStatusText("block time is")
	requireContains(t, user.runCommand("replica", "confirm-clock", "--config", network.ConfigPath(proof.ReplicaID{})), "Confirmed")
}
