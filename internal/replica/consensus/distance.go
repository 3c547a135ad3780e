package consensus

import (
	"cmp"
	"slices"
	"time"
)

// A partial lock waits for the farthest follower, and an ordinary one only for the second nearest.
// So the replicas of a busy ledger measure their round trips with their periodic statuses.
const (
	// distantRoundTrip is the one from which that wait is longer than the checks that it saves in a small block.
	distantRoundTrip = 12 * time.Millisecond
	// savedCheckTimePerByte also allows for the pings that queue behind large proposals.
	savedCheckTimePerByte = partialTimeoutPerByte / 2
	// distancePingBit tells these pings from the others.
	distancePingBit = 1 << 61
)

type distancePing struct {
	challenge uint64
	sentAt    time.Duration
}

// maybeStartDistancePing returns the Status.Challenge of a broadcast, or 0.
func (c *Core) maybeStartDistancePing() uint64 {
	d := &c.distance
	isBusy := c.timers.elapsed-c.timers.lastCommit < maxBusyInterval && c.monitor.busyCount >= busyBlockCount
	if !isBusy || c.IsLeader() || c.timers.elapsed-d.sentAt < c.options.StatusInterval/2 {
		return 0
	}
	*d = distancePing{(d.challenge + 2) | distancePingBit, c.timers.elapsed}
	return d.challenge
}

// recordDistance limits each increase, because a single late reply is queueing and not distance.
func (c *Core) recordDistance(from uint8, response uint64) {
	if sender := &c.peers[from]; response != 0 && response == c.distance.challenge {
		sample := c.timers.elapsed - c.distance.sentAt
		sender.roundTrip = min(sample, cmp.Or(sender.roundTrip, sample)+distantRoundTrip/3)
	}
}

// hasDistantPeer reports whether the wait for the farthest peer would exceed the saved checks of payloadBytes.
func (c *Core) hasDistantPeer(payloadBytes int) bool {
	limit := distantRoundTrip + time.Duration(payloadBytes)*savedCheckTimePerByte
	return slices.ContainsFunc(c.peers[:], func(p peer) bool { return p.roundTrip > limit })
}
