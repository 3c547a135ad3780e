package ledger_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func (n *network) issueStates(issuer label.LedgerID, count int) []receipt.State {
	request := &message.Request{Kind: message.RequestIssue}
	for index := range count {
		number := fmt.Sprint(n.nodes[issuer].height, "/", index)
		request.Warrants = append(request.Warrants, message.Warrant{Number: number, Kind: "copper/A", Quantity: 1 << 20, Owner: receipt.PublicKey{1}})
	}
	states := request.ComputeIssuedStates(n.addressRequest(issuer, request))
	n.checker.RecordIssue(states)
	n.requireNoError(n.submitRequest(issuer, request, true))
	return states
}

// buildOrder returns a signed order with the given items, or else with one transfer per state.
func (n *network) buildOrder(destination label.LedgerID, states []receipt.State, items ...receipt.Item) (receipt.OrderID, *message.Request) {
	order := receipt.Order{Header: receipt.OrderHeader{Destination: destination, Deadline: n.now.Add(30 * time.Second)}, Items: items}
	for index := 0; len(items) == 0 && index < len(states); index++ {
		order.Items = append(order.Items, receipt.NewTransfer(&states[index], states[index].Owner))
	}
	order.Header.Mode = order.DefaultMode()
	orderID, request := signOrder(&order)
	n.checker.RecordSignedOrder(orderID, &order, states)
	return orderID, request
}

// settleOrder runs the result of buildOrder and checks that its outputs are confirmed at the destination.
func (n *network) settleOrder(destination label.LedgerID, states []receipt.State, items ...receipt.Item) []receipt.State {
	orderID, request := n.buildOrder(destination, states, items...)
	for source := range request.Order.Sources().All() {
		n.requireNoError(n.submitRequest(source, request, true))
	}
	n.deliverMessages()
	outputs, err := receipt.ApplyOrder(orderID, &request.Order, states)
	n.requireNoError(err)
	for _, output := range outputs {
		if view := n.nodes[destination].ReadReceipt(output.ID); view.Status != message.StatusActive || !view.Confirmed || !view.State.Equal(&output) {
			n.t.Fatalf("output is %+v, expected the ACTIVE, confirmed state %+v", view, output)
		}
	}
	return outputs
}

func TestFaultScenarios(t *testing.T) {
	t.Run("long_receipt_history", func(t *testing.T) {
		t.Run("auto", func(t *testing.T) { runLongHistory(t, proof.Policies{}) })
		t.Run("manual", func(t *testing.T) { runLongHistory(t, proof.Policies{ManualEndorsement: true}) })
	})
	t.Run("parked_step_flood", runParkedStepFlood)
}

