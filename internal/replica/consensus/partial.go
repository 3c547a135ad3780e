package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
)

// While all four replicas keep up, each follower checks only some parts of a block, and sends a
// partial prepare. The partial prepares of all three followers form a lock. Two replicas, and
// so an honest one, have then checked each part: the leader and a follower each request part,
// and two followers each message part. A follower that gets no lock in time checks more,
// and sends a prepare of the same block.
const (
	// FollowerCount is the number of request parts, and that of message parts.
	FollowerCount = proof.ReplicaCount - 1
	// RequestParts hold the signatures of requests and the proofs of deliveries. An invalid
	// one makes the block invalid, so the leader has checked them before its proposal.
	RequestParts PartSet = 1<<FollowerCount - 1
	// MessageParts hold the signatures in other ledgers' messages. An invalid one changes only the result of execution.
	MessageParts = RequestParts << FollowerCount
	// AllParts is the whole block.
	AllParts = RequestParts | MessageParts
	// PartCount is the number of parts in AllParts.
	PartCount = 2 * FollowerCount

	// Followers stop waiting after maxPartialFailureCount consecutive blocks without a partial lock.
	// They wait again at each multiple of partialRetryInterval, so that all choose the same height.
	maxPartialFailureCount = 4
	partialRetryInterval   = 16

	// After an invalid part, the leader checks the MessageParts of earlyCheckBlockCount blocks before
	// its prepare. A forging ledger could otherwise make it execute each block again after the votes.
	earlyCheckBlockCount = 64

	// The wait for a partial lock is the sum of minPartialTimeout, the processing time of the payload,
	// and a fraction of the block interval. That is larger on a busy machine, where a peer may wait for a CPU.
	minPartialTimeout       = 4 * time.Millisecond
	partialTimeoutPerByte   = 32 * time.Nanosecond
	idleIntervalDivisor     = 6
	busyIntervalDivisor     = 2
	maxPartialBlockInterval = 300 * time.Millisecond
	noPartialDeadline       = time.Duration(math.MaxInt64)

	// partialPingBit tells the challenges of sendPartialPing from the others.
	partialPingBit = 1 << 58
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

// needsConfirmation reports whether the vote for s must wait until the parts that the decoded form of block assumes to be valid are known to be so.
func (c *Core) needsConfirmation(s *slot, block *Block) bool {
	return !s.hasPartialLock && block.assumedParts != 0 && !c.hasSigned(&s.votes)
}

// isConfirmedByVotes reports whether two followers, and so an honest one, have voted for header. The
// leader needs those votes anyway, so it checks MessageParts only after a vote for another result.
func (c *Core) isConfirmedByVotes(s *slot, header *proof.Header) bool {
	if s.votes.received.Len() < proof.QuorumSize-1 {
		return false
	}
	s.votes.setDigest(proof.VoteDigest(c.state.View, header.Hash()))
	return c.verifyCollected(&s.votes, proof.QuorumSize-1)
}

// recordLockKind counts the consecutive blocks that were large enough for a partial lock and got an ordinary one.
func (c *Core) recordLockKind(lock *Lock, block *Block) {
	if lock.IsPartial {
		c.partialFailureCount = 0
	} else if len(block.Payload) >= c.options.PartialCheckBytes {
		c.partialFailureCount++
	}
}

// expectsPartialLock reports whether the partial prepares of block will probably arrive in time, if all followers send one.
func (c *Core) expectsPartialLock(block *Block) bool {
	return c.partialFailureCount < maxPartialFailureCount || block.Height%partialRetryInterval == 0
}

// startsWithPartialCheck reports whether a follower checks its own parts of block first. It does so for
// a large block even if it will not wait, so that partial locks resume as soon as the slowest follower keeps up.
func (c *Core) startsWithPartialCheck(block *Block) bool {
	// The monitor would attribute the wait for a slow follower to the leader.
	hasSlowRounds := c.monitor.slowTime > slowPeriod/2
	hasLaggingPeer := slices.ContainsFunc(c.peers[:], func(p peer) bool { return p.isLagging })
	return len(block.Payload) >= c.options.PartialCheckBytes && c.countVotingReplicas() == proof.ReplicaCount &&
		!hasSlowRounds && !hasLaggingPeer && (!c.hasDistantPeer(len(block.Payload)) || !c.application.HasIdleCPU()) && (c.expectsPartialLock(block) || c.isLarge(block))
}

// getRequestPart returns that of the follower at offset in the cyclic order of followers, from this one on.
func (c *Core) getRequestPart(offset uint8) PartSet {
	return 1 << (((c.index+FollowerCount-c.Leader())%proof.ReplicaCount + offset) % FollowerCount)
}

// getOrdinaryParts returns what a follower checks for an ordinary prepare. Each omits
// another request part, so two signers of any lock have checked each part.
func (c *Core) getOrdinaryParts() PartSet { return AllParts &^ c.getRequestPart(1) }

// getOwnParts returns a follower's request part and the two other message parts. Keys select
// the parts, so a follower with the requests of a very busy key does not get its messages too.
func (c *Core) getOwnParts() PartSet {
	requestPart := c.getRequestPart(0)
	return requestPart | MessageParts&^(requestPart<<FollowerCount)
}

// advancePartialCheck takes a follower's next step towards the partial prepare of s.
func (c *Core) advancePartialCheck(s *slot) {
	switch block, check, ownParts := s.block, &s.check, c.getOwnParts(); {
	case block.hasInvalidPart:
		check.isPartial = false
	case c.needsDecoding(block):
		c.checkParts(block, 0, func() {})
	case check.validParts == 0:
		c.checkParts(block, ownParts, func() { check.validParts = ownParts })
	default:
		c.sendPrepare(s, true)
		check.isPartial, check.partialDeadline = c.expectsPartialLock(block), c.timers.elapsed+c.computePartialTimeout(block)
	}
}

func (c *Core) computePartialTimeout(block *Block) time.Duration {
	divisor := time.Duration(busyIntervalDivisor)
	if c.application.HasIdleCPU() {
		divisor = idleIntervalDivisor
	}
	return minPartialTimeout + computeProcessingTime(block) + min(c.monitor.blockInterval, maxPartialBlockInterval)/divisor
}

func computeProcessingTime(block *Block) time.Duration {
	return time.Duration(len(block.Payload)) * partialTimeoutPerByte
}

// resumePartialTimeout follows the wait for the execute stage, during which the other followers have had time to process the block. Allowing
// that time again would let the slowest one set the ledger's rate. So a follower with idle CPU time spends it on a ping to the leader instead.
func (c *Core) resumePartialTimeout(s *slot) {
	s.check.partialDeadline = c.timers.elapsed + c.computePartialTimeout(s.block)
	s.check.needsPing = c.application.HasIdleCPU() && s.block.Height <= c.getExecutedHeight()
	if s.check.needsPing {
		s.check.partialDeadline -= computeProcessingTime(s.block)
	}
}

// sendPartialPing tells a missing lock from one that is queued behind proposals, which the reply cannot overtake.
func (c *Core) sendPartialPing(s *slot) {
	status := c.buildStatus()
	status.Challenge = partialPingBit | s.block.Height<<1
	c.sendMessage(c.Leader(), status)
	s.check.needsPing, s.check.partialDeadline = false, c.timers.elapsed+computeProcessingTime(s.block)
}

// recordPartialPingResponse ends the wait for a lock that the leader did not have when it replied.
func (c *Core) recordPartialPingResponse(from uint8, response uint64) {
	if s := c.getSlot((response ^ partialPingBit) >> 1); s != nil && response&partialPingBit != 0 && from == c.Leader() {
		s.check.partialDeadline = c.timers.elapsed
	}
}

// getPartialDeadline returns when a follower next stops waiting for a partial lock.
func (c *Core) getPartialDeadline() time.Duration {
	deadline := noPartialDeadline
	for _, s := range c.listUnlockedSlots() {
		if s.check.isPartial && c.hasSigned(&s.partialPrepares) {
			deadline = min(deadline, s.check.partialDeadline)
		}
	}
	return deadline
}

// expirePartialChecks suspends the timeout of a block that waits for the execute stage. An earlier
// lock would not advance its vote, and the remaining checks would take CPU time from that stage.
func (c *Core) expirePartialChecks() {
	for _, s := range c.listUnlockedSlots() {
		switch {
		case !s.check.isPartial || !c.hasSigned(&s.partialPrepares):
		case c.stages[eventloop.ExecuteStage].isBusy() && s.block.Height > c.getExecutedHeight():
			s.check.partialDeadline = noPartialDeadline
		case s.check.partialDeadline == noPartialDeadline:
			c.resumePartialTimeout(s)
		case c.timers.elapsed < s.check.partialDeadline:
		case s.check.needsPing:
			c.sendPartialPing(s)
		default:
			s.check.isPartial = false
			c.counters.PartialPrepareTimeouts++
		}
	}
}
