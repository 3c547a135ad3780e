package consensus

import "time"

// A leader can keep every timer from expiring and still commit a backlog far too
// slowly. So a follower with a backlog allows each block a duration, in proportion
// to how much of that backlog it commits, and sums the excess.
const (
	// blockAllowance covers the round trips and the pacing of one block.
	blockAllowance = 125 * time.Millisecond
	// minLinkBytesPerSecond is the assumed bandwidth between two replicas.
	minLinkBytesPerSecond = 8 << 20
	// maxAllowedPayloadBytes bounds the time that a leader gains by padding.
	maxAllowedPayloadBytes = 4 << 20
	// workMultiple is how much slower than this replica the leader may process a block.
	workMultiple = 4
	// Each timeout doubles the allowance, since the next leader may be no
	// faster, until the replica has had no backlog for paceBackoffDuration.
	maxPaceBackoffCount = 5
	paceBackoffDuration = time.Minute
)

// Progress is what a committed block did for the inputs that a follower has
// forwarded to the leader.
type Progress struct {
	// QuotaCount is how much of the backlog the block has committed, as a
	// multiple of what an honest leader puts into every block.
	QuotaCount float64
	// HasBacklog is set if several quotas are still pending.
	HasBacklog bool
}

type paceState struct {
	// hasBacklog is as of the last commit of this view.
	hasBacklog bool
	// excess is how much longer than allowed the backlog's blocks have taken.
	excess       time.Duration
	backoffCount int
	backoffEnd   time.Duration
}

func estimateTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minLinkBytesPerSecond
}

// recordProgress accounts for a block that was committed interval after its parent.
func (c *Core) recordProgress(block *Block, interval time.Duration, progress Progress) {
	p, t := &c.pace, &c.timers
	if t.elapsed >= p.backoffEnd {
		p.backoffCount = 0
	}
	allowance := blockAllowance + estimateTransferTime(min(len(block.Payload), maxAllowedPayloadBytes)) + workMultiple*t.workTime
	c.application.CreditProgress(allowance << p.backoffCount)
	switch {
	case !p.hasBacklog || !progress.HasBacklog:
		p.excess = 0
	case c.hasLaterCertificate():
		// The block may predate the backlog. The excess stays, since a leader can leave a follower behind.
	default:
		p.excess = max(p.excess+interval-time.Duration(float64(allowance<<p.backoffCount)*progress.QuotaCount), 0)
		p.backoffEnd = t.elapsed + paceBackoffDuration
	}
	p.hasBacklog, t.workTime = progress.HasBacklog, 0
}

// measureWork makes the rest of the current call count as timers.workTime.
func (c *Core) measureWork() { c.timers.isWorking = c.needsWorkTime() }

func (c *Core) needsWorkTime() bool {
	_, isNeededFollower := c.findOnlyOtherFollower()
	return c.pace.hasBacklog || c.monitor.slowTime > 0 || isNeededFollower
}
