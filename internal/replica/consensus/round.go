package consensus

import (
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// round is the volatile state of one view.
type round struct {
	// slots is the chain that the replica has proposed, accepted for a prepare or locked in the view.
	slots []*slot
	// preparedHeight is that of its last prepare. It prepares no other block up to there.
	preparedHeight uint64
	// report is for the committed height.
	report *Report
	// probedAt is when confirmTimeout last synced the disk since the last commit, or 0.
	probedAt time.Duration
	// acknowledged is the zero value on a follower.
	acknowledged acknowledgement
	// hasShortExecution says whether the last execution was that of a bulk block, and took less than maxStageDuration.
	hasShortExecution bool
}

// slot is the state of one block in a round.
type slot struct {
	block                            *Block
	prepares, partialPrepares, votes collector
	// isNew marks a block that was first proposed in this view, and that the replica has proposed or accepted for a prepare.
	isNew bool
	// needsPrepare is set until the ordinary prepare. A locked suffix is prepared only at its end.
	needsPrepare bool
	check        checkState
	// hasPartialLock is set by a partial lock of this very block, which vouches for all its signatures.
	hasPartialLock bool

	// startedAt is when the leader proposed the block, or when a follower accepted it, less its excess delay.
	startedAt time.Duration
	// isTimed is set on a follower that has accepted the proposal.
	isTimed bool
	// workTime is how long the block has waited for this replica. isAtStage makes the time until the next Tick count.
	workTime  time.Duration
	isAtStage bool

	// proposalFrame and lockFrame are what the leader has sent, and reportedHeight is that of the proposal's reports.
	proposalFrame, lockFrame []byte
	reportedHeight           uint64
	// arrivals has the followers that have answered the ping behind the proposal.
	arrivals proof.SignerSet
}

// getSlot returns nil if the round has no block at height.
func (c *Core) getSlot(height uint64) *slot {
	if offset := c.getOffset(height); offset < uint64(len(c.round.slots)) {
		return c.round.slots[offset]
	}
	return nil
}

// getLockedHeight returns the height up to which the round's blocks are locked or committed.
func (c *Core) getLockedHeight() uint64 {
	if c.lock != nil && c.lock.View() == c.state.View {
		return c.lock.Height
	}
	return c.CommittedHeight()
}

// startRound forgets the signatures of the last view, or of a replica that has begun to recover.
func (c *Core) startRound() {
	c.truncateSlots(0)
	c.round = round{}
	c.restoreLockedChain()
}

// restoreLockedChain reduces the round's chain to its locked blocks. It drops a lock whose chain a snapshot has replaced.
func (c *Core) restoreLockedChain() {
	if len(c.lockedBlocks) == 0 || !c.followsCommitted(c.lockedBlocks[0]) {
		c.dropLock()
	}
	c.truncateSlots(0)
	if c.getLockedHeight() > c.CommittedHeight() {
		c.adoptChain(c.lockedBlocks)
	}
}

// adoptChain makes the round's chain start with chain.
func (c *Core) adoptChain(chain []*Block) {
	for offset, block := range chain {
		if s := c.getSlot(block.Height); s == nil || s.block.Hash() != block.Hash() {
			c.truncateSlots(offset)
			c.round.slots = append(c.round.slots, &slot{block: block})
		}
	}
}

func (c *Core) truncateSlots(count int) {
	slots := c.round.slots
	if count < len(slots) && slots[len(slots)-1].proposalFrame != nil {
		c.hasDiscardedProposals = true
	}
	clear(slots[count:])
	c.round.slots = slots[:count]
}

// runRound takes the replica's steps in the current round, and reports whether others may follow.
func (c *Core) runRound() (isChanged bool) {
	if !c.canSign() {
		return c.advanceStages()
	}
	c.maybeReport()
	if c.IsLeader() {
		c.maybeRenewReports()
		c.maybePropose(false)
		c.recordAcknowledgements()
		c.maybeBroadcastLocks()
	} else {
		isChanged = c.maybeAcceptProposal()
		c.maybeAcceptLocks()
	}
	isChanged = c.advanceStages() || isChanged
	isChanged = c.maybeVote() || isChanged
	return c.IsLeader() && c.maybeCertify() || isChanged
}

func (c *Core) maybeBroadcastLocks() {
	for _, s := range c.round.slots {
		for _, isPartial := range [...]bool{true, false} {
			if s.block.Height <= c.getLockedHeight() {
				break
			}
			if prepares, found := c.collectQuorum(s.getPrepares(isPartial)); found {
				lock := &Lock{Height: s.block.Height, BlockHash: s.block.Hash(), Prepares: prepares, IsPartial: isPartial}
				s.lockFrame = c.broadcastMessage(lock)
				c.acknowledgeSlot(s)
				chain, _ := c.findChain(lock.Height, lock.BlockHash)
				c.setLock(lock, chain)
			}
		}
	}
}

func (c *Core) handleLock(from uint8, lock *Lock) {
	switch {
	case from != proof.LeaderIndex(lock.View()) || lock.Height < c.getNextHeight():
	case lock.View() == c.state.View && lock.Height <= c.getLockedHeight():
		for _, s := range c.round.slots[:c.getOffset(lock.Height)+1] {
			if c.hasSigned(&s.votes) {
				c.sendMessage(from, &Vote{c.getOwnSignature(s, &s.votes)})
			}
		}
	default:
		c.buffer.addLock(c.getOffset(lock.Height), from, lock)
		if lock.IsPartial && from == c.Leader() {
			c.partialFailureCount = 0 // A follower that is behind never accepts this lock.
		}
	}
}

// maybeAcceptLocks skips the locks of certified blocks, which need no vote.
func (c *Core) maybeAcceptLocks() {
	for offset := range min(len(c.buffer.slots), MaxWindowBlocks) {
		held := &c.buffer.slots[offset].received[c.Leader()]
		lock := held.lock
		if lock == nil || lock.View() != c.state.View || lock.Height <= c.getLockedHeight() || c.isBehind() && lock.Height <= c.CertifiedHeight() {
			continue
		}
		if chain, _ := c.findChain(lock.Height, lock.BlockHash); chain != nil {
			held.lock = nil
			if c.verifyLock(lock) {
				c.setLock(lock, chain)
			}
		}
	}
}

// maybeVote votes in the order of heights, because each result depends on those before it.
// It reports whether the leader has just found that a follower's vote is for another result.
func (c *Core) maybeVote() (hasNewMismatch bool) {
	if c.isBehind() || c.err != nil || c.syncedLock == nil || c.syncedLock.View() != c.state.View {
		return false
	}
	for height := c.getNextHeight(); height <= min(c.syncedLock.Height, c.getExecutedHeight()); height++ {
		s, executed := c.getSlot(height), c.executed[c.getOffset(height)]
		if executed.block.Hash() != s.block.Hash() || c.awaitsSyncedParent(s.block) {
			return false
		}
		if c.hasSigned(&s.votes) {
			continue
		}
		if mismatchCount := s.votes.countInvalid(); c.needsConfirmation(s, executed.block) && !c.isConfirmedByVotes(s, &executed.header) {
			return s.votes.countInvalid() > mismatchCount
		}
		if height > c.round.preparedHeight {
			c.counters.VotesWithoutPrepare++
		}
		if s.hasPartialLock {
			c.counters.VotesWithPartialLock++
		}
		c.addOwnSignature(&s.votes, proof.VoteDigest(c.state.View, executed.header.Hash()))
		c.sendMessage(c.Leader(), &Vote{c.getOwnSignature(s, &s.votes)})
	}
	return false
}

// maybeCertify reports whether it has produced the certificate of the next block.
func (c *Core) maybeCertify() bool {
	if len(c.round.slots) == 0 || c.isBehind() || c.getExecutedHeight() == c.CommittedHeight() || !c.hasSigned(&c.round.slots[0].votes) {
		return false
	}
	votes, found := c.collectQuorum(&c.round.slots[0].votes)
	if found {
		commit := &Commit{proof.CertifiedHeader{Header: c.executed[0].header, Certificate: votes}}
		c.broadcastMessage(commit)
		c.recordCertificate(&commit.CertifiedHeader)
	}
	return found
}

// resendRound repeats what the replica still waits for an answer to.
func (c *Core) resendRound() {
	for to := range uint8(proof.ReplicaCount) {
		var proposalFrames [][]byte
		var lockFrame []byte
		lacksVote := false
		for _, s := range c.round.slots {
			if (s.prepares.received | s.partialPrepares.received | s.votes.received).Contains(to) {
				proposalFrames = nil // The peer has this block and its ancestors.
			} else if s.proposalFrame != nil {
				proposalFrames = append(proposalFrames, s.proposalFrame)
			}
			lacksVote = lacksVote || !s.votes.received.Contains(to)
			if s.lockFrame != nil && lacksVote {
				lockFrame = s.lockFrame
			}
		}
		if len(proposalFrames) > 0 && to != c.index {
			c.resendProposals(to, proposalFrames)
		}
		if lockFrame != nil {
			c.sendFrame(to, lockFrame)
		}
	}
	if c.round.report != nil {
		c.sendMessage(c.Leader(), c.round.report)
	}
}
