package client

import (
	"context"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

// Ledgers forward evidence, manifests and retirements to each other, so a client needs only one honest ledger that
// is not cut off. It asks a panel of ledgers, which it selects at random so that no group of them can count on being it.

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

// callPanel runs call for the panel, and returns the responses without an error and the other ledgers. After
// minAnswerCount answers, the others have activeGracePeriod. Later calls skip a ledger that has missed it, until that ledger reports.
func callPanel[T any](ctx context.Context, c *Client, minAnswerCount int, call func(context.Context, label.LedgerID) (T, error),
) (answers []ledgerResponse[T], unavailable label.Set) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unavailable = c.listPanel()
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
			if len(answers) == minAnswerCount {
				gracePeriod = time.After(c.activeGracePeriod)
			}
		}
	}
	return answers, unavailable
}

// waitForPanel returns the ledgers of the panel that give no report within reportLifetime.
func (c *Client) waitForPanel(ctx context.Context) label.Set {
	_, unavailable := callPanel(ctx, c, minPanelAnswers, func(ctx context.Context, ledger label.LedgerID) (struct{}, error) {
		return struct{}{}, c.getSession(ledger).waitForReports(ctx, reportLifetime)
	})
	return unavailable
}
