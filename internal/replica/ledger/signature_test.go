package ledger_test

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestAdmissionRejectsOnlyInvalidSignatures(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	var encoded [][]byte
	for index, state := range n.issueStates(0, 64) {
		request := n.buildOrder(1, []receipt.State{state}).request
		request.Signatures[0].Signature[0] += byte(index % 2 * index)
		encoded = append(encoded, request.AppendTo(nil))
	}
	for index, admitted := range n.nodes[0].PrepareRequests(encoded, true) {
		expected := []error{nil, ledger.ErrInvalidSignature}[index%2]
		if !errors.Is(admitted.Err, expected) {
			t.Errorf("request %d: admission returns %v, expected %v", index, admitted.Err, expected)
		}
	}
}
