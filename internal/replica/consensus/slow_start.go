package consensus

import (
	"math"
	"time"
)

// A block that takes longer than ClockTolerance or MaxViewTimeout to cross a link
// never commits, and the next leader would build the same one. So a view without a
// commit begins a slow start (journal/censorship-and-slow-links.md).
const (
	slowStartBytes = 16 << 10
	unlimitedBytes = math.MaxInt32
)

// CongestionWindow returns how many bytes of input a leader may put into a block,
// and a follower may forward ahead of their commit. One input may exceed it.
func (c *Core) CongestionWindow() int { return c.congestionWindow }

// maybeBeginSlowStart is called in a new view. One failed leader does not cause it.
func (c *Core) maybeBeginSlowStart() {
	var commitView uint64
	if c.highest != nil {
		commitView = c.highest.Certificate.View
	}
	if c.state.View > commitView+1 {
		c.congestionWindow = slowStartBytes
	}
}

// growCongestionWindow depends on the size of block, so that empty blocks prove nothing.
// After a slow commit it grows linearly, since a block of twice the size might miss ClockTolerance.
func (c *Core) growCongestionWindow(block *Block, commitInterval time.Duration) {
	factor := 2
	if commitInterval > c.options.ClockTolerance/4 {
		factor = 1
	}
	c.congestionWindow = max(c.congestionWindow, factor*len(block.Payload)+slowStartBytes)
}
