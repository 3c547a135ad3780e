package auditor

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// A lie can start before an upgrade and end after it.
func TestLiesAreFoundUnderEveryHeaderForm(t *testing.T) {
	for _, firstForm := range prooftest.HeaderForms {
		for _, secondForm := range prooftest.HeaderForms {
			prefix := string(firstForm + "_" + secondForm)
			runWithFakeNetwork(t, prefix+"/double_export", func(t *testing.T, n *fakeNetwork) {
				n.sendMessages(exporter, firstBuyer, firstForm.NewTransfer(issuedState, firstBuyer).Export)
				n.sendMessages(exporter, secondBuyer, secondForm.NewTransfer(issuedState, secondBuyer).Export)
				n.expectEvidence(t, proof.Subject{Receipt: issuedState.ID}, exporter)
			})
			runWithFakeNetwork(t, prefix+"/version_gap", func(t *testing.T, n *fakeNetwork) {
				n.headerForm = firstForm
				n.moveReceipt(n.addRoundTrips(issuedState, bystander, 1), firstBuyer)
				n.headerForm = secondForm
				n.moveReceipt(newVersion(4), secondBuyer)
				n.auditor.investigateMoves(t.Context(), issuedState.ID)
				n.expectChallenges(t, 4)
			})
		}
		runWithFakeNetwork(t, string(firstForm)+"/notice_and_return", func(t *testing.T, n *fakeNetwork) {
			transfer := firstForm.NewTransfer(issuedState, firstBuyer)
			n.sendMessages(firstBuyer, exporter, transfer.SettleNotice)
			n.sendMessages(firstBuyer, bystander, transfer.Return)
			n.expectEvidence(t, proof.Subject{Order: transfer.ID}, firstBuyer)
		})
	}
}

func (n *fakeNetwork) expectEvidence(t *testing.T, subject proof.Subject, expected label.LedgerID) {
	t.Helper()
	n.auditor.collectEvidence(t.Context(), subject, label.Set{})
	n.expectChallenges(t)
	if n.accused != label.NewSet(expected) {
		t.Fatalf("accused ledgers are %v, expected only %d", n.accused, expected)
	}
}
