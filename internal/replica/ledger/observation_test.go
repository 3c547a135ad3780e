package ledger_test

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestEachStateOfTheLargestBasketIsObserved(t *testing.T) {
	const source, destination = 0, 1
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	states := n.issueStates(source, receipt.MaxInputs)
	var expected, observed []message.ReceiptVersion
	for index := range states {
		states[index].Version = uint64(index)
		expected = append(expected, message.ReceiptVersion{ID: states[index].ID, Version: states[index].Version})
	}
	batches := []ledger.PreparedBatch{{Sender: source, Encoded: [][]byte{n.buildOrder(destination, states).buildExport(states...).AppendTo(nil)}}}
	n.nodes[destination].PrepareBatches(batches)
	batches[0].VisitObservations(func(_ message.Kind, _ *receipt.OrderID, exported message.ReceiptVersion) {
		observed = append(observed, exported)
	})
	if !slices.Equal(observed, expected) {
		t.Errorf("observed exports are %v, expected %v", observed, expected)
	}
}
