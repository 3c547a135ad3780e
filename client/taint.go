package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// A faulty controller can omit its own taint from a read, so the client completes it.
// Every response of a replica reports the ledgers that it knows to be faulty. The client
// fetches and verifies the evidence, keeps the proven faults in its faultMonitor, and adds
// them to each view. Calls differ only in how recent the reports must be: a read takes
// those within reportLifetime, and AddTaint renews them all.
//
// Any ledger can be the only one with some evidence, so each missing report sets IsTaintUnverified
// of a view. That is no error, because one silent ledger must not fail the reads of all others.

// taintTimeout is how long AddTaint waits for a ledger other than the controller.
const taintTimeout = 5 * time.Second

// ErrTaintUnverified reports that only the controller of a receipt answered,
// which can deny its own taint. It also matches ErrUnavailable.
var ErrTaintUnverified = fmt.Errorf("%w: the taint is unverified", ErrUnavailable)

// AddTaint adds to TaintedBy of records each ledger of their labels against
// which any ledger that answers has valid evidence. It returns ErrTaintUnverified
// if the network has ledgers other than a record's controller and none answers.
// It sets IsTaintUnverified of the live records unless all answer.
func (c *Client) AddTaint(ctx context.Context, records []Receipt) error {
	return c.addTaint(ctx, records, c.keyring.RemainingLedgers())
}

// VerifyTaint completes the taint of the Receipts of outcome as Read does, and sets IsTaintVerified.
// It returns ErrTaintUnverified if no ledger but the deciding one answers; the outcome holds nevertheless.
// After the client's first reports, it sends nothing and does not block while another ledger answers.
func (c *Client) VerifyTaint(ctx context.Context, outcome *Outcome) error {
	if len(outcome.Receipts) == 0 {
		return nil
	}
	c.startFaultMonitor()
	err := c.waitForTaint(ctx, label.NewSet(outcome.Receipts[0].State.Controller))
	unreported := c.listUnreportedLedgers()
	outcome.IsTaintVerified = true
	for index := range outcome.Receipts {
		view := &outcome.Receipts[index]
		c.faults.completeView(view, unreported, err)
		outcome.IsTaintVerified = outcome.IsTaintVerified && !view.IsTaintUnverified
	}
	return err
}

// addTaint asks all ledgers, but waits for one outside reachable only if it has no other answer.
func (c *Client) addTaint(ctx context.Context, records []Receipt, reachable label.Set) (err error) {
	var suspects, unverified label.Set
	for index := range records {
		if record := &records[index]; record.Status.IsLive() {
			suspects = suspects.Union(record.Label.Ledgers().Subtract(record.TaintedBy))
			unverified.Add(record.Ledger)
		}
	}
	if suspects.IsEmpty() || c.keyring.RemainingLedgers().Len() == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, taintTimeout)
	defer cancel()
	responses, unreported := c.renewAllReports(ctx, suspects), c.keyring.RemainingLedgers()
	defer func() {
		for index := range records {
			c.faults.completeView(&records[index].ReceiptView, unreported, err)
		}
	}()
	var gracePeriod <-chan time.Time
	for range cap(responses) {
		select {
		case <-gracePeriod:
			return nil
		case response := <-responses:
			reachable = reachable.Subtract(label.NewSet(response.ledger))
			if response.err == nil {
				unverified = unverified.Intersect(label.NewSet(response.ledger))
				unreported = unreported.Subtract(label.NewSet(response.ledger))
			}
		}
		if unverified.IsEmpty() && reachable.IsEmpty() {
			return nil
		} else if unverified.IsEmpty() && gracePeriod == nil {
			gracePeriod = time.After(recordGracePeriod)
		}
	}
	return c.newTaintError(unverified)
}

// ListFaultyLedgers returns the ledgers against which any ledger that answers has valid evidence.
func (c *Client) ListFaultyLedgers(ctx context.Context) label.Set {
	ctx, cancel := context.WithTimeout(ctx, taintTimeout)
	defer cancel()
	suspects := label.NewRangeSet(c.keyring.LedgerCount())
	responses := c.renewAllReports(ctx, suspects)
	for range cap(responses) {
		<-responses
	}
	return c.faults.getProvenFaults()
}

// addTaint adds to view.TaintedBy the proven faults that its label names.
func (m *faultMonitor) addTaint(view *message.ReceiptView) {
	if proven := m.proven.Load(); proven != nil {
		view.TaintedBy = view.TaintedBy.Union(view.Label.Ledgers().Intersect(*proven))
	}
}

// completeView calls addTaint and sets view.IsTaintUnverified. err is the result of the wait for the
// reports. The report of the controller or of a faulty ledger would prove nothing.
func (m *faultMonitor) completeView(view *message.ReceiptView, unreported label.Set, err error) {
	m.addTaint(view)
	view.IsTaintUnverified = view.Status.IsLive() &&
		(err != nil || !unreported.IsEmpty() && !unreported.Subtract(m.getProvenFaults()).IsSubsetOf(label.NewSet(view.State.Controller)))
}

// addEventTaint adds the proven faults to each receipt of events, once they cover the first reports.
func (c *Client) addEventTaint(ctx context.Context, events []Event) {
	if len(events) == 0 {
		return
	}
	c.startFaultMonitor()
	select {
	case <-c.faults.initialized:
	case <-ctx.Done():
	}
	for _, event := range events {
		for index := range event.Details.Receipts {
			c.faults.addTaint(&event.Details.Receipts[index])
		}
	}
}

// waitForTaint returns once the proven faults cover the first reports and, for each
// of controllers, a recent one of another ledger.
func (c *Client) waitForTaint(ctx context.Context, controllers label.Set) error {
	awaited := c.faults.initialized
	if !controllers.IsEmpty() {
		awaited = c.faults.completed
	}
	select {
	case <-awaited:
	case <-ctx.Done():
	}
	if !c.faults.isInitialized() {
		return fmt.Errorf("%w: the other ledgers have not reported: %w", ErrTaintUnverified, ctx.Err())
	}
	for controller := range controllers.All() {
		if err := c.waitForReport(ctx, controller); err != nil {
			return err
		}
	}
	return nil
}

// completeTaint adds the proven faults to the views of call, and ends it.
func (c *Client) completeTaint(call *readCall) {
	var unverified label.Set
	if call.verifiesTaint && (!isClosed(c.faults.completed) || !c.hasRecentReport(call.ledger)) &&
		slices.ContainsFunc(call.views, func(view message.ReceiptView) bool { return view.Status.IsLive() }) {
		unverified.Add(call.ledger)
	}
	if unverified.IsEmpty() && c.faults.isInitialized() {
		c.finishRead(call, nil)
	} else {
		go func(controllers label.Set) { c.finishRead(call, c.waitForTaint(call.ctx, controllers)) }(unverified)
	}
}

func (c *Client) finishRead(call *readCall, err error) {
	var unreported label.Set
	if call.verifiesTaint {
		unreported = c.listUnreportedLedgers()
	}
	for index := range call.views {
		c.faults.completeView(&call.views[index], unreported, err)
	}
	call.runCallback(call.views, err)
}
