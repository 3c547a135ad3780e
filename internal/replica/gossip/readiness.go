package gossip

import (
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxClockLead is how far a replica's clock may be ahead of every other ledger's.
	maxClockLead = time.Minute
	// maxStartJump is how far past the last confirmed time a replica may start without a
	// confirmation. It covers a reboot, and bounds the outage that a wrong clock can cause.
	maxStartJump = 10 * time.Minute
	// clockSampleRounds is the number of rounds for which another ledger's time counts.
	clockSampleRounds = 5
	// outagePollTimeout replaces Options.PollTimeout after an outage. It starts when the first other ledger is reachable.
	outagePollTimeout = 5 * time.Second
)

// Errors of Node.CheckReady.
var (
	ErrWaitingForLedgers = errors.New("waiting for other ledgers")
	ErrClockAhead        = errors.New("the clock is ahead of every reachable ledger")
)

// readiness records what other ledgers have said about this replica's past and clock.
type readiness struct {
	// Until pollEnd, the replica waits for silentLedgers, which have not replied
	// since its start, and for one ledger whose clock is not far behind its own.
	pollEnd       clock.Instant
	silentLedgers label.Set
	// hasOutage is set from a start or a forward step far past the last known time, which is how a reverted
	// machine image appears, until another ledger replies or f+1 replicas of this one confirm the clock.
	hasOutage bool
	// leadingLedgers last sent a time that was over maxClockLead ahead. With two of them, a forward step is a correction.
	leadingLedgers label.Set
	// agreedUntil and aheadUntil end the validity of the last time from another
	// ledger that was within maxClockLead, and of the last that was behind by clockLead.
	agreedUntil, aheadUntil clock.Instant
	clockLead               time.Duration
	// isClockSuspect is set from a forward step or a measured lead until another
	// ledger or f+1 replicas of this one agree, or the clock is set back. It has no
	// timeout, because a partition must not let a wrong time into a block.
	isClockSuspect bool
	// replicaAgreedUntil is like agreedUntil, for each replica of this ledger that trusts its clock.
	replicaAgreedUntil [proof.ReplicaCount]clock.Instant
}

// setTime detects steps of the wall clock, which make earlier comparisons of it meaningless.
func (n *Node) setTime(now clock.Reading) {
	elapsed := now.Wall.Sub(n.wallTime)
	switch {
	case n.now == 0:
		// The time given to NewNode precedes the replay of the log, which can outlast PollTimeout.
		n.pollEnd = now.Monotonic.Add(n.options.PollTimeout)
	case elapsed > maxClockLead:
		n.readiness = readiness{isClockSuspect: true, hasOutage: n.leadingLedgers.Len() < 2, silentLedgers: n.listOtherLedgers()}
		n.nextRound = now.Monotonic
		// An image with the memory resumes this process, so earlier answers and versions no longer count.
		n.version = max(n.version+1, uint64(now.Wall))
		n.startVersion = n.version
		for _, peer := range n.peers {
			peer.hasAnswered = false
		}
	case elapsed < -n.options.Interval:
		isSuspect := n.isClockSuspect && elapsed > -maxClockLead
		n.readiness = readiness{pollEnd: n.pollEnd, silentLedgers: n.silentLedgers, isClockSuspect: isSuspect, hasOutage: n.hasOutage && isSuspect}
		n.nextRound = now.Monotonic
	}
	n.now, n.wallTime = now.Monotonic, now.Wall
}

// CheckStartTime requires a confirmation of the clock if now is far past confirmedTime,
// the latest time that the replica trusted before this start. 0 means that there is none.
func (n *Node) CheckStartTime(now, confirmedTime receipt.Timestamp) {
	n.isClockSuspect = confirmedTime != 0 && now.Sub(confirmedTime) > maxStartJump
	n.hasOutage = n.isClockSuspect
}

// RenewConfirmedTime returns now if the clock is trusted, and otherwise confirmedTime.
// A confirmedTime close to now comes from the operator, and confirms the clock.
func (n *Node) RenewConfirmedTime(now clock.Reading, confirmedTime receipt.Timestamp) receipt.Timestamp {
	n.setTime(now)
	if now.Wall.Sub(confirmedTime).Abs() <= maxClockLead && !n.isClockAhead() && confirmedTime != n.lastTrustedTime {
		n.isClockSuspect, n.hasOutage = false, false
	}
	if n.isClockTrusted() {
		confirmedTime = now.Wall
	}
	n.lastTrustedTime = confirmedTime
	return confirmedTime
}

