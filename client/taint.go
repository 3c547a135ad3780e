package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// A faulty controller can omit its own taint from a read, so the client completes it.
// Every response of a replica reports the ledgers that it knows to be faulty. The client
// fetches and verifies the evidence, keeps the proven faults in its faultMonitor, and adds
// them to each view.
//
// A view has IsTaintUnverified unless the other ledgers of its label, and at least one ledger other than its
// controller, have a recent report. A missing report of any further ledger does not count: in a large network, one is always down.

// taintTimeout is how long the client waits for evidence.
const taintTimeout = 5 * time.Second

// ErrTaintUnverified reports that only the controller of a receipt answered,
// which can deny its own taint. It also matches ErrUnavailable.
var ErrTaintUnverified = fmt.Errorf("%w: the taint is unverified", ErrUnavailable)

// AddTaint adds to TaintedBy of records each ledger of their labels against which any ledger has valid evidence, so it
// connects to all of them. It adds those that do not answer to Unavailable of the live records, and sets IsTaintUnverified if the
// label names one. It returns ErrTaintUnverified if the network has ledgers other than a record's controller and none answers.
func (c *Client) AddTaint(ctx context.Context, records []Receipt) error {
	return c.addTaintOfOtherLedgers(ctx, records, label.Set{})
}

// addTaintOfOtherLedgers is AddTaint for a call during which the ledgers of reported have already reported.
func (c *Client) addTaintOfOtherLedgers(ctx context.Context, records []Receipt, reported label.Set) error {
	views := make([]*message.ReceiptView, len(records))
	for index := range records {
		views[index] = &records[index].ReceiptView
	}
	if !slices.ContainsFunc(views, func(view *message.ReceiptView) bool { return view.Status.IsLive() }) {
		return nil
	}
	unavailable := c.waitForAllReports(ctx, c.keyring.RemainingLedgers().Subtract(reported))
	unreported, err := c.verifyViews(ctx, views)
	for index := range records {
		if record := &records[index]; record.Status.IsLive() {
			// A ledger of the label has longer to report than the others.
			missing := unavailable.Subtract(record.Label.Ledgers()).Union(unreported.Intersect(record.Label.Ledgers()))
			record.Unavailable = record.Unavailable.Union(missing.Subtract(label.NewSet(record.Ledger)))
			record.IsTaintUnverified = record.IsTaintUnverified || record.Unavailable.Intersect(c.listTrustedLedgers()).Intersects(record.Label.Ledgers())
		}
	}
	return err
}

// VerifyTaint completes the taint of the Receipts of outcome as Read does, and sets IsTaintVerified.
// It returns ErrTaintUnverified if no ledger but the deciding one answers; the outcome holds nevertheless.
// It does not block while the client has heard from the ledgers of the labels within the last seconds.
func (c *Client) VerifyTaint(ctx context.Context, outcome *Outcome) error {
	if len(outcome.Receipts) == 0 {
		return nil
	}
	views := make([]*message.ReceiptView, 0, 4)
	for index := range outcome.Receipts {
		views = append(views, &outcome.Receipts[index])
	}
	_, err := c.verifyViews(ctx, views)
	outcome.IsTaintVerified = !slices.ContainsFunc(views, func(view *message.ReceiptView) bool { return view.IsTaintUnverified })
	return err
}

// verifyViews calls completeView for each of views, after waitForTaint. It returns the results of that.
func (c *Client) verifyViews(ctx context.Context, views []*message.ReceiptView) (unreported label.Set, err error) {
	var controllers, witnesses label.Set
	for _, view := range views {
		if view.Status.IsLive() {
			controllers.Add(view.State.Controller)
			witnesses = witnesses.Union(listWitnesses(view))
		}
	}
	unreported, err = c.waitForTaint(ctx, controllers, witnesses)
	for _, view := range views {
		c.faults.completeView(view, unreported, err)
	}
	return unreported, err
}

// listWitnesses returns the ledgers whose reports a live view needs. That of its controller would prove nothing.
func listWitnesses(view *message.ReceiptView) label.Set {
	witnesses := view.Label.Ledgers()
	witnesses.Remove(view.State.Controller)
	return witnesses
}

