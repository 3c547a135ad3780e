package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// nextReplicaDelay is how long Query waits for one replica before it also asks the next.
	nextReplicaDelay = 400 * time.Millisecond
	// pageTimeout is how long a list waits for one page before it counts the ledger as unavailable.
	pageTimeout = 10 * time.Second
)

type queryCall struct {
	ctx     context.Context
	request *api.Query
	replica *stream
	isSent  bool
	// Either done or responses gets the result. Only a call with done counts toward MaxInFlight.
	done      func([]byte, error)
	responses chan<- queryResponse
}

// QueryReplica sends one query to one replica, without a retry. The answer is
// only that replica's claim.
func (c *Client) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	return waitForResult(func(done func([]byte, error)) { c.startQuery(ctx, replica, kind, body, done) })
}

// GetLeaderIndex returns the replica that leads ledger, as of the client's latest responses from it. It is 0 for an unknown ledger.
func (c *Client) GetLeaderIndex(ledger label.LedgerID) uint8 {
	if c.checkLedger(ledger) != nil {
		return 0
	}
	s := c.getSession(ledger)
	s.lock()
	defer s.unlock()
	return s.machine.GetLeader()
}

// Query asks the replicas of ledger in turn until accept, which verifies an
// answer, returns nil. It retries replicas that are unavailable until ctx ends,
// and gives up once a quorum has failed for any other reason.
func (c *Client) Query(ctx context.Context, ledger label.LedgerID, kind string, body []byte, accept func(answer []byte) error) error {
	return c.collectAnswers(ctx, ledger, kind, body, 1, nextReplicaDelay, func(_ uint8, answer []byte) error { return accept(answer) })
}

// QueryMatching returns an answer that f+1 replicas of ledger gave byte for
// byte, and so at least one honest replica. It retries like Query.
func (c *Client) QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) (matching []byte, err error) {
	return c.queryMatchingWithDelay(ctx, ledger, kind, body, proof.MaxFaultyReplicas+1, nextReplicaDelay)
}

// queryMatchingWithDelay needs matchCount equal answers. It asks a further replica after each nextDelay without an answer.
func (c *Client) queryMatchingWithDelay(ctx context.Context, ledger label.LedgerID, kind string, body []byte, matchCount int, nextDelay time.Duration, order ...*stream) (matching []byte, err error) {
	answers := map[uint8][]byte{}
	err = c.collectAnswers(ctx, ledger, kind, body, matchCount, nextDelay, func(replicaIndex uint8, answer []byte) error {
		answers[replicaIndex] = answer
		var agreeing tracking.ReplicaSet
		for index, other := range answers {
			if bytes.Equal(other, answer) {
				agreeing |= 1 << index
			}
		}
		if agreeing.Len() < matchCount {
			return errTooFewAnswers
		}
		matching = answer
		return nil
	}, order...)
	return matching, err
}

// errTooFewAnswers is the result of an accept function that keeps a valid
// answer and needs those of further replicas.
var errTooFewAnswers = fmt.Errorf("%w: too few replicas gave matching answers", ErrUnavailable)

type queryResponse struct {
	replica *stream
	body    []byte
	err     error
}

