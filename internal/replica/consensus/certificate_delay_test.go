package consensus

import (
	"fmt"
	"testing"
	"time"
)

func TestLateCertificates(t *testing.T) {
	const step = 20 * time.Millisecond
	for _, test := range []struct {
		name         string
		hasIdleCPU   bool
		isSlow       func(leader *node) bool
		expectedView uint64
	}{
		{"one slow leader is replaced", true, func(leader *node) bool { return leader.index == 0 }, 1},
		{"its equally slow successor is kept", true, func(*node) bool { return true }, 1},
		{"a fast leader is kept", true, func(*node) bool { return false }, 0},
		{"followers without idle CPU time do not judge", false, func(*node) bool { return true }, 0},
	} {
		c := newClusterWithOptions(t, Options{LargeBlockBytes: 1})
		for number := range 500 {
			for _, n := range c.nodes {
				n.application.hasIdleCPU = test.hasIdleCPU
				n.application.addInput(fmt.Sprint(number), c.now)
				n.tick()
			}
			// A delay of step is below minRoundDelay, so the monitor of rounds accepts it.
			var lateVotes []envelope
			c.runFor(0, func(sent envelope) bool {
				_, isVote := sent.message.(*Vote)
				if isVote && test.isSlow(sent.to) {
					lateVotes = append(lateVotes, sent)
					return true
				}
				return false
			})
			c.advanceTime(step)
			c.queue = append(c.queue, lateVotes...)
			c.runFor(0, deliverAll)
		}
		if view := c.nodes[2].core.View(); view != test.expectedView {
			t.Errorf("%s: the view is %d, expected %d", test.name, view, test.expectedView)
		}
	}
}
