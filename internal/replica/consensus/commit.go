package consensus

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
)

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
		c.buffer.addCertificate(c.getOffset(height), certified)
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
	return c.buffer.getCertificate(c.getOffset(height))
}

// maybeCommitNextBlock reports whether it has committed that block.
func (c *Core) maybeCommitNextBlock() bool {
	if !c.isBehind() || c.err != nil {
		return false
	}
	certified := c.findCertificate(c.getNextHeight())
	if certified == nil {
		return false
	}
	if certified.Header.Parent != c.committedHash {
		c.halt(fmt.Errorf("%w: ledger %d, height %d: the certified block has parent %x, expected %x",
			ErrForked, c.domain.Ledger, certified.Header.Height, certified.Header.Parent, c.committedHash))
		return false
	}
	if !c.hasExecutedNext(certified) {
		c.maybeExecuteBlock()
	}
	// The commit releases what a check of the block reads.
	if !c.hasExecutedNext(certified) || c.executed[0].block == c.checkedBlock || c.isLogBehind(c.executed[0].block) {
		return false
	}
	switch executed := c.executed[0]; {
	case executed.header == certified.Header:
		c.commitBlock(executed.block, certified)
		return true
	case executed.block.assumedParts != 0:
		c.stages[eventloop.CheckStage].finishTask()
		c.checkParts(executed.block, executed.block.assumedParts, func() {})
		return c.maybeCommitNextBlock()
	default:
		c.halt(fmt.Errorf("%w: ledger %d, height %d: execution gives header %x, the certificate is for %x",
			ErrDiverged, c.domain.Ledger, certified.Header.Height, executed.header.Hash(), certified.Header.Hash()))
		return false
	}
}

func (c *Core) hasExecutedNext(certified *proof.CertifiedHeader) bool {
	return c.getExecutedHeight() > c.CommittedHeight() && c.executed[0].block.Hash() == certified.Header.InputsDigest
}

func (c *Core) commitCertifiedBlocks() {
	for c.maybeCommitNextBlock() {
		if blocks := c.listSmallCertifiedBlocks(); len(blocks) > 1 && len(c.executed) == 0 && !c.HasBusyStage() {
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

// listSmallCertifiedBlocks returns the consecutive certified blocks from the next height on that use no stage.
func (c *Core) listSmallCertifiedBlocks() (blocks []*Block) {
	for height := c.getNextHeight(); height <= c.CertifiedHeight() && c.findCertificate(height) != nil; height++ {
		block := c.findBlockToExecute(height)
		if block == nil || c.isLarge(block) {
			break
		}
		blocks = append(blocks, block)
	}
	return blocks
}

func (c *Core) commitBlock(block *Block, certified *proof.CertifiedHeader) {
	if !c.isLocked(block) {
		c.counters.BlocksCommittedWithoutVote++
		c.log.AppendBlock(block.Height, block.Encoded(), nil)
		c.unsyncedBytes += len(block.Encoded())
	}
	c.counters.BlocksCommitted++
	interval, wasAdopting := c.timers.elapsed-c.timers.lastCommit, c.start.adoption.lock != nil
	c.monitorRound(c.getSlot(block.Height), interval)
	c.dropCommittedBlock(block)
	c.setCommitted(certified)
	c.growCongestionWindow(block, interval)
	c.recordProgress(block, interval, c.application.CommitBlock(block, certified))
	c.updateKeys()
	c.commitNonces(block.Nonces)
	if wasAdopting && c.start.adoption.lock == nil {
		c.syncLog() // This ends the adoption in the mark.
	}
	c.maybeSyncLog()
}

// dropCommittedBlock removes block from the start of each chain, and drops the chains that start with another.
func (c *Core) dropCommittedBlock(block *Block) {
	if c.isLocked(block) && len(c.lockedBlocks) > 1 {
		c.lockedBlocks = slices.Delete(c.lockedBlocks, 0, 1)
	} else {
		c.dropLock()
	}
	if s := c.getSlot(block.Height); s != nil && s.block.Hash() == block.Hash() {
		c.round.slots = slices.Delete(c.round.slots, 0, 1)
	} else {
		c.truncateSlots(0)
	}
	c.executed = slices.Delete(c.executed, 0, 1)
	c.buffer.dropNextHeight()
}

func (c *Core) setCommitted(certified *proof.CertifiedHeader) {
	c.committed, c.committedHash = certified, certified.Header.Hash()
	if !c.hasLaterCertificate() {
		c.highest = certified
	}
	c.rejection, c.round.report, c.round.probedAt = nil, nil, 0
	c.start.adoption.recordCommit(certified)
	c.fetch.pruned, c.fetch.failureCount, c.fetch.hasProgressed = 0, 0, c.hasLaterCertificate()
	c.timers.recordCommit(certified.Header.Height)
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
