package consensus

import "github.com/tevora-clearing/tessera/internal/replica/eventloop"

// runCheck calls check on the check stage, and then adoptResult. next is the following step of
// the round, which takes no other until then. The end of the round drops it.
func (c *Core) runCheck(block *Block, check func(*Block), adoptResult, next func()) {
	// The task fills the caches of a copy, because the Core hashes block to find it.
	private := *block
	c.round.afterCheck = next
	c.runOnStage(eventloop.CheckStage, block, func() { check(&private) }, func() {
		block.Decoded, block.hash = private.Decoded, private.hash
		adoptResult()
	})
	c.maybeContinueAfterCheck()
}

func (c *Core) maybeContinueAfterCheck() {
	if next := c.round.afterCheck; next != nil && !c.stages[eventloop.CheckStage].isBusy() {
		c.round.afterCheck = nil
		next()
	}
}

// isChecking also holds while the check of an earlier round occupies the stage.
func (c *Core) isChecking() bool {
	return c.round.afterCheck != nil || c.stages[eventloop.CheckStage].isBusy()
}

// executeDuringCheck calls check. It first decodes a large block and starts its execution, which
// assumes all parts to be valid, so that it overlaps their check, the lock's round trip and the sync.
func (c *Core) executeDuringCheck(block *Block, check func(*Block)) {
	if !c.isLarge(block) {
		check(block)
		return
	}
	c.checkParts(block, 0, AllParts, func(isWellFormed bool) {
		if isWellFormed {
			c.maybeExecuteBeforeLock(block)
		}
		check(block)
	})
}

// checkParts tells next whether parts of block are valid.
func (c *Core) checkParts(block *Block, parts, assumedParts PartSet, next func(isValid bool)) {
	var isValid bool
	c.runCheck(block,
		func(block *Block) { isValid = c.application.CheckParts(block, parts) },
		func() { c.recordPartCheck(block, assumedParts, isValid) },
		func() { next(isValid) })
}

// recordPartCheck discards the assumptions about a block that has an invalid part.
func (c *Core) recordPartCheck(block *Block, assumedParts PartSet, isValid bool) {
	block.assumedParts = assumedParts
	if !isValid {
		c.RevertExecution()
		block.Decoded, block.assumedParts = nil, 0
	}
}

func (c *Core) prepareIfValid(block *Block) {
	var err error
	c.runCheck(block, func(block *Block) { err = c.application.CheckBlock(block) }, func() {}, func() {
		c.rejection = err
		if err != nil {
			c.counters.ProposalsWithInvalidData++
			return
		}
		c.prepareBlock(block)
	})
}
