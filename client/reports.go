package client

import (
	"context"
	"fmt"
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
	// maxReportAge is the age of a ledger's last report at which it has missed a poll.
	maxReportAge = monitorInterval + recordGracePeriod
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
	s.reportedAt.Store(int64(times[proof.ReplicaCount-proof.QuorumSize]))
}

// requestReports makes each replica respond. It takes the lock.
func (s *session) requestReports() {
	s.lock()
	defer s.unlock()
	s.needsRefresh = true
	s.maybeRefresh()
}

// hasRecentReport reports whether a quorum of a ledger other than controller has
// reported within reportLifetime. It renews a report that is about to expire.
func (c *Client) hasRecentReport(controller label.LedgerID) bool {
	now, ledgerCount := time.Since(clockOrigin), c.keyring.LedgerCount()
	var expiring *session
	expiringAge := reportLifetime
	for ledger := range ledgerCount {
		s := c.sessions[ledger].Load()
		if s == nil || s.ledger == controller {
			continue
		}
		if age := now - time.Duration(s.reportedAt.Load()); age < reportLifetime/2 {
			return true
		} else if age < expiringAge {
			expiring, expiringAge = s, age
		}
	}
	if expiring != nil {
		expiring.requestReports()
	}
	return expiring != nil || c.keyring.RemainingLedgers().Len() == 1
}

// listUnreportedLedgers returns the remaining ledgers of which no quorum has answered the last poll of monitorLedgers.
func (c *Client) listUnreportedLedgers() (unreported label.Set) {
	now := time.Since(clockOrigin)
	for ledger := range c.keyring.RemainingLedgers().All() {
		if now-time.Duration(c.getSession(ledger).reportedAt.Load()) > maxReportAge {
			unreported.Add(ledger)
		}
	}
	return unreported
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

// runReportRound asks all other ledgers until one reports. It takes the lock.
func (s *session) runReportRound(round *reportRound) {
	c := s.client
	for deadline := time.Now().Add(reportTimeout); !round.isAnswered && time.Now().Before(deadline) && c.ctx.Err() == nil; {
		for ledger := range label.NewRangeSet(c.keyring.LedgerCount()).Subtract(label.NewSet(s.ledger)).All() {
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

// renewAllReports calls renewReports for each ledger.
func (c *Client) renewAllReports(ctx context.Context, suspects label.Set) <-chan ledgerResponse[struct{}] {
	return callAllLedgers(c, func(ledger label.LedgerID) (struct{}, error) {
		return struct{}{}, c.getSession(ledger).renewReports(ctx, suspects)
	})
}

// renewReports returns once the proven faults cover what a quorum of the replicas
// reports about suspects after this call. It takes the lock.
func (s *session) renewReports(ctx context.Context, suspects label.Set) error {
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
	if !s.client.verifyAccusations(ctx, s.ledger, reported.Intersect(suspects)) && ctx.Err() != nil {
		return s.client.newTimeoutError(ctx, s.ledger, nil)
	}
	return err
}
