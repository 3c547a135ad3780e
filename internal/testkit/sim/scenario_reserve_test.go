package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestLeaderThatFillsTheDiskReserveIsReplaced(t *testing.T) {
	t.Parallel()
	options, shortage := DefaultOptions(1), errors.New("scripted")
	options.LedgerCount, options.Storage.SegmentBytes = 1, 4<<20
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		if node.ID.Index > 0 {
			config.CheckStorage = func(int64) error { return shortage }
		}
		return host
	}
	runScenario(t, options, func(s scenario) {
		// A leader that hears of no shortage admits what a liar would invent.
		s.DropPackets(func(p *Packet) bool {
			return p.To == s.Nodes[0] && len(p.Frame) > 0 && p.Frame[0] == replica.FrameStorageShortage
		})
		s.AwaitReplicas()
		s.RunFor(5 * time.Second)
		for count := 0; count < 16 && s.Nodes[0].Status().View == 0; count++ {
			s.submitPadding(1<<20, s.Nodes[0])
			s.RunFor(time.Second)
		}
		status := s.Nodes[1].Status()
		s.expect(status.View == 1 && status.PayloadBytesCommitted < 6<<20,
			"the ledger logged %d bytes until view %d, expected under 6 MiB and view 1", status.PayloadBytesCommitted, status.View)
		shortage = nil
		s.issueReceipt(issuer)
	})
}

func TestParticipantCausesNoLeaderChangeAtTheDiskReserve(t *testing.T) {
	knownbug.ExpectFailure(t, "view is [1-9], expected 0", func(t *testing.T) {
		options, shortage := DefaultOptions(1), errors.New("scripted")
		options.LedgerCount, options.Storage.SegmentBytes = 1, 4<<20
		options.ConfigureReplica = func(_ *Node, config *replica.Config, host replica.Host) replica.Host {
			config.CheckStorage = func(int64) error { return shortage }
			return host
		}
		runScenario(t, options, func(s scenario) {
			s.AwaitReplicas()
			tag := s.Client.addHandler(func(response) {})
			for range 10 {
				for _, node := range s.Nodes {
					s.RunFor(time.Second)
					read := message.Request{Kind: message.RequestRead, Deadline: s.Now().Add(requestLifetime), ReceiptIDs: make([]receipt.ID, message.MaxReceiptIDs)}
					batch := &api.RequestBatch{Submits: []*api.Submit{{Tag: tag, Request: read.AppendTo(nil)}}}
					node.enqueue(func(now clock.Reading) {
						node.machine.HandleClientRequests(now, session.Client{ID: 2, Key: Owner(0)}, batch)
					})
				}
			}
			view := s.Nodes[1].Status().View
			s.expect(view == 0, "view is %d, expected 0", view)
			shortage = nil
			s.issueReceipt(issuer)
		})
	})
}
