package consensus

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/proof"
)

// ErrNotReady matches every result of CheckReady.
var ErrNotReady = errors.New("replica is not ready")

const (
	// missedStatusLimit is how many status intervals of silence make a peer unreachable.
	missedStatusLimit = 3
	// maxReadyLag is how many blocks a ready replica may be behind.
	maxReadyLag = 16
)

func (c *Core) buildStatus() *Status {
	return &Status{
		RequestedView: c.getOwnRequestedView(), CommittedHeight: c.CommittedHeight(), ExecutionTime: c.timers.executionTime,
		Recovering: c.IsRecovering() || !c.hasCurrentKey(), Highest: c.highest, Unjoined: c.state.Unjoined,
	}
}

func (c *Core) broadcastStatus() {
	status := c.buildStatus()
	if !c.start.isFinished {
		status.Challenge = c.start.challenge
	} else {
		status.Challenge = c.maybeStartComparison()
	}
	c.broadcastMessage(status)
}

func (c *Core) handleStatus(from uint8, status *Status) {
	sender := &c.peers[from]
	sender.requestedView, sender.isRecovering = max(sender.requestedView, status.RequestedView), status.Recovering
	sender.isLagging = status.CommittedHeight < c.CommittedHeight()-min(c.CommittedHeight(), MaxWindowBlocks)
	c.observeCertificate(status.Highest)
	if !c.hasLaterCertificate() {
		c.fetch.failed &^= 1 << from
	}
	sender.transfer.recordResponse(status.Response, c.timers.elapsed)
	c.recordPingResponse(from, status.Response)
	c.recordArrival(from, status.Response)
	c.comparePeer(from, status)
	c.recordJoin(from, status)
	c.recordPartialPingResponse(from, status.Response)
	c.recordStartAnswer(from, status)
	// The reply to a ping must not overtake a fetch response, or the peer takes that for lost.
	isPing := status.Challenge%2 == 0
	if status.Challenge != 0 && (!isPing || !sender.serving.isReading) {
		reply := c.buildStatus()
		reply.Response = status.Challenge
		if status.Response == 0 && !c.start.isFinished {
			reply.Challenge = c.start.challenge
		}
		c.sendMessage(from, reply)
	}
	if status.CommittedHeight > c.CommittedHeight() && !c.hasLaterCertificate() {
		// Its certificate did not verify, perhaps because the blocks in between change the keys.
		c.requestBlocks(from, FetchRequest{Height: c.getNextHeight()})
	}
}

func (c *Core) countVotingReplicas() int {
	votingCount := 1
	for index := range c.peers {
		if c.peers[index].reachableUntil > c.timers.elapsed && !c.peers[index].isRecovering {
			votingCount++
		}
	}
	return votingCount
}

// CheckReady returns nil if the replica can take part in a commit, and
// otherwise an error that matches ErrNotReady and names the cause.
func (c *Core) CheckReady() error {
	votingCount := c.countVotingReplicas()
	stall := c.timers.elapsed - c.timers.stallStart
	latestKeys, _ := c.keyring.CurrentKeys(c.domain.Ledger)
	switch {
	case c.err != nil:
		return fmt.Errorf("%w: halted: %w", ErrNotReady, c.err)
	case latestKeys[c.index] != c.signer.PublicKey():
		// Peers refuse this key, so no start, recovery or catch-up can end before it is replaced.
		return fmt.Errorf("%w: its key is %x, but key epoch %d needs key %s; install that key, or the key proof of a later epoch",
			ErrNotReady, c.signer.PublicKey(), c.keyring.CurrentEpoch(c.domain.Ledger), latestKeys[c.index])
	case c.IsAdoptionPending():
		return fmt.Errorf("%w: checking the adopted data directory: %s", ErrNotReady, c.describeAdoption())
	case c.IsRecovering():
		return fmt.Errorf("%w: %s", ErrNotReady, c.describeRecovery())
	case c.CertifiedHeight() > c.CommittedHeight()+maxReadyLag || c.hasLaterCertificate() && !c.start.isFinished || c.CommittedHeight() < c.start.certifiedHeight:
		return fmt.Errorf("%w: catching up, at height %d of %d", ErrNotReady, c.CommittedHeight(), c.CertifiedHeight())
	case c.state.Unused:
		return fmt.Errorf("%w: starting: %s", ErrNotReady, c.describeJoin())
	case !c.start.isFinished:
		return fmt.Errorf("%w: starting: %d peers have answered, expected %d", ErrNotReady, c.start.responders.Len(), proof.QuorumSize-1)
	case !c.hasCurrentKey():
		return fmt.Errorf("%w: its key is %x, but height %d needs key %s", ErrNotReady, c.signer.PublicKey(), c.getNextHeight(), c.keys[c.index])
	case votingCount < proof.QuorumSize:
		return fmt.Errorf("%w: no quorum: %d of %d replicas are reachable and able to vote", ErrNotReady, votingCount, proof.ReplicaCount)
	case c.suspension != nil:
		return fmt.Errorf("%w: %w", ErrNotReady, c.suspension)
	case c.timers.isStalled && stall > c.options.MaxViewTimeout && c.rejection != nil:
		return fmt.Errorf("%w: no commit for %s, last proposal rejected: %w", ErrNotReady, stall, c.rejection)
	case c.timers.isStalled && stall > c.options.MaxViewTimeout:
		return fmt.Errorf("%w: no commit for %s, in view %d", ErrNotReady, stall, c.state.View)
	}
	return nil
}
