package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// sendUnacknowledgedBatch drops the destination's frames to the source until remove. spare is a receipt at the source.
func (s scenario) sendUnacknowledgedBatch() (spare receipt.State, remove func()) {
	states := s.Issue(source, 2)
	remove = s.DropPackets(func(p *Packet) bool {
		return p.Frame != nil && p.From.ID.Ledger == destination && p.To.ID.Ledger == source
	})
	s.SubmitTransfer(states[0], destination, time.Minute)
	s.RunFor(500 * time.Millisecond)
	return states[1], remove
}

func TestOwnOutageDoesNotMakeDestinationUnresponsive(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{9500 * time.Millisecond, 12 * time.Second, 40 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			runScenario(t, DefaultOptions(1), func(s scenario) {
				spare, remove := s.sendUnacknowledgedBatch()
				ApplyToNodes(s.Replicas(source), (*Node).Kill)
				s.RunFor(outage)
				ApplyToNodes(s.Replicas(source), (*Node).Start)
				call := s.SubmitTransfer(spare, destination, time.Minute)
				s.RunFor(6 * time.Second)
				remove()
				s.expectSaved(call)
			})
		})
	}
}

func TestIdleSourceDetectsUnresponsiveDestination(t *testing.T) {
	t.Parallel()
	for _, idleTime := range []time.Duration{10 * time.Second, 25 * time.Second} {
		t.Run(fmt.Sprint(idleTime), func(t *testing.T) {
			runScenario(t, DefaultOptions(1), func(s scenario) {
				spare, remove := s.sendUnacknowledgedBatch()
				s.RunFor(idleTime)
				call := s.SubmitTransfer(spare, destination, time.Minute)
				s.RunFor(time.Second)
				remove()
				s.expect(s.Await(call).Event.Reason == message.ReasonDestinationUnresponsive, "the outcome is %+v", call.Event)
			})
		})
	}
}
