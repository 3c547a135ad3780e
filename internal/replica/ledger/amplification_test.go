package ledger_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func (n *network) enqueueForgery(from, to label.LedgerID, forged *message.Message) {
	n.enqueueMessage(from, sentMessage{to: to, encoded: forged.AppendTo(nil), sendTime: n.now})
}

func buildExport(request *message.Request, states ...receipt.State) *message.Message {
	return &message.Message{
		Kind: message.KindExport, Order: receipt.PartialOrder{Order: request.Order}, States: states,
		Labels: make([]label.Label, len(states)), Signatures: request.Signatures,
	}
}

func TestPartialExportsOfAnOversizedOrderApply(t *testing.T) {
	const issuer, liar, destination, itemCount = 0, 1, 2, 205
	for _, rulesVersion := range []uint8{2, ledger.LatestRulesVersion} {
		n := newBudgetedNetwork(t, 3)
		n.nodes[issuer].rulesVersion = rulesVersion
		n.settleOrder(destination, n.issueStates(issuer, 1)) // The destination announces its rules.
		states := n.settleOrder(liar, n.issueStates(issuer, itemCount))
		var items []receipt.Item
		for index := range states {
			items = append(items, buildLargeSplit(&states[index], receipt.MaxOutputs))
		}
		_, request := n.signItems(destination, items...)
		selector := receipt.ItemSelector{Order: &request.Order}
		for index, state := range states {
			export := buildExport(request, state)
			export.Order = selector.SelectItems([]int{index})
			n.enqueueForgery(liar, issuer, export)
			n.deliverMessages()
			if n.nodes[issuer].IsRegistered(state.Digest()) {
				t.Fatalf("rules version %d: the Export of item %d did not apply", rulesVersion, index)
			}
		}
	}
}

// forgeSplitOfAllIssuers returns an Export of 0.5 MB whose state names every possible ledger.
func (n *network) forgeSplitOfAllIssuers(liar, destination label.LedgerID) *message.Message {
	state, output := byzantine.InventState(liar, liar, receipt.PublicKey{1}, 0), receipt.Output{}
	state.Backing = nil
	for issuer := range label.NewRangeSet(label.MaxLedgers).All() {
		state.Backing = append(state.Backing, receipt.Share{Issuer: issuer, Quantity: receipt.MaxOutputs})
		output.Backing = append(output.Backing, receipt.Share{Issuer: issuer, Quantity: 1})
	}
	_, request := n.signItems(destination, receipt.NewSplit(&state, slices.Repeat([]receipt.Output{output}, receipt.MaxOutputs)))
	return buildExport(request, state)
}

func TestReturnsGoToKnownIssuersInBoundedBlocks(t *testing.T) {
	const victim, liar, ledgerCount = 0, 1, 40
	n := newBudgetedNetwork(t, ledgerCount)
	n.enqueueForgery(liar, victim, n.forgeSplitOfAllIssuers(liar, victim))
	n.deliverRoute(route{liar, victim}, 1)
	n.advanceTime(5*time.Hour, label.Set{}, func() {})
	for receiver := range label.NewRangeSet(label.MaxLedgers).Subtract(label.NewSet(victim)).All() {
		returns := slices.DeleteFunc(n.queues[route{victim, receiver}], func(sent sentMessage) bool { return wire.PeekKind(sent.encoded) != message.KindReturn })
		if len(returns) > 1 || (len(returns) == 1) != (receiver < ledgerCount) {
			t.Fatalf("ledger %d gets %d Returns, expected one only if it is among the %d in the manifest", receiver, len(returns), ledgerCount)
		}
	}
	if count := n.nodes[victim].CountHeldExports(); count > 0 {
		t.Errorf("%d Exports are still held, expected none", count)
	}
}

func TestReturnsCountTowardTheQuotaOfAFaultyLedger(t *testing.T) {
	const victim, liar, ledgerCount = 0, 1, 10
	n := newBudgetedNetwork(t, ledgerCount)
	declaration := proof.Declaration{Network: networkID, Ledger: liar}
	declaration.Sign(authority)
	n.requireNoError(n.submitPayload(message.RequestDeclareFaulty, declaration.AppendTo(nil)))
	export := n.forgeSplitOfAllIssuers(liar, victim)
	n.enqueueForgery(liar, victim, export)
	n.deliverRoute(route{liar, victim}, 1)
	if actual, minBytes := n.nodes[victim].CountFaultyBytes(liar), (ledgerCount-1)*len(export.AppendTo(nil)); actual < minBytes {
		t.Errorf("the liar is charged %d bytes, expected at least %d", actual, minBytes)
	}
}

func TestRefusedExportIsNotPlanned(t *testing.T) {
	const victim, liar, copyCount, maxAllocatedBytes = 0, 1, 8, 32 << 20
	n := newBudgetedNetwork(t, 2)
	state := byzantine.InventState(liar, liar, receipt.PublicKey{1}, 0)
	_, request := n.signItems(victim, buildLargeSplit(&state, receipt.MaxOutputs))
	export := buildExport(request, state)
	for edge := range label.MaxLedgers * label.MaxLedgers {
		export.Labels[0].AddEdge(label.LedgerID(edge/label.MaxLedgers), label.LedgerID(edge%label.MaxLedgers))
	}
	for range copyCount {
		n.enqueueForgery(liar, victim, export)
	}
	var before, after runtime.MemStats
	counts := n.countEvents()
	runtime.ReadMemStats(&before)
	n.deliverMessages()
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxAllocatedBytes || counts[message.EventRefused] != 1 {
		t.Errorf("the block allocated %d bytes for the events %v, expected at most %d for one refusal", allocated, counts, maxAllocatedBytes)
	}
}

// Evaluations of the basket would use up the block's budget, and defer the transfer that follows the Confirms.
func TestUnrelatedConfirmsCauseNoEvaluation(t *testing.T) {
	const victim, liar, confirmCount = 0, 1, 300
	n := newBudgetedNetwork(t, 2)
	states := n.issueStates(liar, receipt.MaxInputs+1)
	_, request := n.buildOrder(victim, states[1:])
	orderID, request := n.signItems(victim, request.Order.Items...)
	n.enqueueForgery(liar, victim, buildExport(request, states[1:]...))
	enqueueConfirm := func(index int) {
		transit := receipt.TransitDigest(states[1+index].Digest(), orderID, receipt.Position{Item: index})
		n.enqueueForgery(liar, victim, &message.Message{Kind: message.KindConfirm, OrderID: orderID, Transit: transit})
	}
	for index := 1; index < receipt.MaxInputs; index++ {
		enqueueConfirm(index)
	}
	for index := range confirmCount {
		n.enqueueForgery(liar, victim, &message.Message{Kind: message.KindConfirm, OrderID: orderID, Transit: states[index].Digest()})
		n.enqueueForgery(liar, victim, &message.Message{Kind: message.KindConfirmExport, OrderID: orderID, Source: liar, InputCount: 1 + index})
	}
	_, transfer := n.buildOrder(victim, states[:1])
	n.requireNoError(n.submitRequest(liar, transfer, true))
	counts := n.countEvents()
	for expected := 1; expected <= 2; expected++ {
		n.deliverMessages()
		if counts[message.EventSettled] != expected {
			t.Fatalf("event counts are %v, expected %d settlements", counts, expected)
		}
		enqueueConfirm(0)
	}
}
