package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"cmp"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/timing"
)

// endpoint is what a stream is opened with. The stream restarts when it changes.
type endpoint struct {
	address  string
	identity *clientIdentity
}

func (s *session) getEndpoint(replica *stream) endpoint {
	return endpoint{s.client.Manifest().Ledgers[s.ledger].Replicas[replica.id.Index].Address, s.client.identity.Load()}
}

func computeBackoff(errorCount int) time.Duration {
	return tracking.ComputeBackoff(errorCount, rand.Float64())
}

// maintainStream reconnects to replica until the client is closed or the ledger is retired.
func (s *session) maintainStream(replica *stream) {
	for errorCount := 0; s.client.ctx.Err() == nil; errorCount++ {
		startedAt := time.Now()
		ctx, cancel := context.WithCancel(s.client.ctx)
		err := s.runStream(ctx, replica, s.beginAttempt(replica, cancel))
		isRetired := s.checkNotRetired() != nil
		s.endAttempt(replica, err)
		if isRetired {
			cancel()
			return
		}
		if time.Since(startedAt) > tracking.MaxBackoff {
			errorCount = 0
		}
		timing.Sleep(ctx, computeBackoff(errorCount)/2)
		cancel()
	}
}

// beginAttempt returns the endpoint to connect to. It takes the lock.
func (s *session) beginAttempt(replica *stream, cancel context.CancelFunc) endpoint {
	s.lock()
	defer s.unlock()
	replica.endpoint, replica.cancelAttempt = s.getEndpoint(replica), cancel
	if s.checkNotRetired() != nil {
		cancel()
	}
	return replica.endpoint
}

// handleConnection records that replica has responded on a new stream. It takes the lock.
func (s *session) handleConnection(replica *stream, roundTrip time.Duration) {
	s.lock()
	defer s.unlock()
	if !replica.hasConnected {
		replica.hasConnected = true
		s.client.extendFirstPolls()
	}
	s.machine.Pacer.AddRoundTripSample(roundTrip)
	s.setStreamError(replica, nil)
}

// endAttempt records that replica has lost everything that was sent to it. The
// error of an outdated endpoint fails no call. It takes the lock.
func (s *session) endAttempt(replica *stream, err error) {
	s.lock()
	defer s.unlock()
	wasUsable := replica.err == nil
	if replica.endpoint == s.getEndpoint(replica) {
		cause, class := status.Convert(err), ErrUnavailable
		if cause.Code() == codes.Unauthenticated {
			class = ErrUnauthenticated
		}
		text := cause.Message()
		if cause.Code() == codes.Unimplemented && strings.HasPrefix(text, "unknown service") {
			text = "the replica runs an earlier release than this client; its operator must upgrade the ledger"
		}
		s.setStreamError(replica, &replicaError{class, replica.id, text})
	}
	if wasUsable {
		s.resendEntries(replica)
	}
}

// restartOutdatedStreams applies a new address, certificate or retirement. Calls then wait for
// the new connection. It takes the sessions' locks.
func (c *Client) restartOutdatedStreams() {
	for _, s := range c.listSessions() {
		s.lock()
		for _, replica := range s.streams {
			if replica.cancelAttempt != nil && (replica.endpoint != s.getEndpoint(replica) || s.checkNotRetired() != nil) {
				replica.cancelAttempt()
				s.setStreamError(replica, nil)
			}
		}
		s.unlock()
	}
}

func (s *session) setStreamError(replica *stream, err error) {
	if err != nil && replica.err == nil {
		s.machine.SuspectReplica(replica.id.Index)
	}
	s.fatalError = s.checkNotRetired()
	replica.err = cmp.Or(s.fatalError, err)
	s.faultReports.notifyWaiters()
	if refusing := s.listFailedReplicas(ErrUnauthenticated); refusing.HasHonestReplica() {
		s.fatalError = s.streams[refusing.First()].err
	}
	if s.isUnreachable() {
		s.readyAt.Store(0)
	}
}

// isUnreachable reports whether so many connections have failed that the others are no quorum.
func (s *session) isUnreachable() bool {
	return s.listFailedReplicas(ErrUnavailable).HasHonestReplica()
}

// listFailedReplicas returns the replicas whose last connection failed with an error of class.
func (s *session) listFailedReplicas(class error) (failed tracking.ReplicaSet) {
	for _, replica := range s.streams {
		if errors.Is(replica.err, class) {
			failed.Add(replica.id.Index)
		}
	}
	return failed
}

// resendEntries advances every call as if nothing had been sent to replica.
func (s *session) resendEntries(replica *stream) {
	replica.queued = nil
	s.machine.HandleDisconnect(replica.id.Index)
	for _, batch := range s.readBatches {
		batch.sent.Remove(replica.id.Index)
		s.advanceReadBatch(batch)
	}
	for _, call := range s.queries {
		call.isSent = call.isSent && call.replica != replica
		s.advanceQuery(call)
	}
}
