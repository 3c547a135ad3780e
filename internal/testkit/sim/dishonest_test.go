package sim

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	issuerrules "github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var dishonestSeedCount = flag.Uint64("dishonest-seeds", 60, "number of seeds of TestDishonestSeeds")

func TestDishonestSeeds(t *testing.T) { runAndReportSeeds(t, RunDishonestSeed, *dishonestSeedCount) }

func TestDishonestPlantedBugs(t *testing.T) {
	const evidenceFile, unsound, framed = "../../../proof/evidence_verify.go", "soundness violation", "evidence against honest ledger"
	bugs := []planted.Bug{
		{Name: "endorse_unconfirmed", File: "../../replica/ledger/block/events.go", Old: " || !holder.IsConfirmed() ||", New: " ||", ExpectedOutput: unsound},
		{
			Name: "label_relies_on_sender", File: "../../replica/ledger/destination/settlement.go", ExpectedOutput: unsound,
			Old: "joined.AddEdge(input.Controller, order.Header.Destination)", New: "joined.AddLedger(order.Header.Destination)",
		},
		{
			Name: "challenge_never_overdue", File: "../../replica/ledger/faults/challenge.go", ExpectedOutput: "has not marked the gap",
			Old: "open.replyCount++", New: "",
		},
		{
			Name: "return_is_no_arrival", File: "../../common/challenge/gap.go", ExpectedOutput: "overdue challenges of honest ledgers",
			Old: "statement.OrderID == g.FirstOrder", New: "false",
			// Earlier seeds fail another check, so the run must continue after them.
			TestArguments: []string{".", "-run", "TestDishonestSeeds", "-max-failures", "60"},
		},
		{
			Name: "early_fault_is_dropped", File: "../../replica/ledger/faults/accusations.go", ExpectedOutput: "faulty, expected",
			Old: "forwarded.FaultKind == message.RequestDeclareFaulty || ",
		},
		{Name: "evidence_ignores_version", File: evidenceFile, Old: " && other.Version == state.Version", ExpectedOutput: framed},
		{Name: "evidence_from_one_export", File: evidenceFile, Old: "first.OrderID == second.OrderID", New: "false", ExpectedOutput: framed},
		{Name: "evidence_from_two_orders", File: evidenceFile, Old: "first.OrderID != second.OrderID", New: "false", ExpectedOutput: framed},
		{Name: "evidence_from_one_chain", File: evidenceFile, Old: "== low.Hash()", New: "== (Hash{})", ExpectedOutput: framed},
		{Name: "evidence_without_inclusion", File: evidenceFile, Old: "VerifyInclusion(); err != nil", New: "VerifyInclusion(); false", ExpectedOutput: framed},
	}
	for index := range bugs {
		if bugs[index].TestArguments == nil {
			bugs[index].TestArguments = []string{".", "-run", "TestDishonestSeeds", "-dishonest-seeds", "300"}
		}
	}
	planted.Run(t, bugs)
}

// The ledgers of an incident.
const (
	incidentIssuer label.LedgerID = iota
	incidentLiar
	firstHolder
	secondHolder
	unrelatedLedger
	incidentLedgerCount = 5
)

// detectionTimeout is the simulated time within which the network must have reacted to a lie.
const detectionTimeout = 2 * time.Second

// incident is a network in which incidentLiar controls one confirmed receipt of incidentIssuer.
type incident struct {
	*dishonestNetwork
	scenario scenario
	held     receipt.State
}

// runIncident runs body under policies. A lie that is detected through its saved copy needs fast ones.
func runIncident(t *testing.T, id string, policies proof.Policies, body func(incident)) {
	t.Run(id, func(t *testing.T) {
		t.Parallel()
		for seed := range uint64(3) {
			options := DefaultOptions(seed)
			options.LedgerCount, options.Policies = incidentLedgerCount, slices.Repeat([]proof.Policies{policies}, incidentLedgerCount)
			if *printsTrace {
				options.Trace = os.Stdout
			}
			d := newDishonestNetwork(options, label.NewSet(incidentLiar))
			t.Cleanup(d.Close)
			i := incident{dishonestNetwork: d, scenario: scenario{d.Simulation, t}}
			states := d.issueReceipts(incidentIssuer, 2)
			i.held = i.moveReceipt(states[0], incidentLiar)
			endorsed := i.moveReceipt(i.moveReceipt(states[1], incidentLiar), unrelatedLedger)
			d.RunFor(time.Second)
			body(i)
			// A receipt that passed through the liar and was endorsed keeps moving, without a mark.
			endorsed = i.moveReceipt(endorsed, secondHolder)
			if err := d.finish(); err != nil {
				t.Fatal(err)
			}
			i.expectClean(endorsed)
		}
	})
}

