package consensus

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

// maxDecodedAhead is how many blocks beyond the executed ones are decoded for execution alone.
const maxDecodedAhead = 2

// checkState is the progress of a slot's check.
type checkState struct {
	// isValid is set once the check is complete, and err if it has failed.
	isValid bool
	err     error
	// validParts are those in which CheckParts has found nothing invalid.
	validParts PartSet
	// isPartial is set while a follower checks only its own parts, at most until partialDeadline.
	isPartial       bool
	partialDeadline time.Duration
	// needsPing makes partialDeadline send a ping instead of ending the wait.
	needsPing bool
}

// maybeCheckBlock takes one step of the checks, and reports whether there was one.
// Votes go first, then the execute stage's input, then prepares.
func (c *Core) maybeCheckBlock() bool {
	c.expirePartialChecks()
	if c.stages[eventloop.CheckStage].isBusy() {
		return false
	}
	return c.maybeConfirmLockedBlock() || c.maybeDecodeBlock() || c.maybePrepareBlock()
}

// maybeConfirmLockedBlock checks the parts that the execution of a locked block assumes to be valid.
func (c *Core) maybeConfirmLockedBlock() bool {
	for height := c.getNextHeight(); height <= c.getLockedHeight() && c.canSign() && !c.isBehind(); height++ {
		s := c.getSlot(height)
		if block := c.findBlock(height, s.block.Hash()); c.needsConfirmation(s, block) && (!c.IsLeader() || s.votes.countInvalid() > 0) {
			c.checkParts(block, block.assumedParts, func() {})
			return true
		}
	}
	return false
}

// maybeDecodeBlock decodes a large block that needs no check, so that the execute stage does not have to.
func (c *Core) maybeDecodeBlock() bool {
	firstHeight := c.getNextHeight() + uint64(len(c.executed))
	for height := firstHeight; height < firstHeight+maxDecodedAhead; height++ {
		if block := c.findBlockToExecute(height); block != nil && c.needsDecoding(block) {
			c.checkParts(block, 0, func() {})
			return true
		}
	}
	return false
}

func (c *Core) needsDecoding(block *Block) bool { return c.isLarge(block) && !block.isDecoded }

// maybePrepareBlock takes the next step towards the lowest missing prepare. A prepare covers
// the ancestors, so an ordinary one follows the complete check of all that have no lock.
func (c *Core) maybePrepareBlock() bool {
	if !c.canSign() {
		return false
	}
	slots := c.listUnlockedSlots()
	completeCount := 0
	for index, s := range slots {
		if s.needsPrepare && !s.check.isPartial {
			completeCount = index + 1
		}
	}
	for index, s := range slots {
		if s.needsPrepare && index < completeCount {
			s.check.isPartial = false
			c.advanceCompleteCheck(s)
			return true
		}
		if s.needsPrepare && !c.hasSigned(&s.partialPrepares) {
			c.advancePartialCheck(s)
			return true
		}
	}
	return false
}

// listUnlockedSlots returns the slots above the round's lock and the highest certificate.
func (c *Core) listUnlockedSlots() []*slot {
	count := max(c.getLockedHeight(), c.CertifiedHeight()) - c.CommittedHeight()
	return c.round.slots[min(count, uint64(len(c.round.slots))):]
}

func (c *Core) advanceCompleteCheck(s *slot) {
	switch block, check := s.block, &s.check; {
	case check.err != nil:
		c.counters.ProposalsWithInvalidData++
		c.rejection = check.err
		c.revertFrom(block.Height)
		c.truncateSlots(int(c.getOffset(block.Height)))
	case check.isValid || check.validParts == c.getOrdinaryParts():
		c.sendPrepare(s, false)
	case c.IsLeader():
		c.advanceLeaderCheck(s)
	case c.needsDecoding(block):
		c.checkParts(block, 0, func() {})
	case block.hasInvalidPart || !block.isDecoded:
		// An invalid signature in another ledger's message does not make the block invalid.
		var err error
		c.runCheck(block, func(block *Block) { err = c.application.CheckBlock(block) }, func() { check.isValid, check.err = err == nil, err })
	default:
		parts := c.getOrdinaryParts()
		c.checkParts(block, parts&^check.validParts, func() { check.validParts = parts })
	}
}

// advanceLeaderCheck takes the next step towards the prepare of the leader's own block, whose RequestParts are valid.
// Its vote waits until a partial lock, two votes or its own check vouch for the MessageParts.
func (c *Core) advanceLeaderCheck(s *slot) {
	switch block := s.block; {
	case !block.isDecoded:
		c.checkParts(block, 0, func() {})
	case block.assumedParts != 0 && block.Height < c.earlyCheckEndHeight:
		c.checkParts(block, block.assumedParts, func() {})
	default:
		s.partialPrepares.digest = c.domain.PartialPrepareDigest(c.state.View, block.Height, block.Hash())
		c.sendPrepare(s, false)
	}
}

// runCheck calls check on the check stage, which must be idle, and then adoptResult.
func (c *Core) runCheck(block *Block, check func(*Block), adoptResult func()) {
	// The task fills the caches of a copy, because the Core hashes block to find it.
	private := *block
	c.checkedBlock = block
	c.runOnStage(eventloop.CheckStage, c.isLarge(block), func() { check(&private) }, func() {
		block.Decoded, block.hash, c.checkedBlock = private.Decoded, private.hash, nil
		adoptResult()
	})
}

// checkParts decodes block if necessary, and calls recordValid if parts are valid.
// Otherwise it discards the assumptions about block, and the execution that has used them.
func (c *Core) checkParts(block *Block, parts PartSet, recordValid func()) {
	var isValid bool
	c.runCheck(block, func(block *Block) { isValid = c.application.CheckParts(block, parts) }, func() {
		if !block.isDecoded {
			block.isDecoded, block.assumedParts = true, MessageParts
		}
		block.assumedParts &^= parts
		if isValid {
			recordValid()
			return
		}
		block.Decoded, block.assumedParts, block.hasInvalidPart = nil, 0, true
		c.earlyCheckEndHeight = block.Height + 1 + earlyCheckBlockCount
		if offset := c.getOffset(block.Height); offset < uint64(len(c.executed)) && c.executed[offset].block == block {
			c.revertFrom(block.Height)
		}
	})
}
