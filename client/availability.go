package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cmp"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// monitorInterval is how often a client asks one ledger for a newer manifest.
	monitorInterval = 2 * time.Second
	// After readinessRenewalAge, an order starts a new check of its ledger. After readinessTimeout more, it waits for that check.
	readinessRenewalAge = 2 * time.Second
	// readinessTimeout is how long a ledger has to report that it is ready. It
	// exceeds the delay of a reconnection, so a ledger that has just returned passes.
	readinessTimeout      = 3 * time.Second
	readinessPollInterval = 100 * time.Millisecond
)

// CheckRoute returns ErrUnavailable if a source or the deciding ledger of request is down, and the error of
// CheckLoad. It is for a caller that stores a request before it submits it. Submit makes the
// same checks, but only of ledgers that the request would wait for with locked inputs.
func (c *Client) CheckRoute(ctx context.Context, request *Request) error {
	err := cmp.Or(c.checkNotRetired(request.listLedgers()), c.CheckLoad(request))
	if err != nil {
		return err
	}
	sources, decider := request.getRoute()
	unchecked := c.listUncheckedLedgers(sources, decider)
	if !c.getSession(decider).isReady() {
		unchecked.Add(decider)
	}
	return c.checkReadiness(ctx, unchecked)
}

// listUncheckedLedgers returns the ledgers that another one would wait for with locked
// inputs, unless they are known to be ready. Nothing is locked while an only source is down.
func (c *Client) listUncheckedLedgers(sources label.Set, decider label.LedgerID) (unchecked label.Set) {
	if sources.Len() > 1 {
		for source := range sources.All() {
			if !c.getSession(source).isReady() {
				unchecked.Add(source)
			}
		}
	}
	if !sources.Contains(decider) && !c.getSession(decider).isReady() {
		unchecked.Add(decider)
	}
	return unchecked
}

func (c *Client) checkReadiness(ctx context.Context, ledgers label.Set) error {
	if ledgers.IsEmpty() {
		return nil
	}
	responses := callLedgers(ledgers, func(ledger label.LedgerID) (struct{}, error) {
		return struct{}{}, c.getSession(ledger).waitUntilReady(ctx)
	})
	for range cap(responses) {
		response := <-responses
		if response.err != nil {
			return fmt.Errorf("%w; this attempt sent nothing, and can be repeated", response.err)
		}
	}
	return nil
}

// isReady reports whether a recent check has passed, and renews it in the background. It needs no lock.
func (s *session) isReady() bool {
	now := time.Since(clockOrigin)
	age, checkedAt := now-time.Duration(s.readyAt.Load()), s.readinessCheckedAt.Load()
	if age > readinessRenewalAge+readinessTimeout {
		return false
	}
	if age > readinessRenewalAge && now-time.Duration(checkedAt) > readinessRenewalAge && s.readinessCheckedAt.CompareAndSwap(checkedAt, int64(now)) {
		go func() { _ = s.waitUntilReady(s.client.ctx) }() // The next order reports a failure.
	}
	return true
}

// recordCommit lets a recent certified block stand in for a check of a ledger that has passed one. It needs no lock.
func (s *session) recordCommit(blockTime time.Time) {
	age, readyAt := time.Since(blockTime), s.readyAt.Load()
	if committedAt := int64(time.Since(clockOrigin) - max(age, 0)); readyAt != 0 && committedAt > readyAt {
		s.readyAt.CompareAndSwap(readyAt, committedAt)
	}
}

// waitUntilReady updates s.readyAt. Concurrent calls share one check. It takes the lock.
func (s *session) waitUntilReady(ctx context.Context) error {
	results := s.readinessCheck.DoChan("", func() (any, error) {
		if !s.pollReadiness() {
			s.readyAt.Store(0)
			return false, nil
		}
		s.readyAt.Store(int64(time.Since(clockOrigin)))
		return true, nil
	})
	select {
	case result := <-results:
		if result.Val.(bool) {
			return nil
		}
	case <-ctx.Done():
	}
	return s.explainUnavailability()
}

func (s *session) explainUnavailability() error {
	s.lock()
	defer s.unlock()
	switch {
	case s.client.ctx.Err() != nil:
		return ErrClosed
	case s.fatalError != nil:
		return s.fatalError
	}
	err := fmt.Errorf("%w: %s is not ready", ErrUnavailable, s.client.Manifest().DescribeLedger(s.ledger))
	return addLastError(err, s.explainDelay(nil))
}

// pollReadiness reports whether f+1 replicas, and so an honest one, claim within
// readinessTimeout that the ledger can commit. After the first check a quorum must answer,
// because the interval between checks adds to the seconds in which replicas notice that their peers are silent.
func (s *session) pollReadiness() bool {
	ctx, cancel := context.WithTimeout(s.client.ctx, readinessTimeout)
	defer cancel()
	responses := make(chan queryResponse, proof.ReplicaCount)
	queryStatus := func(replica *stream) { s.startInternalQuery(ctx, replica, api.QueryStatus, nil, responses) }
	for _, replica := range s.streams {
		queryStatus(replica)
	}
	var ready, answered tracking.ReplicaSet
	needsQuorum := s.hasCheckedReadiness.Swap(true)
	for !ready.HasHonestReplica() || needsQuorum && answered.Len() < proof.QuorumSize {
		select {
		case <-ctx.Done():
			return false
		case response := <-responses:
			if response.err == nil || errors.Is(response.err, ErrOverloaded) {
				answered.Add(response.replica.id.Index)
			}
			if claimsReadiness(response) {
				ready.Add(response.replica.id.Index)
			} else {
				time.AfterFunc(readinessPollInterval, func() { queryStatus(response.replica) })
			}
		}
	}
	return true
}

// claimsReadiness counts an overloaded replica as ready: Submit retries overload.
func claimsReadiness(response queryResponse) bool {
	var status api.StatusResult
	err := boundedjson.Unmarshal(response.body, &status)
	return err == nil && status.Ready || errors.Is(response.err, ErrOverloaded)
}

// seemsDown is hasOutage with the lock.
func (s *session) seemsDown() bool {
	s.lock()
	defer s.unlock()
	return s.hasOutage()
}

// hasOutage is isUnresponsive, but leaves a ledger that accepts connections maxReportAge since its last report.
func (s *session) hasOutage() bool {
	return s.isUnreachable() || s.isUnresponsive() && min(s.now-s.createdAt, s.getReportAge(s.now)) > maxReportAge
}

// seemsUnresponsive is isUnresponsive with the lock.
func (s *session) seemsUnresponsive() bool {
	s.lock()
	defer s.unlock()
	return s.isUnresponsive()
}

// isUnresponsive reports whether too few replicas accept connections, or no quorum has answered a poll within recordGracePeriod.
func (s *session) isUnresponsive() bool {
	return s.isUnreachable() || s.getPollAge(s.now) >= s.client.recordGracePeriod
}

func (s *session) newUnresponsiveError() error {
	return fmt.Errorf("%w: %s did not answer", ErrUnavailable, s.client.Manifest().DescribeLedger(s.ledger))
}

// monitorLedgers keeps the manifest of an idle client current. It polls one ledger in turn.
func (c *Client) monitorLedgers() {
	sessions := c.listSessions()
	for range sessions {
		c.monitorCount++
		if s := sessions[c.monitorCount%len(sessions)]; !s.seemsUnresponsive() {
			s.requestReports()
			return
		}
	}
	if len(sessions) > 0 {
		c.RefreshManifest(c.ctx) // If their replicas have moved, only other ledgers can say so.
	}
}