func (i incident) createTransfer(state receipt.State, to label.LedgerID) *knownOrder {
	return i.createOrder(to, []receipt.State{state}, receipt.NewTransfer(&state, Owner(1)))
}

func (i incident) moveReceipt(state receipt.State, to label.LedgerID) receipt.State {
	order := i.signOrder(i.createTransfer(state, to))
	return i.scenario.expectSaved(i.Client.Submit(order.request, order.states))[0]
}

func (i incident) commitLie(lie byzantine.Lie) {
	i.scenario.expectSaved(i.submitLie(incidentLiar, lie))
}

// forgeStatement makes the liar send a statement of order, and returns the order's output.
func (i incident) forgeStatement(kind message.Kind, order *knownOrder, to ...label.LedgerID) receipt.State {
	i.commitLie(byzantine.Lie{Messages: []byzantine.Forgery{byzantine.ForgeStatement(kind, &order.request, order.states, label.NewSet(to...))}})
	return i.computeOutput(order)
}

func (i incident) forgeExport(state receipt.State, to ...label.LedgerID) receipt.State {
	return i.forgeStatement(message.KindExport, i.signOrder(i.createTransfer(state, to[0])), to...)
}

func (i incident) expectClean(state receipt.State) {
	i.scenario.t.Helper()
	view := i.scenario.expectStatus(state.Controller, state.ID, message.StatusActive)
	i.scenario.expect(view.Confirmed && !view.Label.Ledgers().Contains(incidentLiar) && view.TaintedBy.IsEmpty(), "receipt is %+v, expected it endorsed", view)
}

// expectTaint waits until every honest ledger holds the liar faulty, and reads the taint of states.
func (i incident) expectTaint(timeout time.Duration, states ...receipt.State) {
	i.scenario.t.Helper()
	i.RunFor(timeout)
	for id := range i.honest.All() {
		i.scenario.expect(i.findCurrentLedger(id).FaultyLedgers() == i.Dishonest, "ledger %d does not hold the liar faulty after %s", id, timeout)
	}
	for _, state := range states {
		view := i.scenario.expectStatus(state.Controller, state.ID, message.StatusActive)
		i.scenario.expect(view.TaintedBy == i.Dishonest, "receipt is %+v, expected it tainted by %v", view, i.Dishonest)
	}
}

func TestProvableLies(t *testing.T) {
	runIncident(t, "fork_evidence_propagation", proof.Policies{}, func(i incident) {
		// The liar is the issuer, so only head comparison can notice.
		own := i.issueReceipts(incidentLiar, 1)[0]
		first, order := i.moveReceipt(own, firstHolder), i.signOrder(i.createTransfer(own, secondHolder))
		i.commitLie(byzantine.NewFork(&order.request, order.states, firstHolder))
		i.expectTaint(detectionTimeout, first, i.computeOutput(order))
	})
	runIncident(t, "double_spend", proof.Policies{}, func(i incident) {
		first := i.moveReceipt(i.held, firstHolder)
		i.RunFor(time.Second)
		i.expectTaint(detectionTimeout, i.forgeExport(i.held, secondHolder, incidentIssuer))
		i.expectClean(first)
	})
	runIncident(t, "double_spend_withheld_from_issuer", proof.Policies{}, func(i incident) {
		i.moveReceipt(i.held, firstHolder)
		i.expectTaint(detectionTimeout, i.moveReceipt(i.forgeExport(i.held, secondHolder), unrelatedLedger))
	})
	runIncident(t, "double_spend_in_withheld_flood", proof.Policies{}, func(i incident) {
		i.moveReceipt(i.held, firstHolder)
		i.RunFor(time.Second)
		defer i.DropPackets(func(p *Packet) bool { return isDelivery(p, incidentLiar, incidentIssuer) })()
		i.commitLie(byzantine.Lie{Flood: byzantine.Flood{Issuer: incidentIssuer, Destination: secondHolder, Count: 300}})
		i.RunFor(2 * time.Second)
		i.expectTaint(detectionTimeout, i.forgeExport(i.held, secondHolder))
	})
	runIncident(t, "double_spend_with_require_confirmed", proof.Policies{RequireConfirmed: true}, func(i incident) {
		i.moveReceipt(i.held, firstHolder)
		i.forgeExport(i.held, secondHolder, incidentIssuer)
		i.expectTaint(dishonestOrderLifetime + time.Second)
		i.scenario.expectStatus(secondHolder, i.held.ID, message.StatusUnknown)
	})
	runIncident(t, "issuer_double_spend", proof.Policies{}, func(i incident) {
		i.observer.isAuditor = true
		own := i.issueReceipts(incidentLiar, 1)[0]
		i.expectTaint(detectionTimeout, i.moveReceipt(own, firstHolder), i.forgeExport(own, secondHolder))
	})
	runIncident(t, "theft", proof.Policies{}, func(i incident) {
		i.expectTaint(detectionTimeout, i.forgeStatement(message.KindExport, i.createTransfer(i.held, firstHolder), firstHolder, incidentIssuer))
	})
	runIncident(t, "theft_withheld_from_issuer", proof.Policies{}, func(i incident) {
		order := i.createTransfer(i.held, firstHolder)
		order.request.Signatures = []message.OwnerSignature{{Owner: i.held.Owner}}
		i.expectTaint(detectionTimeout, i.forgeStatement(message.KindExport, order, firstHolder))
	})
	runIncident(t, "settle_and_return", proof.Policies{}, func(i incident) {
		state := i.moveReceipt(i.held, firstHolder)
		i.commitLie(byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: label.NewSet(firstHolder)}})
		i.moveReceipt(state, incidentLiar)
		i.forgeStatement(message.KindReturn, i.orders[len(i.orders)-1], firstHolder)
		i.expectTaint(detectionTimeout, state)
	})
	runIncident(t, "taint_reaches_partitioned_ledger", proof.Policies{}, func(i incident) {
		own := i.moveReceipt(i.issueReceipts(incidentLiar, 1)[0], unrelatedLedger)
		heal := i.Partition(i.Replicas(unrelatedLedger)...)
		i.moveReceipt(i.held, firstHolder)
		i.forgeExport(i.held, secondHolder, incidentIssuer)
		i.RunFor(time.Minute)
		heal()
		i.expectTaint(5*time.Second, own)
	})
}

