package consensus

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
)

// maxUnsyncedBytes bounds the blocks that catch-up leaves in the Log's buffer.
const maxUnsyncedBytes = 8 << 20

// observeCertificate verifies and records certified, which may be nil, unless
// it says nothing new.
func (c *Core) observeCertificate(certified *proof.CertifiedHeader) {
	height := getHeight(certified)
	if height == 0 || height < c.CommittedHeight() {
		return
	}
	known := c.committed
	if height > c.CommittedHeight() {
		known = c.findCertificate(height)
	}
	if known != nil && known.Header == certified.Header && known.Certificate.View >= certified.Certificate.View &&
		!c.hasForgottenVote(certified) {
		return
	}
	if !c.verifyCertificate(certified) {
		return
	}
	if known != nil && known.Header != certified.Header && known.Header.Epoch == certified.Header.Epoch && height <= c.getNextHeight() {
		c.halt(fmt.Errorf("%w: ledger %d has certified both %x and %x at height %d",
			ErrForked, c.domain.Ledger, known.Header.Hash(), certified.Header.Hash(), height))
		return
	}
	if c.hasForgottenVote(certified) {
		c.beginRecovery()
	}
	c.recordCertificate(certified)
}

func (c *Core) recordCertificate(certified *proof.CertifiedHeader) {
	height := certified.Header.Height
	if height == c.CommittedHeight() {
		c.counters.CertificatesUpgraded++
		c.committed = certified
	} else {
		c.buffer.addCertificate(height-c.getNextHeight(), certified)
	}
	if height >= c.CertifiedHeight() {
		c.highest = certified
	}
}

// findCertificate returns the certificate of an uncommitted height, or nil.
func (c *Core) findCertificate(height uint64) *proof.CertifiedHeader {
	if height == c.CertifiedHeight() {
		return c.highest
	}
	return c.buffer.getCertificate(height - c.getNextHeight())
}

// findBlock returns the block of the next height with the given hash, or nil.
func (c *Core) findBlock(hash proof.Hash) *Block {
	for _, block := range [...]*Block{c.executed, c.lockedBlock} {
		if block != nil && block.Hash() == hash {
			return block
		}
	}
	return c.buffer.findBlock(0, hash)
}

func (c *Core) executeBlock(block *Block) {
	c.startExecution(block)
	if s := &c.stages[eventloop.ExecuteStage]; s.isBusy() {
		c.measureWork()
		s.finishTask()
	}
}

// startExecution reverts any other block, and executes block on the execute stage unless it has done so.
func (c *Core) startExecution(block *Block) {
	hash := block.Hash()
	if c.executed != nil && c.executed.Hash() == hash {
		return
	}
	c.RevertExecution()
	c.executed = block
	// The task reads a copy, because the end of a check writes to block.
	private := *block
	var header proof.Header
	c.runOnStage(eventloop.ExecuteStage, block, func() { header = c.application.ExecuteBlock(&private) }, func() { c.executedHeader = header })
}

// RevertExecution reverts the uncommitted block, if one is executed. The Core
// executes it again when it needs the result.
func (c *Core) RevertExecution() {
	if c.executed != nil {
		c.measureWork()
		c.stages[eventloop.ExecuteStage].finishTask()
		c.executed = nil
		c.counters.BlocksReverted++
		c.application.RevertBlock()
	}
}

// maybeCommitNextBlock reports whether the replica had that block and its certificate.
func (c *Core) maybeCommitNextBlock() bool {
	if !c.isBehind() || c.err != nil {
		return false
	}
	certified := c.findCertificate(c.getNextHeight())
	if certified == nil {
		return false
	}
	block := c.findBlock(certified.Header.InputsDigest)
	if block != nil {
		c.commitBlock(block, certified)
	}
	return block != nil
}

