package prooftest

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// NewState returns a receipt as issuer issues it. number is the first byte of its ID.
func NewState(issuer label.LedgerID, number byte) receipt.State {
	return receipt.State{
		ID: receipt.ID{number}, Kind: "copper/A", Backing: receipt.Backing{{Issuer: issuer, Quantity: 1000}},
		Owner: Owner.PublicKey(), Controller: issuer,
	}
}

// Transfer holds every encoded statement that one order can cause.
type Transfer struct {
	ID                                            receipt.OrderID
	Export, Settle, SettleNotice, Return, Restore []byte
	// ForgedExport has a signature that the owner did not make.
	ForgedExport []byte
	// Settled is the state after Settle, and Restored the state after Restore.
	Settled, Restored receipt.State
}

// HeaderForm is a form of order header that an archive can hold.
type HeaderForm string

// The forms. EarlierHeader is that of rules versions 1 to 3, which names no issuers.
const (
	FastHeader    HeaderForm = "fast"
	DefaultHeader HeaderForm = "default"
	EarlierHeader HeaderForm = "earlier"
)

// HeaderForms lists every HeaderForm.
var HeaderForms = []HeaderForm{FastHeader, DefaultHeader, EarlierHeader}

// NewTransfer is FastHeader.NewTransfer.
func NewTransfer(state receipt.State, destination label.LedgerID) Transfer {
	return FastHeader.NewTransfer(state, destination)
}

// NewTransfer returns the statements of an order that moves state to destination. It is fast only if state allows that.
func (f HeaderForm) NewTransfer(state receipt.State, destination label.LedgerID) Transfer {
	order := receipt.Order{
		Header: receipt.OrderHeader{Destination: destination, Deadline: 1},
		Items:  []receipt.Item{receipt.NewTransfer(&state, state.Owner)},
	}
	states := []receipt.State{state}
	if f != EarlierHeader {
		order.SetIssuers(states)
	}
	if f == FastHeader && order.AllowsFastMode() {
		order.Header.Mode = receipt.ModeFast
	}
	id := order.ComputeID(Network)
	encode := func(kind message.Kind, signature receipt.Signature) []byte {
		return (&message.Message{
			Kind: kind, OrderID: id, Order: receipt.PartialOrder{Order: order}, States: states, Reason: message.ReasonConflict,
			Signatures: []message.OwnerSignature{{Owner: state.Owner, Signature: signature}},
		}).AppendTo(nil)
	}
	outputs, err := receipt.ApplyOrder(id, &order, states)
	if err != nil {
		panic(err)
	}
	signature := Owner.Sign(id)
	return Transfer{
		ID: id, Export: encode(message.KindExport, signature), ForgedExport: encode(message.KindExport, Authority.Sign(id)),
		Settle: encode(message.KindSettle, signature), SettleNotice: encode(message.KindSettleNotice, signature),
		Return: encode(message.KindReturn, signature), Restore: encode(message.KindRestore, signature),
		Settled:  outputs[0],
		Restored: receipt.RestoreState(&state, receipt.ReturnedDigest(receipt.TransitDigest(state.Digest(), id, receipt.Position{}))),
	}
}
