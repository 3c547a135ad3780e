package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// registrationLinger is how long a lookup waits for others to share its query.
	registrationLinger  = time.Millisecond
	registrationTimeout = 1500 * time.Millisecond
)

type registrationLookup struct {
	// states loses the registered ones before done gets the result.
	states []*receipt.State
	done   chan error
}

// registrationQueue passes the lookups at one issuer to sendRegistrationQueries, which runs only while there are some.
type registrationQueue struct {
	mutex     sync.Mutex
	lookups   []*registrationLookup
	isRunning bool
}

// removeRegistered deletes those of states that f+1 replicas of the issuer s have in their registry. Concurrent calls share a query.
func (s *session) removeRegistered(states []*receipt.State) ([]*receipt.State, error) {
	queue, lookup := &s.registrations, &registrationLookup{states, make(chan error, 1)}
	queue.mutex.Lock()
	queue.lookups = append(queue.lookups, lookup)
	if !queue.isRunning {
		queue.isRunning = true
		go s.sendRegistrationQueries()
	}
	queue.mutex.Unlock()
	err := <-lookup.done
	return lookup.states, err
}

// takeLookups returns as many lookups as fit in one query. The caller must end if there are none.
func (q *registrationQueue) takeLookups() (taken []*registrationLookup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	stateCount := 0
	for _, lookup := range q.lookups {
		stateCount += len(lookup.states)
		if stateCount > api.MaxRegistrationDigests && taken != nil {
			break
		}
		taken = append(taken, lookup)
	}
	q.lookups, q.isRunning = slices.Delete(q.lookups, 0, len(taken)), taken != nil
	return taken
}

func (s *session) sendRegistrationQueries() {
	for {
		time.Sleep(registrationLinger)
		lookups := s.registrations.takeLookups()
		if lookups == nil {
			return
		}
		var digests []byte
		for _, lookup := range lookups {
			for _, state := range lookup.states {
				digests = append(digests, new(state.Digest())[:]...)
			}
		}
		confirming, err := s.queryRegistrations(digests)
		for _, lookup := range lookups {
			unregistered := lookup.states[:0]
			for index, state := range lookup.states {
				if !confirming[index].HasHonestReplica() {
					unregistered = append(unregistered, state)
				}
			}
			confirming, lookup.states = confirming[len(lookup.states):], unregistered
			lookup.done <- err
		}
	}
}

// queryRegistrations returns the replicas that have registered each of the concatenated digests.
// It fails only if fewer than f+1 replicas answer, so that one replica cannot cause an error.
func (s *session) queryRegistrations(digests []byte) ([]tracking.ReplicaSet, error) {
	ctx, cancel := context.WithTimeout(withReservedSlot(s.client.ctx), registrationTimeout)
	defer cancel()
	confirming := make([]tracking.ReplicaSet, len(digests)/len(receipt.Digest{}))
	var answered tracking.ReplicaSet
	err := s.client.collectAnswers(ctx, s.ledger, api.QueryRegistrations, digests, proof.MaxFaultyReplicas+1, nextReplicaDelay, func(replicaIndex uint8, flags []byte) error {
		if len(flags) != len(confirming) {
			return fmt.Errorf("answer has %d flags, expected %d", len(flags), len(confirming))
		}
		answered.Add(replicaIndex)
		isComplete := true
		for index, flag := range flags {
			if flag == 1 {
				confirming[index].Add(replicaIndex)
			}
			isComplete = isComplete && confirming[index].HasHonestReplica()
		}
		if !isComplete && answered.Len() < proof.QuorumSize {
			return errTooFewAnswers
		}
		return nil
	})
	if answered.HasHonestReplica() {
		return confirming, nil
	}
	return confirming, err
}
