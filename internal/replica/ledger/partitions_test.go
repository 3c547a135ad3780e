package ledger_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// runPipelinedWorkload spends each receipt again as soon as its destination has it, alone or in a basket. So one block
// of its issuer or of an earlier source has messages about successive orders, of which only some have a partition.
func runPipelinedWorkload(t *testing.T, threadCount int) (outputs []blockOutput) {
	w := newWorkload(t, make([]proof.Policies, 4))
	w.usePartitions()
	w.runBlock = func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
		var output blockOutput
		w.nodes[id].ThreadCount = threadCount
		output.writeDigest = execute(&output)
		outputs = append(outputs, output)
		for _, sent := range output.messages {
			w.receiveMessage(id, sent.to, sent.encoded)
		}
		for _, encoded := range output.events {
			event, err := message.ParseEvent(encoded)
			if err != nil || event.Kind == message.EventRefused || event.Kind == message.EventRejected {
				t.Fatalf("ledger %d has a %v event with reason %v and error %v, expected no refusal", id, event.Kind, event.Reason, err)
			}
		}
	}
	w.issueReceipts(3 * issueSize)
	for range 60 {
		w.now = w.now.Add(roundInterval)
		submitArrivedReceipts(w)
		for _, id := range w.random.Perm(len(w.nodes))[1:] {
			w.executeInputs(label.LedgerID(id))
		}
	}
	w.checkFinalStates()
	for id, target := range w.nodes {
		if target.ParallelInputCount == 0 || target.DiscardedInputCount == 0 {
			t.Errorf("the partitions of ledger %d executed %d inputs and discarded %d, expected some of both", id, target.ParallelInputCount, target.DiscardedInputCount)
		}
	}
	return outputs
}

func submitArrivedReceipts(w *workload) {
	var basket []int
	for index := range w.states {
		if view := w.nodes[w.states[index].Controller].ReadReceipt(w.states[index].ID); view.Status != message.StatusActive || !view.State.Equal(&w.states[index]) {
			continue
		}
		w.freeRounds[index] = 1
		if !w.drawOneIn(3) {
			w.submitTransfers(index)
		} else if len(basket) == 0 {
			basket = []int{index}
		} else {
			w.submitTransfers(basket[0], index)
			basket = nil
		}
	}
}

func TestPartitionsSettleDependentOrdersOnAnyThreads(t *testing.T) {
	t.Parallel()
	if !reflect.DeepEqual(runPipelinedWorkload(t, 1), runPipelinedWorkload(t, 8)) {
		t.Error("the effects of the blocks on eight threads differ from those on one")
	}
}

// executeRequests runs one block of ledger id.
func (n *network) executeRequests(id label.LedgerID, requests ...*message.Request) {
	n.deliverInOneBlock(id, nil, requests...)
}

func (n *network) prepareRequests(id label.LedgerID, requests []*message.Request) []ledger.PreparedRequest {
	var encoded [][]byte
	for _, request := range requests {
		encoded = append(encoded, request.AppendTo(nil))
	}
	return n.nodes[id].PrepareRequests(encoded, true)
}

func (n *network) buildTransfers(destination label.LedgerID, states ...receipt.State) *testOrder {
	var items []receipt.Item
	for index := range states {
		items = append(items, receipt.NewTransfer(&states[index], bob))
	}
	return n.buildOrder(destination, states, items...)
}

func TestPartitionsExportOneOfRivalOrders(t *testing.T) {
	const receiptCount = 24
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	n.usePartitions()
	states := n.issueStates(0, receiptCount+1)
	n.runOrder(n.buildTransfers(1, states[receiptCount])) // The channel's first Export sets a timer, in the serial phase.
	var requests []*message.Request
	for index := range receiptCount {
		basket := n.buildTransfers(1, states[index], states[(index+1)%receiptCount])
		requests = append(requests, basket.request, basket.request)
		if index%4 == 0 {
			requests = append(requests, n.buildTransfers(1, states[index]).request)
		}
	}
	n.executeRequests(0, requests...)
	exportCounts, outcomeCount := map[receipt.ID]int{}, len(n.nodes[0].lastEvents)
	for _, event := range n.nodes[0].lastEvents {
		for _, exported := range event.Versions {
			exportCounts[exported.ID]++
			if exportCounts[exported.ID] > 1 {
				t.Errorf("receipt %v is exported twice", exported.ID)
			}
		}
	}
	if expected := receiptCount + receiptCount/4; outcomeCount != expected || n.nodes[0].ParallelInputCount == 0 {
		t.Errorf("the block has %d events and %d inputs of partitions, expected %d and some", outcomeCount, n.nodes[0].ParallelInputCount, expected)
	}
}