func (c *Core) commitCertifiedBlocks() {
	for hasCommitted := !c.HasBusyStage(); hasCommitted; hasCommitted = c.maybeCommitNextBlock() {
		if blocks := c.buffer.listCertifiedBlocks(); len(blocks) > 1 {
			c.application.DecodeAhead(blocks, c.maybeCommitNextBlock)
		}
	}
	// Only a committed certificate sets the view: the keys of a later height
	// may have been retired by a block that the replica has not seen.
	if c.committed != nil && c.committed.Certificate.View > c.state.View {
		c.counters.ViewsEnteredByCertificate++
		c.enterView(c.committed.Certificate.View)
	}
}

func (c *Core) commitBlock(block *Block, certified *proof.CertifiedHeader) {
	if block.Parent != c.committedHash {
		c.halt(fmt.Errorf("%w: ledger %d, height %d: the certified block has parent %x, expected %x",
			ErrForked, c.domain.Ledger, block.Height, block.Parent, c.committedHash))
		return
	}
	c.executeBlock(block)
	if certified.Header != c.executedHeader {
		c.confirmExecution()
	}
	if c.executedHeader != certified.Header {
		c.halt(fmt.Errorf("%w: ledger %d, height %d: execution gives header %x, the certificate is for %x",
			ErrDiverged, c.domain.Ledger, block.Height, c.executedHeader.Hash(), certified.Header.Hash()))
		return
	}
	if c.lock == nil || c.lock.BlockHash != block.Hash() {
		c.counters.BlocksCommittedWithoutVote++
		c.log.AppendBlock(block.Height, block.Encoded(), nil)
		c.unsyncedBytes += len(block.Encoded())
	}
	block, c.executed = c.executed, nil
	c.counters.BlocksCommitted++
	interval := c.timers.elapsed - c.timers.lastCommit
	c.monitorRound(interval)
	c.buffer.dropNextHeight()
	c.setCommitted(certified)
	c.growCongestionWindow(block, interval)
	c.recordProgress(block, interval, c.application.CommitBlock(block, certified))
	c.updateKeys()
	c.commitNonces(block.Nonces)
	// The second condition ends an adoption in the mark.
	if c.unsyncedBytes > maxUnsyncedBytes || block.Height == c.start.adoption.lockedHeight {
		c.syncLog()
	}
}

func (c *Core) setCommitted(certified *proof.CertifiedHeader) {
	c.committed, c.committedHash = certified, certified.Header.Hash()
	if !c.isBehind() {
		c.highest = certified
	}
	c.lock, c.lockedBlock, c.rejection = nil, nil, nil
	c.fetch.pruned, c.fetch.failureCount, c.fetch.hasProgressed = 0, 0, c.isBehind()
	c.timers.recordCommit()
	c.startRound()
}

// startRound forgets the messages of earlier views and heights.
func (c *Core) startRound() {
	c.round = round{}
	for index := range c.peers {
		sender := &c.peers[index]
		if held := sender.proposal; held != nil && (held.View < c.state.View || held.Block.Height < c.getNextHeight()) {
			sender.proposal = nil
		}
		if held := sender.lock; held != nil && (held.View() < c.state.View || held.Height < c.getNextHeight()) {
			sender.lock = nil
		}
	}
}

// observeKeyChange records the certificate of a key change that only the keyring
// has. Every log may have lost it, and the retired keys cannot certify it again.
func (c *Core) observeKeyChange() {
	if certified := c.keyring.LastKeyChange(c.domain.Ledger); certified.Header.Height > c.CertifiedHeight() {
		c.observeCertificate(&certified)
	}
}

// updateKeys follows a key epoch that the committed block has started, and
// drops the later certificates that were verified with the retired keys.
func (c *Core) updateKeys() {
	keys, epoch, _ := c.keyring.KeysAt(c.domain.Ledger, c.getNextHeight())
	if keys == c.keys {
		return
	}
	// An operator who sees this commit may restart the replicas with keys that
	// could not certify it again.
	c.syncLog()
	c.keys = keys
	c.buffer.dropCertificatesBefore(epoch)
	if c.highest.Header.Epoch < epoch {
		c.highest = c.committed
	}
	c.broadcastStatus()
}
