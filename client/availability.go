package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"cmp"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// monitorInterval is how often a client checks the ledgers that it has used.
	monitorInterval = 2 * time.Second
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
	if !c.getSession(decider).isReady.Load() {
		unchecked.Add(decider)
	}
	return c.checkReadiness(ctx, unchecked)
}

// listUncheckedLedgers returns the ledgers that another one would wait for with locked
// inputs, unless they are known to be ready. Nothing is locked while an only source is down.
func (c *Client) listUncheckedLedgers(sources label.Set, decider label.LedgerID) (unchecked label.Set) {
	if sources.Len() > 1 {
		for source := range sources.All() {
			if !c.getSession(source).isReady.Load() {
				unchecked.Add(source)
			}
		}
	}
	if !sources.Contains(decider) && !c.getSession(decider).isReady.Load() {
		unchecked.Add(decider)
	}
	return unchecked
}

func (c *Client) checkReadiness(ctx context.Context, ledgers label.Set) error {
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

// waitUntilReady updates s.isReady. Concurrent calls share one check. It takes the lock.
func (s *session) waitUntilReady(ctx context.Context) error {
	results := s.readinessCheck.DoChan("", func() (any, error) {
		isReady := s.pollReadiness()
		s.isReady.Store(isReady)
		return isReady, nil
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

// hasOutage reports whether too few replicas accept connections, or no quorum has answered the last poll of monitorLedgers.
func (s *session) hasOutage() bool {
	silentSince := max(s.createdAt, time.Duration(s.reportedAt.Load()))
	return s.now-silentSince > maxReportAge || s.isUnreachable()
}

// monitorLedgers keeps the manifest and the readiness of the ledgers in use current.
func (c *Client) monitorLedgers() {
	var checks sync.WaitGroup
	hasUnreachableLedger := false
	for _, s := range c.listSessions() {
		s.requestReports()
		if s.isReady.Load() {
			checks.Go(func() { _ = s.waitUntilReady(c.ctx) }) // The next order reports a failure.
		}
		s.lock()
		hasUnreachableLedger = hasUnreachableLedger || s.isUnreachable()
		s.unlock()
	}
	if hasUnreachableLedger {
		c.RefreshManifest(c.ctx) // If its replicas have moved, only other ledgers can say so.
	}
	checks.Wait()
}
