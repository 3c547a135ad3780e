package consensus

import (
	"fmt"
	"slices"
	"testing"
)

func TestNextFetchLeavesBeforeExecutionAndSparesLeader(t *testing.T) {
	c := newCluster(t)
	c.runFor(0, deliverAll)
	leader, follower := c.nodes[0], c.nodes[3]
	for number := range 3 * maxBufferedHeights {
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
