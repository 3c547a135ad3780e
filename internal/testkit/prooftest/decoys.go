package prooftest

import (
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// NewDecoyExports returns count valid Exports with the ID and version of state and the
// backing of issuer. Their variants differ, so no two of them are evidence.
func NewDecoyExports(state receipt.State, issuer, destination label.LedgerID, count int) (exports [][]byte) {
	for index := range count {
		state.Kind, state.Backing = fmt.Sprint("decoy/", index), receipt.Backing{{Issuer: issuer, Quantity: 1}}
		exports = append(exports, NewTransfer(state, destination).Export)
	}
	return exports
}

// NewLargeExport returns a valid Export of state that other inputs and their labels enlarge to at least minSize bytes.
func NewLargeExport(state receipt.State, destination label.LedgerID, minSize int) []byte {
	var completeGraph label.Label
	for edge := range label.MaxLedgers * label.MaxLedgers {
		completeGraph.AddEdge(label.LedgerID(edge/label.MaxLedgers), label.LedgerID(edge%label.MaxLedgers))
	}
	export := message.Message{Kind: message.KindExport}
	export.Order.Header = receipt.OrderHeader{Destination: destination, Deadline: 1}
	for index := range minSize/len(completeGraph.AppendTo(nil)) + 1 {
		export.Order.Items = append(export.Order.Items, receipt.NewTransfer(&state, state.Owner))
		export.States, export.Labels = append(export.States, state), append(export.Labels, completeGraph)
		state.ID[1], state.ID[2], state.ID[3], state.ID[4] = 1, byte(destination), byte(index), byte(index>>8)
	}
	export.Order.SetIssuers(export.States)
	export.Signatures = []message.OwnerSignature{{Owner: state.Owner, Signature: Owner.Sign(export.Order.Order.ComputeID(Network))}}
	return export.AppendTo(nil)
}
