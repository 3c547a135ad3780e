package consensus

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// The uncommitted blocks form a chain, in which each names the hash of its parent. A prepare or a lock
// covers a block and all its ancestors. Every chain in this package starts at the next height to commit.
const (
	// MaxWindowBlocks bounds a chain. The restart rule depends on it, so it must never decrease.
	MaxWindowBlocks = 8
	// maxWindowBytes is the payload size from which a chain grows no further.
	maxWindowBytes = 16 << 20

	// A lock or a certificate waits on its link behind the proposals that were sent before it. So a leader has at most
	// maxUnacknowledgedBlocks, and only one block in progress while an acknowledgement may take longer than maxAcknowledgementDelay.
	maxUnacknowledgedBlocks = 2
	maxAcknowledgementDelay = 250 * time.Millisecond
	// A block below bulkPayloadBytes is acknowledged only by its lock. More of those in progress would
	// fill a channel with large orders before a commit shows the pool that it must hold them back.
	bulkPayloadBytes = 1 << 20
	// arrivalPingBit marks the ping that follows a bulk proposal. Its other bits hold twice the height.
	arrivalPingBit = 1 << 60
	// A later reply than maxArrivalDelay shows a queue on the link. More proposals would lengthen it, until the followers suspect the leader.
	maxArrivalDelay = 80 * time.Millisecond
	// maxUnexecutedBlocks keeps the leader's execute stage busy. More would only queue there, and not in the pool.
	maxUnexecutedBlocks = 2
)

// getOffset returns the index of an uncommitted height in a chain. It is huge for a committed one.
func (c *Core) getOffset(height uint64) uint64 { return height - c.getNextHeight() }

// getCommittedBlockHash returns the zero value at genesis.
func (c *Core) getCommittedBlockHash() proof.Hash {
	if c.committed == nil {
		return proof.Hash{}
	}
	return c.committed.Header.InputsDigest
}

// followsCommitted also accepts the hash of the committed header, which the blocks of earlier releases name.
func (c *Core) followsCommitted(block *Block) bool {
	return block.Parent == c.getCommittedBlockHash() || block.Parent == c.committedHash
}

// isBarrier reports whether block must commit before a replica accepts a child. After a nonce, a report
// that the recovered replica has forgotten could otherwise justify a block that replaces its later votes.
func (c *Core) isBarrier(block *Block) bool {
	if !block.isClassified {
		block.isClassified, block.isBarrier = true, len(block.Nonces) > 0 || c.application.IsBarrier(block)
	}
	return block.isBarrier
}

// awaitsSyncedParent reports whether the vote for block must wait until the certificates of its ancestors are on disk.
// After a key change, the remaining old keys may be too few to produce a lost one again.
func (c *Core) awaitsSyncedParent(block *Block) bool {
	return c.syncedHeight+1 < block.Height && c.isBarrier(block)
}

// findBlock returns the uncommitted block with the given height and hash, or nil.
// Of several copies it prefers the one whose decoded form is in use.
func (c *Core) findBlock(height uint64, hash proof.Hash) *Block {
	offset := c.getOffset(height)
	var candidates [3]*Block
	if offset < uint64(len(c.executed)) {
		candidates[0] = c.executed[offset].block
	}
	if s := c.getSlot(height); s != nil {
		candidates[1] = s.block
	}
	if offset < uint64(len(c.lockedBlocks)) {
		candidates[2] = c.lockedBlocks[offset]
	}
	for _, block := range candidates {
		if block != nil && block.Hash() == hash {
			return block
		}
	}
	return c.buffer.findBlock(offset, hash)
}

// findChain returns the chain that ends with the given block. It returns nil if that is not a valid
// chain, or if the replica lacks one of its blocks, the highest of which is then at missingHeight.
func (c *Core) findChain(height uint64, hash proof.Hash) (chain []*Block, missingHeight uint64) {
	if c.getOffset(height) >= MaxWindowBlocks {
		return nil, 0
	}
	for ; height > c.CommittedHeight(); height-- {
		block := c.findBlock(height, hash)
		if block == nil {
			return nil, height
		}
		if len(chain) > 0 && c.isBarrier(block) {
			return nil, 0
		}
		chain, hash = append(chain, block), block.Parent
	}
	slices.Reverse(chain)
	if !c.followsCommitted(chain[0]) {
		return nil, 0
	}
	return chain, 0
}