func runLongHistory(t *testing.T, policies proof.Policies) {
	const ledgerCount, hopCount, maxLabelBytes, maxExportBytes = 40, 500, 512, 1024
	n := newNetwork(t, slices.Repeat([]proof.Policies{policies}, ledgerCount), label.Set{}, 0)
	n.onMessage = func(_ label.LedgerID, sent sentMessage) {
		if len(sent.encoded) > maxExportBytes {
			t.Fatalf("a message has %d bytes, expected at most %d at any hop count", len(sent.encoded), maxExportBytes)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	states, visited := n.issueStates(0, 1), label.NewSet(0)
	for hop := 1; hop <= hopCount; hop++ {
		destination := label.LedgerID(random.IntN(ledgerCount))
		if hop%100 == 0 {
			states = append(states, n.issueStates(label.LedgerID(random.IntN(ledgerCount)), 1)...)
			states = n.settleOrder(destination, states, receipt.NewMerge(states, states[0].Owner))
		} else {
			states = n.settleOrder(destination, states)
		}
		expected := states[0].Backing.Issuers().Union(label.NewSet(destination))
		visited = visited.Union(expected)
		if policies.ManualEndorsement {
			expected = visited
		}
		actual := n.nodes[destination].ReadReceipt(states[0].ID).Label
		if actual.Ledgers() != expected || actual.Size() != expected.Len() || actual.Removed != visited.Subtract(expected) || len(actual.AppendTo(nil)) > maxLabelBytes {
			t.Fatalf("hop %d: label is %v, expected ledgers %v of the visited %v in at most %d bytes", hop, actual, expected, visited, maxLabelBytes)
		}
	}
}

// forgeExport delivers an Export of states from liar to destination and to the first state's issuers.
func (n *network) forgeExport(liar, destination label.LedgerID, states []receipt.State) {
	_, request := n.buildOrder(destination, states)
	forgery := byzantine.ForgeStatement(message.KindExport, request, states, states[0].Backing.Issuers().Union(label.NewSet(destination)))
	for to := range forgery.To.All() {
		n.enqueueMessage(liar, sentMessage{to: to, encoded: forgery.Encoded, sendTime: n.now})
	}
	n.deliverMessages()
}

func runParkedStepFlood(t *testing.T) {
	const issuer, liar, victim, other, floodSize, memoryBytes = 0, 1, 2, 3, 1000, 8 << 10
	n := newNetwork(t, make([]proof.Policies, 4), label.NewSet(liar), memoryBytes)
	genuine := n.settleOrder(victim, n.issueStates(issuer, 1))
	var invented []receipt.State
	for number := range uint64(floodSize) {
		invented = append(invented, byzantine.InventState(liar, issuer, receipt.PublicKey{2}, number))
	}
	n.forgeExport(liar, victim, invented)

	var residentCount, spilledCount int
	n.nodes[issuer].ScanParkedSteps(0, func(issuer.ParkedStep) bool { residentCount++; return true })
	n.nodes[issuer].ScanSpilledSteps(nil, func(step issuer.ParkedStep) bool {
		found, _ := n.nodes[issuer].FindParkedStep(step.Key)
		spilledCount++
		return found == step
	})
	if residentCount > memoryBytes/100 || residentCount+spilledCount != 2*floodSize {
		t.Errorf("%d parked steps are in memory and %d on disk, expected %d within %d bytes of memory", residentCount, spilledCount, 2*floodSize, memoryBytes)
	}
	n.settleOrder(other, genuine)
	n.advanceTime(issuer.DisputeDelay+time.Second, label.Set{}, n.deliverMessages)
	n.requireNoError(n.checker.CheckDetection(n.honest))
}

func TestOrdersAtTheirLimits(t *testing.T) {
	const ledgerCount = 16
	n := newNetwork(t, make([]proof.Policies, ledgerCount), label.Set{}, 0)
	var states []receipt.State
	for issuer := range label.NewRangeSet(ledgerCount).All() {
		states = append(states, n.issueStates(issuer, receipt.MaxInputs/ledgerCount)...)
	}
	merged := n.settleOrder(1, states, receipt.NewMerge(states, states[0].Owner))
	var outputs []receipt.Output
	for _, state := range states {
		outputs = append(outputs, receipt.Output{Owner: state.Owner, Backing: state.Backing})
	}
	n.settleOrder(3, n.settleOrder(2, merged, receipt.NewSplit(&merged[0], outputs)))
	n.requireNoError(n.checker.CheckDetection(n.honest))
}

func TestResumedScanSeesReceiptsThatChange(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	states, visitCounts := n.issueStates(0, 20), map[receipt.ID]int{}
	cursor, _ := n.nodes[0].ScanReceipts(0, func(view *message.ReceiptView) bool {
		visitCounts[view.State.ID]++
		return len(visitCounts) < len(states)/2
	})
	_, request := n.buildOrder(1, states)
	n.requireNoError(n.submitRequest(0, request, true))
	n.nodes[0].ScanReceipts(cursor, func(view *message.ReceiptView) bool {
		visitCounts[view.State.ID]++
		return view.Status == message.StatusOutgoing
	})
	for _, state := range states {
		if visitCounts[state.ID] != 1 {
			t.Errorf("the scan visited receipt %v %d times, expected once", state.ID, visitCounts[state.ID])
		}
	}
}

func TestFindDecision(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	states := n.issueStates(0, 1)
	settledID, settled := n.buildOrder(1, states)
	rejectedID, rejected := n.buildOrder(0, states)
	n.requireNoError(n.submitRequest(0, settled, true))
	n.requireNoError(n.submitRequest(0, rejected, true))
	n.deliverMessages()
	for _, test := range []struct {
		at      label.LedgerID
		orderID receipt.OrderID
		height  uint64
		state   state.DecisionState
	}{
		{0, settledID, 2, state.DecisionExported}, {0, rejectedID, 3, state.DecisionRejected},
		{1, settledID, 1, state.DecisionSettled}, {1, rejectedID, 0, state.DecisionNone},
	} {
		if height, state := n.nodes[test.at].FindDecision(test.orderID); height != test.height || state != test.state {
			t.Errorf("decision is %d at height %d, expected %+v", state, height, test)
		}
	}
}

func TestArchiveKeepsTheExportOfAnUnconfirmedReceipt(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 3), label.Set{}, 0)
	states, holder := n.settleOrder(1, n.issueStates(0, 1)), n.nodes[2]
	expectNeeded := func(isNeeded bool) {
		t.Helper()
		if height := holder.OldestNeededHeight(); (height > 900 && height <= 1000) != isNeeded || (height == math.MaxUint64) == isNeeded {
			t.Errorf("oldest needed height is %d; height 1000 is needed: %t", height, isNeeded)
		}
	}
	n.executeBlock(2, nil, nil) // A first block at a later height would be an upgrade, which changes the policy.
	n.blocked[route{0, 2}], holder.height = true, 999
	_, request := n.buildOrder(2, states)
	n.requireNoError(n.submitRequest(1, request, true))
	n.deliverMessages()
	expectNeeded(true)

	holder.height = 2000
	_, request = n.buildOrder(1, []receipt.State{holder.ReadReceipt(states[0].ID).State})
	n.requireNoError(n.submitRequest(2, request, true))
	expectNeeded(true)
	n.deliverMessages()
	expectNeeded(true)
	clear(n.blocked)
	n.deliverMessages()
	expectNeeded(false)
}

