package ledger_test

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestExportLabelEntryLimit(t *testing.T) {
	// Each of receipt.MaxInputs labels names every issuer: 65,536 entries in all.
	const issuerCount, source, otherIssuer, nonIssuer = 64, 0, 1, 64
	n := newNetwork(t, make([]proof.Policies, issuerCount+1), label.Set{}, 0)
	n.disableSoundnessChecks()
	var states []receipt.State
	output := receipt.Output{Owner: receipt.PublicKey{1}}
	for issuer := range label.NewRangeSet(issuerCount).All() {
		states = append(states, n.issueStates(issuer, 1)...)
		output.Backing = append(output.Backing, receipt.Share{Issuer: issuer, Quantity: states[issuer].Backing.Total() / receipt.MaxInputs})
	}
	merged := n.settleOrder(source, states, receipt.NewMerge(states, output.Owner))
	inputs := n.settleOrder(source, merged, receipt.NewSplit(&merged[0], slices.Repeat([]receipt.Output{output}, receipt.MaxInputs)))

	for _, test := range []struct {
		destination label.LedgerID
		kind        message.EventKind
		reason      message.Reason
		status      message.Status
	}{
		{nonIssuer, message.EventRejected, message.ReasonLabelsTooLarge, message.StatusActive},
		{otherIssuer, message.EventExported, message.ReasonNone, message.StatusOutgoing},
	} {
		var events []message.Event
		n.onEvent = func(_ label.LedgerID, event *message.Event) { events = append(events, *event) }
		n.submitOrder(n.buildOrder(test.destination, inputs))
		if len(events) != 1 || events[0].Kind != test.kind || events[0].Reason != test.reason {
			t.Fatalf("the source has %d events, the first %v %v, expected %+v", len(events), events[0].Kind, events[0].Reason, test)
		}
		sent := n.queues[route{source, test.destination}]
		if isExported := test.kind == message.EventExported; (len(sent) > 0) != isExported || isExported && len(sent[0].encoded) > proof.MaxDeliveryBytes {
			t.Errorf("the source sent %d messages, expected one within a delivery's size only for an export: %+v", len(sent), test)
		}
		for _, input := range inputs {
			if view := n.nodes[source].ReadReceipt(input.ID); view.Status != test.status || view.Label.Size() != issuerCount {
				t.Fatalf("an input is %v with %d label entries, expected %v with %d", view.Status, view.Label.Size(), test.status, issuerCount)
			}
		}
	}
}

// A faulty ledger's statements still reach the registry, because honest receipts may depend on them.
func TestFaultyLedgerAddsParkedStepsButNoReceipts(t *testing.T) {
	const issuer, liar, victim = 0, 1, 2
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	exportInventedState := func(number uint64) {
		n.forgeExport(liar, victim, []receipt.State{byzantine.InventState(liar, issuer, receipt.PublicKey{2}, number)})
	}
	exportInventedState(0)
	declaration := proof.Declaration{Network: networkID, Ledger: liar}
	declaration.Sign(authority)
	for _, id := range []label.LedgerID{issuer, victim} {
		request := &message.Request{Kind: message.RequestDeclareFaulty, Payload: declaration.AppendTo(nil)}
		n.addressRequest(id, request)
		n.requireNoError(n.submitRequest(id, request, true))
	}
	parkedCount, decisionCount := n.nodes[issuer].CountRecords().ParkedSteps, n.nodes[victim].CountRecords().Decisions
	exportInventedState(1)
	if counts := n.nodes[victim].CountRecords(); counts.Receipts != 1 || counts.Decisions != decisionCount+1 {
		t.Errorf("the destination has %+v, expected 1 receipt and %d decisions", counts, decisionCount+1)
	}
	if actual := n.nodes[issuer].CountRecords().ParkedSteps; actual != parkedCount+2 {
		t.Errorf("the issuer has %d parked steps, expected %d and those of the Export and its Return", actual, parkedCount)
	}
}
