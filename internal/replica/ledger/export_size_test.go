package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// An issuer enlarges two exports of one version with labels, so that their evidence fits in no request.
func TestEvidenceOfSavedExportsFitsInARequest(t *testing.T) {
	const liar, ledgerCount = 0, label.MaxLedgers
	var completeGraph label.Label
	for edge := range ledgerCount * ledgerCount {
		completeGraph.AddEdge(label.LedgerID(edge/ledgerCount), label.LedgerID(edge%ledgerCount))
	}
	for inputCount, expected := range map[int]message.Status{200: message.StatusActive, 256: message.StatusUnknown} {
		n := newNetwork(t, make([]proof.Policies, ledgerCount), label.NewSet(liar), 0)
		n.disableSoundnessChecks()
		export := message.Message{Kind: message.KindExport}
		for number := range uint64(inputCount) {
			export.States, export.Labels = append(export.States, byzantine.InventState(liar, liar, receipt.PublicKey{2}, number)), append(export.Labels, completeGraph)
		}
		request := n.buildFastOrder(1, export.States).request
		export.Order.Order, export.Signatures = request.Order, request.Signatures
		encoded := export.AppendTo(nil)
		n.enqueueMessage(liar, sentMessage{to: 1, encoded: encoded, sendTime: n.now})
		n.deliverRoute(route{liar, 1}, 1)

		var chain prooftest.Chain
		evidence := proof.Evidence{Kind: proof.EvidenceDoubleExport}
		evidence.Statements = append(evidence.Statements, chain.ProveMessage(1, encoded), chain.ProveMessage(2, encoded))
		err := proof.CheckAccusationLimits(&evidence)
		if status := n.nodes[1].ReadReceipt(export.States[0].ID).Status; status != expected || (err == nil) != (status == message.StatusActive) {
			t.Errorf("an Export of %d bytes leaves status %v, expected %v; the error of its evidence is %v", len(encoded), status, expected, err)
		}
	}
}