// collectAnswers implements Query. It starts with initialCount replicas at once, and adds one after each nextDelay.
// order, unless empty, has all replicas and replaces rankReplicas.
func (c *Client) collectAnswers(ctx context.Context, ledger label.LedgerID, kind string, body []byte, initialCount int, nextDelay time.Duration,
	accept func(replicaIndex uint8, answer []byte) error, order ...*stream,
) error {
	if err := c.checkLedger(ledger); err != nil {
		return err
	}
	ctx, cancel := c.newLedgerContext(ctx, ledger)
	defer cancel()
	s := c.getSession(ledger)
	candidates, responses := slices.Clone(order), make(chan queryResponse, proof.ReplicaCount)
	if len(candidates) == 0 {
		candidates = s.rankReplicas()
	}
	var waiting []*stream
	timer := time.NewTimer(nextDelay)
	defer timer.Stop()
	queryNextReplica := func() {
		if len(candidates) > 0 {
			replica := candidates[0]
			candidates, waiting = candidates[1:], append(waiting, replica)
			c.startQuery(ctx, replica.id, kind, body, func(body []byte, err error) { responses <- queryResponse{replica, body, err} })
			timer.Reset(nextDelay)
		}
	}
	for range initialCount {
		queryNextReplica()
	}
	var lastError error
	for responseCount, finalCount := 0, 0; finalCount < proof.QuorumSize; {
		select {
		case <-ctx.Done():
			return c.newTimeoutError(ctx, ledger, lastError)
		case <-timer.C:
			queryNextReplica()
		case response := <-responses:
			waiting = slices.DeleteFunc(waiting, func(replica *stream) bool { return replica == response.replica })
			lastError = response.err
			if lastError == nil {
				lastError = accept(response.replica.id.Index, response.body)
				if lastError == nil {
					s.suspectFirst(waiting)
					return nil
				}
			}
			if errors.Is(lastError, ErrUnavailable) || errors.Is(lastError, ErrOverloaded) {
				candidates = append(candidates, response.replica)
			} else {
				finalCount++
			}
			responseCount++
			if responseCount >= proof.ReplicaCount {
				timer.Reset(computeBackoff(responseCount/proof.ReplicaCount-1) / proof.ReplicaCount)
			} else if responseCount >= initialCount || !errors.Is(lastError, errTooFewAnswers) {
				queryNextReplica()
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
	first, spare := s.machine.GetWatcher(), s.getSpare()
	ranked := slices.Concat(s.streams[first:], s.streams[:first])
	return append(slices.DeleteFunc(ranked, func(replica *stream) bool { return replica == spare }), spare)
}

// suspectFirst makes the first of slowReplicas, if any, the last choice of later calls.
func (s *session) suspectFirst(slowReplicas []*stream) {
	if len(slowReplicas) > 0 {
		s.lock()
		defer s.unlock()
		s.machine.SuspectReplica(slowReplicas[0].id.Index)
	}
}

func (c *Client) startQuery(ctx context.Context, replica proof.ReplicaID, kind string, body []byte, done func([]byte, error)) {
	if size := len(kind) + len(body); replica.Index >= proof.ReplicaCount || size > message.MaxPayloadSize {
		done(nil, fmt.Errorf("%w: query of %d bytes to replica %v, expected at most %d bytes and an index below %d",
			ErrInvalidRequest, size, replica, message.MaxPayloadSize, proof.ReplicaCount))
		return
	}
	s, err := c.beginCall(ctx, replica.Ledger)
	if err != nil {
		done(nil, err)
		return
	}
	s.addQuery(&queryCall{ctx: ctx, replica: s.streams[replica.Index], done: done}, kind, body)
}

// startInternalQuery sends a query of the client's own. responses must have capacity
// for the result. It takes the lock.
func (s *session) startInternalQuery(ctx context.Context, replica *stream, kind string, body []byte, responses chan<- queryResponse) {
	s.addQuery(&queryCall{ctx: ctx, replica: replica, responses: responses}, kind, body)
}

func (s *session) addQuery(call *queryCall, kind string, body []byte) {
	s.lock()
	defer s.unlock()
	call.request = &api.Query{Tag: s.allocateTag(), Kind: kind, Body: body}
	s.queries[call.request.Tag] = call
	s.scheduleTick()
	s.advanceQuery(call)
}

func (s *session) advanceQuery(call *queryCall) {
	switch tag := call.request.Tag; {
	case s.fatalError != nil:
		s.completeQuery(call.replica, tag, nil, s.fatalError)
	case call.replica.err != nil:
		s.completeQuery(call.replica, tag, nil, call.replica.err)
	case call.ctx.Err() != nil:
		if call.isSent {
			s.queueEntry(call.replica, &api.Query{Tag: tag, Kind: api.QueryCancel}, s.client.linger)
		}
		s.completeQuery(call.replica, tag, nil, fmt.Errorf("%w: replica %v did not answer: %w", ErrUnavailable, call.replica.id, call.ctx.Err()))
	case !call.isSent:
		call.isSent = s.queueEntry(call.replica, call.request, 0)
	}
}

func (s *session) completeQuery(replica *stream, tag uint64, body []byte, err error) {
	call := s.queries[tag]
	if call == nil || call.replica != replica {
		return
	}
	delete(s.queries, tag)
	if call.done == nil {
		call.responses <- queryResponse{replica, body, err}
		return
	}
	s.endCall(callbackFunc(func() { call.done(body, err) }))
}

// queryMatchingJSON is QueryMatching for a query whose answer is the JSON form of a T.
func queryMatchingJSON[T any](ctx context.Context, c *Client, ledger label.LedgerID, kind string, body []byte) (result T, err error) {
	answer, err := c.QueryMatching(ctx, ledger, kind, body)
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	return result, err
}
