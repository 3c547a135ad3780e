package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	faultrules "github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// forgeConfirmedCopy makes the liar export and confirm version of its own receipt.
func (i incident) forgeConfirmedCopy(state receipt.State, version uint64) receipt.State {
	state.Version = version
	order := i.signOrder(i.createTransfer(state, secondHolder))
	i.commitLie(byzantine.Lie{Messages: []byzantine.Forgery{byzantine.ForgeNotice(message.KindConfirmExport, order.id, &state, label.NewSet(secondHolder))}})
	forged := i.forgeStatement(message.KindExport, order, secondHolder)
	i.RunFor(time.Second)
	return forged
}

// forgeVersionGap returns two copies of a receipt of the liar, and their gap.
func (i incident) forgeVersionGap() (first, second receipt.State, gap challenge.ProvenGap) {
	own := i.issueReceipts(incidentLiar, 1)[0]
	first = i.moveReceipt(own, firstHolder)
	second = i.forgeConfirmedCopy(own, 3)
	return first, second, challenge.FindGaps(own.ID, i.challenger.moves[own.ID])[0]
}

func (i incident) expectDisputedBy(state receipt.State, ledgers ...label.LedgerID) {
	i.scenario.t.Helper()
	view := i.scenario.expectStatus(state.Controller, state.ID, message.StatusActive)
	i.scenario.expect(view.Label.DisputedBy == label.NewSet(ledgers...), "receipt is %+v, expected it disputed by %v", view, ledgers)
}

func isDetectionFrame(p *Packet, from label.LedgerID) bool {
	return len(p.Frame) > 0 && p.Frame[0] == replica.FrameDetection && p.From.ID.Ledger == from
}

func TestUnansweredChallenge(t *testing.T) {
	runIncident(t, "version_gap", proof.DefaultPolicies(), func(i incident) {
		first, second, gap := i.forgeVersionGap()
		i.scenario.expectSaved(i.challenger.submitChallenge(firstHolder, gap))
		i.RunFor(faultrules.ChallengeTimeout - 2*time.Second)
		i.expectDisputedBy(first)
		i.RunFor(3 * time.Second)
		i.expectDisputedBy(first, incidentLiar)

		// The first holder refuses as the source, and then as the destination.
		for _, order := range []*knownOrder{i.createTransfer(first, unrelatedLedger), i.createTransfer(second, firstHolder)} {
			call := i.Await(i.Client.Submit(i.signOrder(order).request, order.states))
			i.scenario.expect(call.Event.Reason == message.ReasonDisputed, "outcome is %+v, expected reason disputed", call.Event)
		}
		order := i.createTransfer(first, firstHolder)
		order.request.Order.Header.AllowTainted = true
		call := i.Client.Submit(i.signOrder(order).request, order.states)
		first = i.scenario.expectSaved(call)[0]
		i.scenario.expect(call.Event.Receipts[0].Label.DisputedBy == i.Dishonest, "outcome is %+v, expected a disputed receipt", call.Event)
		ApplyToNodes(i.Replicas(firstHolder), (*Node).CutPower)
		ApplyToNodes(i.Replicas(firstHolder), (*Node).Start)
		i.expectDisputedBy(first, incidentLiar)
	})
	runIncident(t, "replica_alters_the_signature", proof.DefaultPolicies(), func(i incident) {
		first, _, gap := i.forgeVersionGap()
		// Replica 0 sends an altered copy of each frame of replica 1, which arrives first.
		i.AddRule(func(p *Packet) {
			if !isDetectionFrame(p, firstHolder) || p.From.ID.Index == 0 {
				return
			}
			p.Delay += 500 * time.Millisecond
			if p.From.ID.Index == 1 {
				altered := bytes.Clone(p.Frame)
				altered[max(0, len(altered)-len(receipt.Signature{}))] ^= 1
				i.SendFrame(i.Replicas(firstHolder)[0], p.To.ID, altered)
			}
		})
		i.scenario.expectSaved(i.challenger.submitChallenge(firstHolder, gap))
		i.RunFor(faultrules.ChallengeTimeout + time.Second)
		i.expectDisputedBy(first, incidentLiar)
	})
	runIncident(t, "withheld_probe_replies", proof.DefaultPolicies(), func(i incident) {
		first, _, gap := i.forgeVersionGap()
		i.commitLie(byzantine.Lie{Policy: &byzantine.Policy{IgnoreProbes: true}})
		i.scenario.expectSaved(i.challenger.submitChallenge(firstHolder, gap))
		i.RunFor(block.SilenceTimeout + 2*time.Second)
		i.expectDisputedBy(first, incidentLiar)
	})
	runIncident(t, "one_open_challenge_per_auditor", proof.DefaultPolicies(), func(i incident) {
		_, _, firstGap := i.forgeVersionGap()
		_, _, secondGap := i.forgeVersionGap()
		auditor := symbolic.NewSigner("auditor")
		i.scenario.expectSaved(i.challenger.submitAsAuditor(firstHolder, firstGap, auditor))
		call := i.Await(i.challenger.submitAsAuditor(firstHolder, secondGap, auditor))
		i.scenario.expect(call.Event.Reason == message.ReasonChallengeOpen, "outcome is %+v, expected reason challenge_open", call.Event)
		i.scenario.expectSaved(i.challenger.submitChallenge(firstHolder, secondGap))
	})
}

