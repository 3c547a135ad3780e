package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

// newProposedCluster returns a cluster whose leader has sent a proposal, and the follower that has received it.
func newProposedCluster(t *testing.T, options Options) (c *cluster, follower *node) {
	c = newClusterWithOptions(t, options)
	c.runFor(0, deliverAll)
	c.nodes[0].application.addInput("first", c.now)
	c.nodes[0].tick()
	follower = c.nodes[1]
	deliverQueued[*Proposal](c, follower)
	return c, follower
}

// deliverQueued delivers the queued messages of type T to receiver, and returns their number.
func deliverQueued[T Message](c *cluster, receiver *node) (count int) {
	c.queue = slices.DeleteFunc(c.queue, func(sent envelope) bool {
		_, isMatch := sent.message.(T)
		if isMatch && sent.to == receiver {
			sent.deliver()
			count++
		}
		return isMatch && sent.to == receiver
	})
	receiver.tick()
	return count
}

func (n *node) endTaskOf(stage eventloop.Stage) {
	index := slices.IndexFunc(n.application.stageTasks, func(task *eventloop.Task) bool { return task.Stage == stage })
	if index < 0 {
		n.cluster.t.Fatalf("replica %d has no task of the %s stage, expected one", n.index, stage)
	}
	n.endStageTask(index)
}

func TestSmallBlockStartsNoTask(t *testing.T) {
	c, follower := newProposedCluster(t, Options{})
	c.onSend = func(sent envelope) {
		if taskCount := len(sent.from.application.stageTasks); taskCount > 0 {
			t.Errorf("replica %d has %d tasks at its %T message, expected 0", sent.from.index, taskCount, sent.message)
		}
	}
	c.runFor(0, deliverAll)
	if !follower.application.hasCommitted("first") {
		t.Error("the block is not committed")
	}
}

func TestVoteWaitsForBothTheSyncAndTheExecution(t *testing.T) {
	for _, stages := range [][2]eventloop.Stage{{eventloop.LogStage, eventloop.ExecuteStage}, {eventloop.ExecuteStage, eventloop.LogStage}} {
		c, follower := newProposedCluster(t, Options{LargeBlockBytes: 1})
		leader := c.nodes[0]
		deliverQueued[*Proposal](c, c.nodes[2])
		for _, n := range c.nodes[1:3] {
			n.endTaskOf(eventloop.CheckStage)
			n.endTaskOf(eventloop.CheckStage)
		}
		// No execution has ended, so the prepares and the lock overlap it.
		deliverQueued[*Prepare](c, leader)
		deliverQueued[*Lock](c, follower)
		for expectedCount, stage := range stages {
			follower.endTaskOf(stage)
			if voteCount := deliverQueued[*Vote](c, leader); voteCount != expectedCount {
				t.Errorf("%d votes follow the %s stage in the order %v, expected %d", voteCount, stage, stages, expectedCount)
			}
		}
	}
}

func TestViewChangeDropsThePrepareOfARunningCheck(t *testing.T) {
	c, follower := newProposedCluster(t, Options{LargeBlockBytes: 1})
	follower.endTaskOf(eventloop.CheckStage)
	follower.core.enterView(2)
	follower.endTaskOf(eventloop.CheckStage)
	if height, count := follower.core.round.preparedHeight, follower.application.countUncommittedBlocks(); height != 0 || count != 0 {
		t.Errorf("preparedHeight is %d with %d executed blocks in view %d, expected 0 and 0", height, count, follower.core.View())
	}
	c.runFor(5*time.Second, deliverAll)
}

func TestCoreWaitsForAnOverdueTask(t *testing.T) {
	c, follower := newProposedCluster(t, Options{LargeBlockBytes: 1})
	task := follower.application.stageTasks[0]
	c.advanceTime(maxStageDuration - time.Millisecond)
	wasDone := task.IsDone()
	c.advanceTime(2 * time.Millisecond)
	if wasDone || !task.IsDone() {
		t.Errorf("IsDone is %t before maxStageDuration and %t after it, expected false and true", wasDone, task.IsDone())
	}
}
