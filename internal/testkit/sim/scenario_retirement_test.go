package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// retirementScenario retires the honest ledger source, which holds one receipt of issuer.
type retirementScenario struct {
	scenario
	authority *authorityNetwork
	held      receipt.State
	// isCutOff drops the frames between source and the other ledgers.
	isCutOff bool
}

func newRetirementScenario(t *testing.T, policies proof.Policies) *retirementScenario {
	d := newDishonestNetwork(DefaultOptions(1).withPolicies(policies), label.Set{})
	t.Cleanup(d.Close)
	s := &retirementScenario{scenario: scenario{d.Simulation, t}, held: d.issueReceipts(issuer, 1)[0], authority: d.beginRetirement(source)}
	s.held = s.expectSaved(s.sellAtSource(Owner(0)))[0]
	s.RunFor(5 * time.Second)
	s.DropPackets(func(packet *Packet) bool {
		return s.isCutOff && packet.Frame != nil && (packet.From.ID.Ledger == source) != (packet.To.ID.Ledger == source)
	})
	return s
}

func (s *retirementScenario) sellAtSource(buyer receipt.PublicKey) *Call {
	states := []receipt.State{s.held}
	return s.Client.Submit(s.authority.signOrder(s.authority.createOrder(source, states, receipt.NewTransfer(&s.held, buyer))).request, states)
}

func TestRetirementDrainsARunningLedger(t *testing.T) {
	for name, killedCount := range map[string]int{"with a quorum": 1, "without a quorum": 2} {
		t.Run(name, func(t *testing.T) {
			s := newRetirementScenario(t, fastPolicies)
			s.isCutOff = true
			s.expectSaved(s.sellAtSource(Owner(1)))
			s.RunFor(time.Second)
			ApplyToNodes(s.Replicas(source)[:killedCount], (*Node).Kill)
			s.Schedule(5*time.Second, func() { s.isCutOff = false })
			s.requireNoError(s.authority.prepareSeal(source, false))
			s.authority.retireLedgers()
			s.authority.awaitRecovery()
			s.requireNoError(s.outcomes.CheckSettlementsAreRegistered(s.retired))
			s.expect(s.Err() == nil, "the sale is undone")
		})
	}
}

func TestRetirementStopsUnlessTheLedgerIsDrained(t *testing.T) {
	s := newRetirementScenario(t, fastPolicies)
	s.isCutOff = true
	err := s.authority.prepareSeal(source, false)
	s.expect(errors.Is(err, retirement.ErrUnsafeSeal), "error is %v, expected %v", err, retirement.ErrUnsafeSeal)
	err = s.authority.prepareSeal(source, true)
	s.expect(err == nil, "the forced call has error %v, expected none", err)
}

// A fast order there would be SAVED with that ledger in its depends_on.
func TestRetiredLedgerThatStaysCutOffSavesNoOrder(t *testing.T) {
	s := newRetirementScenario(t, proof.DefaultPolicies())
	s.isCutOff, s.Client.ignoresFaults = true, true
	s.authority.retireLedgers()
	s.expect(!s.Await(s.sellAtSource(Owner(1))).IsSaved(), "the retired ledger has saved an order")
}

func TestLedgerLearnsOfARetirementThatItMissed(t *testing.T) {
	for name, isKilled := range map[string]bool{"after a restart": true, "after a partition": false} {
		t.Run(name, func(t *testing.T) {
			s := newRetirementScenario(t, fastPolicies)
			s.isCutOff = true
			if isKilled {
				ApplyToNodes(s.Replicas(source), (*Node).Kill)
			}
			s.Client.ignoresFaults = true
			s.authority.retireLedgers()
			s.isCutOff = false
			if isKilled {
				ApplyToNodes(s.Replicas(source), (*Node).Start)
			} else {
				s.RunFor(3 * time.Second)
			}
			s.expect(!s.Await(s.sellAtSource(Owner(1))).IsSaved(), "the retired ledger has saved an order")
		})
	}
}
