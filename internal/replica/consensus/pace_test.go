package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestPaddedBlocksDoNotPostponeCensorshipTimeout(t *testing.T) {
	const blockInterval = 250 * time.Millisecond
	c := newCluster(t)
	c.runFor(0, deliverAll)
	for _, n := range c.nodes[1:] {
		n.application.addInput("censored", c.now)
	}
	start := c.now.Monotonic
	for c.nodes[1].core.View() == 0 && c.now.Monotonic.Sub(start) < 10*time.Second {
		c.nodes[0].application.pending = []pendingInput{{name: fmt.Sprint(c.now.Wall, strings.Repeat("x", 512<<10)), since: c.now.Monotonic}}
		c.nodes[0].tick()
		c.runFor(blockInterval, deliverAll)
	}
	options := DefaultOptions()
	expected := options.CensorshipTimeout + options.ViewTimeout
	if elapsed := c.now.Monotonic.Sub(start); (elapsed - expected).Abs() > blockInterval {
		t.Errorf("the view lasted %s, expected %s", elapsed, expected)
	}
}

// TestBacklogPace lets every leader commit one quota of a backlog per interval.
func TestBacklogPace(t *testing.T) {
	const inputCount = 100
	for _, test := range []struct {
		name               string
		interval, workTime time.Duration
		expectedView       uint64
	}{
		{"fast_leader_stays", 100 * time.Millisecond, 0, 0},
		{"slow_leader_stays_if_followers_are_slow_too", 700 * time.Millisecond, 150 * time.Millisecond, 0},
		{"slow_leaders_are_replaced_until_the_backoff_allows_their_pace", 700 * time.Millisecond, 0, 4},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t)
			c.runFor(0, deliverAll)
			for number := range inputCount {
				c.renewBacklog(number)
				c.runFor(0, deliverAll)
				c.advanceTime(test.workTime + time.Microsecond)
				c.runFor(test.interval-test.workTime, deliverAll)
			}
			if view := c.nodes[0].core.View(); view != test.expectedView {
				t.Errorf("the view is %d after %d blocks, expected %d", view, inputCount, test.expectedView)
			}
		})
	}
}

// renewBacklog gives the followers a backlog, and the leader one input of it. The
// inputs are new because a replica starts the timer of an input when it is next.
func (c *cluster) renewBacklog(number int) {
	for _, n := range c.nodes {
		n.application.pending = nil
		for next := 0; next <= backlogInputCount && (next == 0 || !n.core.IsLeader()); next++ {
			n.application.addInput(fmt.Sprint(number, "-", next), c.now)
		}
		n.tick()
	}
}

func TestSlowLeaderGainsNothingByLeavingFollowersBehindInTurn(t *testing.T) {
	c := newCluster(t)
	c.runFor(0, deliverAll)
	for round := 0; round < 30 && c.nodes[1].core.View() == 0; round++ {
		// One follower misses two blocks, and learns of them from the third.
		for number := range 3 {
			c.renewBacklog(3*round + number)
			c.runFor(0, func(sent envelope) bool { return number < 2 && sent.to == c.nodes[1+round%3] })
		}
		c.advanceTime(time.Microsecond)
		c.runFor(900*time.Millisecond, deliverAll)
	}
	var timeoutCount uint64
	for _, n := range c.nodes {
		timeoutCount += n.core.Counters().CensorshipTimeouts
	}
	if timeoutCount < weakQuorumSize {
		t.Errorf("%d followers timed out, expected at least %d", timeoutCount, weakQuorumSize)
	}
}

// The followers have the longest view timeout, and always the largest allowance for their own stalls.
func TestLeaderOfAnyPaceDelaysAnInputByAtMostElevenSeconds(t *testing.T) {
	const maxDelay, step = 11 * time.Second, 50 * time.Millisecond
	for _, blockInterval := range []time.Duration{step, time.Second, 7 * time.Second, 9500 * time.Millisecond, time.Hour} {
		c := newCluster(t)
		c.runFor(0, deliverAll)
		leader, followers := c.nodes[0], c.nodes[1:]
		for _, n := range followers {
			n.application.addInput("censored", c.now)
		}
		for elapsed := step; elapsed <= maxDelay; elapsed += step {
			for _, n := range followers {
				n.core.timers.peakLatency = DefaultOptions().MaxViewTimeout
				n.core.timers.stall.addSample(n.core.timers.elapsed, maxStallSample)
				n.tick()
			}
			if elapsed%blockInterval == 0 {
				leader.application.addInput(fmt.Sprint(elapsed), c.now)
				leader.tick()
			}
			c.runFor(step, deliverAll)
		}
		if !followers[0].application.hasCommitted("censored") {
			t.Errorf("with a block every %v, the input is not committed after %v", blockInterval, maxDelay)
		}
	}
}
