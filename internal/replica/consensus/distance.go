package consensus

import (
	"cmp"
	"slices"
	"time"
)

// A partial lock waits for the farthest follower, and an ordinary one only for the second nearest.
// So the followers of a busy ledger keep the round trips that comparePeer measures.
const (
	// distantRoundTrip is the one from which that wait is longer than the checks that it saves in a small block.
	distantRoundTrip = 12 * time.Millisecond
	// savedCheckTimePerByte also allows for the pings that queue behind large proposals.
	savedCheckTimePerByte = partialTimeoutPerByte / 2
)

// recordDistance limits each increase, because a single late reply is queueing and not distance.
func (p *peer) recordDistance(roundTrip time.Duration) {
	p.roundTrip = min(roundTrip, cmp.Or(p.roundTrip, roundTrip)+distantRoundTrip/3)
}

// hasDistantPeer reports whether the wait for the farthest peer would exceed the saved checks of payloadBytes.
func (c *Core) hasDistantPeer(payloadBytes int) bool {
	limit := distantRoundTrip + time.Duration(payloadBytes)*savedCheckTimePerByte
	return slices.ContainsFunc(c.peers[:], func(p peer) bool { return p.roundTrip > limit })
}
