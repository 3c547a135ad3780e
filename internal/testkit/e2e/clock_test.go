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
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	for index := range uint8(proof.ReplicaCount) {
		config, err := network.LoadConfig(proof.ReplicaID{Index: index})
		requireNoError(t, err)
		config.SharedMachine = false // It would change the thread count of the test process.
		configs = append(configs, config)
		running.Go(func() {
			dependencies := server.Dependencies{Clock: func() time.Time { return time.Now().Add(clockLead) }, Logger: slog.New(slog.DiscardHandler)}
			if err := server.Run(ctx, config, dependencies); err != nil {
				t.Errorf("replica %d: %v", index, err)
			}
		})
	}
	return configs, stop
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
