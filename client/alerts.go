package client

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// suspectsLifetime is how long all callers of an AlertReader share a ledger's answer.
	suspectsLifetime = time.Second
	// suspectsGracePeriod is how long a poll delays its callers for a slow ledger.
	suspectsGracePeriod = 200 * time.Millisecond
	// listingRetryDelay keeps a ledger that fails to list holdings from delaying every call.
	listingRetryDelay = 30 * time.Second
)

// Alert reports that a receipt's label names ledgers that have become suspect. No block has an
// event for that: one piece of evidence, or one unanswered challenge, affects all such receipts.
type Alert struct {
	Receipt *message.ReceiptView
	// TaintedBy and DisputedBy hold only the ledgers that are new to the AlertPosition.
	TaintedBy, DisputedBy label.Set
	// AnsweredBy holds those of DisputedBy whose dispute a late answer has already ended.
	AnsweredBy label.Set
}

// AlertPosition records, by controller, what one owner has been alerted of. It can be stored as JSON.
type AlertPosition map[label.LedgerID]AlertProgress

// HasMore reports whether a limit has cut a list of alerts short.
func (p AlertPosition) HasMore() bool {
	for _, progress := range p {
		if progress.Partial != (api.Suspects{}) {
			return true
		}
	}
	return false
}

// AlertProgress is an AlertPosition at one controller.
type AlertProgress struct {
	Reported api.Suspects `json:"reported,omitzero"`
	// Partial holds the suspects that are reported only for the receipts up to LastKey.
	Partial api.Suspects `json:"partial,omitzero"`
	LastKey receipt.ID   `json:"last_key,omitzero"`
	// OpenedHeights is that of the controller's last api.SuspectsResult. The map is shared, and never modified.
	OpenedHeights map[label.LedgerID]uint64 `json:"opened_heights,omitempty"`
	// LastAnswerHeight is that of the last late answer that is accounted for.
	LastAnswerHeight uint64 `json:"last_answer_height,omitempty"`
	// Missed holds the exporters whose dispute ended before it was reported.
	Missed label.Set `json:"missed,omitzero"`
}

// removeEndedDisputes returns p without the disputes that a late answer has ended, also if another challenge has become overdue since.
func (p AlertProgress) removeEndedDisputes(current api.SuspectsResult) AlertProgress {
	p.Reported.Disputed = p.Reported.Disputed.Intersect(current.Disputed)
	for exporter, height := range p.OpenedHeights {
		if current.OpenedHeights[exporter] > height {
			p.Reported.Disputed = p.Reported.Disputed.Subtract(label.NewSet(exporter))
		}
	}
	if current.OpenedHeights != nil || current.Disputed.IsEmpty() {
		p.OpenedHeights = current.OpenedHeights
	}
	return p
}

// listUnreported returns the suspects to report next, of which an interrupted list comes first.
func (p AlertProgress) listUnreported(current api.Suspects) api.Suspects {
	if p.Partial != (api.Suspects{}) {
		return p.Partial
	}
	return api.Suspects{Faulty: current.Faulty.Subtract(p.Reported.Faulty), Disputed: current.Disputed.Subtract(p.Reported.Disputed).Union(p.Missed)}
}

// appendAlerts appends the alerts of holdings until alerts has limit elements, and advances p past them.
func (p *AlertProgress) appendAlerts(alerts []Alert, holdings alertHoldings, unreported api.Suspects, limit int) []Alert {
	compareKeys := func(a, b receipt.ID) int { return bytes.Compare(a[:], b[:]) }
	slices.SortFunc(holdings.views, func(a, b *message.ReceiptView) int { return compareKeys(a.ComputeKey(), b.ComputeKey()) })
	for _, view := range holdings.views {
		answeredBy := holdings.selectEarlierDisputes(view, unreported.Disputed)
		alert := Alert{view, view.Label.Ledgers().Intersect(unreported.Faulty), view.Label.DisputedBy.Intersect(unreported.Disputed).Union(answeredBy), answeredBy}
		switch {
		case alert.TaintedBy.IsEmpty() && alert.DisputedBy.IsEmpty():
		case p.LastKey != receipt.ID{} && compareKeys(view.ComputeKey(), p.LastKey) <= 0:
		case len(alerts) >= limit:
			p.Partial = unreported
			return alerts
		default:
			alerts, p.LastKey = append(alerts, alert), view.ComputeKey()
		}
	}
	reported := api.Suspects{Faulty: p.Reported.Faulty.Union(unreported.Faulty), Disputed: p.Reported.Disputed.Union(unreported.Disputed.Subtract(p.Missed))}
	*p = AlertProgress{Reported: reported, OpenedHeights: p.OpenedHeights, LastAnswerHeight: p.LastAnswerHeight, Missed: p.Missed.Subtract(unreported.Disputed)}
	return alerts
}

// AlertReader complements the feeds of any number of owners. It lists an owner's holdings only
// after a ledger has become suspect. It is safe for concurrent use.
type AlertReader struct {
	client *Client
	mutex  sync.Mutex
	// suspects has the last answer of each ledger, unless its last poll failed.
	suspects        map[label.LedgerID]api.SuspectsResult
	listingFailedAt [label.MaxLedgers]time.Time
	polling         label.Set
	polledAt        time.Time
	// pollEnded is closed once the ledgers have answered the last poll, or its grace period is over.
	pollEnded <-chan struct{}
}

