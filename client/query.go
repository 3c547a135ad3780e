package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// nextReplicaDelay is how long Query waits for one replica before it also asks the next.
const nextReplicaDelay = time.Second

type queryCall struct {
	ctx     context.Context
	request *api.Query
	replica *stream
	isSent  bool
	done    func([]byte, error)
}

// QueryReplica sends one query to one replica, without a retry. The answer is
// only that replica's claim.
func (c *Client) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	return waitForResult(func(done func([]byte, error)) { c.startQuery(ctx, replica, kind, body, done) })
}

// Query asks the replicas of ledger in turn until accept, which verifies an
// answer, returns nil. It retries replicas that are unavailable until ctx ends,
// and gives up once a quorum has failed for any other reason.
func (c *Client) Query(ctx context.Context, ledger label.LedgerID, kind string, body []byte, accept func(answer []byte) error) error {
	if err := c.checkLedger(ledger); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type response struct {
		replica *stream
		body    []byte
		err     error
	}
	s := c.getSession(ledger)
	candidates, responses := s.rankReplicas(), make(chan response, proof.ReplicaCount)
	first, timer := candidates[0], time.NewTimer(0)
	defer timer.Stop()
	var lastError error
	for errorCount, finalCount := 0, 0; finalCount < proof.QuorumSize; {
		select {
		case <-ctx.Done():
			return newTimeoutError(ctx, ledger, lastError)
		case <-timer.C:
			if len(candidates) > 0 {
				replica := candidates[0]
				candidates = candidates[1:]
				c.startQuery(ctx, replica.id, kind, body, func(body []byte, err error) { responses <- response{replica, body, err} })
				timer.Reset(nextReplicaDelay)
			}
		case received := <-responses:
			if lastError = received.err; lastError == nil {
				if lastError = accept(received.body); lastError == nil {
					s.demoteUnless(received.replica == first, first)
					return nil
				}
			}
			if errors.Is(lastError, ErrUnavailable) || errors.Is(lastError, ErrOverloaded) {
				candidates = append(candidates, received.replica)
			} else {
				finalCount++
			}
			timer.Reset(0)
			if errorCount++; errorCount >= proof.ReplicaCount {
				timer.Reset(computeBackoff(errorCount/proof.ReplicaCount-1) / proof.ReplicaCount)
			}
		}
	}
	return lastError
}

// encodeQuery encodes one of the query types of package api, which cannot fail.
func encodeQuery(query any) []byte {
	body, err := json.Marshal(query)
	if err != nil {
		panic(err)
	}
	return body
}

// rankReplicas returns the replicas in the order in which to query them.
func (s *session) rankReplicas() []*stream {
	s.lock()
	defer s.unlock()
	first := s.getWatcher().id.Index
	return append(append([]*stream{}, s.streams[first:]...), s.streams[:first]...)
}

// demoteUnless makes replica the last choice of later calls unless it has answered.
func (s *session) demoteUnless(hasAnswered bool, replica *stream) {
	if !hasAnswered {
		s.lock()
		defer s.unlock()
		s.suspect = replica
	}
}

func (c *Client) startQuery(ctx context.Context, replica proof.ReplicaID, kind string, body []byte, done func([]byte, error)) {
	if size := len(kind) + len(body); replica.Index >= proof.ReplicaCount || size > message.MaxPayloadSize {
		done(nil, fmt.Errorf("%w: query of %d bytes to replica %v, expected at most %d bytes and an index below %d",
			ErrInvalidRequest, size, replica, message.MaxPayloadSize, proof.ReplicaCount))
		return
	}
	s, err := c.beginCall(replica.Ledger)
	if err != nil {
		done(nil, err)
		return
	}
	s.lock()
	defer s.unlock()
	call := &queryCall{ctx: ctx, request: &api.Query{Tag: s.allocateTag(), Kind: kind, Body: body}, replica: s.streams[replica.Index], done: done}
	s.queries[call.request.Tag] = call
	s.activate()
	s.advanceQuery(call)
}

func (s *session) advanceQuery(call *queryCall) {
	switch tag := call.request.Tag; {
	case s.fatalError != nil:
		s.completeQuery(call.replica, tag, nil, s.fatalError)
	case call.replica.err != nil:
		s.completeQuery(call.replica, tag, nil, call.replica.err)
	case call.ctx.Err() != nil:
		s.completeQuery(call.replica, tag, nil, fmt.Errorf("%w: replica %v did not answer: %w", ErrUnavailable, call.replica.id, call.ctx.Err()))
	case !call.isSent:
		if batch := s.reserveEntry(call.replica, len(call.request.Kind)+len(call.request.Body)); batch != nil {
			batch.Queries, call.isSent = append(batch.Queries, call.request), true
		}
	}
}

func (s *session) completeQuery(replica *stream, tag uint64, body []byte, err error) {
	if call := s.queries[tag]; call != nil && call.replica == replica {
		delete(s.queries, tag)
		s.queueCallback(func() { call.done(body, err) })
	}
}
