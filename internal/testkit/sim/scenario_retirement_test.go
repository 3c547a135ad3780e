package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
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

func newRetirementScenario(t *testing.T) *retirementScenario {
	d := newDishonestNetwork(DefaultOptions(1), label.Set{})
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
			s := newRetirementScenario(t)
			s.isCutOff = true
			s.expectSaved(s.sellAtSource(Owner(1)))
			s.RunFor(time.Second)
			ApplyToNodes(s.Replicas(source)[:killedCount], (*Node).Kill)
			s.Schedule(5*time.Second, func() { s.isCutOff = false })
			s.authority.retireLedger(source)
			s.WaitUntil(LivenessTimeout, s.authority.checkOwners)
			s.expect(s.Err() == nil, "the sale is undone")
		})
	}
}

func TestRetirementStopsUnlessTheLedgerIsDrained(t *testing.T) {
	s := newRetirementScenario(t)
	s.isCutOff = true
	config, signed := s.authority.newCommand(source)
	err := s.authority.prepareSeal(&config, signed, false)
	s.expect(errors.Is(err, retirement.ErrUnsafeSeal), "error is %v, expected %v", err, retirement.ErrUnsafeSeal)
	err = s.authority.prepareSeal(&config, signed, true)
	s.expect(err == nil, "the forced call has error %v, expected none", err)
}

func (s *retirementScenario) retireWithoutDrain(t *testing.T) {
	config, signed := s.authority.newCommand(source)
	for err := errInterrupted; errors.Is(err, errInterrupted); {
		_, err = retirement.RetireLedger(t.Context(), config, signed)
	}
}

func TestRetiredLedgerThatStaysCutOffSavesNoOrder(t *testing.T) {
	knownbug.ExpectFailure(t, "the retired ledger has saved an order", func(t *testing.T) {
		s := newRetirementScenario(t)
		s.isCutOff = true
		s.retireWithoutDrain(t)
		s.expect(!s.Await(s.sellAtSource(Owner(1))).IsSaved(), "the retired ledger has saved an order")
	})
}

func TestLedgerLearnsOfARetirementThatItMissed(t *testing.T) {
	for name, isKilled := range map[string]bool{"after a restart": true, "after a partition": false} {
		t.Run(name, func(t *testing.T) {
			s := newRetirementScenario(t)
			s.isCutOff = true
			if isKilled {
				ApplyToNodes(s.Replicas(source), (*Node).Kill)
			}
			s.retireWithoutDrain(t)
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
