package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

var stagedPartialOptions = Options{PartialCheckBytes: 1, LargeBlockBytes: 1}

// commitInput runs c until the leader has committed input, and returns the parts that each replica has checked for it.
func commitInput(c *cluster, input string, isBlocked func(envelope) bool) (checkedParts []PartSet) {
	for _, n := range c.nodes {
		n.application.checkedParts = 0
	}
	c.nodes[0].application.addInput(input, c.now)
	c.nodes[0].tick()
	c.runFor(60*time.Millisecond, isBlocked)
	if !c.nodes[0].application.hasCommitted(input) {
		c.t.Fatalf("input %q is not committed", input)
	}
	for _, n := range c.nodes {
		checkedParts = append(checkedParts, n.application.checkedParts)
	}
	return checkedParts
}

func TestTwoReplicasCheckEachPart(t *testing.T) {
	c := newClusterWithOptions(t, stagedPartialOptions)
	c.runFor(0, deliverAll)
	checkedParts := commitInput(c, "first", deliverAll)
	if checkedParts[0] != 0 {
		t.Errorf("the leader has checked parts %b of its own block, expected none", checkedParts[0])
	}
	checkedParts[0] = RequestParts // It has checked them before its proposal.
	for partIndex := range PartCount {
		checkCount := 0
		for _, parts := range checkedParts {
			if parts.Contains(partIndex) {
				checkCount++
			}
		}
		if checkCount != 2 {
			t.Errorf("%d replicas have checked part %d, expected 2", checkCount, partIndex)
		}
	}
}

func TestPartialLocksResumeWithTheFirstTimelyBlock(t *testing.T) {
	c := newClusterWithOptions(t, stagedPartialOptions)
	c.runFor(0, deliverAll)
	isPrepareOfLastFollower := func(sent envelope) bool {
		_, isPrepare := sent.message.(*Prepare)
		return isPrepare && sent.from.index == 3
	}
	for index := range maxPartialFailureCount + 2 {
		if parts := commitInput(c, fmt.Sprint("late", index), isPrepareOfLastFollower); parts[0] != 0 || parts[1]|parts[2] != AllParts || parts[1] == AllParts {
			t.Errorf("the replicas have checked parts %b of block %d without a partial lock, expected none at the leader and five at each follower", parts, index)
		}
	}
	follower := c.nodes[1].core
	if count := follower.counters.PartialPrepareTimeouts; count != maxPartialFailureCount {
		t.Errorf("PartialPrepareTimeouts is %d, expected %d", count, maxPartialFailureCount)
	}
	// An ordinary prepare follows the remaining checks, and so the partial prepare of a follower that keeps up.
	commitInput(c, "timely", func(sent envelope) bool { return sent.message.kind() == kindPrepare })
	if parts := commitInput(c, "next", deliverAll); parts[0] != 0 || parts[1] != follower.getOwnParts() {
		t.Errorf("the replicas have checked parts %b after a timely block, expected only their own", parts)
	}
}

func TestPartialTimeoutDoesNotRunDuringExecution(t *testing.T) {
	c, follower := newProposedCluster(t, stagedPartialOptions)
	follower.endTaskOf(eventloop.CheckStage)
	follower.endTaskOf(eventloop.CheckStage)
	waitForTimeouts := func() uint64 {
		c.advanceTime(maxStageDuration / 2)
		follower.tick()
		return follower.core.counters.PartialPrepareTimeouts
	}
	countDuringExecution := waitForTimeouts()
	follower.endTaskOf(eventloop.ExecuteStage)
	if count := waitForTimeouts(); countDuringExecution != 0 || count != 1 {
		t.Errorf("PartialPrepareTimeouts is %d during the execution and %d after it, expected 0 and 1", countDuringExecution, count)
	}
}

func TestLeaderChecksMessagesEarlyAfterAForgery(t *testing.T) {
	c := newClusterWithOptions(t, stagedPartialOptions)
	c.runFor(0, deliverAll)
	commitInput(c, unsignedInput+"0", deliverAll)
	for index := range earlyCheckBlockCount + 1 {
		if parts := commitInput(c, fmt.Sprint("valid", index), deliverAll); (parts[0] == MessageParts) != (index < earlyCheckBlockCount) {
			t.Fatalf("the leader has checked parts %b of block %d after the forgery, expected MessageParts in the first %d", parts[0], index, earlyCheckBlockCount)
		}
	}
	if count := c.nodes[0].core.counters.InvalidSignatures; count != 0 {
		t.Errorf("InvalidSignatures is %d after honest votes for another result, expected 0", count)
	}
}

func TestIdleFollowerWaitsOnlyForTheLeadersReplyAfterExecution(t *testing.T) {
	for hasIdleCPU, expectedCount := range map[bool]uint64{false: 0, true: 1} {
		c := newClusterWithOptions(t, stagedPartialOptions)
		c.runFor(0, deliverAll)
		c.nodes[0].application.addInput(strings.Repeat("x", 2<<20), c.now)
		c.nodes[0].tick()
		follower := c.nodes[1]
		follower.application.hasIdleCPU = hasIdleCPU
		deliverQueued[*Proposal](c, follower)
		for _, stage := range []eventloop.Stage{eventloop.CheckStage, eventloop.CheckStage, eventloop.ExecuteStage} {
			follower.endTaskOf(stage)
		}
		c.advanceTime(2 * minPartialTimeout)
		follower.tick()
		c.advanceTime(10 * minPartialTimeout) // The leader's link is busy with proposals.
		follower.tick()
		if count := follower.core.counters.PartialPrepareTimeouts; count != 0 {
			t.Errorf("PartialPrepareTimeouts is %d before the leader's reply, expected 0", count)
		}
		c.runFor(0, func(sent envelope) bool { return sent.message.kind() != kindStatus })
		if count := follower.core.counters.PartialPrepareTimeouts; count != expectedCount {
			t.Errorf("PartialPrepareTimeouts is %d with hasIdleCPU %t, expected %d", count, hasIdleCPU, expectedCount)
		}
	}
}