func TestPartitionsDoNotOvertakeAFault(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	n.usePartitions()
	states := n.issueStates(0, 2)
	n.runOrder(n.buildTransfers(1, states[0])) // The channel's first Export sets a timer, in the serial phase.
	n.disableSoundnessChecks()
	declaration, order := &proof.Declaration{Network: networkID, Ledger: 1}, n.buildTransfers(1, states[1])
	declaration.Sign(authority)
	accusation := &message.Request{Kind: message.RequestDeclareFaulty, Payload: declaration.AppendTo(nil)}
	n.addressRequest(0, accusation)
	n.executeRequests(0, accusation, order.request)
	if _, decided := n.nodes[0].FindDecision(order.id); decided != state.DecisionRejected {
		t.Errorf("the decision on an order to a faulty ledger is %v, expected a refusal", decided)
	}
}

func TestPartitionsSpendAnOutputOfTheSameBlock(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	n.usePartitions()
	states := n.issueStates(0, 2)
	merge := n.buildOrder(0, states, receipt.NewMerge(states, bob))
	outputs, err := receipt.ApplyOrder(merge.id, &merge.request.Order, states)
	n.requireNoError(err)
	sale := n.buildTransfers(1, outputs...)
	n.executeRequests(0, merge.request, sale.request)
	if _, decided := n.nodes[0].FindDecision(sale.id); decided != state.DecisionExported {
		t.Errorf("the decision on the sale of the merged receipt is %v, expected it to be exported", decided)
	}
}

// The arrival of a basket and the sale of one of its receipts have different partitions, and the sale's is the earlier one.
func TestPartitionsSpendAnArrivalOfTheSameBlock(t *testing.T) {
	for arrivalCount := 1; arrivalCount <= 2; arrivalCount++ {
		n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
		n.usePartitions()
		states := n.issueStates(0, arrivalCount)
		n.runOrder(n.buildTransfers(0, n.issueStates(1, 1)...)) // The channel's first Export sets a timer, in the serial phase.
		n.blocked[route{0, 1}] = true
		sale := n.buildTransfers(0, n.runOrder(n.buildTransfers(1, states...))[0])
		n.deliverInOneBlock(1, []label.LedgerID{0}, sale.request)
		if _, decided := n.nodes[1].FindDecision(sale.id); decided != state.DecisionExported {
			t.Errorf("the decision on the sale of one of %d arriving receipts is %v, expected it to be exported", arrivalCount, decided)
		}
	}
}

func TestPartitionsKeepTheOrderOfIndependentOutputs(t *testing.T) {
	var outputs [2]*blockOutput
	for side := range outputs {
		n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
		states := n.issueStates(0, 61)
		n.runOrder(n.buildTransfers(1, states[60])) // The channel's first Export sets a timer, in the serial phase.
		if side == 1 {
			n.usePartitions()
		}
		var requests []*message.Request
		for group := range slices.Chunk(states[:60], 3) {
			requests = append(requests, n.buildTransfers(1, group[0]).request, n.buildTransfers(1, group[1:]...).request)
		}
		n.onBlock = func(output *blockOutput) { outputs[side] = output }
		n.executeRequests(0, requests...)
		if target := n.nodes[0]; (target.ParallelInputCount > 0) != (side == 1) {
			t.Fatalf("partitions have executed %d inputs on side %d, expected some only on side 1", target.ParallelInputCount, side)
		}
	}
	if !reflect.DeepEqual(outputs[0].events, outputs[1].events) || !reflect.DeepEqual(outputs[0].messages, outputs[1].messages) {
		t.Error("the events or messages differ from those of a serial execution")
	}
}
