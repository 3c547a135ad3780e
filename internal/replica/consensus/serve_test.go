package consensus

import "testing"

func TestFetchesOfOnePeerAreReadInTheBackgroundOneAtATime(t *testing.T) {
	c := newCluster(t)
	c.runFor(0, deliverAll)
	leader := c.nodes[0]
	commitInput := func(name string) {
		leader.application.addInput(name, c.now)
		leader.tick()
		c.runFor(0, deliverAll)
	}
	commitInput("first")
	var tasks []func()
	leader.application.delayTask = func(task func()) { tasks = append(tasks, task) }
	var blockCounts []int
	c.onSend = func(sent envelope) {
		response, isResponse := sent.message.(*FetchResponse)
		if isResponse {
			blockCounts = append(blockCounts, len(response.Blocks))
		}
	}
	for range 100 {
		leader.core.handleFetchRequest(3, &FetchRequest{Height: 1})
	}
	commitInput("second")
	if len(tasks) != 1 || len(blockCounts) > 0 || leader.core.CommittedHeight() != 2 {
		t.Fatalf("%d reads started and %d responses left by height %d, expected 1 and 0 by height 2", len(tasks), len(blockCounts), leader.core.CommittedHeight())
	}
	for index := 0; index < len(tasks); index++ { // A task may append the next one.
		tasks[index]()
	}
	if len(blockCounts) != 2 || blockCounts[0] != 1 || blockCounts[1] != 2 {
		t.Errorf("the responses have %v blocks, expected [1 2]", blockCounts)
	}
}
