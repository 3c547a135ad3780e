package auditor

import (
	"context"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestNoAnswerKeepsAContradictionFromTheHolder(t *testing.T) {
	forgeArrival := func(n *fakeNetwork, state receipt.State, issuer label.LedgerID) {
		state.Controller, state.Backing = secondBuyer, receipt.Backing{{Issuer: issuer, Quantity: state.Backing.Total()}}
		n.sendMessages(secondBuyer, exporter, prooftest.NewTransfer(state, exporter).Export)
	}
	for name, prepareAnswer := range map[string]func(n *fakeNetwork, first receipt.State){
		"pruned":                   func(n *fakeNetwork, _ receipt.State) { n.pruned.Add(exporter) },
		"unreachable":              func(n *fakeNetwork, _ receipt.State) { n.unreachableUntil[exporter] = time.Now().Add(time.Hour) },
		"arrival_from_colluder":    func(n *fakeNetwork, first receipt.State) { forgeArrival(n, first, exporter) },
		"arrival_of_other_variant": func(n *fakeNetwork, first receipt.State) { forgeArrival(n, first, secondBuyer) },
	} {
		runWithFakeNetwork(t, name, func(t *testing.T, n *fakeNetwork) {
			first := n.moveReceipt(issuedState, firstBuyer)
			n.moveReceipt(first, bystander)
			prepareAnswer(n, first)
			n.moveReceipt(newVersion(2), secondBuyer)
			n.auditor.investigateMoves(t.Context(), issuedState.ID)
			if n.contradicting != label.NewSet(bystander) {
				t.Errorf("the contradiction reached ledgers %v, expected %d", n.contradicting, bystander)
			}
		})
	}
}

// copyReader shows issuedState as ACTIVE at both buyers.
type copyReader struct{ *fakeNetwork }

func (copyReader) Read(_ context.Context, ledger label.LedgerID, _ ...receipt.ID) ([]message.ReceiptView, error) {
	if ledger != firstBuyer && ledger != secondBuyer {
		return nil, nil
	}
	return []message.ReceiptView{{Status: message.StatusActive, State: issuedState}}, nil
}

func TestLiveCopiesAreInvestigatedWithoutABrokenPath(t *testing.T) {
	runWithFakeNetwork(t, "invented_arrival_in_a_feed", func(t *testing.T, n *fakeNetwork) {
		n.moveReceipt(issuedState, firstBuyer)
		n.moveReceipt(newVersion(2), secondBuyer)
		n.auditor.archives = copyReader{n}
		n.auditor.checkLiveCopies(t.Context(), issuedState.ID)
		broken, found := n.auditor.tracker.paths.takeBrokenPath(0, time.Now(), func(brokenPath) bool { return true })
		if !found || broken.id != issuedState.ID {
			t.Fatalf("the path to investigate is %+v, expected that of receipt %v", broken, issuedState.ID)
		}
		n.auditor.tracker.paths.finishBrokenPath(broken, time.Now())
		if count := len(n.auditor.tracker.paths.broken); count != 0 {
			t.Errorf("broken path count is %d after the investigation, expected 0", count)
		}
	})
}
