package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// A controller's claim of taint counts as verified only with a recent fault report
// of another ledger. An open stream is not enough, because a partition leaves it open.
const (
	reportLifetime = 2 * time.Second
	// reportTimeout is how long the reads of one controller wait for a new report.
	reportTimeout      = 3 * time.Second
	reportPollInterval = 5 * time.Millisecond
	// maxReportAge leaves a ledger recordGracePeriod to renew a report that has reached reportLifetime.
	maxReportAge = reportLifetime + recordGracePeriod
	// busyPollDelay is how long a session has open calls before it polls, to tell a slow call from an outage.
	busyPollDelay = time.Second
)

// reportRound is one wait for a report, which all reads of a controller share.
type reportRound struct {
	done chan struct{}
	// isAnswered is valid once done is closed.
	isAnswered bool
	// failedAt is when a read last got the result of an unanswered round, or 0.
	failedAt time.Duration
}

// recordReports notes that the client has checked a current report of each of replicas.
func (s *session) recordReports(replicas tracking.ReplicaSet) {
	for index, replica := range s.streams {
		if replicas.Contains(replica.id.Index) {
			s.faultReports.checkedAt[index] = s.now
		}
	}
	times := s.faultReports.checkedAt
	slices.Sort(times[:])
	reportedAt := times[proof.ReplicaCount-proof.QuorumSize]
	if s.reportedAt.Swap(int64(reportedAt)) == int64(reportedAt) {
		return
	}
	if polledAt := s.polledAt.Load(); polledAt != 0 && int64(reportedAt) >= polledAt {
		s.polledAt.Store(0)
	}
	if s.isLate.Load() {
		s.isLate.Store(false)
	}
	s.faultReports.notifyWaiters()
}

