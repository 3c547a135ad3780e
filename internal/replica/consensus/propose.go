package consensus

import (
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// HasProposal reports whether the replica has proposed an uncommitted block in the current view.
func (c *Core) HasProposal() bool {
	return len(c.round.slots) > 0 && c.round.slots[0].proposalFrame != nil
}

// CanPropose reports whether Propose would propose a block.
func (c *Core) CanPropose() bool {
	_, isJustified := c.findJustification()
	return isJustified
}

// Propose proposes a block if CanPropose is true. The caller paces blocks; the
// Core proposes by itself only for a lock or a recovering replica's nonce.
func (c *Core) Propose(now clock.Reading) {
	c.advanceTime(now)
	c.maybePropose(true)
	for c.advanceStages() {
	}
	c.updateWaiting()
	c.scheduleTimer()
}

// findJustification reports whether the replica may propose now, and returns the reports that the proposal needs.
func (c *Core) findJustification() (reports []SignedReport, isJustified bool) {
	switch {
	case !c.IsLeader() || !c.canPrepare() || c.isBehind() || c.getProposalHeight() <= c.round.preparedHeight:
		return nil, false
	case len(c.round.slots) > 0:
		return nil, c.isWindowOpen() && c.isPrepareCovered(c.getProposalHeight())
	case c.hasCertificateOfView():
		return nil, true
	}
	reports = c.selectReports()
	return reports, reports != nil
}

// getProposalHeight returns the height of a child of the round's last block.
func (c *Core) getProposalHeight() uint64 { return c.getNextHeight() + uint64(len(c.round.slots)) }

// getChainEnd returns the hash and the time of the round's last block, or of the committed one.
func (c *Core) getChainEnd() (proof.Hash, receipt.Timestamp) {
	if last := c.getSlot(c.getProposalHeight() - 1); last != nil {
		return last.block.Hash(), last.block.Time
	}
	if c.committed == nil {
		return proof.Hash{}, 0
	}
	return c.getCommittedBlockHash(), c.committed.Header.Time
}

func (c *Core) maybePropose(hasInput bool) {
	reports, isJustified := c.findJustification()
	lock := findHighestLock(reports)
	if !isJustified || c.start.adoption.lock.outranks(lock) {
		return
	}
	if lock != nil {
		c.proposeLockedChain(lock, reports)
		return
	}
	nonces := c.listPendingNonces()
	if !hasInput && len(nonces) == 0 && !c.needsAnnouncement() || c.getProposalHeight() <= c.CertifiedHeight() {
		return
	}
	block := &Block{Height: c.getProposalHeight(), Nonces: nonces}
	block.Parent, block.Time = c.getChainEnd()
	block.Time = max(block.Time, c.timers.now.Wall)
	c.coverPrepare(block.Height)
	c.revertFrom(block.Height)
	c.maybeDiscardProposals()
	block.Payload, block.Decoded = c.application.BuildPayload(block.Time)
	s := &slot{block: block, isNew: true, needsPrepare: true}
	s.check.isValid = len(block.Payload) < c.options.PartialCheckBytes
	c.round.slots = append(c.round.slots, s)
	c.broadcastProposal(s, &Proposal{View: c.state.View, Parent: c.committed, Reports: reports, Block: block})
	c.maybeRequestArrivals(block)
	// Decoding aliases the frame, which saves a second copy of the payload.
	sent, _ := ParseMessage(s.proposalFrame[1:])
	block.encoded = sent.(*Proposal).Block.encoded
	c.counters.BlocksProposed++
	if len(c.round.slots) > 1 {
		c.counters.BlocksPipelined++
	}
}

// proposeLockedChain proposes the whole chain of lock at once. If an ancestor got a lock of its own in this
// view, that would outrank lock, and the next view could replace the certified blocks above that ancestor.
func (c *Core) proposeLockedChain(lock *Lock, reports []SignedReport) {
	chain, _ := c.findChain(lock.Height, lock.BlockHash)
	last := c.acceptLockedChain(chain)
	for _, s := range c.round.slots[:len(chain)-1] {
		c.broadcastProposal(s, &Ancestor{s.block})
	}
	c.broadcastProposal(last, &Proposal{View: c.state.View, Parent: c.committed, Reports: reports, Block: last.block})
	c.counters.BlocksProposed += uint64(len(chain))
	c.counters.BlocksReproposed += uint64(len(chain))
	if len(chain) > 1 {
		c.counters.ChainsReproposed++
	}
}

// maybeRenewReports repeats the proposal of a locked chain after the certificate of an earlier
// view has committed its first block. Followers accept only reports of their committed height.
func (c *Core) maybeRenewReports() {
	last := c.getSlot(c.getProposalHeight() - 1)
	if last == nil || last.reportedHeight == c.CommittedHeight() || c.hasCertificateOfView() || c.getLockedHeight() > c.CommittedHeight() {
		return
	}
	// The old leader's report may have arrived meanwhile, with a longer chain.
	if reports := c.selectReportsFor(last.block); reports != nil {
		c.broadcastProposal(last, &Proposal{View: c.state.View, Parent: c.committed, Reports: reports, Block: last.block})
	}
}

func (c *Core) broadcastProposal(s *slot, message Message) {
	s.proposalFrame, s.reportedHeight, s.startedAt = EncodeFrame(c.framePrefix, message), c.CommittedHeight(), c.timers.elapsed
	for to := range uint8(proof.ReplicaCount) {
		c.sendProposal(to, s.proposalFrame)
	}
	if s == c.round.slots[0] {
		c.postponeResend()
	}
}

// maybeDiscardProposals is separate from truncateSlots, because HandleMessage must not call the Application.
func (c *Core) maybeDiscardProposals() {
	if c.hasDiscardedProposals {
		c.hasDiscardedProposals = false
		c.application.DiscardProposals()
	}
}
