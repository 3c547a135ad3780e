package consensus

import "time"

// largeFrameBytes is the size from which a repeated frame can congest a link.
// In a slow start, a quarter of the congestion window can.
const largeFrameBytes = 64 << 10

// transferState tracks the large frames between the replica and one peer. A timer
// cannot tell a lost frame from a slow one, and a second copy would delay the votes
// behind it. A connection keeps its order, so the reply to a later ping can.
type transferState struct {
	// isProposalInFlight and isFetchInFlight block a repeat until the ping's reply.
	isProposalInFlight, isFetchInFlight bool
	// ping is the Status.Challenge that follows them. It is even, unlike that of a start.
	ping uint64
	// fetch is the last request to the peer, which was sent at fetchedAt.
	fetch     FetchRequest
	fetchedAt time.Duration
	// checkEnd is until when the peer may be checking the proposal, after its reply has shown that to have arrived.
	checkEnd time.Duration
}

// renewPing makes the replies to earlier pings obsolete.
func (t *transferState) renewPing() { t.ping += 2 }

func (t *transferState) recordResponse(response uint64, now time.Duration) {
	if response != t.ping {
		return
	}
	if t.isProposalInFlight {
		t.checkEnd = now + 2*maxStageDuration // Decoding and verification are two tasks.
	}
	t.isProposalInFlight, t.isFetchInFlight = false, false
}

func (c *Core) sendPing(to uint8) {
	status := c.buildStatus()
	status.Challenge = c.peers[to].transfer.ping
	c.sendMessage(to, status)
}

func (c *Core) sendProposal(to uint8, frame []byte) {
	if transfer := &c.peers[to].transfer; len(frame) >= min(largeFrameBytes, c.congestionWindow/4) {
		transfer.isProposalInFlight = true
		transfer.renewPing()
	} else if len(c.round.slots) == 1 {
		transfer.isProposalInFlight = false
	}
	c.sendFrame(to, frame)
}

// resendProposals sends a ping instead while the last copies may be in flight.
func (c *Core) resendProposals(to uint8, frames [][]byte) {
	switch transfer := &c.peers[to].transfer; {
	case transfer.isProposalInFlight:
		c.sendPing(to)
	case c.timers.elapsed >= transfer.checkEnd:
		c.counters.Resends++
		for _, frame := range frames {
			c.sendProposal(to, frame)
		}
	}
}

// requestBlocks sends a ping instead while the last response may be in flight.
func (c *Core) requestBlocks(from uint8, request FetchRequest) {
	transfer := &c.peers[from].transfer
	if transfer.isFetchInFlight {
		c.sendPing(from)
		return
	}
	transfer.isFetchInFlight, transfer.fetch, transfer.fetchedAt = true, request, c.timers.elapsed
	transfer.renewPing()
	c.sendMessage(from, &request)
}
