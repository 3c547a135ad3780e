package sim

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	faultrules "github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func (i incident) submitExcuse(gap challenge.ProvenGap) {
	excuse := challenge.NewPrunedAnswer(i.Manifest.Network, gap.Gap, 0, i.Replicas(incidentLiar)[0].Signer)
	i.scenario.expectSaved(i.Client.Submit(message.Request{Kind: message.RequestAnswer, Ledger: secondHolder, Payload: excuse.AppendTo(nil)}, nil))
}

func TestFalseExcuseClosesNoChallenge(t *testing.T) {
	knownbug.ExpectFailure(t, "expected it disputed by", func(t *testing.T) {
		runIncident(t, "complete_archive", proof.DefaultPolicies(), func(i incident) {
			_, second, gap := i.forgeVersionGap()
			i.scenario.expectSaved(i.challenger.submitChallenge(secondHolder, gap))
			i.submitExcuse(gap)
			i.RunFor(3 * faultrules.ChallengeTimeout)
			i.expectDisputedBy(second, incidentLiar)
		})
	})
}

func TestPausedLedgerCausesNoDispute(t *testing.T) {
	for name, paused := range map[string]label.LedgerID{"exporter": source, "challenger": destination} {
		runFalseChallenge(t, name, DefaultOptions(1), func(f falseChallenge) {
			heal := f.DropPackets(func(p *Packet) bool { return isDetectionFrame(p, source) })
			f.submitChallenge()
			ApplyToNodes(f.Replicas(paused), (*Node).Pause)
			heal()
			f.RunFor(2 * faultrules.ChallengeTimeout)
			f.scenario.expect(f.ledgers[f.Replicas(destination)[0]].DisputedLedgers().IsEmpty(), "the honest exporter is disputed")
			ApplyToNodes(f.Replicas(paused), (*Node).Resume)
			f.runWithoutDispute(faultrules.ChallengeTimeout, 0)
		})
	}
}

func TestLostAnswersCauseNoDispute(t *testing.T) {
	knownbug.ExpectFailure(t, "the honest exporter is disputed", func(t *testing.T) {
		runFalseChallenge(t, "probes_are_answered", DefaultOptions(1), func(f falseChallenge) {
			f.DropPackets(func(p *Packet) bool { return isDetectionFrame(p, source) })
			f.submitChallenge()
			f.runWithoutDispute(2*faultrules.ChallengeTimeout, 1)
		})
	})
}
