package consensus

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// A slow uplink or host delays a proposal before a follower can time its round. The block's time says when the
// leader began it, on a clock with an unknown offset. So a follower compares its age with the lowest of the view.
const (
	// A proposal may be late by minProposalTolerance, plus its transfer at minUplinkBytesPerSecond.
	minProposalTolerance    = 200 * time.Millisecond
	minUplinkBytesPerSecond = 1 << 20
	// clockDriftDivisor lets the lowest age rise twice as fast as NTP slews a clock.
	clockDriftDivisor = 1000
)

type proposalDelays struct {
	// lowestAge is of the proposals of view, unless measuredAt is 0.
	view                  uint64
	lowestAge, measuredAt time.Duration
	// lastExcess is the last positive result of measureProposalExcess. learnedTolerance covers
	// that of a replaced leader, because its successor's links may be as slow.
	lastExcess, learnedTolerance time.Duration
}

// measureProposalExcess returns how much longer than tolerated this replica has waited for proposal.
func (c *Core) measureProposalExcess(proposal *Proposal, arrivalTime receipt.Timestamp) time.Duration {
	d, t, block := &c.monitor.proposals, &c.timers, proposal.Block
	if _, parentTime := c.getChainEnd(); block.Time <= parentTime {
		return 0 // It repeats the time of an earlier leader's clock.
	}
	age, lowestAge := arrivalTime.Sub(block.Time), time.Duration(math.MaxInt64)
	if d.view == c.state.View && d.measuredAt > 0 {
		lowestAge = d.lowestAge + (t.elapsed-d.measuredAt)/clockDriftDivisor
	}
	d.view, d.lowestAge, d.measuredAt = c.state.View, min(age, lowestAge), t.elapsed
	// Until it had committed as much as the leader, the replica did not wait for it.
	delay := min(age-d.lowestAge, t.elapsed-t.commitTimes[min(getHeight(proposal.Parent), c.CommittedHeight())%MaxWindowBlocks])
	excess := delay - minProposalTolerance - time.Duration(len(block.Payload))*time.Second/minUplinkBytesPerSecond -
		stallMultiple*t.stall.getDuration(t.elapsed)
	if excess <= 0 {
		d.learnedTolerance -= d.learnedTolerance / 64
		return 0
	}
	d.lastExcess = excess
	return max(excess-d.learnedTolerance, 0)
}

func (d *proposalDelays) recordTimeout() {
	d.learnedTolerance, d.lastExcess = max(d.learnedTolerance, 2*d.lastExcess), 0
}
