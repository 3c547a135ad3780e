package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func TestOneIssuerCannotFillAnotherLedgersMemory(t *testing.T) {
	t.Parallel()
	const basketSize, receiptBytes = 100, 320
	options, memoryBytes := DefaultOptions(1), int64(3*basketSize*receiptBytes)
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		if node.ID.Ledger == destination {
			config.Options.Detection.ReceiptMemoryBytes = memoryBytes
		}
		return host
	}
	runScenario(t, options, func(s scenario) {
		// A dishonest issuer ignores the announcements of a shortage.
		s.DropPackets(func(p *Packet) bool { return len(p.Frame) > 0 && p.Frame[0] == replica.FrameMemoryShortage })
		restartDestination := func() {
			for _, node := range s.Replicas(destination) {
				node.Kill()
				node.Start()
			}
		}
		flood := s.Issue(issuer, 3*basketSize)
		for _, basket := range []int{0, 1} {
			s.expectSaved(s.Await(s.submitBasket(flood[basket*basketSize:][:basketSize], destination)))
			s.RunFor(3 * time.Second)
		}
		excess := s.submitBasket(flood[2*basketSize:], destination)
		s.RunFor(20 * time.Second)
		for _, node := range s.Replicas(destination) {
			s.expect(node.Status().OversizedIssuers == label.NewSet(issuer), "expected replica %s to report the issuer", node)
		}
		restartDestination()
		s.RunFor(20 * time.Second)
		s.expect(!excess.IsDone(), "expected no outcome for the basket past the quota, also after a restart")
		s.expectStatus(destination, flood[0].ID, message.StatusActive)
		s.expectSaved(s.Await(s.SubmitTransfer(s.Issue(source, 1)[0], destination, time.Minute)))

		memoryBytes *= 4
		restartDestination()
		s.expectSaved(s.Await(excess))
	})
}