func (n *Node) recordReply(peer *peer, ledgerTime receipt.Timestamp) {
	if peer.hasAnswered {
		n.silentLedgers.Remove(peer.id.Ledger)
	}
	n.leadingLedgers.Remove(peer.id.Ledger)
	if ledgerTime.Sub(n.wallTime) > maxClockLead {
		n.leadingLedgers.Add(peer.id.Ledger)
	}
	if n.hasOutage {
		n.hasOutage, n.pollEnd = false, n.now.Add(outagePollTimeout)
	}
	validUntil := n.now.Add(clockSampleRounds * n.options.Interval)
	if ledgerTime >= n.wallTime.Add(-maxClockLead) {
		n.agreedUntil, n.isClockSuspect = validUntil, false
		return
	}
	if n.now >= max(n.agreedUntil, n.aheadUntil) {
		n.nextRound = n.now // Ask the others at once: this ledger's clock may be the wrong one.
	}
	n.aheadUntil, n.clockLead = validUntil, n.wallTime.Sub(ledgerTime)
	n.isClockSuspect = n.now >= n.agreedUntil
}

func (n *Node) isClockAhead() bool { return n.now >= n.agreedUntil && n.now < n.aheadUntil }

func (n *Node) isClockTrusted() bool {
	return !n.isClockSuspect && !n.isClockAhead() && n.now >= n.pollEnd
}

// recordReplicaTime lets f+1 replicas of this ledger confirm the clock, because
// this replica's only peer in each other ledger may be the faulty one.
func (n *Node) recordReplicaTime(index uint8, received *summary) {
	if !received.isClockTrusted || received.time < n.wallTime.Add(-maxClockLead) {
		n.replicaAgreedUntil[index] = 0
		return
	}
	n.replicaAgreedUntil[index] = n.now.Add(clockSampleRounds * n.options.Interval)
	if n.isConfirmedByReplicas() && !n.isClockAhead() {
		n.isClockSuspect, n.hasOutage = false, false
	}
}

func (n *Node) isConfirmedByReplicas() bool {
	agreedCount := 0
	for _, validUntil := range n.replicaAgreedUntil {
		if n.now < validUntil {
			agreedCount++
		}
	}
	return agreedCount > proof.MaxFaultyReplicas
}

// needsPoll renews an agreement two rounds before it ends, so that a ledger
// whose clock is behind does not interrupt this one.
func (n *Node) needsPoll(peer *peer) bool {
	if peer.id.Ledger == n.id.Ledger {
		return n.isClockSuspect
	}
	needsClockSample := n.isClockSuspect || n.now < max(n.pollEnd, n.aheadUntil) && n.now.Add(2*n.options.Interval) >= n.agreedUntil
	return needsClockSample || (n.now < n.pollEnd && n.silentLedgers.Contains(peer.id.Ledger))
}

// CheckReady returns why the replica must not prepare a new block now. Block
// time never decreases, so a block from a clock that is far ahead would expire
// all orders until that time. And a ledger restored from an old backup must
// hear of its later certificates before it signs a different block.
func (n *Node) CheckReady(now clock.Reading) error {
	n.setTime(now)
	// Each foreign time is one replica's claim. An outvoted one still keeps this replica from
	// confirming its peers, so that four wrong clocks do not confirm each other.
	isOutvoted := n.isClockAhead() && n.isConfirmedByReplicas()
	switch {
	case len(n.chains) == 1:
	case n.isClockAhead() && !isOutvoted:
		return fmt.Errorf("%w: by %v, limit is %v", ErrClockAhead, n.clockLead.Round(time.Second), maxClockLead)
	case n.now < n.pollEnd && !n.silentLedgers.IsEmpty():
		return fmt.Errorf("%w: %v have not sent their latest certificate of this ledger", ErrWaitingForLedgers, n.silentLedgers)
	case isOutvoted:
	case n.isClockSuspect || n.now < n.pollEnd && n.now >= n.agreedUntil:
		return fmt.Errorf("%w: none has confirmed that this clock is at most %v ahead; if it is right, run 'tessera replica confirm-clock'",
			ErrWaitingForLedgers, maxClockLead)
	}
	return nil
}
