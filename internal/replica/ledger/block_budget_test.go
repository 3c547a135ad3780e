package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxBlockOutputBytes is the budget of one phase of a block, plus the order that exhausts it.
const maxBlockOutputBytes = 9 << 20

// newBudgetedNetwork fails the test at a block that emits more than maxBlockOutputBytes.
func newBudgetedNetwork(t *testing.T, ledgerCount int) *network {
	n := newNetwork(t, make([]proof.Policies, ledgerCount), label.Set{}, 0)
	n.disableSoundnessChecks()
	n.onBlock = func(output *blockOutput) {
		byteCount := 0
		for _, sent := range output.messages {
			byteCount += len(sent.encoded)
		}
		for _, event := range output.events {
			byteCount += len(event)
		}
		if byteCount > maxBlockOutputBytes {
			t.Fatalf("a block emits %d bytes, expected at most %d", byteCount, maxBlockOutputBytes)
		}
	}
	return n
}

func TestLargeOrdersSettleInBoundedBlocks(t *testing.T) {
	const issuer, source, destination, orderCount = 0, 1, 2, 120
	for name, lastSender := range map[string]label.LedgerID{"confirmations last": issuer, "exports last": source} {
		t.Run(name, func(t *testing.T) {
			n := newBudgetedNetwork(t, 3)
			states := n.settleOrder(source, n.issueStates(issuer, orderCount))
			counts := n.countEvents()
			n.submitLargeSplits(destination, states)
			n.blocked[route{lastSender, destination}] = true
			for range 2 {
				n.deliverMessages()
				n.advanceTime(0, label.Set{}, n.deliverMessages)
				clear(n.blocked)
			}
			if counts[message.EventSettled] != orderCount {
				t.Errorf("event counts are %v, expected %d settlements", counts, orderCount)
			}
		})
	}
}

func TestOrdersWithOneDeadlineExpireInBoundedBlocks(t *testing.T) {
	const issuer, source, destination, orderCount = 0, 1, 2, 160
	n := newBudgetedNetwork(t, 3)
	states, unsubmitted := n.settleOrder(source, n.issueStates(issuer, orderCount)), n.issueStates(issuer, 1)[0]
	counts := n.countEvents()
	for index := range states {
		n.submitIncompleteSplit(destination, &states[index], &unsubmitted)
	}
	n.deliverMessages()
	n.advanceTime(61*time.Second, label.Set{}, n.deliverMessages)
	if counts[message.EventRefused] != orderCount || counts[message.EventRestored] != orderCount || counts[message.EventDisputed] > 0 {
		t.Errorf("event counts are %v, expected %d refusals and restorations, and no dispute", counts, orderCount)
	}
	for _, state := range states {
		if view := n.nodes[source].ReadReceipt(state.ID); view.Status != message.StatusActive || !view.Confirmed {
			t.Fatalf("an input is %+v, expected it to be ACTIVE and confirmed", view)
		}
	}
}

func TestRequestsPastTheBudgetAreLeftUndecided(t *testing.T) {
	const orderCount = 120
	n := newBudgetedNetwork(t, 1)
	var encoded [][]byte
	for _, state := range n.issueStates(0, orderCount) {
		encoded = append(encoded, n.buildOrder(0, []receipt.State{state}, buildLargeSplit(&state, receipt.MaxOutputs)).request.AppendTo(nil))
	}
	counts, requests := n.countEvents(), n.nodes[0].PrepareRequests(encoded, true)
	for range 5 {
		n.executeBlock(0, requests, nil)
		executed := n.nodes[0].ListExecutedRequests(requests)
		requests = slices.DeleteFunc(slices.Clone(requests), func(request ledger.PreparedRequest) bool {
			return slices.ContainsFunc(executed, func(other ledger.PreparedRequest) bool { return other.ID == request.ID })
		})
	}
	if counts[message.EventSettled] != orderCount {
		t.Errorf("event counts are %v, expected %d settlements", counts, orderCount)
	}
}

func TestLargeOrdersInPartitionsDoNotStarveAnEarlierRead(t *testing.T) {
	n := newBudgetedNetwork(t, 1)
	states := n.issueStates(0, 200)
	read := &message.Request{Kind: message.RequestRead, ReceiptIDs: []receipt.ID{states[0].ID}}
	readID, requests := n.addressRequest(0, read), []*message.Request{read}
	for _, state := range states {
		requests = append(requests, n.buildOrder(0, []receipt.State{state}, buildLargeSplit(&state, receipt.MaxOutputs)).request)
	}
	n.executeRequests(0, requests...)
	if height := n.nodes[0].FindRequestHeight(readID); height == 0 || n.nodes[0].ParallelInputCount == 0 {
		t.Errorf("the read has height %d after %d orders in partitions, expected neither to be 0", height, n.nodes[0].ParallelInputCount)
	}
}

