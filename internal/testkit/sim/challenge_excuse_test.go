package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// submitWitnessedChallenge challenges gap at secondHolder, with a read of the first copy as the witness.
func (i incident) submitWitnessedChallenge(gap challenge.ProvenGap) {
	read := i.Client.Submit(message.Request{Kind: message.RequestRead, Ledger: firstHolder, ReceiptIDs: []receipt.ID{gap.Receipt, gap.ComputeNonce()}}, nil)
	i.scenario.expectSaved(read)
	i.RunFor(time.Second)
	events, err := archive.ReadEvents(i.FindLeader(firstHolder).Store(), i.findCurrentLedger(firstHolder).FindRequestHeight(read.ID))
	i.scenario.expect(err == nil, "read the witness: %v", err)
	auditor := symbolic.NewSigner("auditor")
	submission := challenge.Submission{
		Challenge: challenge.New(i.Manifest.Network, gap.Gap, auditor[:], auditor), Statements: proof.Relay{Statements: gap.Statements}, Witness: new(events.ProveEvent(0)),
	}
	i.scenario.expectSaved(i.Client.Submit(message.Request{Kind: message.RequestChallenge, Ledger: secondHolder, Payload: submission.AppendTo(nil)}, nil))
}

func (i incident) submitExcuse(gap challenge.ProvenGap) {
	excuse := challenge.NewPrunedAnswer(i.Manifest.Network, gap.Gap, 0, i.Replicas(incidentLiar)[0].Signer)
	i.scenario.expectSaved(i.Client.Submit(message.Request{Kind: message.RequestAnswer, Ledger: secondHolder, Payload: excuse.AppendTo(nil)}, nil))
}

func TestExcuseOnlyExtendsAChallengeWithAWitness(t *testing.T) {
	runIncident(t, "repeated_excuses", proof.DefaultPolicies(), func(i incident) {
		_, second, gap := i.forgeVersionGap()
		i.submitWitnessedChallenge(gap)
		i.submitExcuse(gap)
		i.RunFor(ledger.ExcusedChallengeTimeout - 3*time.Second)
		i.expectDisputedBy(second)
		i.submitExcuse(gap)
		i.RunFor(4 * time.Second)
		i.submitExcuse(gap)
		i.expectDisputedBy(second, incidentLiar)
	})
	runIncident(t, "earlier_excuse", proof.DefaultPolicies(), func(i incident) {
		_, second, gap := i.forgeVersionGap()
		i.submitExcuse(gap)
		i.submitWitnessedChallenge(gap)
		i.RunFor(ledger.ExcusedChallengeTimeout + time.Second)
		i.expectDisputedBy(second, incidentLiar)
	})
}

func TestPausedLedgerCausesNoDispute(t *testing.T) {
	for name, paused := range map[string]label.LedgerID{"exporter": source, "challenger": destination} {
		runFalseChallenge(t, name, DefaultOptions(1), func(f falseChallenge) {
			heal := f.DropPackets(func(p *Packet) bool { return isDetectionFrame(p, source) })
			f.submitChallenge()
			ApplyToNodes(f.Replicas(paused), (*Node).Pause)
			heal()
			f.RunFor(ledger.ExcusedChallengeTimeout)
			f.scenario.expect(f.ledgers[f.Replicas(destination)[0]].DisputedLedgers().IsEmpty(), "the honest exporter is disputed")
			ApplyToNodes(f.Replicas(paused), (*Node).Resume)
			f.runWithoutDispute(ledger.ChallengeTimeout, 0)
		})
	}
}
