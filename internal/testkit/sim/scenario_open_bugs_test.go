package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// In a network of one ledger, no other ledger can confirm a clock. Here the first client's clock is as far ahead as the replicas'.
func TestLedgerRecoversFromFirstStartWithClocksAhead(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "no issuance is saved after the correction", func(t *testing.T) {
		options := DefaultOptions(1)
		options.LedgerCount = 1
		runScenario(t, options, func(s scenario) {
			ApplyToNodes(s.Nodes, func(node *Node) { node.SetClockOffset(24 * time.Hour) })
			s.AwaitReplicas()
			read := message.Request{Kind: message.RequestRead, Deadline: s.Now().Add(24*time.Hour + time.Minute), ReceiptIDs: make([]receipt.ID, 1)}
			batch, tag := s.Client.addEntry(s.Nodes[0], func(response) {})
			batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: read.AppendTo(nil)})
			s.expect(s.RunUntil(time.Minute, func() bool { return s.Height(issuer) > 0 }), "no block was committed")
			ApplyToNodes(s.Nodes, func(node *Node) { node.SetClockOffset(0) })
			s.expect(s.Await(s.submitIssue(issuer, 1)).IsSaved(), "no issuance is saved after the correction")
		})
	})
}