// One round of partitions runs the messages and the requests, but another ledger must not use up the budget of the latter.
func TestMessagesInPartitionsDoNotStarveRequests(t *testing.T) {
	const source, destination, orderCount = 0, 1, 120
	n := newBudgetedNetwork(t, 2)
	n.usePartitions()
	counts, sale := n.countEvents(), n.buildTransfers(source, n.issueStates(destination, 1)...)
	n.submitLargeSplits(destination, n.issueStates(source, orderCount))
	read := &message.Request{Kind: message.RequestRead, ReceiptIDs: []receipt.ID{{1}}}
	readID := n.addressRequest(destination, read)
	n.deliverInOneBlock(destination, []label.LedgerID{source}, read, sale.request)
	target := n.nodes[destination]
	if counts[message.EventSettled] == orderCount || target.ParallelInputCount == 0 {
		t.Fatalf("%d orders have settled, %d inputs in partitions, expected that these exceed the budget", counts[message.EventSettled], target.ParallelInputCount)
	}
	if target.FindRequestHeight(readID) == 0 || target.FindRequestHeight(sale.id) == 0 {
		t.Error("the block has deferred a request, expected none")
	}
}

func TestParkedChainAppliesInBoundedBlocks(t *testing.T) {
	const issuer, source, holder, orderCount = 0, 1, 2, 130
	n := newBudgetedNetwork(t, 3)
	state := n.settleOrder(source, n.issueStates(issuer, 1))[0]
	n.blocked[route{source, issuer}] = true
	for range orderCount {
		state = n.runOrder(n.buildFastOrder(holder, []receipt.State{state}, buildLargeSplit(&state, receipt.MaxOutputs)))[0]
	}
	clear(n.blocked)
	n.deliverMessages()
	n.advanceTime(0, label.Set{}, n.deliverMessages)
	if count := n.nodes[issuer].CountRecords().ParkedSteps; count > 0 || !n.nodes[issuer].IsRegistered(&state) {
		t.Errorf("%d steps are parked, expected none and a registered last output", count)
	}
}

// submitLargeSplits submits a split of each of states to destination.
func (n *network) submitLargeSplits(destination label.LedgerID, states []receipt.State) {
	for index := range states {
		n.submitOrder(n.buildOrder(destination, states[index:][:1], buildLargeSplit(&states[index], receipt.MaxOutputs)))
	}
}

// submitIncompleteSplit exports state under an order whose other input, unsubmitted, is at another source.
func (n *network) submitIncompleteSplit(destination label.LedgerID, state, unsubmitted *receipt.State) {
	order := n.buildOrder(destination, []receipt.State{*state, *unsubmitted}, buildLargeSplit(state, receipt.MaxOutputs-1), receipt.NewTransfer(unsubmitted, alice))
	n.requireNoError(n.submitRequest(state.Controller, order.request, true))
}

func TestRestoresAreSentInBoundedBlocks(t *testing.T) {
	const issuerCount, source, destination, orderCount = 8, 8, 9, 40
	n := newBudgetedNetwork(t, destination+1)
	var states []receipt.State
	for range orderCount {
		var parts []receipt.State
		for issuer := range label.NewRangeSet(issuerCount).All() {
			parts = append(parts, n.issueStates(issuer, 1)...)
		}
		states = append(states, n.settleOrder(source, parts, receipt.NewMerge(parts, parts[0].Owner))...)
	}
	counts := n.countEvents()
	n.submitLargeSplits(destination, states)
	for _, delayed := range []route{{source, destination}, {destination, source}, {}} {
		n.blocked = map[route]bool{delayed: true}
		n.deliverMessages()
		n.advanceTime(61*time.Second, label.Set{}, n.deliverMessages)
	}
	if counts[message.EventRestored] != orderCount || counts[message.EventDisputed] > 0 {
		t.Errorf("event counts are %v, expected %d restorations and no dispute", counts, orderCount)
	}
	for _, state := range states {
		if view := n.nodes[source].ReadReceipt(state.ID); !view.Confirmed || !n.nodes[0].IsRegistered(&view.State) {
			t.Fatalf("an input is %+v, expected it to be confirmed and registered", view)
		}
	}
}
