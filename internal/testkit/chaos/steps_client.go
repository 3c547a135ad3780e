package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// stepOrderLifetime exceeds stepCaseTimeout, so an order expires only when a case advances the clocks.
const stepOrderLifetime = 5 * time.Minute

// recordingClient owns the receipts of one step case, and writes every call to a history.
type recordingClient struct {
	*driver.Driver
	cluster *Cluster
	// counterparty is the second owner of a swap.
	counterparty client.Signer
}

func readClock() receipt.Timestamp { return receipt.NewTimestamp(time.Now()) }

func (c *recordingClient) getOptions(isFast bool) client.Options {
	return client.Options{Lifetime: c.cluster.getConditions().ClockOffset + stepOrderLifetime, Fast: isFast}
}

// signOrder also lets order be sent while one of its ledgers is down.
func (c *recordingClient) signOrder(order *client.Request) *client.Request {
	for _, signer := range []client.Signer{c.Owner, c.counterparty} {
		if slices.Contains(order.ListMissingSigners(), signer.PublicKey()) {
			order.Sign(signer)
		}
	}
	order.AllowUnavailable = true
	return order
}

// transferReceipts runs a default order that gives states to c.Owner.
func (c *recordingClient) transferReceipts(ctx context.Context, states []receipt.State, destination label.LedgerID, expected client.Status) error {
	order, err := c.Client.BuildTransfer(states, destination, c.Owner.PublicKey(), c.getOptions(false))
	if err == nil {
		_, err = c.RequireOutcome(ctx, c.signOrder(order), expected)
	}
	return err
}

// sellReceipt returns state after its transfer. Only a fast order does not wait for the registration.
func (c *recordingClient) sellReceipt(ctx context.Context, state receipt.State, destination label.LedgerID, buyer client.Signer, isFast bool) (receipt.State, error) {
	order, err := c.Client.BuildTransfer([]receipt.State{state}, destination, buyer.PublicKey(), c.getOptions(isFast))
	if err != nil {
		return state, err
	}
	views, err := c.RequireSaved(ctx, c.signOrder(order))
	if err != nil {
		return state, err
	}
	return views[0].State, nil
}

// createReceipt returns a new, confirmed receipt of issuer that owner holds at controller.
func (c *recordingClient) createReceipt(ctx context.Context, issuer, controller label.LedgerID, owner client.Signer) (receipt.State, error) {
	issued, err := c.IssueReceipts(ctx, issuer, 1, c.getOptions(false))
	if err != nil {
		return receipt.State{}, err
	}
	if state := issued[0].State; controller != issuer || owner.PublicKey() != state.Owner {
		return c.sellReceipt(ctx, state, controller, owner, false)
	}
	return issued[0].State, nil
}

// readReceipts reads ids at each of ledgers concurrently. The result is indexed by ledger, then like ids.
func (c *recordingClient) readReceipts(ctx context.Context, ledgers label.Set, ids []receipt.ID, isFinal bool) ([][]message.ReceiptView, error) {
	views := make([][]message.ReceiptView, len(c.cluster.Manifest.Ledgers))
	var group errgroup.Group
	for ledger := range ledgers.All() {
		group.Go(func() (err error) {
			start := readClock()
			views[ledger], err = c.Client.Read(ctx, ledger, ids...)
			if err != nil {
				return fmt.Errorf("read at ledger %d: %w", ledger, err)
			}
			record := calllog.NewReadRecord(start, readClock(), ledger, views[ledger]...)
			record.Final = isFinal
			c.History.WriteRecord(record)
			return nil
		})
	}
	return views, group.Wait()
}

// waitForHealth polls each ledger until all its replicas are ready and isExpected is true.
func (c *recordingClient) waitForHealth(ctx context.Context, expected string, isExpected func(*health.Ledger) bool) error {
	return pollUntilSuccess(ctx, stepPollInterval, func() error {
		for _, ledger := range health.Collect(ctx, c.Client, nil, 0) {
			isHealthy := ledger.BacklogError == "" && isExpected(&ledger)
			for _, replica := range ledger.Replicas {
				isHealthy = isHealthy && replica.Ready
			}
			if !isHealthy {
				return fmt.Errorf("expected four ready replicas and %s, got %+v", expected, ledger)
			}
		}
		return nil
	})
}

// waitUntilIdle returns once every message has been applied and has left nothing open.
func (c *recordingClient) waitUntilIdle(ctx context.Context) error {
	return c.waitForHealth(ctx, "no backlog, open order, parked step or faulty ledger", func(ledger *health.Ledger) bool {
		return len(ledger.Channels)+len(ledger.StuckOrders)+ledger.ParkedStepCount+ledger.FaultyLedgers.Len() == 0
	})
}
