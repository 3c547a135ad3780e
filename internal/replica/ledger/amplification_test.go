package ledger_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Each part is valid, and the outputs of all would exceed the size of a table's value.
func TestPartialExportsOfAnOversizedOrderApply(t *testing.T) {
	const issuer, liar, destination, itemCount = 0, 1, 2, 205
	n := newBudgetedNetwork(t, 3)
	states := n.settleOrder(liar, n.issueStates(issuer, itemCount))
	var items []receipt.Item
	for index := range states {
		items = append(items, buildLargeSplit(&states[index], receipt.MaxOutputs))
	}
	order := n.buildOrder(destination, states, items...)
	for index, state := range states {
		n.enqueueForgery(liar, issuer, order.buildPart(message.KindExport, index))
		n.deliverMessages()
		if n.nodes[issuer].IsRegistered(&state) {
			t.Fatalf("the Export of item %d did not apply", index)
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
	return n.buildOrder(destination, []receipt.State{state}, receipt.NewSplit(&state, slices.Repeat([]receipt.Output{output}, receipt.MaxOutputs))).buildExport(state)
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
	if count := n.nodes[victim].countHeldStatements(); count > 0 {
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

func TestRefusedExportHasNoOutputsComputed(t *testing.T) {
	const victim, liar, copyCount, maxAllocatedBytes = 0, 1, 8, 32 << 20
	n := newBudgetedNetwork(t, 2)
	state := byzantine.InventState(liar, liar, receipt.PublicKey{1}, 0)
	export := n.buildFastOrder(victim, []receipt.State{state}, buildLargeSplit(&state, receipt.MaxOutputs)).buildExport(state)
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

func (n *node) countHeldStatements() int {
	return n.store.NewBlobTable("held_exports", block.HeldKeySize).Len()
}

// Evaluations of the basket would use up the block's budget, and defer the transfer that follows the ConfirmExports.
func TestUnrelatedConfirmExportsCauseNoEvaluation(t *testing.T) {
	const victim, liar, issuer, confirmCount = 0, 1, 2, 300
	n := newNetwork(t, []proof.Policies{victim: proof.DefaultPolicies(), issuer: {}}, label.NewSet(liar), 0)
	basket := n.buildFastOrder(victim, n.settleOrder(liar, n.issueStates(issuer, receipt.MaxInputs)))
	n.blocked[route{issuer, victim}] = true
	n.runOrder(basket)
	for range confirmCount {
		n.enqueueForgery(liar, victim, &message.Message{Kind: message.KindConfirmExport, OrderID: basket.id})
	}
	n.submitOrder(n.buildOrder(victim, n.issueStates(liar, 1)))
	counts := n.countEvents()
	for expected := 1; expected <= 2; expected++ {
		n.deliverMessages()
		if counts[message.EventSettled] != expected {
			t.Fatalf("event counts are %v, expected %d settlements", counts, expected)
		}
		clear(n.blocked)
	}
}

// reserveLargeOrders returns a network in which the issuer has two reservations that lack their last input, each with over 3 MB of outputs.
func reserveLargeOrders(t *testing.T, issuer, liar label.LedgerID) (n *network, orders []*testOrder) {
	const itemCount = 40
	n = newBudgetedNetwork(t, 3)
	for states := range slices.Chunk(n.settleOrder(liar, n.issueStates(issuer, 2*itemCount)), itemCount) {
		var items []receipt.Item
		for index := range states {
			items = append(items, buildLargeSplit(&states[index], receipt.MaxOutputs))
		}
		orders = append(orders, n.buildOrder(liar, states, items...))
		for index := range itemCount - 1 {
			n.enqueueForgery(liar, issuer, orders[len(orders)-1].buildPart(message.KindExport, index))
		}
	}
	n.blocked[route{issuer, liar}] = true
	n.deliverMessages()
	return n, orders
}

// buildPart returns a statement with only the item at index, for an order whose items have one input each.
func (o *testOrder) buildPart(kind message.Kind, index int) *message.Message {
	part := o.buildExport(o.states[index])
	part.Kind, part.Reason, part.Order = kind, message.ReasonExpired, o.selector.SelectItems([]int{index})
	return part
}

// Loading the reservations would use up the block's budget, and defer the transfer that follows the notices.
func TestNoticesDoNotLoadAnIncompleteReservation(t *testing.T) {
	const issuer, liar, noticeCount = 0, 1, 300
	n, orders := reserveLargeOrders(t, issuer, liar)
	transfer := n.buildOrder(issuer, n.settleOrder(2, n.issueStates(issuer, 1)))
	for index := range noticeCount {
		orderID := orders[index%2].id
		n.enqueueForgery(liar, issuer, &message.Message{Kind: []message.Kind{message.KindSettleNotice, message.KindRecovered}[index/2%2], OrderID: orderID, OrderIDs: orderID[:]})
	}
	n.submitOrder(transfer)
	counts := n.countEvents()
	n.deliverInOneBlock(issuer, []label.LedgerID{liar, 2})
	if counts[message.EventSettled] != 1 {
		t.Errorf("event counts are %v, expected a settlement", counts)
	}
}

// Each small step of an order writes its reservation again.
func TestReservationStaysSmallAndKeepsItsOutputs(t *testing.T) {
	const issuer, liar, maxRecordBytes = 0, 1, 300 << 10
	n, orders := reserveLargeOrders(t, issuer, liar)
	settled, returned := orders[0], orders[1]
	if record, _ := n.nodes[issuer].store.NewBlobTable("reservations", len(settled.id)).Get(settled.id[:]); len(record) == 0 || len(record) > maxRecordBytes {
		t.Fatalf("the reservation has %d bytes, expected 1 to %d", len(record), maxRecordBytes)
	}
	lastIndex := len(settled.states) - 1
	n.enqueueForgery(liar, issuer, settled.buildPart(message.KindExport, lastIndex))
	n.enqueueForgery(liar, issuer, &message.Message{Kind: message.KindSettleNotice, OrderID: settled.id})
	for index := range lastIndex {
		n.enqueueForgery(liar, issuer, returned.buildPart(message.KindReturn, index))
		n.enqueueForgery(liar, issuer, returned.buildPart(message.KindRestore, index))
	}
	n.deliverMessages()
	counts, expected := n.nodes[issuer].CountRecords(), len(settled.states)*receipt.MaxOutputs+len(returned.states)
	if outputCount := n.nodes[issuer].store.NewBlobTable("reserved_outputs", len(receipt.ID{})).Len(); counts.RegistryEntries != expected || counts.Reservations+outputCount > 0 {
		t.Errorf("the issuer has %+v and %d records of outputs, expected only %d entries", counts, outputCount, expected)
	}
}
