package following

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// Readers cause at most roundsPerSecond rounds of a ledger, after a burst of burstRounds.
	roundsPerSecond = 4
	burstRounds     = 16
	// From busyFollowerCount owners on, a round counts twice: readers then request rounds without a pause.
	busyFollowerCount = 256
	// pollInterval separates the rounds for waiting readers. It leaves some of roundsPerSecond to the others.
	pollInterval = 300 * time.Millisecond
	queryTimeout = 3 * time.Second
	// gracePeriod is how long a round waits for the last replica. With its answer, a liar's claim of activity causes no read.
	gracePeriod = 100 * time.Millisecond
)

// round is one query to each replica of a ledger.
type round struct {
	ledger     label.LedgerID
	done       chan struct{}
	isFinished bool // without a timeout
	answered   tracking.ReplicaSet
	// Unless a quorum has answered, these are the results of Source.GetHeight.
	height uint64
	err    error
}

// ledgerWatch runs the rounds of one ledger. Its methods require the Watcher's mutex unless they say otherwise.
type ledgerWatch struct {
	*Watcher
	id            label.LedgerID
	subscriptions [proof.ReplicaCount]subscription
	// fallbackHeight is the height of the last round. Every owner may have events up to it.
	fallbackHeight uint64

	// requested is the round that readers wait for. It has not started, so it is newer than their calls.
	requested   *round
	wakeup      chan struct{}
	waiterCount int
	isRunning   bool
	limiter     *rate.Limiter
}

func newLedgerWatch(watcher *Watcher, id label.LedgerID) *ledgerWatch {
	l := &ledgerWatch{Watcher: watcher, id: id, wakeup: make(chan struct{}, 1), limiter: rate.NewLimiter(roundsPerSecond, burstRounds)}
	for index := range l.subscriptions {
		l.subscriptions[index].slot = make(chan struct{}, 1)
	}
	return l
}

func (l *ledgerWatch) requestRound() *round {
	if l.requested == nil {
		l.requested = &round{ledger: l.id, done: make(chan struct{})}
		l.wakeup <- struct{}{} // takeRequestedRound has emptied it.
		l.maybeStartRounds()
	}
	return l.requested
}

func (l *ledgerWatch) maybeStartRounds() {
	if !l.isRunning && (l.requested != nil || l.waiterCount > 0) {
		l.isRunning = true
		go l.runRounds()
	}
}

// runRounds takes the mutex. Once the Watcher's context has ended, each round fails at once.
func (l *ledgerWatch) runRounds() {
	for isRunning := true; isRunning; {
		select {
		case <-l.wakeup:
		case <-time.After(pollInterval):
		}
		_ = l.limiter.WaitN(l.ctx, l.getRoundCost())
		current := l.takeRequestedRound()
		var result round
		result.answered, result.isFinished = l.queryReplicas()
		// After a timeout the replicas may be overloaded, and a read for each owner would keep them so.
		if result.isFinished && result.answered.Len() < proof.QuorumSize {
			// Replicas are unreachable, or have refused the subscription.
			ctx, cancel := context.WithTimeout(l.ctx, queryTimeout)
			result.height, result.err = l.source.GetHeight(ctx, l.id)
			cancel()
		}
		isRunning = l.finishRound(current, &result)
	}
}

// getRoundCost takes the mutex.
func (l *ledgerWatch) getRoundCost() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.followers) >= busyFollowerCount {
		return 2
	}
	return 1
}

// takeRequestedRound takes the mutex.
func (l *ledgerWatch) takeRequestedRound() *round {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.requestRound()
	l.requested = nil
	select {
	case <-l.wakeup:
	default:
	}
	return current
}

// queryReplicas takes the mutex. A slow replica's query continues after it has returned.
func (l *ledgerWatch) queryReplicas() (answered tracking.ReplicaSet, isFinished bool) {
	ctx, cancel := context.WithTimeout(l.ctx, queryTimeout)
	defer cancel()
	answers := make(chan tracking.ReplicaSet, proof.ReplicaCount)
	for index := range uint8(proof.ReplicaCount) {
		go func() { answers <- l.queryReplica(ctx, index) }()
	}
	var graceEnd <-chan time.Time
	for range proof.ReplicaCount {
		if answered.Len() == proof.QuorumSize {
			graceEnd = time.After(gracePeriod)
		}
		select {
		case answer := <-answers:
			answered |= answer
		case <-graceEnd:
			return answered, true
		case <-ctx.Done():
			return answered, answered.Len() >= proof.QuorumSize
		}
	}
	return answered, ctx.Err() == nil
}

// finishRound takes the mutex, and reports whether another round is needed.
func (l *ledgerWatch) finishRound(current, result *round) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current.isFinished, current.answered, current.height, current.err = result.isFinished, result.answered, result.height, result.err
	close(current.done)
	if result.height > l.fallbackHeight {
		for _, f := range l.followers {
			f.wakeReaders()
		}
	}
	l.fallbackHeight = result.height
	l.isRunning = l.requested != nil || l.waiterCount > 0
	return l.isRunning
}

type verdict uint8

const (
	verdictQuiet verdict = iota
	verdictChanged
	verdictUnavailable
	// verdictPending means that too few replicas follow the owner yet.
	verdictPending
)

// evaluateRound advances cursor if a quorum claims that f has no later event. A quorum includes an honest
// voter of each block certified before the round, and one of its two highest replicas is honest.
func (l *ledgerWatch) evaluateRound(r *round, f *Follower, cursor Cursor) verdict {
	claims, seenHeight := &f.positions[l.id], cursor[l.id]
	quiet := claims.listQuietReplicas(seenHeight) & r.answered
	switch {
	case l.ctx.Err() != nil:
		return verdictChanged // The read reports that the client is closed.
	case !r.isFinished || (r.err != nil && l.source.IsUnavailable(r.err)):
		return verdictUnavailable
	case (quiet | r.answered&^claims.following).Len() < proof.QuorumSize:
		return verdictChanged
	case quiet.Len() < proof.QuorumSize:
		return verdictPending
	}
	var heights [proof.ReplicaCount]uint64
	for index := range heights {
		if quiet.Contains(uint8(index)) {
			heights[index] = l.subscriptions[index].height
		}
	}
	slices.Sort(heights[:])
	if heights[len(heights)-1] < seenHeight {
		return verdictChanged // The read reports a cursor that is ahead of the ledger.
	}
	cursor[l.id] = max(seenHeight, heights[len(heights)-1-proof.MaxFaultyReplicas])
	return verdictQuiet
}
