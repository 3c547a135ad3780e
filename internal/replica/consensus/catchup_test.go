package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestNextFetchLeavesBeforeExecutionAndSparesLeader(t *testing.T) {
	c := newCluster(t)
	c.runFor(0, deliverAll)
	leader, follower := c.nodes[0], c.nodes[3]
	for number := range 3 * maxFetchBlocks {
		leader.application.addInput(fmt.Sprint(number), c.now)
		leader.tick()
		c.runFor(0, func(sent envelope) bool { return sent.to == follower })
	}
	var requests []string
	c.onSend = func(sent envelope) {
		if request, isRequest := sent.message.(*FetchRequest); isRequest {
			requests = append(requests, fmt.Sprintf("height %d from replica %d at height %d", request.Height, sent.to.index, follower.core.CommittedHeight()))
		}
	}
	c.runFor(DefaultOptions().StatusInterval, deliverAll)
	expected := []string{"height 1 from replica 1 at height 0", "height 129 from replica 2 at height 0", "height 257 from replica 1 at height 128"}
	if !slices.Equal(requests, expected) || follower.core.CommittedHeight() != leader.core.CommittedHeight() {
		t.Errorf("the follower reached height %d with requests %q, expected %q", follower.core.CommittedHeight(), requests, expected)
	}
}

func TestLargeBlocksAreFetchedFromTwoFollowersAtOnce(t *testing.T) {
	const blockCount, payloadBytes = 60, 1_000_000
	c := newClusterWithOptions(t, Options{PartialCheckBytes: 2 * payloadBytes})
	c.runFor(0, deliverAll)
	leader, follower := c.nodes[0], c.nodes[3]
	for number := range blockCount {
		leader.application.addInput(fmt.Sprint(number, strings.Repeat("x", payloadBytes)), c.now)
		leader.tick()
		c.runFor(0, func(sent envelope) bool { return sent.to == follower })
	}
	overlapCount, fetchedCount := 0, 0
	c.onSend = func(sent envelope) {
		switch message := sent.message.(type) {
		case *FetchRequest:
			if peers := &follower.core.peers; peers[1].transfer.isFetchInFlight && peers[2].transfer.isFetchInFlight {
				overlapCount++
			}
		case *FetchResponse:
			fetchedCount += len(message.Blocks)
		}
	}
	// The stages do not run, so the fetch must pause before the buffer drops a block.
	leader.core.broadcastStatus()
	for ; len(c.queue) > 0; c.queue = c.queue[1:] {
		c.queue[0].deliver()
		c.queue[0].to.tick()
	}
	if fetchedCount*payloadBytes > maxBufferedBytesPerPeer {
		t.Errorf("%d blocks were fetched ahead of the execution, expected at most %d bytes", fetchedCount, maxBufferedBytesPerPeer)
	}
	c.runFor(0, deliverAll)
	if height := follower.core.CommittedHeight(); height != blockCount || fetchedCount != blockCount || overlapCount < 4 {
		t.Errorf("the follower fetched %d blocks for height %d with %d overlapping requests, expected %d blocks and at least 4", fetchedCount, height, overlapCount, blockCount)
	}
}