// falseChallenge is an honest network in which source has exported a receipt twice.
type falseChallenge struct {
	incident
	gap challenge.ProvenGap
}

func (f falseChallenge) submitChallenge() {
	f.scenario.expectSaved(f.challenger.submitChallenge(destination, f.gap))
}

// runWithoutDispute keeps the challenging ledger busy for duration.
func (f falseChallenge) runWithoutDispute(duration time.Duration, expectedOpenCount int) {
	f.scenario.t.Helper()
	for range duration / safetyCheckInterval {
		f.submitIssue(destination, 1)
		f.RunFor(safetyCheckInterval)
		current := f.findCurrentLedger(destination)
		f.scenario.expect(current == nil || current.DisputedLedgers().IsEmpty(), "the honest exporter is disputed")
	}
	openCount := len(f.findCurrentLedger(destination).ListChallenges())
	f.scenario.expect(openCount == expectedOpenCount, "%d challenges are open, expected %d", openCount, expectedOpenCount)
}

func runFalseChallenge(t *testing.T, name string, options Options, body func(falseChallenge)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		d := newDishonestNetwork(options, label.Set{})
		t.Cleanup(d.Close)
		i := incident{dishonestNetwork: d, scenario: scenario{d.Simulation, t}}
		state := d.issueReceipts(source, 1)[0]
		for _, to := range []label.LedgerID{issuer, source, source, source, issuer} {
			state = i.moveReceipt(state, to)
		}
		body(falseChallenge{i, d.challenger.listOwnGaps(source)[0]})
		i.scenario.expect(d.Err() == nil, "%v", d.Err())
	})
}

// stallingHost holds background work back while *isStalled is set, as a saturated disk does.
type stallingHost struct {
	replica.Host
	node      *Node
	isStalled *bool
}

func (h stallingHost) RunInBackground(work func(), done func(clock.Reading)) {
	if *h.isStalled && h.node.ID.Ledger == source {
		h.node.simulation.Schedule(time.Second, func() { h.RunInBackground(work, done) })
		return
	}
	h.Host.RunInBackground(work, done)
}

