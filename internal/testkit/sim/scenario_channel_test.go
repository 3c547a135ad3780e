package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func TestChannelFaults(t *testing.T) {
	t.Parallel()
	t.Run("lost_channel_batch", func(t *testing.T) {
		for _, lost := range [][2]label.LedgerID{{source, destination}, {destination, source}} {
			runScenario(t, DefaultOptions(1), func(s scenario) { runLostBatch(s, lost[0], lost[1]) })
		}
	})
	runUnderLoad(t, "duplicate_channel_batch", runDuplicateBatches)
	runUnderLoad(t, "unreachable_peer_ledger", runUnreachablePeer)
	runUnderLoad(t, "long_ledger_downtime", runLongDowntime)
	runUnderLoad(t, "key_rotation_during_outage", runKeyRotation)
}

func runLostBatch(s scenario, from, to label.LedgerID) {
	state := s.issueToSource()
	remove := s.DropPackets(func(p *Packet) bool { return isDelivery(p, from, to) })
	s.SubmitTransfer(state, destination, 30*time.Second)
	s.RunFor(400 * time.Millisecond)
	unblockClient := s.DropPackets(func(p *Packet) bool { return p.From == nil })
	s.RunFor(2 * time.Second)
	remove()
	s.RunFor(2 * time.Minute)

	deliveryCount := 0
	s.AddRule(func(p *Packet) {
		if p.Frame != nil && p.Frame[0] == replica.FrameDelivery {
			deliveryCount++
		}
	})
	s.RunFor(2 * time.Minute)
	s.expect(deliveryCount == 0, "an outbox is not empty: the idle network sent %d deliveries", deliveryCount)
	unblockClient()
	s.expectStatus(source, state.ID, message.StatusMoved)
}

func runDuplicateBatches(s scenario) {
	var recorded []*Packet
	remove := s.AddRule(func(p *Packet) {
		if p.Frame != nil && p.Frame[0] == replica.FrameDelivery {
			recorded = append(recorded, p)
			p.CopyCount, p.Delay = 3, s.DrawDuration(0, 2*time.Second)
		}
	})
	call := s.SubmitTransfer(s.issueToSource(), destination, time.Minute)
	s.expectSaved(call)
	s.RunFor(3 * time.Second)
	remove()
	stopNodes(s.Nodes, (*Node).CutPower)()
	for _, p := range recorded {
		s.Schedule(s.DrawDuration(0, time.Second), func() { s.SendFrame(p.From, p.To.ID, p.Frame) })
	}
	s.moveReceipt(call.Outputs()[0], source)
	s.RunFor(2 * time.Second)
	count := s.countEvents(destination, message.EventSettled, call.ID)
	s.expect(count == 1, "the order was settled %d times", count)
}

func runUnreachablePeer(s scenario) {
	first, second := s.issueToSource(), s.issueToSource()
	ApplyToNodes(s.Replicas(destination), (*Node).Pause)
	open := s.SubmitTransfer(first, destination, 10*time.Minute)
	s.RunFor(time.Second)
	stopNodes(append(s.Replicas(issuer), s.Replicas(source)...), (*Node).Kill)()
	s.RunFor(3 * time.Second)
	for _, node := range append(s.Replicas(issuer), s.Replicas(source)...) {
		s.expect(node.Status().Ready, "replica %s is not ready", node)
	}
	latency := s.measure(func() { s.issueToSource() })
	s.expect(latency < time.Second, "an unrelated issue and transfer took %s", latency)
	s.RunFor(time.Minute)
	refused := s.Await(s.SubmitTransfer(second, destination, time.Minute))
	s.expect(refused.IsDone() && refused.Event.Reason == message.ReasonDestinationUnresponsive, "the outcome is %+v", refused.Event)
	ApplyToNodes(s.Replicas(destination), (*Node).Resume)
	s.expectSaved(open)
}

func runLongDowntime(s scenario) {
	inbound, outbound := s.issueToSource(), s.issueReceipt(destination)
	remove := s.Partition(s.Replicas(destination)...)
	s.SubmitTransfer(inbound, destination, time.Minute)
	s.SubmitTransfer(outbound, source, time.Minute)
	s.RunFor(time.Second)
	ApplyToNodes(s.Replicas(destination), (*Node).CutPower)
	remove()
	for range 90 {
		s.SkipTime(24 * time.Hour)
		s.RunFor(time.Second)
	}
	s.expectStatus(source, inbound.ID, message.StatusOutgoing)
	ApplyToNodes(s.Replicas(destination), (*Node).Start)
	s.RunFor(10 * time.Second)
	s.expectStatus(destination, outbound.ID, message.StatusActive)
	s.moveReceipt(s.expectStatus(source, inbound.ID, message.StatusActive).State, destination)
}

func runKeyRotation(s scenario) {
	state := s.issueToSource()
	nodes := s.Replicas(source)
	oldCertificate, retiredSigner := nodes[0].machine.(*replica.Replica).Committed(), nodes[0].Signer
	remove := s.Partition(s.Replicas(destination)...)
	call := s.SubmitTransfer(state, destination, 10*time.Minute)
	s.RunFor(time.Second)
	nodes[3].Kill()
	s.expectSaved(s.RotateKeys(nodes[3]))
	s.expectSaved(s.RotateKeys(nodes[:3]...))
	nodes[3].Start()
	s.issueReceipt(source)
	remove()
	s.expectSaved(call)
	s.AwaitReplicas()
	for _, node := range s.Replicas(destination) {
		s.expect(node.keyring.VerifyCertificate(&oldCertificate) == nil, "replica %s rejects a certificate of epoch 0", node)
	}
	s.expect(s.Client.Keyring().CurrentEpoch(source) == 2, "the client knows epoch %d, expected 2", s.Client.Keyring().CurrentEpoch(source))

	ApplyToNodes(nodes[:2], (*Node).Kill)
	currentSigner := nodes[0].Signer
	nodes[0].Signer = retiredSigner
	nodes[0].Start()
	blocked := s.submitIssue(source, 1)
	s.RunFor(20 * time.Second)
	s.expect(!blocked.IsDone(), "a retired key completed a quorum")
	nodes[0].Kill()
	nodes[0].Signer = currentSigner
}
