package consensus

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

// logBatch is the work of one sync. It refers to nothing that the Core changes, so any thread can write it.
type logBatch struct {
	// state is nil unless it has changed.
	state  []byte
	blocks []loggedBlock
	// mark is nil unless the replica may advance its high-water mark.
	mark *Mark
}

type loggedBlock struct {
	height      uint64
	block, lock []byte
}

// write appends b and syncs it with all earlier appends. The mark follows, so it is never ahead of the log.
func (b logBatch) write(log Log, marks MarkStore) error {
	if b.state != nil {
		log.AppendState(b.state)
	}
	for _, logged := range b.blocks {
		log.AppendBlock(logged.height, logged.block, logged.lock)
	}
	if err := log.Sync(); err != nil {
		return err
	}
	return writeMark(marks, b.mark)
}

// prepareSync completes batch, and returns the task that writes it and the adoption of its result.
func (c *Core) prepareSync(batch logBatch) (work, adoptResult func()) {
	batch.mark, c.unsyncedBytes = c.buildMark(), 0
	view, height := c.state.View, c.getNextHeight()
	var err error
	return func() { err = batch.write(c.log, c.marks) }, func() {
		if err != nil {
			c.halt(fmt.Errorf("sync log in view %d at height %d: %w", view, height, err))
		}
	}
}

// syncBatch returns once batch and the task of the log stage are durable.
func (c *Core) syncBatch(batch logBatch) {
	c.measureWork()
	c.stages[eventloop.LogStage].finishTask()
	work, adoptResult := c.prepareSync(batch)
	work()
	adoptResult()
}

func (c *Core) syncLog() { c.syncBatch(logBatch{}) }

func (c *Core) syncState() { c.syncBatch(logBatch{state: c.state.Encode()}) }

// syncLock starts the block's one sync, which also covers the parent's certificate. The vote waits for hasSyncedLock.
func (c *Core) syncLock(lock *Lock, block *Block) {
	c.stages[eventloop.LogStage].finishTask()
	c.lock, c.lockedBlock = lock, block
	work, adoptResult := c.prepareSync(logBatch{blocks: []loggedBlock{{block.Height, block.Encoded(), lock.AppendTo(nil)}}})
	c.runOnStage(eventloop.LogStage, block, work, adoptResult)
}

func (c *Core) hasSyncedLock() bool { return !c.stages[eventloop.LogStage].isBusy() && c.err == nil }