// NewAlertReader returns an AlertReader that reads through c.
func NewAlertReader(c *Client) *AlertReader {
	return &AlertReader{client: c, suspects: map[label.LedgerID]api.SuspectsResult{}}
}

// ReadAlerts returns up to limit new alerts for the receipts of owner on ledgers, and advances
// position, which must not be nil. A ledger that does not answer is left to a later call. A receipt
// that arrives tainted or disputed gets no alert, because its event in the feed shows that.
func (r *AlertReader) ReadAlerts(ctx context.Context, owner Owner, ledgers label.Set, position AlertPosition, limit int) (alerts []Alert) {
	var affected label.Set
	unreported, answerHeights := map[label.LedgerID]api.Suspects{}, map[label.LedgerID]map[label.LedgerID]uint64{}
	for ledger, current := range r.listSuspects(ledgers) {
		progress := position.computeProgress(ledger, current)
		position[ledger] = progress
		unreported[ledger] = progress.listUnreported(current.Suspects)
		if unreported[ledger] != (api.Suspects{}) {
			affected.Add(ledger)
			answerHeights[ledger] = progress.listAnswerHeights(current)
		}
	}
	responses := callLedgers(affected, func(ledger label.LedgerID) (alertHoldings, error) {
		views, unavailable, err := r.client.ListHoldings(ctx, owner, label.NewSet(ledger))
		holdings := alertHoldings{views: views, answerHeights: answerHeights[ledger]}
		if !unavailable.IsEmpty() || holdings.readArrivals(ctx, r.client, owner, ledger) != nil {
			r.maybeDeferLedger(ctx, ledger)
			return holdings, ErrUnavailable
		}
		return holdings, err
	})
	for range cap(responses) {
		response := <-responses
		if response.err == nil || errors.Is(response.err, ErrTaintUnverified) { // That says only that further taints may exist.
			progress := position[response.ledger]
			alerts = progress.appendAlerts(alerts, response.value, unreported[response.ledger], limit)
			position[response.ledger] = progress
		}
	}
	return alerts
}

// maybeDeferLedger records a failed listing, unless the caller's ctx has caused it.
func (r *AlertReader) maybeDeferLedger(ctx context.Context, ledger label.LedgerID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() == nil {
		r.listingFailedAt[ledger] = time.Now()
	}
}

// WaitForSuspects returns once ReadAlerts has holdings to examine, or ctx ends. It checks every second, first after one.
func (r *AlertReader) WaitForSuspects(ctx context.Context, ledgers label.Set, position AlertPosition) {
	for timing.Sleep(ctx, suspectsLifetime) {
		for ledger, current := range r.listSuspects(ledgers) {
			if position.computeProgress(ledger, current).listUnreported(current.Suspects) != (api.Suspects{}) {
				return
			}
		}
	}
}

// listSuspects yields recent answers of ledgers. The loop's body runs under the mutex.
func (r *AlertReader) listSuspects(ledgers label.Set) iter.Seq2[label.LedgerID, api.SuspectsResult] {
	return func(yield func(label.LedgerID, api.SuspectsResult) bool) {
		<-r.maybeStartPoll()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for ledger, suspects := range r.suspects {
			if ledgers.Contains(ledger) && time.Since(r.listingFailedAt[ledger]) > listingRetryDelay && !yield(ledger, suspects) {
				return
			}
		}
	}
}

func (r *AlertReader) maybeStartPoll() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.polledAt) < suspectsLifetime {
		return r.pollEnded
	}
	r.client.startFaultMonitor()
	idle := label.NewRangeSet(r.client.keyring.LedgerCount()).Subtract(r.polling)
	gracePeriod, endGracePeriod := context.WithTimeout(r.client.ctx, suspectsGracePeriod)
	r.polling, r.polledAt, r.pollEnded = r.polling.Union(idle), time.Now(), gracePeriod.Done()
	go func() {
		defer endGracePeriod()
		var polls sync.WaitGroup
		for ledger := range idle.All() {
			polls.Go(func() { r.pollLedger(ledger) })
		}
		polls.Wait()
	}()
	return r.pollEnded
}

// pollLedger adds the client's proven faults to the ledger's own, because the ledger may lack or hide the evidence.
func (r *AlertReader) pollLedger(ledger label.LedgerID) {
	ctx, cancel := context.WithTimeout(r.client.ctx, feedTimeout)
	defer cancel()
	suspects, err := queryMatchingJSON[api.SuspectsResult](ctx, r.client, ledger, api.QuerySuspects, nil)
	suspects.Faulty = suspects.Faulty.Union(r.client.faults.getProvenFaults())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.polling = r.polling.Subtract(label.NewSet(ledger))
	if err == nil {
		r.suspects[ledger] = suspects
	} else {
		delete(r.suspects, ledger)
	}
}

// ListDisputedLedgers returns the ledgers that, according to ledger, have left an auditor's challenge
// unanswered. It disputes each of its receipts whose label names one. No evidence proves the claim.
func (c *Client) ListDisputedLedgers(ctx context.Context, ledger label.LedgerID) (label.Set, error) {
	suspects, err := queryMatchingJSON[api.Suspects](ctx, c, ledger, api.QuerySuspects, nil)
	return suspects.Disputed.Intersect(c.keyring.RemainingLedgers()), err
}
