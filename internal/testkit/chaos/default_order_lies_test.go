package chaos

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestIssuerProvesLiesInDefaultOrders runs under the default policy and without auditors. Each lie has its own liar.
func TestIssuerProvesLiesInDefaultOrders(t *testing.T) {
	lies := []struct {
		name, expectedKind string
		tellLie            func(*defaultOrderScript)
	}{
		{"declined_double_spend", "double_export", func(s *defaultOrderScript) {
			spent, firstCopy := s.spendReceipt()
			s.expectRefusal(s.signOrder(spent, secondBuyer), secondBuyer, honestIssuer)
			s.waitForConfirmation(firstCopy)
		}},
		{"withheld_double_spend", "double_export", func(s *defaultOrderScript) {
			spent, _ := s.spendReceipt()
			order := s.signOrder(spent, secondBuyer)
			s.sendForgeries(forgeExport(order, secondBuyer))
			// The Return shows the issuer that an Export is missing.
			s.runStep(func() ([]message.ReceiptView, error) {
				_, err := s.Client.Cancel(s.ctx, order, s.Owner)
				return nil, err
			})
		}},
		{"theft", "invalid_statement", func(s *defaultOrderScript) {
			order := s.signOrder(s.acquireReceipt(), secondBuyer)
			order.Signatures[0].Signature[0]++
			s.expectRefusal(order, secondBuyer, honestIssuer)
		}},
		{"return_to_source", "settle_and_return", func(s *defaultOrderScript) {
			s.sendReturn(s.buyWithoutNotice(), firstBuyer)
		}},
		{"return_to_issuer", "settle_and_return", func(s *defaultOrderScript) {
			order := s.signOrder(s.buyConfirmedReceipt(), s.liar)
			s.submitUntilSaved(order)
			s.sendReturn(order, honestIssuer)
		}},
	}
	cluster, shared := startScriptWithLiars(t, proof.DefaultPolicies(), len(lies))
	killAuditors(t, cluster)
	for index, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			s := &defaultOrderScript{shared, t}
			s.liar += label.LedgerID(index)
			lie.tellLie(s)
			expectNoError(t, s.err)
			s.waitForEvidence(lie.expectedKind)
		})
	}
}

type defaultOrderScript struct {
	lieScript
	t *testing.T
}

func (s *defaultOrderScript) signOrder(state receipt.State, destination label.LedgerID) *client.Request {
	order := s.signTransferWithOptions(state, destination, client.Options{Lifetime: lieOptions.Lifetime})
	expectNoError(s.t, s.err)
	return order
}

// expectRefusal forges the Export of order, whose deadline is after the end of the test.
func (s *defaultOrderScript) expectRefusal(order *client.Request, receivers ...label.LedgerID) {
	s.sendForgeries(forgeExport(order, receivers...))
	if outcome, err := s.Client.Watch(s.ctx, order); err != nil || outcome.Status != client.Refused {
		s.t.Fatalf("the order is %v with error %v, expected %v", outcome.Status, err, client.Refused)
	}
}

// buyWithoutNotice returns an order from firstBuyer that the liar has settled without telling that source.
func (s *defaultOrderScript) buyWithoutNotice() *client.Request {
	order := s.signOrder(s.buyConfirmedReceipt(), s.liar)
	s.commitLie(s.liar, byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: label.NewSet(firstBuyer), WithheldKind: message.KindSettleNotice}})
	s.submitUntilSaved(order)
	return order
}

func (s *defaultOrderScript) sendReturn(order *client.Request, receiver label.LedgerID) {
	s.sendForgeries(byzantine.ForgeStatement(message.KindReturn, &order.Request, order.InputStates, label.NewSet(receiver)))
}

func (s *defaultOrderScript) waitForEvidence(expectedKind string) {
	for {
		incidents := incident.ListIncidents(s.ctx, s.Client).Incidents
		if slices.ContainsFunc(incidents, func(found incident.Incident) bool { return found.Accused < minHonestLedgerCount }) {
			s.t.Fatalf("incidents are %+v, expected none of an honest ledger", incidents)
		}
		if index := slices.IndexFunc(incidents, func(found incident.Incident) bool { return found.Accused == s.liar }); index >= 0 {
			if incidents[index].Kind != expectedKind {
				s.t.Fatalf("evidence kind is %s, expected %s", incidents[index].Kind, expectedKind)
			}
			return
		}
		expectNoError(s.t, sleepFor(s.ctx, recoveryPollInterval))
	}
}
