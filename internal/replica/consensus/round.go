package consensus

import (
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// round is the volatile state of one view at one height.
type round struct {
	prepares, partialPrepares, votes collector
	// afterCheck is the step that waits for the check stage, or nil.
	afterCheck func()
	// partlyChecked is the block of a follower's partial prepare, until partialDeadline.
	partlyChecked   *Block
	partialDeadline time.Duration
	// startedAt is when a follower began to check the proposal, less its excess delay, if isTimed.
	startedAt time.Duration
	isTimed   bool
	// probedAt is when confirmTimeout last synced the disk, or 0.
	probedAt time.Duration
	// block is the leader's own proposal.
	block *Block
	// proposalFrame and lockFrame are what the leader has sent.
	proposalFrame, lockFrame []byte
	report                   *Report
}

// runRound takes the replica's steps in the current round, and reports whether
// it has produced the certificate.
func (c *Core) runRound() bool {
	if !c.canSign() || c.isBehind() {
		return false
	}
	c.maybeReport()
	c.maybeContinueAfterCheck()
	if c.isChecking() {
		return false
	}
	if !c.IsLeader() {
		c.maybePrepare()
		c.maybeAcceptLock()
		c.maybeCompletePrepare()
		c.maybeVote()
		return false
	}
	c.maybePropose(false)
	c.maybeBroadcastLock()
	c.maybeVote()
	return c.maybeCertify()
}

// HasProposal reports whether the current view has a proposed, uncommitted block.
func (c *Core) HasProposal() bool { return c.round.block != nil }

// CanPropose reports whether Propose would propose a block.
func (c *Core) CanPropose() bool {
	_, isJustified := c.findJustification()
	return isJustified
}

// Propose proposes a block if CanPropose is true. The caller paces blocks; the
// Core proposes by itself only for a lock or a recovering replica's nonce.
func (c *Core) Propose(now clock.Reading) {
	c.timers.advance(now)
	c.maybePropose(true)
	c.updateWaiting()
	c.scheduleTimer()
}

func (c *Core) maybePropose(hasInput bool) {
	reports, isJustified := c.findJustification()
	if !isJustified {
		return
	}
	var block *Block
	lock := findHighestLock(reports)
	if lock != nil {
		block = c.findBlock(lock.BlockHash)
		c.counters.BlocksReproposed++
	} else {
		nonces := c.listPendingNonces()
		if !hasInput && len(nonces) == 0 && !c.needsAnnouncement() || c.needsLockedBlock() {
			return
		}
		c.RevertExecution()
		block = &Block{Height: c.getNextHeight(), Parent: c.committedHash, Time: max(c.timers.now.Wall, c.getParentTime()), Nonces: nonces}
		block.Payload, block.Decoded = c.application.BuildPayload(block.Time)
	}
	c.counters.BlocksProposed++
	c.syncParent()
	frame := EncodeFrame(c.framePrefix, &Proposal{View: c.state.View, Parent: c.committed, Reports: reports, Block: block})
	c.round.block, c.round.proposalFrame = block, frame
	for to := range uint8(proof.ReplicaCount) {
		c.sendProposal(to)
	}
	if block.encoded == nil {
		// Decoding aliases the frame, which saves a second copy of the payload.
		sent, _ := ParseMessage(frame[1:])
		block.encoded = sent.(*Proposal).Block.encoded
	}
	c.postponeResend()
	if lock == nil && len(block.Payload) >= c.options.PartialCheckBytes {
		c.executeDuringCheck(block, c.checkOwnProposal)
	} else {
		c.prepareBlock(block)
	}
}

func (c *Core) handleProposal(from uint8, proposal *Proposal) {
	if from != proof.LeaderIndex(proposal.View) {
		return
	}
	c.observeCertificate(proposal.Parent)
	sender, height := &c.peers[from], proposal.Block.Height
	switch {
	case height < c.getNextHeight():
		c.sendMessage(from, c.buildStatus())
	case height == c.getNextHeight() && proposal.View == c.state.View && c.hasSigned(&c.round.prepares):
		c.sendMessage(from, &Prepare{RoundSignature: c.getOwnSignature(&c.round.prepares)})
	default:
		c.buffer.addBlock(height-c.getNextHeight(), from, proposal.Block)
		if held := sender.proposal; held == nil || height > held.Block.Height || proposal.View > held.View {
			sender.proposal, sender.proposalTime = proposal, c.timers.now.Wall
		}
	}
}

func (c *Core) maybePrepare() {
	leader := &c.peers[c.Leader()]
	proposal := leader.proposal
	if proposal == nil || proposal.View != c.state.View || proposal.Block.Height != c.getNextHeight() || !c.canPrepare() {
		return
	}
	leader.proposal = nil
	c.round.startedAt, c.round.isTimed = c.timers.elapsed-c.measureProposalExcess(proposal.Block, leader.proposalTime), true
	c.measureWork()
	if c.isOfCurrentRound(leader.lock) {
		return // The others have prepared it, so the check of its signatures is not needed.
	}
	var isRequired bool
	isRequired, c.rejection = c.checkProposal(proposal, leader.proposalTime)
	if c.rejection != nil {
		return
	}
	c.syncParent()
	if isRequired {
		c.prepareBlock(proposal.Block)
		return
	}
	c.RevertExecution()
	switch block := proposal.Block; {
	case c.expectsPartialLock(block):
		c.executeDuringCheck(block, c.checkOwnPart)
	case c.isLarge(block):
		c.executeDuringCheck(block, func(block *Block) { c.checkRemainingParts(block, AllParts) })
	default:
		c.prepareIfValid(block)
	}
}

// checkProposal checks everything but the payload. isRequired is set if the reports allow no other block.
func (c *Core) checkProposal(proposal *Proposal, arrivalTime receipt.Timestamp) (isRequired bool, err error) {
	block := proposal.Block
	isRequired, err = c.checkJustification(proposal)
	if err != nil {
		c.counters.ProposalsUnjustified++
		return false, err
	}
	if isRequired {
		// The lock has prepares of honest replicas, which checked the block. Its time may be outside
		// ClockTolerance by now, and no other block can be proposed.
		return true, nil
	}
	if c.needsLockedBlock() {
		return false, fmt.Errorf("a peer has a lock at height %d, but the proposal's reports have none", block.Height)
	}
	earliest := max(c.getParentTime(), arrivalTime.Add(-c.options.ClockTolerance))
	latest := max(c.getParentTime(), c.timers.now.Wall.Add(c.options.ClockTolerance))
	if block.Time < earliest || block.Time > latest {
		c.counters.ProposalsWithInvalidTime++
		return false, fmt.Errorf("block time is %s, expected %s to %s", block.Time, earliest, latest)
	}
	return false, nil
}

func (c *Core) getParentTime() receipt.Timestamp {
	if c.committed == nil {
		return 0
	}
	return c.committed.Header.Time
}

func (c *Core) canPrepare() bool {
	return c.canSign() && !c.isBehind() && c.suspension == nil && !c.isPrepareLimited() &&
		!c.hasPrepared() && !c.isChecking() && !c.isOfCurrentRound(c.lock)
}

// syncParent puts the parent block on disk, so that the prepare limit of the
// next start covers this height. A vote for the parent has already done so.
func (c *Core) syncParent() {
	if c.unsyncedBytes > 0 {
		c.syncLog()
	}
}

// prepareBlock sends the prepare first, so that execution overlaps the round trip.
func (c *Core) prepareBlock(block *Block) {
	c.addOwnSignature(&c.round.prepares, c.domain.PrepareDigest(c.state.View, block.Height, block.Hash()))
	c.sendMessage(c.Leader(), &Prepare{RoundSignature: c.getOwnSignature(&c.round.prepares)})
	c.maybeExecuteBeforeLock(block)
}

// maybeExecuteBeforeLock does nothing after a timeout, since no second timeout would revert a block that the leader abandons.
func (c *Core) maybeExecuteBeforeLock(block *Block) {
	if !c.hasTimedOut() {
		c.startExecution(block)
	}
}

func (c *Core) maybeBroadcastLock() {
	if c.round.lockFrame != nil {
		return
	}
	for _, isPartial := range [...]bool{true, false} {
		prepares, found := c.collectQuorum(c.round.getPrepares(isPartial))
		if found {
			lock := &Lock{Height: c.getNextHeight(), BlockHash: c.round.block.Hash(), Prepares: prepares, IsPartial: isPartial}
			c.round.lockFrame = c.broadcastMessage(lock)
			c.syncLock(lock, c.round.block)
			return
		}
	}
}

func (c *Core) isOfCurrentRound(lock *Lock) bool {
	return lock != nil && lock.View() == c.state.View && lock.Height == c.getNextHeight()
}

func (c *Core) handleLock(from uint8, lock *Lock) {
	sender := &c.peers[from]
	switch {
	case from != proof.LeaderIndex(lock.View()) || lock.Height < c.getNextHeight():
	case c.isOfCurrentRound(lock) && c.hasSigned(&c.round.votes):
		c.sendMessage(from, &Vote{c.getOwnSignature(&c.round.votes)})
	case sender.lock == nil || lock.Height > sender.lock.Height || lock.View() > sender.lock.View():
		sender.lock = lock
		if lock.IsPartial && from == c.Leader() {
			c.partialLockHeight = lock.Height
		}
	}
}

func (c *Core) maybeAcceptLock() {
	leader := &c.peers[c.Leader()]
	lock := leader.lock
	if !c.isOfCurrentRound(lock) || c.isOfCurrentRound(c.lock) {
		return
	}
	if block := c.findBlock(lock.BlockHash); block != nil {
		leader.lock = nil
		if c.verifyLock(lock) {
			c.syncLock(lock, block)
		}
	}
}

func (c *Core) maybeVote() {
	if !c.isOfCurrentRound(c.lock) || c.hasSigned(&c.round.votes) || c.err != nil {
		return
	}
	c.startExecution(c.lockedBlock)
	if block := c.executed; !c.lock.IsPartial && block.assumedParts != 0 {
		// Only a partial lock vouches for the parts that the execution has assumed to be valid.
		c.checkParts(block, block.assumedParts, 0, func(bool) { c.maybeVote() })
		return
	}
	if !c.hasSyncedLock() || c.stages[eventloop.ExecuteStage].isBusy() {
		return
	}
	if !c.hasPrepared() {
		c.counters.VotesWithoutPrepare++
	}
	if c.lock.IsPartial {
		c.counters.VotesWithPartialLock++
	}
	c.addOwnSignature(&c.round.votes, proof.VoteDigest(c.state.View, c.executedHeader.Hash()))
	c.sendMessage(c.Leader(), &Vote{c.getOwnSignature(&c.round.votes)})
}

func (c *Core) maybeCertify() bool {
	votes, found := c.collectQuorum(&c.round.votes)
	if found {
		commit := &Commit{proof.CertifiedHeader{Header: c.executedHeader, Certificate: votes}}
		c.broadcastMessage(commit)
		c.recordCertificate(&commit.CertifiedHeader)
	}
	return found
}

// resendRound repeats what the leader still waits for an answer to.
func (c *Core) resendRound() {
	for to := range uint8(proof.ReplicaCount) {
		if c.round.votes.received.Contains(to) {
			continue
		}
		if c.round.proposalFrame != nil && !(c.round.prepares.received | c.round.partialPrepares.received).Contains(to) {
			c.resendProposal(to)
		}
		if c.round.lockFrame != nil {
			c.sendFrame(to, c.round.lockFrame)
		}
	}
	if c.round.report != nil && !c.hasPrepared() {
		c.sendMessage(c.Leader(), c.round.report)
	}
}
