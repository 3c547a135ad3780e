package consensus

import (
	"fmt"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func (c *Core) handleProposal(from uint8, proposal *Proposal) {
	if from != proof.LeaderIndex(proposal.View) {
		return
	}
	c.observeCertificate(proposal.Parent)
	height := proposal.Block.Height
	switch s := c.getSlot(height); {
	case height < c.getNextHeight():
		c.sendMessage(from, c.buildStatus())
	case s != nil && proposal.View == c.state.View && c.hasSigned(&s.prepares):
		c.sendMessage(from, &Prepare{RoundSignature: c.getOwnSignature(s, &s.prepares)})
	default:
		c.buffer.addProposal(c.getOffset(height), from, proposal, c.timers.now.Wall)
	}
}

func (c *Core) canPrepare() bool { return c.canSign() && c.suspension == nil && !c.isPrepareLimited() }

// maybeAcceptProposal reports whether it has added a slot, whose payload advanceChecks then checks.
func (c *Core) maybeAcceptProposal() bool {
	height := c.getProposalHeight()
	needsReports := len(c.round.slots) == 0 && !c.hasCertificateOfView()
	isCertified := height <= c.CertifiedHeight() && (c.isBehind() || !needsReports)
	if !c.canPrepare() || height <= c.round.preparedHeight || isCertified || !c.canExtendChain() {
		return false
	}
	held := c.findProposal(height, needsReports)
	if held == nil {
		return false
	}
	proposal, block := held.proposal, held.proposal.Block
	var chain []*Block
	if lock := findHighestLock(proposal.Reports); needsReports && lock != nil && lock.BlockHash == block.Hash() {
		chain, _ = c.findChain(block.Height, block.Hash())
		if chain == nil {
			return false // An ancestor may still arrive.
		}
	}
	if len(c.round.slots) > 0 && !c.isPrepareCovered(height) {
		return false
	}
	held.proposal = nil
	startedAt := c.timers.elapsed - c.measureProposalExcess(proposal, held.arrivalTime)
	c.measureWork()
	c.rejection = c.checkProposal(proposal, held.arrivalTime, needsReports)
	if c.rejection != nil {
		return false
	}
	var s *slot
	if chain != nil {
		s = c.acceptLockedChain(chain)
	} else {
		c.coverPrepare(height)
		c.revertFrom(height)
		s = &slot{block: block, isNew: true, needsPrepare: true, check: checkState{isPartial: c.startsWithPartialCheck(block)}}
		c.round.slots = append(c.round.slots, s)
	}
	s.startedAt, s.isTimed = startedAt, true
	return true
}

// findProposal returns the leader's proposal at height, or nil. If needsReports, it may end a locked chain that starts there.
func (c *Core) findProposal(height uint64, needsReports bool) *receivedBlock {
	for offset := c.getOffset(height); offset < uint64(min(len(c.buffer.slots), MaxWindowBlocks)); offset++ {
		held := &c.buffer.slots[offset].received[c.Leader()]
		if proposal := held.proposal; proposal != nil && proposal.View == c.state.View {
			isNext := proposal.Block.Height == height
			if !needsReports || getHeight(proposal.Parent) == c.CommittedHeight() && (isNext || len(proposal.Reports) > 0) {
				return held
			}
		}
		if !needsReports {
			break
		}
	}
	return nil
}

// checkProposal checks everything but the payload.
func (c *Core) checkProposal(proposal *Proposal, arrivalTime receipt.Timestamp, needsReports bool) (err error) {
	block := proposal.Block
	var lock *Lock
	if needsReports {
		lock, err = c.checkReports(proposal)
	}
	parent, parentTime := c.getChainEnd()
	isChild := block.Height == c.getProposalHeight() && (block.Parent == parent || len(c.round.slots) == 0 && c.followsCommitted(block))
	if err == nil && lock == nil && !isChild {
		err = fmt.Errorf("the block at height %d has parent %x, expected height %d and parent %x", block.Height, block.Parent, c.getProposalHeight(), parent)
	}
	if err != nil {
		c.counters.ProposalsUnjustified++
		return err
	}
	if peerLock := c.start.adoption.lock; peerLock.outranks(lock) {
		return fmt.Errorf("a peer has a lock at height %d, but the proposal's reports lack it", peerLock.Height)
	}
	if block.Height < c.CertifiedHeight() || block.Height == c.CertifiedHeight() && block.Hash() != c.highest.Header.InputsDigest {
		return fmt.Errorf("the proposal at height %d lacks the certified block at height %d", block.Height, c.CertifiedHeight())
	}
	if lock != nil {
		// The lock has prepares of honest replicas, which checked the chain. Its times may be outside
		// ClockTolerance by now, and no other block can be proposed.
		return nil
	}
	earliest := max(parentTime, arrivalTime.Add(-c.options.ClockTolerance))
	latest := max(parentTime, c.timers.now.Wall.Add(c.options.ClockTolerance))
	if block.Time < earliest || block.Time > latest {
		c.counters.ProposalsWithInvalidTime++
		return fmt.Errorf("block time is %s, expected %s to %s", block.Time, earliest, latest)
	}
	return nil
}

// acceptLockedChain starts a round with the chain that its reports require, and prepares the last block, whose slot it returns.
func (c *Core) acceptLockedChain(chain []*Block) *slot {
	c.adoptChain(chain)
	last := c.round.slots[len(chain)-1]
	c.coverPrepare(last.block.Height)
	c.sendPrepare(last, false)
	return last
}

// isPrepareCovered reports whether the prepare limit of the next start would cover height. The sync of each lock normally ensures that.
func (c *Core) isPrepareCovered(height uint64) bool { return height <= c.syncedHeight+MaxWindowBlocks }

// coverPrepare makes isPrepareCovered true for a height in the window.
func (c *Core) coverPrepare(height uint64) {
	if !c.isPrepareCovered(height) {
		c.syncLog()
	}
}

func (c *Core) sendPrepare(s *slot, isPartial bool) {
	collected := s.getPrepares(isPartial)
	c.addOwnSignature(collected, c.domain.getPrepareDigest(c.state.View, s.block.Height, s.block.Hash(), isPartial))
	c.sendMessage(c.Leader(), &Prepare{RoundSignature: c.getOwnSignature(s, collected), IsPartial: isPartial})
	s.needsPrepare, c.round.preparedHeight = isPartial, max(c.round.preparedHeight, s.block.Height)
}
