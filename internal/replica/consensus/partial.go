package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// While all four replicas keep up, each follower checks only a third of a block's signatures,
// and sends a partial prepare. The partial prepares of all three followers form a lock: either
// the leader is honest and has checked everything, or all three followers are honest.
// A follower that gets no lock in time checks the rest, and sends a prepare of the same block.
const (
	// PartCount is the number of followers, each of which checks one part of a block.
	PartCount = proof.ReplicaCount - 1
	// AllParts is the whole block.
	AllParts PartSet = 1<<PartCount - 1

	// Followers stop checking in parts after maxPartialFailureCount blocks without a partial lock.
	// They try again at each multiple of partialRetryInterval, so that all choose the same height.
	maxPartialFailureCount = 4
	partialRetryInterval   = 16

	// The wait for a partial lock is the sum of minPartialTimeout, the processing time of the payload,
	// and a fraction of the block interval. That is larger on a busy machine, where a peer may wait for a CPU.
	minPartialTimeout       = 4 * time.Millisecond
	partialTimeoutPerByte   = 32 * time.Nanosecond
	idleIntervalDivisor     = 6
	busyIntervalDivisor     = 2
	maxPartialBlockInterval = 300 * time.Millisecond
)

// PartSet has one bit for each part of a block.
type PartSet uint8

// Contains reports whether s has the part with the given index.
func (s PartSet) Contains(partIndex int) bool { return s>>partIndex&1 == 1 }

func (s *slot) getPrepares(isPartial bool) *collector {
	if isPartial {
		return &s.partialPrepares
	}
	return &s.prepares
}

// needsConfirmation reports whether the vote for s must wait for a check of the parts that the decoded form of block assumes to be valid.
func (s *slot) needsConfirmation(block *Block) bool {
	return !s.hasPartialLock && block.assumedParts != 0
}

// expectsPartialLock reports whether all three followers will probably check block in parts, and in time.
func (c *Core) expectsPartialLock(block *Block) bool {
	hasRecentLock := max(block.Height, c.partialLockHeight)-min(block.Height, c.partialLockHeight) <= maxPartialFailureCount
	// The monitor would attribute the wait for a slow follower to the leader.
	hasSlowRounds := c.monitor.slowTime > slowPeriod/2
	hasLaggingPeer := slices.ContainsFunc(c.peers[:], func(p peer) bool { return p.isLagging })
	return len(block.Payload) >= c.options.PartialCheckBytes && c.countVotingReplicas() == proof.ReplicaCount &&
		!hasSlowRounds && !hasLaggingPeer && (!c.hasDistantPeer(len(block.Payload)) || !c.application.HasIdleCPU()) && (hasRecentLock || block.Height%partialRetryInterval == 0)
}

// advancePartialCheck takes a follower's next step towards the partial prepare of s.
func (c *Core) advancePartialCheck(s *slot) {
	ownPart := PartSet(1) << ((c.index + PartCount - c.Leader()) % proof.ReplicaCount)
	switch block, check := s.block, &s.check; {
	case block.hasInvalidPart:
		check.isPartial = false
	case c.needsDecoding(block):
		c.checkParts(block, 0, func() {})
	case check.validParts == 0:
		c.checkParts(block, ownPart, func() { check.validParts = ownPart })
	default:
		c.sendPrepare(s, true)
		check.partialDeadline = c.timers.elapsed + c.computePartialTimeout(block)
	}
}

func (c *Core) computePartialTimeout(block *Block) time.Duration {
	divisor := time.Duration(busyIntervalDivisor)
	if c.application.HasIdleCPU() {
		divisor = idleIntervalDivisor
	}
	return minPartialTimeout + time.Duration(len(block.Payload))*partialTimeoutPerByte + min(c.monitor.blockInterval, maxPartialBlockInterval)/divisor
}

// getPartialDeadline returns when a follower next stops waiting for a partial lock.
func (c *Core) getPartialDeadline() time.Duration {
	deadline := time.Duration(math.MaxInt64)
	for _, s := range c.listUnlockedSlots() {
		if s.check.isPartial && c.hasSigned(&s.partialPrepares) {
			deadline = min(deadline, s.check.partialDeadline)
		}
	}
	return deadline
}

func (c *Core) expirePartialChecks() {
	for _, s := range c.listUnlockedSlots() {
		if s.check.isPartial && c.hasSigned(&s.partialPrepares) && c.timers.elapsed >= s.check.partialDeadline {
			s.check.isPartial = false
			c.counters.PartialPrepareTimeouts++
		}
	}
}