// ListFaultyLedgers returns the ledgers against which any ledger that answers has valid evidence.
func (c *Client) ListFaultyLedgers(ctx context.Context) label.Set {
	ctx, cancel := context.WithTimeout(ctx, taintTimeout)
	defer cancel()
	responses := callAllLedgers(c, func(ledger label.LedgerID) (struct{}, error) {
		return struct{}{}, c.getSession(ledger).renewReports(ctx)
	})
	for range cap(responses) {
		<-responses
	}
	return c.faults.getProvenFaults()
}

// ListAccusations returns the evidence and the declarations that the client has verified so far, one per faulty ledger. It sends nothing.
func (c *Client) ListAccusations() (accusations []proof.Accusation) {
	for accused := range c.faults.getProvenFaults().All() {
		if accusation := c.faults.getAccusation(accused); accusation != nil {
			accusations = append(accusations, accusation)
		}
	}
	return accusations
}

// addTaint adds to view.TaintedBy the proven faults that its label names.
func (m *faultMonitor) addTaint(view *message.ReceiptView) {
	if proven := m.proven.Load(); proven != nil {
		view.TaintedBy = view.TaintedBy.Union(view.Label.Ledgers().Intersect(*proven))
	}
}

// completeView calls addTaint and sets view.IsTaintUnverified from the results of waitForTaint.
func (m *faultMonitor) completeView(view *message.ReceiptView, unreported label.Set, err error) {
	m.addTaint(view)
	view.IsTaintUnverified = view.Status.IsLive() && (err != nil || !unreported.IsEmpty() && unreported.Intersects(listWitnesses(view)))
}

// addEventTaint adds the proven faults to each receipt of events, once they cover the first reports.
func (c *Client) addEventTaint(ctx context.Context, events []Event) {
	if len(events) == 0 {
		return
	}
	c.startFaultMonitor()
	_ = c.waitForFirstReports(ctx) // The events then have the taint that is known.
	for _, event := range events {
		for index := range event.Details.Receipts {
			c.faults.addTaint(&event.Details.Receipts[index])
		}
	}
}

// waitForTaint returns once the proven faults cover the first reports, recent ones of witnesses and, for
// each of controllers, a recent one of another ledger. unreported holds those of witnesses that do not answer.
func (c *Client) waitForTaint(ctx context.Context, controllers, witnesses label.Set) (unreported label.Set, err error) {
	c.startFaultMonitor()
	unreported, isPending := c.listUnreportedLedgers(witnesses)
	if isPending {
		for ledger := range unreported.All() {
			if c.getSession(ledger).waitForReports(ctx, maxReportAge) == nil {
				unreported.Remove(ledger)
			}
		}
	}
	err = c.waitForFirstReports(ctx)
	for controller := range controllers.All() {
		if err == nil {
			err = c.waitForReport(ctx, controller)
		}
	}
	return unreported.Subtract(c.faults.getProvenFaults()), err
}

// completeTaint adds the proven faults to the views of call, and ends it.
func (c *Client) completeTaint(call *readCall) {
	var controllers, witnesses label.Set
	for index := range call.views {
		if view := &call.views[index]; call.verifiesTaint && view.Status.IsLive() {
			controllers, witnesses = label.NewSet(call.ledger), witnesses.Union(listWitnesses(view))
		}
	}
	unreported, isPending := c.listUnreportedLedgers(witnesses)
	if !isPending && c.faults.isInitialized() && (controllers.IsEmpty() || c.hasRecentReport(call.ledger)) {
		c.finishRead(call, unreported, nil)
		return
	}
	go func(controllers, witnesses label.Set) {
		unreported, err := c.waitForTaint(call.ctx, controllers, witnesses)
		c.finishRead(call, unreported, err)
	}(controllers, witnesses)
}

func (c *Client) finishRead(call *readCall, unreported label.Set, err error) {
	for index := range call.views {
		c.faults.completeView(&call.views[index], unreported, err)
	}
	call.runCallback(call.views, err)
}
