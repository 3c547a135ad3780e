package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
)

// A source whose block time lags can export an order that its destination has already let expire.
func TestLateExportRaisesVersionAfterRefusal(t *testing.T) {
	t.Parallel()
	runScenario(t, DefaultOptions(1), func(s scenario) {
		state := s.issueToSource()
		ApplyToNodes(s.Replicas(source), func(node *Node) { node.SetClockOffset(-4 * time.Second) })
		s.RunFor(5 * time.Second)
		restore := s.DropPackets(func(p *Packet) bool { return p.From == nil && p.To != nil && p.To.ID.Ledger == source })
		call := s.Await(s.SubmitTransfer(state, destination, time.Second))
		restore()
		s.expect(!call.IsSaved(), "expected the order to expire")
		s.expect(s.expectStatus(source, state.ID, message.StatusActive).State.Version == state.Version, "expected the first version after the refusal")
		for _, node := range s.Replicas(source) { // The delayed submission arrives.
			batch, tag := s.Client.addEntry(node, func(response) {})
			batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: call.Request.AppendTo(nil)})
		}
		s.RunFor(time.Second)
		retry := s.Await(s.SubmitTransfer(state, destination, time.Minute))
		s.expect(retry.Event.Reason == message.ReasonInputMismatch, "the retry's reason is %v, expected input_mismatch", retry.Event.Reason)
		s.moveReceipt(s.expectStatus(source, state.ID, message.StatusActive).State, destination)
	})
}
