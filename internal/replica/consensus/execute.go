package consensus

import (
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
)

// executedBlock is an uncommitted block in the Application's state.
type executedBlock struct {
	block *Block
	// header is valid up to getExecutedHeight.
	header proof.Header
}

// getExecutedHeight returns the height of the last block whose execution has ended.
func (c *Core) getExecutedHeight() uint64 {
	height := c.CommittedHeight() + uint64(len(c.executed))
	if c.stages[eventloop.ExecuteStage].isBusy() {
		height--
	}
	return height
}

// findBlockToExecute returns the certified block at height, or else that of the round if its execution is worth starting.
func (c *Core) findBlockToExecute(height uint64) *Block {
	if certified := c.findCertificate(height); certified != nil {
		return c.findBlock(height, certified.Header.InputsDigest)
	}
	s := c.getSlot(height)
	switch {
	case s == nil || !c.canSign():
		return nil
	case height <= c.getLockedHeight():
	case c.hasTimedOut():
		return nil // No second timeout would revert a block that the leader abandons.
	case height > c.round.preparedHeight && (!c.isLarge(s.block) || s.block.assumedParts == 0):
		// A small block's prepare goes first. A large one runs once it is decoded, and overlaps its own check.
		return nil
	}
	return s.block
}

// maybeExecuteBlock reverts the blocks that a certificate or the round has replaced, and reports whether it has started to execute another.
func (c *Core) maybeExecuteBlock() bool {
	for _, executed := range c.executed {
		if block := c.findBlockToExecute(executed.block.Height); block != nil && block != executed.block && block.Hash() != executed.block.Hash() {
			c.revertFrom(block.Height)
			break
		}
	}
	count := len(c.executed)
	if c.stages[eventloop.ExecuteStage].isBusy() || count == MaxWindowBlocks || c.err != nil {
		return false
	}
	block := c.findBlockToExecute(c.getNextHeight() + uint64(count))
	if block == nil || c.needsDecoding(block) {
		return false
	}
	if count > 0 {
		parent := c.executed[count-1].block
		if block.Parent != parent.Hash() || c.isBarrier(parent) || !c.application.CanExecuteBlock() {
			return false
		}
		c.counters.BlocksExecutedAhead++
	}
	block.Hash()
	// The task reads a copy, because the end of a check writes to block.
	private, executed := *block, &executedBlock{block: block}
	c.executed = append(c.executed, executed)
	var header proof.Header
	startedAt := c.timers.elapsed
	c.runOnStage(eventloop.ExecuteStage, c.isLarge(block), func() { header = c.application.ExecuteBlock(&private) }, func() {
		executed.header = header
		c.round.hasShortExecution = isBulk(block) && c.timers.elapsed-startedAt < maxStageDuration
	})
	return true
}

// RevertExecution reverts all uncommitted blocks. The Core executes them again when it needs the results.
func (c *Core) RevertExecution() { c.revertFrom(c.getNextHeight()) }

// revertFrom reverts the executed blocks from an uncommitted height on.
func (c *Core) revertFrom(height uint64) {
	for count := len(c.executed); uint64(count) > c.getOffset(height); count-- {
		c.measureWork()
		c.stages[eventloop.ExecuteStage].finishTask()
		c.executed[count-1], c.executed = nil, c.executed[:count-1]
		c.counters.BlocksReverted++
		c.application.RevertBlock()
	}
}

// revertUnlockedBlocks undoes the blocks that nobody need propose again, because they would keep reads waiting.
func (c *Core) revertUnlockedBlocks() {
	for offset, executed := range c.executed {
		isLocked := offset < len(c.lockedBlocks) && c.lockedBlocks[offset].Hash() == executed.block.Hash()
		if !isLocked && c.findCertificate(executed.block.Height) == nil {
			c.revertFrom(executed.block.Height)
			return
		}
	}
}
