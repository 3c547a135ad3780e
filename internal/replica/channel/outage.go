package channel

import (
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// A ledger that is down applies no acknowledgement, so that time says nothing about its peers.
// Block times alone cannot distinguish an outage from idle time. A ledger therefore commits
// heartbeat blocks while a peer's UnresponsiveTimeout runs, and a missed one shows an outage.
const heartbeatsPerTimeout = 4

func (s *State) getHeartbeatInterval() time.Duration {
	return s.options.UnresponsiveTimeout / heartbeatsPerTimeout
}

// listAwaitedPeers returns the peers with unacknowledged batches that are not yet unresponsive at blockTime.
func (s *State) listAwaitedPeers(blockTime receipt.Timestamp) (peers label.Set) {
	for id := range s.peers {
		peer := &s.peers[id]
		if peer.acknowledgedCount < peer.sentCount && blockTime.Sub(peer.waitingSince) <= s.options.UnresponsiveTimeout {
			peers.Add(label.LedgerID(id))
		}
	}
	return peers
}

// GetNextHeartbeatTime returns when the successor of the block at committedTime is due, or receipt.Never.
func (s *State) GetNextHeartbeatTime(committedTime receipt.Timestamp) receipt.Timestamp {
	s.refreshCache()
	if s.listAwaitedPeers(committedTime).IsEmpty() {
		return receipt.Never
	}
	return committedTime.Add(s.getHeartbeatInterval())
}

// ExcludeOutage follows BeginBlock. If a heartbeat is missing since parentTime, it extends the running timeouts by that gap.
func (s *State) ExcludeOutage(parentTime receipt.Timestamp) {
	gap := s.time.Sub(parentTime)
	if gap <= 2*s.getHeartbeatInterval() {
		return
	}
	for id := range s.listAwaitedPeers(parentTime).All() {
		s.peers[id].waitingSince = s.peers[id].waitingSince.Add(gap)
		s.changedPeers.Add(id)
	}
}
