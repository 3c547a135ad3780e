package consensus

import (
	"fmt"

	"github.com/tevora-clearing/tessera/proof"
)

// A new disk cannot tell whether it replaces one that has signed, so its peers
// remember that: a replica signs only after two peers have synced that it has
// joined, and a new disk first asks whether any peer has that record.

// joinState holds the peers' answers to a replica with a new disk.
type joinState struct {
	// peersWithRecord report that the replica has joined before.
	peersWithRecord proof.SignerSet
	// peersWithoutRecord have no such record, as of a time after this start.
	// intactPeersWithoutRecord are those among them that are not recovering.
	peersWithoutRecord, intactPeersWithoutRecord proof.SignerSet
}

// recordJoin syncs that the sender of status has joined, before any reply says so.
func (c *Core) recordJoin(from uint8, status *Status) {
	if c.state.Unjoined.Contains(from) && !status.Unjoined.Contains(from) {
		c.state.Unjoined &^= 1 << from
		c.syncState()
	}
}

// recordStartAnswer records what status says about this replica's start.
func (c *Core) recordStartAnswer(from uint8, status *Status) {
	isRecorded, isFresh := !status.Unjoined.Contains(c.index), status.Response == c.start.challenge
	switch join := &c.start.join; {
	case !c.state.Unused:
		if isRecorded && isFresh {
			c.start.responders |= 1 << from
		}
	case isRecorded:
		join.peersWithRecord |= 1 << from
		if join.peersWithRecord.Len() >= weakQuorumSize {
			c.beginRecovery()
		}
	case isFresh:
		join.peersWithoutRecord |= 1 << from
		if !status.Recovering {
			join.intactPeersWithoutRecord |= 1 << from
		}
	}
}

// maybeJoin ends the Unused state once the answers show that no earlier disk has
// signed. Two peers would have the record and one of them may lie, so that takes all three
// peers. Two are enough before the first certificate, unless State.NeedsAllPeers is set.
func (c *Core) maybeJoin() {
	join := &c.start.join
	if !c.state.Unused || c.isBehind() || join.intactPeersWithoutRecord.Len() < proof.QuorumSize-1 {
		return
	}
	if c.needsAllPeersToJoin() && join.peersWithoutRecord.Len() < proof.ReplicaCount-1 {
		return
	}
	if c.highest != nil {
		c.counters.LateJoins++
	}
	c.markJoined()
	c.syncState()
	c.broadcastStatus()
}

func (c *Core) needsAllPeersToJoin() bool { return c.highest != nil || c.state.NeedsAllPeers }

func (c *Core) markJoined() {
	c.state.Unused, c.state.NeedsAllPeers = false, false
	c.state.Unjoined &^= 1 << c.index
}

// needsNonce also holds for a new disk that one peer can block, by a record or by
// silence. A block with the nonce lets the replica join without that peer's denial.
func (c *Core) needsNonce() bool {
	return c.IsRecovering() || c.state.Unused && (c.start.join.peersWithRecord != 0 || c.highest != nil)
}

func (c *Core) describeJoin() string {
	expectedCount := proof.QuorumSize - 1
	if c.needsAllPeersToJoin() {
		expectedCount = proof.ReplicaCount - 1
	}
	text := fmt.Sprintf("%d peers have confirmed that it never ran on another disk, expected %d", c.start.join.peersWithoutRecord.Len(), expectedCount)
	if c.state.NeedsAllPeers && c.highest == nil && c.start.join.peersWithRecord == 0 {
		text += "; if a peer is lost and the ledger has never run, use 'tessera replica confirm-first-start'"
	}
	return text
}