func countCommonBlocks(first, second []*Block) (count int) {
	for count < min(len(first), len(second)) && first[count].Hash() == second[count].Hash() {
		count++
	}
	return count
}

// canExtendChain reports whether the replica may prepare a child of the round's last block.
func (c *Core) canExtendChain() bool {
	slots, payloadBytes := c.round.slots, 0
	if len(slots) == 0 {
		return true
	}
	for _, s := range slots {
		payloadBytes += len(s.block.Payload)
	}
	last := slots[len(slots)-1]
	return len(slots) < MaxWindowBlocks && payloadBytes < maxWindowBytes && !c.isBarrier(last.block) &&
		last.block.Height <= max(c.round.preparedHeight, c.getLockedHeight())
}

// isWindowOpen reports whether a leader with uncommitted blocks should propose another. The first block
// of a view commits alone, so the pending ancestors of a new block are always the leader's own.
func (c *Core) isWindowOpen() bool {
	slots := c.round.slots
	height := c.getNextHeight() + uint64(len(slots))
	return len(slots) < c.options.WindowBlocks && c.hasCertificateOfView() && slots[0].isNew && c.predictAcknowledgementDelay() <= maxAcknowledgementDelay &&
		len(c.listUnacknowledgedSlots()) < maxUnacknowledgedBlocks && height <= c.getExecutedHeight()+c.getUnexecutedLimit() && c.canExtendChain()
}

// getUnexecutedLimit allows one more block while an execution may end before the next block is built and decoded.
func (c *Core) getUnexecutedLimit() uint64 {
	if c.round.hasShortExecution {
		return maxUnexecutedBlocks + 1
	}
	return maxUnexecutedBlocks
}

// acknowledgement describes the leader's last block that has left its links. Its lock shows that. So do the prepares of either kind or the ping
// replies of two followers for a bulk block, whose lock waits for long checks and the slowest follower while the execute stages need the next blocks.
type acknowledgement struct {
	height       uint64
	payloadBytes int
	// delay is the time since the proposal.
	delay time.Duration
}

// listUnacknowledgedSlots returns the unlocked slots above the last acknowledgement.
func (c *Core) listUnacknowledgedSlots() []*slot {
	slots := c.listUnlockedSlots()
	for len(slots) > 0 && slots[0].block.Height <= c.round.acknowledged.height {
		slots = slots[1:]
	}
	return slots
}

func isBulk(block *Block) bool { return len(block.Payload) >= bulkPayloadBytes }

// maybeRequestArrivals pings the followers behind a bulk proposal, whose check takes longer than its transfer.
func (c *Core) maybeRequestArrivals(block *Block) {
	if isBulk(block) {
		status := c.buildStatus()
		status.Challenge = arrivalPingBit | block.Height<<1
		c.broadcastMessage(status)
	}
}

func (c *Core) recordArrival(from uint8, response uint64) {
	if s := c.getSlot((response ^ arrivalPingBit) >> 1); s != nil && c.timers.elapsed-s.startedAt <= maxArrivalDelay {
		s.arrivals |= 1 << from
	}
}

// recordAcknowledgements verifies no signature: one of the two senders is honest, and only the rate of proposals depends on it.
func (c *Core) recordAcknowledgements() {
	for _, s := range c.listUnacknowledgedSlots() {
		senders := s.prepares.received | s.partialPrepares.received | s.arrivals | 1<<c.index
		if isBulk(s.block) && senders.Len() >= proof.QuorumSize {
			c.acknowledgeSlot(s)
		}
	}
}

func (c *Core) acknowledgeSlot(s *slot) {
	if s.block.Height > c.round.acknowledged.height {
		c.round.acknowledged = acknowledgement{height: s.block.Height, payloadBytes: len(s.block.Payload), delay: c.timers.elapsed - s.startedAt}
	}
}

// predictAcknowledgementDelay scales the last delay up to the size of the unacknowledged blocks, as if bandwidth alone had caused it.
func (c *Core) predictAcknowledgementDelay() time.Duration {
	const fixedBytes = 4 << 10
	last, payloadBytes := c.round.acknowledged, 0
	for _, s := range c.listUnacknowledgedSlots() {
		payloadBytes += len(s.block.Payload)
	}
	return last.delay * time.Duration(max(payloadBytes, last.payloadBytes)+fixedBytes) / time.Duration(last.payloadBytes+fixedBytes)
}
