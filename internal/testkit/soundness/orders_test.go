package soundness

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The order has a valid transfer, and a sale of a locked receipt of another issuer that only its owner signs.
func TestOnlyTheIssuerOfAValidItemMayApplyAnInvalidOrder(t *testing.T) {
	const validIssuer, invalidIssuer, destination label.LedgerID = 0, 1, 2
	states := []receipt.State{
		{ID: receipt.ID{1}, Kind: "copper/A", Backing: receipt.Backing{{Issuer: validIssuer, Quantity: 1}}},
		{ID: receipt.ID{2}, Kind: "copper/A", Backing: receipt.Backing{{Issuer: invalidIssuer, Quantity: 1}}, Terms: &receipt.Terms{Lock: receipt.Lock{Purpose: receipt.PurposePledge}}},
	}
	order := receipt.Order{Header: receipt.OrderHeader{Destination: destination}}
	for index := range states {
		order.Items = append(order.Items, receipt.NewTransfer(&states[index], receipt.PublicKey{1}))
	}
	order.SetIssuers(states)
	id := order.ComputeID(receipt.NetworkID{})
	for ledger, kind := range map[label.LedgerID]message.EventKind{validIssuer: message.EventRegistered, invalidIssuer: message.EventRegistered, destination: message.EventSettled} {
		checker := NewOrderChecker(receipt.NetworkID{})
		checker.RecordOrder(id, &order, states, true)
		event := message.Event{Kind: kind, ID: id, Ledger: destination, Ledgers: order.Header.Issuers, OutputsHash: receipt.HashRegisteredOutputs(checker.byID[id].outputs, ledger)}
		if err := checker.ObserveEvent(ledger, 0, &event); errors.Is(err, ErrViolation) == (ledger == validIssuer) {
			t.Errorf("%v of ledger %d has the error %v, expected a violation unless the ledger is %d", kind, ledger, err, validIssuer)
		}
	}
}
