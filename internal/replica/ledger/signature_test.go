package ledger_test

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestThreeReplicasRejectEachInvalidSignature shows that any two honest replicas
// together check a whole proposal, and that admission checks all of it.
func TestThreeReplicasRejectEachInvalidSignature(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	var encoded [][]byte
	for index, state := range n.issueStates(0, 64) {
		_, request := signOrder(&receipt.Order{Items: []receipt.Item{receipt.NewTransfer(&state, state.Owner)}})
		request.Signatures[0].Signature[0] += byte(index % 2 * index)
		encoded = append(encoded, request.AppendTo(nil))
	}
	rejectionCounts := make([]int, len(encoded))
	for replicaIndex := range uint8(proof.ReplicaCount) {
		for index, request := range n.nodes[0].PrepareProposedRequests(encoded, replicaIndex) {
			if errors.Is(request.Err, ledger.ErrInvalidSignature) {
				rejectionCounts[index]++
			}
		}
	}
	for index, admitted := range n.nodes[0].PrepareRequests(encoded, true) {
		expectedCount := index % 2 * (proof.ReplicaCount - 1)
		if rejectionCounts[index] != expectedCount || (admitted.Err != nil) != (expectedCount > 0) {
			t.Errorf("request %d: %d replicas reject it, expected %d; admission returns %v", index, rejectionCounts[index], expectedCount, admitted.Err)
		}
	}
}
