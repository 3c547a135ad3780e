package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestDecoysDoNotPostponeCensorshipTimeout(t *testing.T) {
	t.Parallel()
	runWithLeader(t, "of_the_leader", 1, byzantine.Censor|byzantine.Decoy, func(s scenario) {
		s.submitPadding(1, s.Nodes[0])
		s.RunFor(time.Second)
		s.expectDrain(6*time.Second, 1, s.submitIssue(issuer, 1).IsSaved)
	})
	runWithLeader(t, "of_a_colluding_client", 1, byzantine.Censor, func(s scenario) {
		_, tag := s.Client.addEntry(s.Nodes[0], func(response) {})
		batch := new(api.RequestBatch)
		for number := range time.Duration(32) {
			read := message.Request{Kind: message.RequestRead, Deadline: s.Now().Add((number + 1) * time.Second), ReceiptIDs: make([]receipt.ID, 964)}
			batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: read.AppendTo(nil)})
		}
		ApplyToNodes(s.Nodes, func(node *Node) {
			node.enqueue(func(now clock.Reading) {
				node.machine.HandleClientRequests(now, session.Client{ID: 2, Key: Owner(0)}, batch)
			})
		})
		s.expectDrain(6*time.Second, 1, s.submitIssue(issuer, 1).IsSaved)
	})
}
