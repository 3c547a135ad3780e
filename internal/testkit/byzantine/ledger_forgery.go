package byzantine

import (
	"crypto/sha256"
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ForgeStatement returns an Export, Settle, Return, Restore or Decline of the
// order in request, whose inputs include states. An Export has empty labels and
// the request's signatures. It is a double spend if the author has already
// exported the states, and a theft if their owner has not signed.
func ForgeStatement(kind message.Kind, request *message.Request, states []receipt.State, to label.Set) Forgery {
	labels := make([]label.Label, len(states))
	if len(states) > 0 && states[0].Controller == request.Order.Header.Destination {
		labels = nil // Under an earlier release's header, they would mark a copy that issuers ignore.
	}
	forged := message.Message{
		Kind: kind, Order: receipt.PartialOrder{Order: request.Order}, States: states,
		Labels: labels, Signatures: request.Signatures, Reason: message.ReasonUntrusted,
	}
	return Forgery{To: to, Encoded: forged.AppendTo(nil)}
}

// ForgeNotice returns a Confirm or Dispute of input, the first input of an
// order, or the order's ConfirmExport, SettleNotice, Forget or Recovered.
func ForgeNotice(kind message.Kind, orderID receipt.OrderID, input *receipt.State, to label.Set) Forgery {
	forged := message.Message{
		Kind: kind, OrderID: orderID, OrderIDs: orderID[:], ReceiptID: input.ID,
		Transit: receipt.TransitDigest(input.Digest(), orderID, receipt.Position{}),
	}
	return Forgery{To: to, Encoded: forged.AppendTo(nil)}
}

// NewFork returns the lie that exports states to the destination of the order
// in request on one branch, and sends witness the other branch's header.
func NewFork(request *message.Request, states []receipt.State, witness label.LedgerID) Lie {
	victims := label.NewSet(request.Order.Header.Destination)
	tick := Forgery{To: label.NewSet(witness), Encoded: (&message.Message{Kind: message.KindTick}).AppendTo(nil)}
	return Lie{ForkVictims: victims, Messages: []Forgery{ForgeStatement(message.KindExport, request, states, victims), tick}}
}

// InventState returns a state at controller that issuer never issued. Its ID derives from number.
func InventState(controller, issuer label.LedgerID, owner receipt.PublicKey, number uint64) receipt.State {
	hash := sha256.Sum256(fmt.Append(nil, "invented", controller, number))
	return receipt.State{
		ID: receipt.ID(hash[:]), Version: 1, Kind: "copper/A", Backing: receipt.Backing{{Issuer: issuer, Quantity: 25 * receipt.Tonne}},
		Owner: owner, Controller: controller,
	}
}
