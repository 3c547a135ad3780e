package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// stepOrderLifetime exceeds stepCaseTimeout, so an order expires only when a case advances the clocks.
const stepOrderLifetime = 5 * time.Minute

// recordingClient owns the receipts of one step case, and writes every call to a history.
type recordingClient struct {
	sdk     *client.Client
	cluster *Cluster
	owner   client.Signer
	history *calllog.Writer
}

func readClock() receipt.Timestamp { return receipt.NewTimestamp(time.Now()) }

func (c *recordingClient) getOptions(isConfirmed bool) client.Options {
	return client.Options{Lifetime: c.cluster.getConditions().ClockOffset + stepOrderLifetime, Confirmed: isConfirmed}
}

func (c *recordingClient) submitRequest(ctx context.Context, request *client.Request) (client.Outcome, error) {
	start := readClock()
	outcome, err := c.sdk.Submit(ctx, request)
	record := calllog.NewRequestRecord(request.ID, &request.Request, request.InputStates, outcome.Receipts)
	record.Start, record.End, record.Outcome = start, readClock(), outcome.Status.String()
	c.history.WriteRecord(record)
	if outcome.Status == client.Pending {
		err = errors.Join(fmt.Errorf("%v request %v has no outcome", request.Kind, request.ID), err, outcome.Cause)
	}
	return outcome, err
}

// requireOutcome submits request, and returns its outputs if its outcome is as expected.
func (c *recordingClient) requireOutcome(ctx context.Context, request *client.Request, expected client.Status) ([]receipt.State, error) {
	outcome, err := c.submitRequest(ctx, request)
	if err == nil && outcome.Status != expected {
		err = fmt.Errorf("%v request %v is %v with reason %v, expected %v", request.Kind, request.ID, outcome.Status, outcome.Reason, expected)
	}
	return listStates(outcome.Receipts), err
}

func listStates(views []message.ReceiptView) (states []receipt.State) {
	for index := range views {
		states = append(states, views[index].State)
	}
	return states
}

// transferReceipts runs a transfer in confirmed mode.
func (c *recordingClient) transferReceipts(ctx context.Context, states []receipt.State, destination label.LedgerID, expected client.Status) ([]receipt.State, error) {
	request, err := c.sdk.BuildTransfer(states, destination, c.owner.PublicKey(), c.getOptions(true))
	if err != nil {
		return nil, err
	}
	request.Sign(c.owner)
	return c.requireOutcome(ctx, request, expected)
}

// createReceipt returns a new, confirmed receipt of issuer at controller.
func (c *recordingClient) createReceipt(ctx context.Context, issuer, controller label.LedgerID) (receipt.State, error) {
	operator, err := client.LoadSigner(c.cluster.Directory, c.sdk.Manifest().Ledgers[issuer].OperatorKey)
	if err != nil {
		return receipt.State{}, err
	}
	warrant := message.Warrant{Number: rand.Text(), Kind: "copper/A", Quantity: 25 * receipt.Tonne, Owner: c.owner.PublicKey()}
	request := c.sdk.BuildIssue(issuer, []message.Warrant{warrant}, c.getOptions(false))
	request.SignAsOperator(operator)
	states, err := c.requireOutcome(ctx, request, client.Saved)
	if err == nil && controller != issuer {
		states, err = c.transferReceipts(ctx, states, controller, client.Saved)
	}
	if err != nil {
		return receipt.State{}, err
	}
	return states[0], nil
}

// readReceipts reads ids at each of ledgers concurrently. The result is indexed by ledger, then like ids.
func (c *recordingClient) readReceipts(ctx context.Context, ledgers label.Set, ids []receipt.ID, isFinal bool) ([][]message.ReceiptView, error) {
	views := make([][]message.ReceiptView, len(c.cluster.Manifest.Ledgers))
	var group errgroup.Group
	for ledger := range ledgers.All() {
		group.Go(func() (err error) {
			start := readClock()
			views[ledger], err = c.sdk.Read(ctx, ledger, ids...)
			if err != nil {
				return fmt.Errorf("read at ledger %d: %w", ledger, err)
			}
			record := calllog.NewReadRecord(start, readClock(), ledger, views[ledger]...)
			record.Final = isFinal
			c.history.WriteRecord(record)
			return nil
		})
	}
	return views, group.Wait()
}

// waitForHealth polls each ledger until all its replicas are ready and isExpected is true.
func (c *recordingClient) waitForHealth(ctx context.Context, expected string, isExpected func(*health.Ledger) bool) error {
	return pollUntilSuccess(ctx, stepPollInterval, func() error {
		for _, ledger := range health.Collect(ctx, c.sdk, nil, 0) {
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
