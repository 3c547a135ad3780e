package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	stepCaseTimeout  = recoveryTimeout
	stepPollInterval = 150 * time.Millisecond
	// outageRoundCount rounds of reads outlast the hold time of a channel, so the other ledgers act on what they have.
	outageRoundCount = 3
)

// stepResult describes one step case.
type stepResult struct {
	Name string `json:"name"`
	// Progress is the state of the block when the fault took effect. It is nil unless that was the case's phase.
	Progress *blockProgress `json:"progress"`
	Outcome  string         `json:"outcome"`
	// ReadCount is the number of answers about one receipt in the history.
	ReadCount int    `json:"read_count"`
	Error     string `json:"error,omitempty"`
}

// stepRun is one execution of a stepCase.
type stepRun struct {
	stepCase
	recordingClient
	result *stepResult
	// receiptIDs holds the inputs of order, and then its outputs, if they have new IDs.
	receiptIDs []receipt.ID
	order      *client.Request
	// submission sets outcome and isSaved.
	submission errgroup.Group
	outcome    client.Outcome
	isSaved    atomic.Bool
	// endRefusalCause, unless nil, follows the outcome.
	endRefusalCause func() error
}

// runStepCase runs one case on new receipts and fills result. After an error the cluster may still have faults.
func (c *Cluster) runStepCase(ctx context.Context, sdk *client.Client, selected stepCase, result *stepResult) error {
	historyFile, err := os.Create(filepath.Join(c.Directory, historyFileName))
	if err != nil {
		return err
	}
	run := &stepRun{stepCase: selected, result: result, recordingClient: recordingClient{
		Driver: driver.New(sdk, c.Directory), cluster: c, counterparty: client.NewSigner(identity.GenerateKey()),
	}}
	run.History = calllog.NewWriter(historyFile)
	runErr := run.runStages(ctx)
	exits, err := c.RestartExited()
	if len(exits) > 0 {
		runErr = errors.Join(runErr, errors.New(strings.Join(exits, "\n")))
	}
	err = errors.Join(err, run.History.Flush(), historyFile.Close())
	if err != nil {
		return errors.Join(runErr, err)
	}
	verdict, err := checker.CheckFiles(historyFile.Name())
	if err != nil {
		return errors.Join(runErr, err)
	}
	result.Outcome, result.ReadCount = run.outcome.Status.String(), verdict.ReadCount
	for _, found := range verdict.Violations {
		err = errors.Join(err, fmt.Errorf("the history has a violation at %s: %v: %s", found.Location, found.Promise, found.Description))
	}
	return errors.Join(runErr, err)
}

func (r *stepRun) runStages(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepCaseTimeout)
	for _, runStage := range []func(context.Context) error{r.prepareOrder, r.readInitialState, r.failAtStep, r.waitForOutcome, r.checkFinalState} {
		err = runStage(ctx)
		if err != nil {
			break
		}
	}
	cancel()
	_ = r.submission.Wait() // waitForOutcome has returned its error, unless an earlier one caused it.
	return err
}

func (r *stepRun) listLedgers() label.Set { return label.NewRangeSet(r.scenario.getLedgerCount()) }

// readInitialState records the idle state, from which no later answer may regress.
func (r *stepRun) readInitialState(ctx context.Context) error {
	if err := r.waitUntilIdle(ctx); err != nil {
		return err
	}
	_, err := r.readRound(ctx, r.listLedgers())
	return err
}

func (r *stepRun) startSubmission(ctx context.Context) {
	r.submission.Go(func() (err error) {
		r.outcome, err = r.SubmitRequest(ctx, r.order)
		r.isSaved.Store(r.outcome.Status == client.Saved)
		return err
	})
}

// failAtStep holds the case's block in its phase, fails the ledger, and ends the fault after some reads.
func (r *stepRun) failAtStep(ctx context.Context) error {
	point := &breakpoint{OrderID: r.order.ID, Ledger: r.block.ledger, Block: r.block.selector, Phase: r.phase}
	if err := r.runToBreakpoint(ctx, point); err != nil {
		return err
	}
	if err := sleepFor(ctx, r.holdTime); err != nil {
		return err
	}
	endFault, err := r.cluster.InjectFault(ctx, Fault{Kind: r.fault, Target: selectLedger(point.Ledger)})
	if err != nil {
		return err
	}
	progress, err := r.cluster.checkPhase(point)
	if err != nil {
		return fmt.Errorf("after the fault began: %w", err)
	}
	r.result.Progress = &progress
	// A partition drops frames at their sender, so an earlier copy of the message may still be in flight.
	if dropsLateCopies := r.fault == Partition && r.phase == phaseReceived && point.Block.Message != 0; !dropsLateCopies {
		if err := r.removeBreakpoint(ctx); err != nil {
			return err
		}
	}
	if r.phase == phaseUnsubmitted {
		r.startSubmission(ctx)
	}
	if err := r.readDuringOutage(ctx); err != nil {
		return err
	}
	if r.isLong {
		if err := errors.Join(r.advanceClocks(ctx), r.readDuringOutage(ctx)); err != nil {
			return err
		}
	}
	if r.isSaved.Load() && r.preventsRegistration() {
		return errors.New("the order is SAVED, although no client can have its issuer's registration")
	}
	return errors.Join(r.removeBreakpoint(ctx), endFault())
}

