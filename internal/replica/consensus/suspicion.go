package consensus

import (
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// A timeout is permanent, so rare false ones would add up to a view change. A monitor
// sends a Suspicion instead, which expires, and times out only if another follower shares it.
const suspicionLifetime = time.Second

type suspicionReason string

const (
	silentLeader  suspicionReason = "silent_leader"
	slowRounds    suspicionReason = "slow_rounds"
	slowExecution suspicionReason = "slow_execution"
	slowLink      suspicionReason = "slow_link"
	slowSuccessor suspicionReason = "slow_successor"
)

// OwnSuspicion describes a suspicion of this replica.
type OwnSuspicion struct {
	View   uint64
	Reason string
	// Ratio is how many times as long as expected the leader took, or 0 if it has not answered.
	Ratio float64
}

type recordedSuspicion struct {
	Suspicion
	expiry time.Duration
}

// TakeSuspicion returns the last suspicion since its previous call, or nil. It omits those that only renew another.
func (c *Core) TakeSuspicion() *OwnSuspicion {
	taken := c.monitor.newSuspicion
	c.monitor.newSuspicion = nil
	return taken
}

func (c *Core) suspectLeader(reason suspicionReason, ratio float64) {
	m := &c.monitor
	if reason == silentLeader {
		c.counters.SilentLeaderSuspicions++
	} else {
		c.counters.SlowLeaderSuspicions++
	}
	if previous := m.suspicions[c.index]; previous.expiry == 0 || previous.View != c.state.View || previous.expiry+suspicionLifetime < c.timers.elapsed {
		m.newSuspicion = &OwnSuspicion{c.state.View, string(reason), ratio}
	}
	suspicion := &Suspicion{View: c.state.View}
	if reason == slowRounds {
		suspicion.Delay = m.roundDelay
	}
	c.handleSuspicion(c.index, suspicion)
	c.broadcastMessage(suspicion)
}

func (c *Core) handleSuspicion(from uint8, suspicion *Suspicion) {
	c.monitor.suspicions[from] = recordedSuspicion{*suspicion, c.timers.elapsed + suspicionLifetime}
}

// isSuspicionShared reports whether this replica and another one suspect the leader, or the other has timed out.
func (c *Core) isSuspicionShared() bool {
	var suspecting proof.SignerSet
	for index, recorded := range c.monitor.suspicions {
		if recorded.View == c.state.View && recorded.expiry > c.timers.elapsed || c.peers[index].requestedView > c.state.View {
			suspecting |= 1 << index
		}
	}
	return suspecting.Contains(c.index) && suspecting.Len() >= weakQuorumSize || c.confirmsPeerSuspicion()
}

// findOnlyOtherFollower returns the one that remains if the third follower is absent.
func (c *Core) findOnlyOtherFollower() (index uint8, found bool) {
	presentCount := 0
	for other := range uint8(proof.ReplicaCount) {
		if other != c.index && other != c.Leader() && !c.peers[other].isAbsent() {
			index, presentCount = other, presentCount+1
		}
	}
	return index, presentCount == 1 && !c.IsLeader()
}

// confirmsPeerSuspicion reports whether the only other follower has waited much longer than this one has worked.
// A slow link from the leader delays the start of this replica's rounds, so it cannot see them as slow.
// The third follower may be absent only for this one, and the other may lie. So each view first gets the time that a true suspicion needs.
func (c *Core) confirmsPeerSuspicion() bool {
	index, found := c.findOnlyOtherFollower()
	recorded := &c.monitor.suspicions[index]
	isDue := c.timers.elapsed-c.timers.viewStart >= slowPeriod<<c.monitor.backoffCount
	return found && isDue && recorded.View == c.state.View && recorded.expiry > c.timers.elapsed && recorded.Delay > 2*c.monitor.workTime
}
