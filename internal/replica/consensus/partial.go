package consensus

import (
	"math"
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
	// and a fraction of the block interval, which is long while processes wait for a CPU.
	minPartialTimeout       = 4 * time.Millisecond
	partialTimeoutPerByte   = 32 * time.Nanosecond
	partialIntervalDivisor  = 6
	maxPartialBlockInterval = 300 * time.Millisecond
)

// PartSet has one bit for each part of a block.
type PartSet uint8

// Contains reports whether s has the part with the given index.
func (s PartSet) Contains(partIndex int) bool { return s>>partIndex&1 == 1 }

func (r *round) getPrepares(isPartial bool) *collector {
	if isPartial {
		return &r.partialPrepares
	}
	return &r.prepares
}

func (c *Core) hasPrepared() bool {
	return c.hasSigned(&c.round.prepares) || c.hasSigned(&c.round.partialPrepares)
}

// expectsPartialLock reports whether all three followers will probably check block in parts, and in time.
func (c *Core) expectsPartialLock(block *Block) bool {
	hasRecentLock := max(block.Height, c.partialLockHeight)-min(block.Height, c.partialLockHeight) <= maxPartialFailureCount
	// The monitor would attribute the wait for a slow follower to the leader.
	hasSlowRounds := c.monitor.slowTime > slowPeriod/2
	return len(block.Payload) >= c.options.PartialCheckBytes && c.countVotingReplicas() == proof.ReplicaCount &&
		!hasSlowRounds && (hasRecentLock || block.Height%partialRetryInterval == 0)
}

// checkOwnProposal finishes the leader's check of block, and prepares it. Followers
// take a partial lock to mean that no signature in the block is invalid.
func (c *Core) checkOwnProposal(block *Block) {
	c.checkParts(block, AllParts, 0, func(isValid bool) {
		if isValid {
			c.round.partialPrepares.digest = c.domain.PartialPrepareDigest(c.state.View, block.Height, block.Hash())
		}
		c.prepareBlock(block)
	})
}

func (c *Core) checkOwnPart(block *Block) {
	ownPart := PartSet(1) << ((c.index + PartCount - c.Leader()) % proof.ReplicaCount)
	c.checkParts(block, ownPart, AllParts&^ownPart, func(isValid bool) {
		if isValid {
			c.preparePartially(block)
		} else {
			c.prepareIfValid(block)
		}
	})
}

func (c *Core) preparePartially(block *Block) {
	c.addOwnSignature(&c.round.partialPrepares, c.domain.PartialPrepareDigest(c.state.View, block.Height, block.Hash()))
	c.sendMessage(c.Leader(), &Prepare{RoundSignature: c.getOwnSignature(&c.round.partialPrepares), IsPartial: true})
	interval := min(c.timers.elapsed-c.timers.lastCommit, maxPartialBlockInterval)
	timeout := minPartialTimeout + time.Duration(len(block.Payload))*partialTimeoutPerByte + interval/partialIntervalDivisor
	c.round.partlyChecked, c.round.partialDeadline = block, c.timers.elapsed+timeout
	c.maybeExecuteBeforeLock(block)
}

// getPartialDeadline returns when a follower stops waiting for a partial lock.
func (c *Core) getPartialDeadline() time.Duration {
	if c.round.partlyChecked == nil || c.isOfCurrentRound(c.lock) || !c.canSign() || c.isBehind() {
		return math.MaxInt64
	}
	return c.round.partialDeadline
}

func (c *Core) maybeCompletePrepare() {
	if c.timers.elapsed < c.getPartialDeadline() {
		return
	}
	block := c.round.partlyChecked
	c.round.partlyChecked = nil
	c.counters.PartialPrepareTimeouts++
	c.checkRemainingParts(block, block.assumedParts)
}

func (c *Core) checkRemainingParts(block *Block, parts PartSet) {
	c.checkParts(block, parts, 0, func(isValid bool) {
		if isValid {
			c.prepareBlock(block)
		} else {
			// An invalid signature in another ledger's message does not make the block invalid.
			c.prepareIfValid(block)
		}
	})
}

// confirmExecution checks the parts that the executed block has assumed to be
// valid, and executes it again if they are not.
func (c *Core) confirmExecution() {
	block := c.executed
	if block.assumedParts != 0 {
		c.measureWork()
		c.recordPartCheck(block, 0, c.application.CheckParts(block, block.assumedParts))
		c.executeBlock(block)
	}
}
