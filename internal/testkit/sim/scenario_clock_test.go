package sim

import (
	"testing"
	"time"
)

func TestRetransmissionAfterClockCorrection(t *testing.T) {
	runScenario(t, DefaultOptions(1), func(s scenario) {
		state := s.issueToSource()
		s.RunFor(2 * time.Second)
		// Pending input could cause a view change, which retransmits without a timer.
		healInput := s.DropPackets(func(p *Packet) bool {
			return p.From != nil && p.To != nil && p.From.ID.Ledger != source && p.To.ID.Ledger == source
		})
		defer healInput()
		heal := s.DropPackets(func(p *Packet) bool {
			return p.From != nil && p.To != nil && p.From.ID.Ledger == source && p.To.ID.Ledger == destination
		})
		call := s.SubmitTransfer(state, destination, time.Minute)
		s.RunFor(500 * time.Millisecond)
		s.expect(s.hasEvent(source, call.ID) && !s.hasEvent(destination, call.ID), "expected a committed export whose delivery is lost")
		ApplyToNodes(s.Replicas(source), func(node *Node) { node.SetClockOffset(-24 * time.Hour) })
		heal()
		s.RunFor(3 * time.Second)
		s.expect(s.hasEvent(destination, call.ID), "the source did not retransmit the export")
		ApplyToNodes(s.Replicas(source), func(node *Node) { node.SetClockOffset(0) })
	})
}