func (r *faultReports) notifyWaiters() {
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

// getReportAge needs no lock.
func (s *session) getReportAge(now time.Duration) time.Duration {
	return now - time.Duration(s.reportedAt.Load())
}

// extendFirstPolls restarts the age of each first poll that is not overdue. A client that is short of CPU time or bandwidth
// finishes its handshakes late, and must not take that for outages. It needs no lock.
func (c *Client) extendFirstPolls() {
	now := time.Since(clockOrigin)
	isFirst := !c.hasConnected.Swap(true)
	for _, s := range c.listSessions() {
		if s.reportedAt.Load() <= 0 && (isFirst || s.getPollAge(now) < c.recordGracePeriod) {
			s.pollExtendedAt.Store(int64(now))
		}
	}
}

// getPollAge returns how long no quorum has answered a poll, or 0. It needs no lock.
func (s *session) getPollAge(now time.Duration) time.Duration {
	if polledAt := s.polledAt.Load(); polledAt != 0 {
		return now - time.Duration(max(polledAt, s.pollExtendedAt.Load()))
	}
	return 0
}

// requestReports is pollReplicas with the lock.
func (s *session) requestReports() {
	s.lock()
	defer s.unlock()
	s.pollReplicas()
}

// pollReplicas makes each replica respond. It repeats an unanswered poll only after reportLifetime.
func (s *session) pollReplicas() {
	if s.polledAt.CompareAndSwap(0, int64(s.now)) || s.now-s.refreshedAt > reportLifetime {
		s.refreshKeys()
	}
}

// hasRecentReport reports whether a quorum of a ledger other than controller has
// reported within reportLifetime. It renews a report that has expired or is about to.
func (c *Client) hasRecentReport(controller label.LedgerID) bool {
	now, youngestAge := time.Since(clockOrigin), time.Duration(math.MaxInt64)
	var renewable *session
	for ledger := range c.keyring.LedgerCount() {
		s := c.sessions[ledger].Load()
		if s == nil || s.ledger == controller {
			continue
		}
		age := s.getReportAge(now)
		if age < reportLifetime/2 {
			return true
		}
		youngestAge = min(youngestAge, age)
		if s.getPollAge(now) < activeGracePeriod && (renewable == nil || age < renewable.getReportAge(now)) {
			renewable = s
		}
	}
	if renewable != nil {
		renewable.requestReports()
	}
	return youngestAge < reportLifetime || c.keyring.RemainingLedgers().Len() == 1
}

// listUnreportedLedgers returns those of ledgers that are trusted and have no report within maxReportAge, and
// whether one of them may still answer in time. It renews the reports that have reached reportLifetime.
func (c *Client) listUnreportedLedgers(ledgers label.Set) (unreported label.Set, isPending bool) {
	if ledgers.IsEmpty() {
		return unreported, false
	}
	now := time.Since(clockOrigin)
	for ledger := range ledgers.Intersect(c.listTrustedLedgers()).All() {
		s := c.getSession(ledger)
		age := s.getReportAge(now)
		if age > reportLifetime {
			s.requestReports()
		}
		if age > maxReportAge {
			unreported.Add(ledger)
			isPending = isPending || s.getPollAge(now) <= c.recordGracePeriod
		}
	}
	return unreported, isPending
}

// waitForReports returns nil once a quorum has reported within maxAge, and an error
// once the ledger is unresponsive. It takes the lock.
func (s *session) waitForReports(ctx context.Context, maxAge time.Duration) error {
	s.lock()
	defer s.unlock()
	for s.getReportAge(s.now) > maxAge {
		s.pollReplicas()
		if s.isUnresponsive() || s.fatalError != nil || ctx.Err() != nil {
			return s.newUnresponsiveError()
		}
		if s.faultReports.changed == nil {
			s.faultReports.changed = make(chan struct{})
		}
		changed, timeout := s.faultReports.changed, s.client.recordGracePeriod-s.getPollAge(s.now)
		s.unlock()
		select {
		case <-changed:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		s.lock()
	}
	return nil
}

// waitForReport returns ErrTaintUnverified unless a ledger other than controller reports in time.
func (c *Client) waitForReport(ctx context.Context, controller label.LedgerID) error {
	if c.hasRecentReport(controller) {
		return nil
	}
	round := c.getSession(controller).joinReportRound()
	select {
	case <-round.done:
		if round.isAnswered {
			return nil
		}
	case <-ctx.Done():
	}
	return c.newTaintError(label.NewSet(controller))
}

func (c *Client) newTaintError(controllers label.Set) error {
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	return fmt.Errorf("%w: no ledger other than the controller %v answered", ErrTaintUnverified, controllers)
}

// joinReportRound takes the lock. An unanswered round stays current while reads
// keep arriving, so that only the first ones of an outage wait.
func (s *session) joinReportRound() *reportRound {
	s.lock()
	defer s.unlock()
	switch round := s.faultReports.round; {
	case round == nil || round.failedAt != 0 && s.now-round.failedAt > reportLifetime:
		s.faultReports.round = &reportRound{done: make(chan struct{})}
		go s.runReportRound(s.faultReports.round)
	case round.failedAt != 0:
		round.failedAt = s.now
	}
	return s.faultReports.round
}

// runReportRound asks further ledgers until one reports: first the panel, and then all. It takes the lock.
func (s *session) runReportRound(round *reportRound) {
	c := s.client
	for start := time.Now(); !round.isAnswered && time.Since(start) < reportTimeout && c.ctx.Err() == nil; {
		var asked label.Set
		if elapsed := time.Since(start); elapsed > recordGracePeriod {
			asked = c.keyring.RemainingLedgers()
		} else if elapsed > activeGracePeriod {
			asked = c.listPanel()
		}
		for ledger := range asked.Subtract(label.NewSet(s.ledger)).All() {
			c.getSession(ledger).requestReports()
		}
		time.Sleep(reportPollInterval)
		round.isAnswered = c.hasRecentReport(s.ledger)
	}
	s.lock()
	defer s.unlock()
	close(round.done)
	if round.isAnswered {
		s.faultReports.round = nil
	} else {
		round.failedAt = s.now
	}
}

// renewReports returns once the proven faults cover what a quorum of the replicas
// reports after this call. It takes the lock.
func (s *session) renewReports(ctx context.Context) error {
	// The query only causes responses, each of which passes through handleFaultReport.
	var answered tracking.ReplicaSet
	err := s.client.collectAnswers(ctx, s.ledger, auditquery.QueryFaults, nil, proof.QuorumSize, nextReplicaDelay, func(replicaIndex uint8, _ []byte) error {
		answered |= 1 << replicaIndex
		if answered.Len() < proof.QuorumSize {
			return errTooFewAnswers
		}
		return nil
	})
	// One replica's report suffices, because the evidence is verified. The call does not
	// wait for verifyFaultReports to do that, since a lying replica can delay it.
	var reported label.Set
	s.lock()
	for _, accused := range s.faultReports.latest {
		reported = reported.Union(accused)
	}
	s.unlock()
	if !s.client.verifyAccusations(ctx, s.ledger, reported.Intersect(label.NewRangeSet(s.client.keyring.LedgerCount()))) && ctx.Err() != nil {
		return s.client.newTimeoutError(ctx, s.ledger, nil)
	}
	return err
}