func TestChallengeOfHonestLedger(t *testing.T) {
	const duration = faultrules.ChallengeTimeout + 3*time.Second
	runFalseChallenge(t, "same_ledger_transfers", DefaultOptions(1), func(f falseChallenge) {
		f.submitChallenge()
		f.runWithoutDispute(time.Second, 0)
	})
	runFalseChallenge(t, "repeated_by_other_auditors", DefaultOptions(1), func(f falseChallenge) {
		for _, name := range []string{"first", "second", "third"} {
			f.scenario.expectSaved(f.challenger.submitAsAuditor(destination, f.gap, symbolic.NewSigner(name)))
			f.RunFor(2 * time.Second)
		}
		f.runWithoutDispute(time.Second, 0)
		f.RunFor(2 * time.Minute)
		f.submitChallenge()
		f.runWithoutDispute(duration, 0)
	})
	runFalseChallenge(t, "exporter_down", DefaultOptions(1), func(f falseChallenge) {
		f.moveReceipt(f.issueReceipts(source, 1)[0], destination)
		ApplyToNodes(f.Replicas(source), (*Node).CutPower)
		f.submitChallenge()
		f.runWithoutDispute(2*block.SilenceTimeout, 1)
		ApplyToNodes(f.Replicas(source), (*Node).Start)
		f.runWithoutDispute(duration, 0)
	})
	runFalseChallenge(t, "challenger_down", DefaultOptions(1), func(f falseChallenge) {
		heal := f.DropPackets(func(p *Packet) bool { return isDetectionFrame(p, source) })
		f.submitChallenge()
		ApplyToNodes(f.Replicas(destination), (*Node).CutPower)
		heal()
		f.RunFor(2 * block.SilenceTimeout)
		ApplyToNodes(f.Replicas(destination), (*Node).Start)
		f.runWithoutDispute(duration, 0)
	})
	runFalseChallenge(t, "censoring_leaders", DefaultOptions(1), func(f falseChallenge) {
		censor, silent := f.FindLeader(destination), f.FindLeader(source)
		f.DropPackets(func(p *Packet) bool {
			isForwarded := len(p.Frame) > 0 && p.Frame[0] == replica.FrameRequests
			return (isDetectionFrame(p, source) && (p.From == silent || p.To == censor)) || (isForwarded && p.To == censor)
		})
		f.submitChallenge()
		f.runWithoutDispute(2*time.Second, 1)
		f.runWithoutDispute(duration, 0)
	})
	slowSearch, isStalled := DefaultOptions(1), false
	slowSearch.ConfigureReplica = func(node *Node, _ *replica.Config, host replica.Host) replica.Host {
		return stallingHost{host, node, &isStalled}
	}
	runFalseChallenge(t, "slow_search", slowSearch, func(f falseChallenge) {
		isStalled = true
		f.submitChallenge()
		f.runWithoutDispute(duration, 0)
		isStalled = false
	})
	pruning := DefaultOptions(1).WithFrequentSnapshots()
	pruning.Storage.RetentionBytes = 32 << 10
	runFalseChallenge(t, "pruned_arrival", pruning, func(f falseChallenge) {
		arrivalHeight := f.Height(source)
		for range 100 {
			f.issueReceipts(source, 20)
			f.RunFor(time.Second)
		}
		for _, node := range f.Replicas(source) {
			firstHeight, _ := node.Store().FirstHeight()
			f.scenario.expect(firstHeight > arrivalHeight, "the archive of %s starts at height %d, expected over %d", node, firstHeight, arrivalHeight)
		}
		f.submitChallenge()
		f.runWithoutDispute(time.Second, 0)
	})
	runFalseChallenge(t, "late_answer_ends_dispute", DefaultOptions(1), func(f falseChallenge) {
		heal := f.DropPackets(func(p *Packet) bool { return isDetectionFrame(p, source) })
		f.submitChallenge()
		f.RunFor(duration)
		f.scenario.expect(f.findCurrentLedger(destination).DisputedLedgers() == label.NewSet(source), "the exporter is not disputed")
		f.scenario.expect(f.findCurrentLedger(destination).ListOverdueOpenedHeights()[source] > 0, "the dispute has no opened height")
		openedHeight, overdueHeight := f.findCurrentLedger(destination).ListOverdueOpenedHeights()[source], f.Height(destination)
		heal()
		f.RunFor(duration)
		answers := f.findCurrentLedger(destination).ListLateAnswers()
		f.scenario.expect(len(answers) == 1 && answers[0].Exporter == source && answers[0].OpenedHeight == openedHeight && answers[0].AnswerHeight > overdueHeight,
			"late answers are %v, expected one after height %d to the challenge of height %d", answers, overdueHeight, openedHeight)
		f.runWithoutDispute(time.Second, 0)
	})
}
