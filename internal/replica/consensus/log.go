package consensus

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

// maxUnsyncedBytes bounds the blocks that catch-up leaves in the Log's buffer.
const maxUnsyncedBytes = 8 << 20

// logBatch is the work of one sync. It refers to nothing that the Core changes, so any thread can write it.
type logBatch struct {
	// state is nil unless it has changed.
	state []byte
	// blocks are those from firstHeight on that the log lacks for lock.
	firstHeight uint64
	blocks      [][]byte
	lock        []byte
	// mark is nil unless the replica may advance its high-water mark.
	mark *Mark
}

// write appends b and syncs it with all earlier appends. The mark follows, so it is never ahead of the log.
func (b logBatch) write(log Log, marks MarkStore) error {
	if b.state != nil {
		log.AppendState(b.state)
	}
	if len(b.blocks) > 0 {
		log.AppendLockedBlocks(b.firstHeight, b.blocks, b.lock)
	}
	if err := log.Sync(); err != nil {
		return err
	}
	return writeMark(marks, b.mark)
}

// setLock replaces the lock by a higher one of the current view. The votes wait until it is syncedLock.
func (c *Core) setLock(lock *Lock, chain []*Block) {
	keptCount := min(countCommonBlocks(c.lockedBlocks, chain), len(chain)-1)
	if keptCount < len(c.lockedBlocks) {
		c.stages[eventloop.LogStage].finishTask()
	}
	c.loggedHeight = min(c.loggedHeight, c.CommittedHeight()+uint64(keptCount))
	c.lock, c.lockedBlocks = lock, chain
	c.adoptChain(chain)
	c.getSlot(lock.Height).hasPartialLock = lock.IsPartial
	c.recordLockKind(lock, chain[len(chain)-1])
	if len(chain) > 2 {
		c.counters.DeepLocks++
	}
}

func (c *Core) dropLock() { c.lock, c.syncedLock, c.lockedBlocks = nil, nil, nil }

// isLocked reports whether the lock covers block, which is at the next height.
func (c *Core) isLocked(block *Block) bool {
	return c.lock != nil && c.lockedBlocks[0].Hash() == block.Hash()
}

// isLogBehind reports whether the commit of block, which is at the next height, must wait for the sync of the lock.
func (c *Core) isLogBehind(block *Block) bool {
	return c.lock != c.syncedLock && (!c.isLocked(block) || c.loggedHeight < block.Height)
}

// prepareSync returns the task that writes state and the lock, and the adoption of its result. The log stage must be idle.
func (c *Core) prepareSync(state []byte) (work, adoptResult func()) {
	view, committedHeight, lock := c.state.View, c.CommittedHeight(), c.lock
	batch := logBatch{state: state, mark: c.buildMark()}
	if lock != c.syncedLock {
		batch.firstHeight, batch.lock = max(c.loggedHeight, committedHeight)+1, lock.AppendTo(nil)
		batch.blocks = encodeBlocks(c.lockedBlocks[c.getOffset(batch.firstHeight):])
	}
	c.unsyncedBytes = 0
	var err error
	return func() { err = batch.write(c.log, c.marks) }, func() {
		if err != nil {
			c.halt(fmt.Errorf("sync log in view %d at height %d: %w", view, committedHeight+1, err))
			return
		}
		c.syncedHeight = committedHeight
		if len(batch.blocks) > 0 {
			c.syncedLock, c.loggedHeight = lock, lock.Height
		}
	}
}

func encodeBlocks(blocks []*Block) (encoded [][]byte) {
	for _, block := range blocks {
		encoded = append(encoded, block.Encoded())
	}
	return encoded
}

// maybeSyncLog starts one sync for all blocks that a new lock has added, which also covers
// the commits since the last one. It reports whether it has done so.
func (c *Core) maybeSyncLog() bool {
	hasNewLock, slotCount := c.lock != c.syncedLock, len(c.round.slots)
	// With an empty chain, coverPrepare syncs on demand.
	limitsWindow := slotCount > 0 && c.syncedHeight < c.CommittedHeight() && !c.isPrepareCovered(c.getProposalHeight())
	delaysVote := c.lock != nil && c.awaitsSyncedParent(c.lockedBlocks[0])
	if c.IsLogBusy() || c.err != nil || !hasNewLock && !limitsWindow && !delaysVote && c.unsyncedBytes <= maxUnsyncedBytes {
		return false
	}
	// With other blocks in progress, the Core has work during the sync of a small one too.
	isConcurrent := !hasNewLock || slotCount > 1 || c.isLarge(c.lockedBlocks[0])
	work, adoptResult := c.prepareSync(nil)
	c.runOnStage(eventloop.LogStage, isConcurrent, work, adoptResult)
	return true
}

// IsLogBusy reports whether a task may be writing the Log.
func (c *Core) IsLogBusy() bool { return c.stages[eventloop.LogStage].isBusy() }

// syncBatch returns once the log and state, which may be nil, are durable.
func (c *Core) syncBatch(state []byte) {
	c.measureWork()
	c.stages[eventloop.LogStage].finishTask()
	work, adoptResult := c.prepareSync(state)
	work()
	adoptResult()
}

func (c *Core) syncLog() { c.syncBatch(nil) }

func (c *Core) syncState() { c.syncBatch(c.state.Encode()) }
