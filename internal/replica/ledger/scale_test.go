package ledger_test

import (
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

func runParkedStepFlood(t *testing.T) {
	const issuerID, liar, victim, other, floodSize, memoryBytes = 0, 1, 2, 3, 1000, 8 << 10
	n := newNetwork(t, make([]proof.Policies, 4), label.NewSet(liar), memoryBytes)
	genuine := n.settleOrder(victim, n.issueStates(issuerID, 1))
	var invented []receipt.State
	for number := range uint64(floodSize) {
		invented = append(invented, byzantine.InventState(liar, issuerID, receipt.PublicKey{2}, number))
	}
	n.forgeExport(liar, victim, invented)

	var residentCount, spilledCount int
	n.nodes[issuerID].ScanParkedSteps(0, func(issuer.ParkedStep) bool { residentCount++; return true })
	n.nodes[issuerID].ScanSpilledSteps(nil, func(step issuer.ParkedStep) bool {
		found, _ := n.nodes[issuerID].FindParkedStep(step.Key)
		spilledCount++
		return found == step
	})
	if residentCount > memoryBytes/100 || residentCount+spilledCount != floodSize+1 {
		t.Errorf("%d parked steps are in memory and %d on disk, expected %d within %d bytes of memory", residentCount, spilledCount, floodSize+1, memoryBytes)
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
	n.submitOrder(n.buildOrder(1, states))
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
	settled, rejected := n.buildOrder(1, states), n.buildOrder(0, states)
	n.submitOrder(settled)
	n.submitOrder(rejected)
	n.deliverMessages()
	for _, test := range []struct {
		at      label.LedgerID
		orderID receipt.OrderID
		height  uint64
		state   state.DecisionState
	}{
		{0, settled.id, 2, state.DecisionExported}, {0, rejected.id, 3, state.DecisionRejected},
		{1, settled.id, 1, state.DecisionSettled}, {1, rejected.id, 0, state.DecisionNone},
	} {
		if height, decided := n.nodes[test.at].FindDecision(test.orderID); height != test.height || decided != test.state {
			t.Errorf("decision is %d at height %d, expected %+v", decided, height, test)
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
	n.executeBlock(2, nil, nil) // A first block at a later height would be an upgrade.
	n.blocked[route{0, 2}], holder.height = true, 999
	states = n.runOrder(n.buildFastOrder(2, states))
	expectNeeded(true)

	holder.height = 2000
	n.submitOrder(n.buildFastOrder(1, states))
	expectNeeded(true)
	n.deliverMessages()
	expectNeeded(false)
}

func TestStateBytesPerReceipt(t *testing.T) {
	const maxBytesPerReceipt = 160
	n := newNetwork(t, make([]proof.Policies, 1), label.Set{}, 0)
	n.issueStates(0, message.MaxWarrants)
	size := n.nodes[0].store.SizeBytes() / message.MaxWarrants
	t.Logf("record and warrant take %d bytes", size)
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
		transfer, merge := n.buildOrder(1, states[:1]), n.buildOrder(0, states[1:], receipt.NewMerge(states[1:], states[0].Owner))
		n.submitOrder(transfer)
		n.submitOrder(merge)
		n.deliverRoute(route{0, 1}, len(n.queues[route{0, 1}]))
		for _, sent := range n.queues[route{1, 0}] {
			encoded = append(encoded, sent.encoded)
		}
		return n, append(encoded, merge.request.AppendTo(nil), byzantine.ForgeStatement(message.KindReturn, transfer.request, states[:1], label.Set{}).Encoded)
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
