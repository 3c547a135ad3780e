package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

// runWithExecutionTimes commits one large block per interval, whose execution takes getTime at each node.
func (c *cluster) runWithExecutionTimes(duration, interval time.Duration, getTime func(*node) time.Duration) {
	const step = 5 * time.Millisecond
	executionTimes := map[*eventloop.Task]time.Duration{}
	endDueTask := func(n *node) bool {
		index := slices.IndexFunc(n.application.stageTasks, func(task *eventloop.Task) bool {
			return task.Stage != eventloop.ExecuteStage || executionTimes[task] >= getTime(n)
		})
		if index >= 0 {
			n.endStageTask(index)
		}
		return index >= 0
	}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		for _, n := range c.nodes {
			n.holdsStageTasks = true
			if elapsed%interval == 0 {
				n.application.addInput(fmt.Sprint(elapsed), c.now)
				n.tick()
			}
		}
		for len(c.queue) > 0 || slices.ContainsFunc(c.nodes, endDueTask) {
			c.runFor(0, deliverAll)
		}
		c.advanceTime(step)
		for _, n := range c.nodes {
			for _, task := range n.application.stageTasks {
				executionTimes[task] += step
			}
		}
	}
}

func TestSlowExecutionReplacesLeader(t *testing.T) {
	const fast, slow = 10 * time.Millisecond, 20 * time.Millisecond
	slowIf := func(isSlow func(*node) bool) func(*node) time.Duration {
		return func(n *node) time.Duration {
			if isSlow(n) {
				return slow
			}
			return fast
		}
	}
	isFirst := func(n *node) bool { return n.index == 0 }
	for _, test := range []struct {
		name               string
		duration, interval time.Duration
		isSlow             func(*node) bool
		expectedView       uint64
	}{
		{"a leader of half the speed is replaced", 3500 * time.Millisecond, 40 * time.Millisecond, isFirst, 1},
		{"its fast successor is kept", time.Minute, 40 * time.Millisecond, isFirst, 1},
		{"its slow successor is skipped", 3500 * time.Millisecond, 40 * time.Millisecond, func(n *node) bool { return n.index < 2 }, 2},
		{"the one after that is kept", time.Minute, 40 * time.Millisecond, func(n *node) bool { return n.index < 2 }, 2},
		{"a slow leader that is mostly idle is kept", time.Minute, 100 * time.Millisecond, isFirst, 0},
		{"one fast follower replaces nobody", time.Minute, 40 * time.Millisecond, func(n *node) bool { return n.index < 3 }, 0},
		{"equal machines keep their leader", time.Minute, 40 * time.Millisecond, func(*node) bool { return true }, 0},
		{"if leading halves the speed, the fourth leader is kept", 2 * time.Minute, 40 * time.Millisecond, func(n *node) bool { return n.core.IsLeader() }, 3},
		{"its occasional fast seconds start no new rotation", 2 * time.Minute, 40 * time.Millisecond, func(n *node) bool {
			return n.core.IsLeader() && n.core.timers.elapsed%(20*time.Second) < 17*time.Second
		}, 3},
		{"a leader that is slow for 1.5 s in every 5 is kept", time.Minute, 40 * time.Millisecond, func(n *node) bool {
			return n.index == 0 && n.core.timers.elapsed%(5*time.Second) < 1500*time.Millisecond
		}, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := newClusterWithOptions(t, Options{LargeBlockBytes: 1})
			c.runWithExecutionTimes(test.duration, test.interval, slowIf(test.isSlow))
			if core := c.nodes[3].core; core.View() != test.expectedView || core.CommittedHeight() < uint64(test.duration/test.interval/2) {
				t.Errorf("the view is %d at height %d, expected view %d and a block per interval", core.View(), core.CommittedHeight(), test.expectedView)
			}
		})
	}
}

// Replica 3 reports no time of execution, and suspects the leader always or never.
func TestLiarNeitherForcesNorBlocksAChange(t *testing.T) {
	const interval = 40 * time.Millisecond
	for _, test := range []struct {
		leaderTime   time.Duration
		liarSuspects bool
		expectedView uint64
	}{{10 * time.Millisecond, true, 0}, {20 * time.Millisecond, false, 1}} {
		c := newClusterWithOptions(t, Options{LargeBlockBytes: 1})
		liar := c.nodes[3]
		c.runWithExecutionTimes(4*time.Second, interval, func(n *node) time.Duration {
			liar.core.timers.executionTime, liar.core.peers[0].speed.excessTime = 0, 0
			if test.liarSuspects && n == liar && liar.core.monitor.suspicions[3].expiry < liar.core.timers.elapsed+suspicionLifetime/2 {
				liar.core.suspectLeader(slowExecution, 0)
			}
			if n.index == 0 {
				return test.leaderTime
			}
			return 10 * time.Millisecond
		})
		if view := c.nodes[1].core.View(); view != test.expectedView {
			t.Errorf("the view is %d with a leader's time of %v, expected %d", view, test.leaderTime, test.expectedView)
		}
	}
}

func TestLaggingFollowerDoesNotTakeItselfForFast(t *testing.T) {
	for lag, expectedCount := range map[uint64]uint64{MaxWindowBlocks: 1, MaxWindowBlocks + 1: 0} {
		core := newCluster(t).nodes[1].core
		for index := range 4 {
			core.timers.elapsed += comparisonInterval
			core.peers[0].speed.isAwaited, core.comparison = true, comparisonPing{challenge: comparisonPingBit, sentAt: core.timers.elapsed}
			core.comparePeer(0, &Status{Response: comparisonPingBit, CommittedHeight: lag, ExecutionTime: time.Duration(index+1) * comparisonInterval})
		}
		if count := core.Counters().SlowLeaderSuspicions; count != expectedCount {
			t.Errorf("%d blocks behind, the follower has %d suspicions, expected %d", lag, count, expectedCount)
		}
	}
}

// Replicas 1 and 2 cannot reach each other, so each takes the liar for the only other follower. Only leader 0 can commit without it.
func TestLiarDoesNotStopALedgerWithACutBetweenFollowers(t *testing.T) {
	t.Parallel()
	const interval, inputCount = 50 * time.Millisecond, 1200
	c := newCluster(t)
	liar := c.nodes[3]
	isBlocked := func(sent envelope) bool {
		kind := sent.message.kind()
		return 1<<sent.from.index|1<<sent.to.index == 0b0110 || sent.from == liar && kind != kindStatus && kind != kindSuspicion
	}
	for index := range inputCount {
		for _, n := range c.nodes {
			n.application.addInput(fmt.Sprint(index), c.now)
			n.tick()
		}
		view := c.nodes[0].core.View()
		liar.core.state.RequestedView = max(liar.core.state.RequestedView, view+1)
		liar.core.broadcastMessage(&Suspicion{View: view, Delay: time.Hour})
		c.runFor(interval, isBlocked)
	}
	if core := c.nodes[0].core; core.CommittedHeight() < inputCount*3/4 {
		t.Errorf("the height is %d in view %d, expected at least %d", core.CommittedHeight(), core.View(), inputCount*3/4)
	}
}
