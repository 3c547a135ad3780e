package client

import (
	"context"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

// Ledgers forward evidence, manifests and retirements to each other, so a client needs only one honest ledger that
// is not cut off. It asks a panel of ledgers, which it selects at random so that no group of them can count on being it.
// Only AddTaint asks all ledgers, because a buyer also needs the evidence of one that is cut off.

const (
	panelSize = 10
	// minPanelAnswers ensures that each controller has an answer of another ledger.
	minPanelAnswers = 2
)

// listPanel returns panelSize of the remaining ledgers, or all of them.
func (c *Client) listPanel() (panel label.Set) {
	remaining := c.keyring.RemainingLedgers()
	if remaining.Len() <= panelSize {
		return remaining
	}
	for _, ledger := range c.panelOrder {
		if panel.Len() < panelSize && remaining.Contains(label.LedgerID(ledger)) {
			panel.Add(label.LedgerID(ledger))
		}
	}
	return panel
}

// callWithGracePeriod runs call for ledgers, and returns the responses without an error and the other ledgers. After minAnswerCount
// answers, it ends once none arrives for activeGracePeriod. Later calls skip a ledger that has missed that, until it reports.
func callWithGracePeriod[T any](ctx context.Context, c *Client, ledgers label.Set, minAnswerCount int, call func(context.Context, label.LedgerID) (T, error),
) (answers []ledgerResponse[T], unavailable label.Set) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unavailable = ledgers
	var awaited label.Set
	for ledger := range unavailable.All() {
		if s := c.getSession(ledger); !s.isLate.Load() {
			awaited.Add(ledger)
		} else {
			s.requestReports()
		}
	}
	responses := callLedgers(awaited, func(ledger label.LedgerID) (T, error) { return call(ctx, ledger) })
	var gracePeriod <-chan time.Time
	if minAnswerCount <= 0 {
		gracePeriod = time.After(c.activeGracePeriod)
	}
	for range cap(responses) {
		select {
		case <-gracePeriod:
			for ledger := range awaited.All() {
				c.getSession(ledger).isLate.Store(true)
			}
			return answers, unavailable
		case response := <-responses:
			awaited.Remove(response.ledger)
			if response.err != nil {
				continue
			}
			unavailable.Remove(response.ledger)
			answers = append(answers, response)
			if len(answers) >= minAnswerCount {
				gracePeriod = time.After(c.activeGracePeriod)
			}
		}
	}
	return answers, unavailable
}

// listOutdatedLedgers returns those of ledgers that have no report within reportLifetime.
func (c *Client) listOutdatedLedgers(ledgers label.Set) (outdated label.Set) {
	now := time.Since(clockOrigin)
	for ledger := range ledgers.All() {
		if c.getSession(ledger).getReportAge(now) > reportLifetime {
			outdated.Add(ledger)
		}
	}
	return outdated
}

// collectReports waits for the reports of those of ledgers that answer promptly.
func (c *Client) collectReports(ctx context.Context, ledgers label.Set) {
	outdated := c.listOutdatedLedgers(ledgers)
	recentCount := ledgers.Len() - outdated.Len()
	callWithGracePeriod(ctx, c, outdated, minPanelAnswers-recentCount, func(ctx context.Context, ledger label.LedgerID) (struct{}, error) {
		return struct{}{}, c.getSession(ledger).waitForReports(ctx, reportLifetime)
	})
}

// waitForAllReports returns those of ledgers that give no report within reportLifetime. Unlike collectReports, it waits
// for each until it is unresponsive, because a busy or distant ledger can have the only evidence.
func (c *Client) waitForAllReports(ctx context.Context, ledgers label.Set) (unavailable label.Set) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline { // A silent ledger must leave time for the rest of the call.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	responses := callLedgers(c.listOutdatedLedgers(ledgers), func(ledger label.LedgerID) (struct{}, error) {
		return struct{}{}, c.getSession(ledger).waitForReports(ctx, reportLifetime)
	})
	for range cap(responses) {
		if response := <-responses; response.err != nil {
			unavailable.Add(response.ledger)
		}
	}
	return unavailable
}