func (r *stepRun) removeBreakpoint(ctx context.Context) error {
	return r.cluster.updateConditions(ctx, func(common *conditions) { common.Breakpoint = nil })
}

func (r *stepRun) runToBreakpoint(ctx context.Context, point *breakpoint) error {
	err := r.cluster.updateConditions(ctx, func(common *conditions) { common.Breakpoint = point })
	if err != nil || r.phase == phaseUnsubmitted {
		return err
	}
	if err := r.submitOrder(ctx); err != nil {
		return err
	}
	return pollUntilSuccess(ctx, filePollInterval, func() error {
		_, err := r.cluster.checkPhase(point)
		return err
	})
}

// advanceClocks moves the clocks of all replicas past the order's deadline.
func (r *stepRun) advanceClocks(ctx context.Context) error {
	return r.cluster.updateConditions(ctx, func(common *conditions) { common.ClockOffset += stepOrderLifetime })
}

// readRound adds the views of r.receiptIDs to the history, in which the checker looks for two controllers or none.
func (r *stepRun) readRound(ctx context.Context, ledgers label.Set) ([][]message.ReceiptView, error) {
	return r.readReceipts(ctx, ledgers, r.receiptIDs, false)
}

// listSourceViews returns each input's view at its source.
func (r *stepRun) listSourceViews(views [][]message.ReceiptView) (sourceViews []message.ReceiptView) {
	for index, input := range r.order.InputStates {
		sourceViews = append(sourceViews, views[input.Controller][index])
	}
	return sourceViews
}

// findSpendableStates returns the output of a saved order or the inputs of a
// refused one, and fails unless they are ACTIVE and confirmed.
func (r *stepRun) findSpendableStates(views [][]message.ReceiptView) ([]receipt.State, error) {
	spendable := r.listSourceViews(views)
	if r.outcome.Status == client.Saved {
		spendable = views[stepDestination][len(r.order.InputStates):]
	}
	for _, view := range spendable {
		if view.Status != message.StatusActive || !view.Confirmed {
			return nil, fmt.Errorf("receipt %v is %v with confirmed=%t after the order has finished", view.State.ID, view.Status, view.Confirmed)
		}
	}
	return driver.ListStates(spendable), nil
}

// readDuringOutage also reads a partitioned ledger, which clients still reach.
func (r *stepRun) readDuringOutage(ctx context.Context) error {
	ledgers := r.listLedgers()
	if r.fault == Kill {
		ledgers.Remove(r.block.ledger)
	}
	for range outageRoundCount {
		time.Sleep(stepPollInterval)
		if _, err := r.readRound(ctx, ledgers); err != nil {
			return fmt.Errorf("during the fault: %w", err)
		}
	}
	return nil
}

// waitForSources reads all ledgers until each input's status at its source is as expected.
func (r *stepRun) waitForSources(ctx context.Context, isExpected func(message.Status) bool) error {
	for ; ; time.Sleep(stepPollInterval) {
		views, err := r.readRound(ctx, r.listLedgers())
		if err != nil {
			return err
		}
		sourceViews := r.listSourceViews(views)
		index := slices.IndexFunc(sourceViews, func(view message.ReceiptView) bool { return !isExpected(view.Status) })
		if index < 0 {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("input %d is still %v: %w", index, sourceViews[index].Status, ctx.Err())
		}
	}
}

// waitForOutcome reads during the recovery, and checks the outcome against the scenario.
func (r *stepRun) waitForOutcome(ctx context.Context) error {
	err := r.waitForSources(ctx, func(status message.Status) bool { return status != message.StatusOutgoing })
	err = errors.Join(err, r.submission.Wait())
	if err != nil {
		return err
	}
	if hasExpired := r.isLong && r.outcome.Reason == message.ReasonExpired; r.outcome.Reason != r.scenario.refusal && !hasExpired {
		return fmt.Errorf("the order is %v with reason %v, which the case does not explain", r.outcome.Status, r.outcome.Reason)
	}
	if r.endRefusalCause != nil {
		if err := r.endRefusalCause(); err != nil {
			return err
		}
	}
	return r.waitUntilIdle(ctx)
}

// checkFinalState shows that exactly one ledger can spend the metal, and that its issuers agree.
func (r *stepRun) checkFinalState(ctx context.Context) error {
	if _, err := r.RequireOutcome(ctx, r.order, r.outcome.Status); err != nil {
		return fmt.Errorf("second submission: %w", err)
	}
	views, err := r.readRound(ctx, r.listLedgers())
	if err != nil {
		return err
	}
	spendable, err := r.findSpendableStates(views)
	if err != nil {
		return err
	}
	if err := r.transferReceipts(ctx, spendable, stepIssuer, client.Saved); err != nil {
		return fmt.Errorf("onward transfer: %w", err)
	}
	var group errgroup.Group
	for index := range r.order.InputStates {
		group.Go(func() error {
			return r.transferReceipts(ctx, r.order.InputStates[index:index+1], stepDestination, client.Refused)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("double spend: %w", err)
	}
	if err := r.waitUntilIdle(ctx); err != nil {
		return err
	}
	_, err = r.readReceipts(ctx, r.listLedgers(), r.receiptIDs, true)
	return err
}
