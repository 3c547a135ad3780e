package block

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Refusal is why a source rejects or a destination refuses an order. The zero value is no refusal.
type Refusal struct {
	Reason message.Reason
	// Issuer is set if Reason.NamesIssuer.
	Issuer label.LedgerID
}

// IsSet reports whether r refuses the order.
func (r Refusal) IsSet() bool { return r.Reason != message.ReasonNone }

// MakeEvent returns the EventRejected or EventRefused of orderID.
func (r Refusal) MakeEvent(kind message.EventKind, orderID *receipt.OrderID) *message.Event {
	return &message.Event{Kind: kind, ID: *orderID, Reason: r.Reason, Ledger: r.Issuer}
}

// SendDecline tells the destination of order that it cannot settle.
func (c *Context) SendDecline(orderID *receipt.OrderID, order *receipt.PartialOrder, cause Refusal) {
	c.RequireSerialPhase() // The order may depend on an input that it has overtaken.
	c.SendMessage(order.Header.Destination, &message.Message{Kind: message.KindDecline, OrderID: *orderID, Order: *order, Reason: cause.Reason, Issuer: cause.Issuer}, true)
}

// CheckAwaitedIssuers refuses an order that would wait for an unresponsive
// issuer, since that would lock its inputs until the deadline.
func (c *Context) CheckAwaitedIssuers(awaited label.Set) Refusal {
	if !awaited.Intersects(c.Block.Unresponsive) {
		return Refusal{}
	}
	return Refusal{message.ReasonIssuerUnresponsive, awaited.Intersect(c.Block.Unresponsive).First()}
}

// CheckLabel applies an order's trust settings to the ledgers of an input's label.
func (c *Context) CheckLabel(header *receipt.OrderHeader, ledgers, disputedBy label.Set) message.Reason {
	switch {
	case !header.Trusts(ledgers):
		return message.ReasonUntrusted
	case header.AllowTainted:
		return message.ReasonNone
	case ledgers.Intersects(c.Faulty):
		return message.ReasonTainted
	case !disputedBy.IsEmpty() || ledgers.Intersects(c.Disputed):
		return message.ReasonDisputed
	}
	return message.ReasonNone
}