func TestUnprovableLies(t *testing.T) {
	runIncident(t, "invented_state", proof.Policies{}, func(i incident) {
		invented := i.forgeExport(byzantine.InventState(incidentLiar, incidentIssuer, Owner(0), 0), firstHolder)
		i.RunFor(issuerrules.DisputeDelay + time.Second)
		view := i.ReadReceipt(firstHolder, invented.ID)
		i.scenario.expect(view.Label.DisputedBy == label.NewSet(incidentIssuer) && view.TaintedBy.IsEmpty(), "receipt is %+v, expected it disputed", view)
		declaration := proof.Declaration{Network: i.Manifest.Network, Ledger: incidentLiar}
		declaration.Sign(AuthoritySigner())
		i.Client.Submit(message.Request{Kind: message.RequestDeclareFaulty, Ledger: unrelatedLedger, Payload: declaration.AppendTo(nil)}, nil)
		i.expectTaint(detectionTimeout, invented)
	})
	runIncident(t, "withheld_statements", proof.Policies{}, func(i incident) {
		i.commitLie(byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: label.NewSet(incidentIssuer)}})
		moved := i.moveReceipt(i.held, firstHolder)
		i.RunFor(detectionTimeout)
		i.expectClean(moved)
		relayedCount := i.findCurrentLedger(incidentIssuer).CountRecords().RelayedSteps
		i.commitLie(byzantine.Lie{Disclose: true})
		i.RunFor(time.Second)
		counts := i.findCurrentLedger(incidentIssuer).CountRecords()
		i.scenario.expect(relayedCount == 1 && counts.RelayedSteps+counts.ParkedSteps == 0, "%d steps were relayed; the issuer has %+v", relayedCount, counts)
	})
	runIncident(t, "edited_label", proof.Policies{}, func(i incident) {
		state := i.moveReceipt(i.moveReceipt(i.held, firstHolder), incidentLiar)
		i.commitLie(byzantine.Lie{Policy: &byzantine.Policy{EraseLabels: true, WithholdFrom: label.NewSet(incidentIssuer)}})
		actual := i.ReadReceipt(secondHolder, i.moveReceipt(state, secondHolder).ID).Label
		i.scenario.expect(actual.Ledgers() == label.NewSet(incidentIssuer, incidentLiar, secondHolder) && actual.Removed.IsEmpty(), "label is %v", actual)
	})
	runIncident(t, "parked_step_flood", proof.Policies{}, func(i incident) {
		const floodSize = 1000
		i.commitLie(byzantine.Lie{Flood: byzantine.Flood{Issuer: incidentIssuer, Destination: unrelatedLedger, Count: floodSize}})
		i.RunFor(time.Second)
		parkedCount := i.findCurrentLedger(incidentIssuer).CountRecords().ParkedSteps
		const expectedCount = floodSize + floodSize/byzantine.FloodOrderSize
		i.scenario.expect(parkedCount == expectedCount, "%d steps are parked, expected %d", parkedCount, expectedCount)
		// The flood must not hide a double spend from the resolver.
		i.moveReceipt(i.held, firstHolder)
		i.expectTaint(detectionTimeout, i.forgeExport(i.held, secondHolder))
	})
}
