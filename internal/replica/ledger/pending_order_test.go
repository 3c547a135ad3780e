package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestPendingOrdersAreBounded floods a destination with large Exports that no issuer confirms.
func TestPendingOrdersAreBounded(t *testing.T) {
	t.Run("one Export per block", func(t *testing.T) { checkPendingOrderFlood(t, false) })
	t.Run("one burst", func(t *testing.T) { checkPendingOrderFlood(t, true) })
}

func checkPendingOrderFlood(t *testing.T, isBurst bool) {
	const liar, issuer, destination = 0, 1, 2
	const orderCount, outputCount = 600, 500
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	outputs := slices.Repeat([]receipt.Output{{Backing: receipt.Backing{{Issuer: issuer, Quantity: 1}}}}, outputCount)
	for index := range uint64(orderCount) {
		state := byzantine.InventState(liar, issuer, receipt.PublicKey{1}, index)
		state.Backing[0].Quantity = outputCount
		_, request := signOrder(&receipt.Order{
			Header: receipt.OrderHeader{Destination: destination, Deadline: n.now.Add(time.Minute)},
			Items:  []receipt.Item{receipt.NewSplit(&state, outputs)},
		})
		forgery := byzantine.ForgeStatement(message.KindExport, request, []receipt.State{state}, label.Set{})
		n.enqueueMessage(liar, sentMessage{to: destination, encoded: forgery.Encoded, sendTime: n.now})
		if !isBurst {
			n.deliverMessages()
		}
	}
	n.deliverMessages()
	for _, step := range []struct {
		duration                          time.Duration
		expectedPendingMiB, expectedCount int
	}{{0, ledger.MaxPendingTableBytes >> 20, orderCount}, {15 * time.Second, 0, orderCount}, {time.Minute, 0, 0}} {
		n.advanceTime(step.duration, label.Set{}, func() {})
		pendingMiB, count := n.nodes[destination].CountPendingBytes()>>20, n.nodes[destination].CountRecords().WaitingOrders
		// Past a block's budget, no order becomes pending, so a burst need not fill the table.
		if pendingMiB > step.expectedPendingMiB || !isBurst && pendingMiB < step.expectedPendingMiB || count != step.expectedCount {
			t.Fatalf("after another %v, %d orders wait and %d MiB are pending, expected %d and %d",
				step.duration, count, pendingMiB, step.expectedCount, step.expectedPendingMiB)
		}
	}
}

// TestLargestBasketIsPendingAndObserved keeps a basket off the path that decodes and hashes its Export twice.
func TestLargestBasketIsPendingAndObserved(t *testing.T) {
	const liar, issuer, destination = 0, 1, 2
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	order := receipt.Order{Header: receipt.OrderHeader{Destination: destination, Deadline: n.now.Add(time.Minute)}}
	var states []receipt.State
	var expected, observed []message.ReceiptVersion
	for index := range uint64(receipt.MaxInputs) {
		state := byzantine.InventState(liar, issuer, receipt.PublicKey{1}, index)
		state.Version = index
		states, order.Items = append(states, state), append(order.Items, receipt.NewTransfer(&state, receipt.PublicKey{2}))
		expected = append(expected, message.ReceiptVersion{ID: state.ID, Version: state.Version})
	}
	_, request := signOrder(&order)
	export := byzantine.ForgeStatement(message.KindExport, request, states, label.Set{}).Encoded
	n.enqueueMessage(liar, sentMessage{to: destination, encoded: export, sendTime: n.now})
	n.deliverMessages()
	if pendingBytes := n.nodes[destination].CountPendingBytes(); pendingBytes < len(export) {
		t.Errorf("%d bytes are pending, expected at least the Export's %d", pendingBytes, len(export))
	}

	batches := []ledger.PreparedBatch{{Sender: liar, Encoded: [][]byte{export}}}
	n.nodes[destination].PrepareBatches(batches)
	batches[0].VisitObservations(func(_ message.Kind, _ *receipt.OrderID, exported message.ReceiptVersion) {
		observed = append(observed, exported)
	})
	if !slices.Equal(observed, expected) {
		t.Errorf("observed exports are %v, expected %v", observed, expected)
	}
}