func TestStateBytesPerReceipt(t *testing.T) {
	const maxBytesPerReceipt = 160
	n := newNetwork(t, make([]proof.Policies, 1), label.Set{}, 0)
	n.issueStates(0, message.MaxWarrants)
	size := n.nodes[0].store.SizeBytes() / message.MaxWarrants
	t.Logf("record, registry entry and warrant take %d bytes", size)
	if size > maxBytesPerReceipt {
		t.Errorf("expected at most %d", maxBytesPerReceipt)
	}
}

// FuzzExecuteBlock gives a ledger with open orders arbitrary bytes as a request and as a dishonest ledger's message.
func FuzzExecuteBlock(f *testing.F) {
	startOrders := func(t testing.TB) (*network, [][]byte) {
		n := newNetwork(t, make([]proof.Policies, 2), label.NewSet(1), 0)
		states := append(n.issueStates(0, 2), n.issueStates(1, 1)...)
		var encoded [][]byte
		n.onMessage = func(_ label.LedgerID, sent sentMessage) { encoded = append(encoded, sent.encoded) }
		_, transfer := n.buildOrder(1, states[:1])
		_, merge := n.buildOrder(0, states[1:], receipt.NewMerge(states[1:], states[0].Owner))
		n.requireNoError(errors.Join(n.submitRequest(0, transfer, true), n.submitRequest(0, merge, true), n.submitRequest(1, merge, true)))
		n.deliverRoute(route{0, 1}, len(n.queues[route{0, 1}]))
		for _, sent := range n.queues[route{1, 0}] {
			encoded = append(encoded, sent.encoded)
		}
		return n, append(encoded, merge.AppendTo(nil), byzantine.ForgeStatement(message.KindReturn, transfer, states[:1], label.Set{}).Encoded)
	}
	_, corpus := startOrders(f)
	for _, encoded := range corpus {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		n, _ := startOrders(t)
		n.executeBlock(0, n.nodes[0].PrepareRequests([][]byte{encoded}, true), nil)
		n.queues[route{1, 0}] = slices.Insert(n.queues[route{1, 0}], 0, sentMessage{encoded: encoded, sendTime: n.now})
		n.deliverMessages()
		n.advanceTime(5*time.Minute, label.Set{}, n.deliverMessages)
	})
}

func TestExportHasOnlyTheSignaturesOfItsStates(t *testing.T) {
	const destination = 2
	n := newNetwork(t, make([]proof.Policies, 3), label.Set{}, 0)
	issued := n.issueStates(0, 2)
	moved := n.settleOrder(1, issued[1:], receipt.NewTransfer(&issued[1], receipt.PublicKey{2}))
	exportCount := 0
	n.onMessage = func(from label.LedgerID, sent sentMessage) {
		export, err := message.ParseMessage(sent.encoded)
		n.requireNoError(err)
		if export.Kind != message.KindExport {
			return
		}
		exportCount++
		if len(export.Signatures) != 1 || export.Signatures[0].Owner != export.States[0].Owner {
			t.Errorf("Export of ledger %d has signatures %v, expected only that of %v", from, export.Signatures, export.States[0].Owner)
		}
	}
	n.settleOrder(destination, []receipt.State{issued[0], moved[0]})
	if exportCount != 3 {
		t.Errorf("Export count is %d, expected 3", exportCount)
	}
}
