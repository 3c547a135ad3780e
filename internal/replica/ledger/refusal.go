package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// refusal is why a source rejects or a destination refuses an order. The zero value is no refusal.
type refusal struct {
	reason message.Reason
	// issuer is set if reason.NamesIssuer.
	issuer label.LedgerID
}

func (r refusal) makeEvent(kind message.EventKind, orderID receipt.OrderID) *message.Event {
	return &message.Event{Kind: kind, ID: orderID, Reason: r.reason, Ledger: r.issuer}
}

// checkAwaitedIssuers refuses a new order that would wait for an unresponsive
// issuer, since that would lock its inputs until the deadline.
func (l *Ledger) checkAwaitedIssuers(awaited label.Set) refusal {
	if !awaited.Intersects(l.block.Unresponsive) || l.rulesVersion < rulesVersion2 {
		return refusal{}
	}
	return refusal{message.ReasonIssuerUnresponsive, awaited.Intersect(l.block.Unresponsive).First()}
}

// findRefusal returns the destination's refusal of an order that has not settled, for which it may have a reason already.
func (l *Ledger) findRefusal(reason message.Reason, waiting *waitingOrder) refusal {
	if reason != message.ReasonNone {
		return refusal{reason: reason}
	}
	// The Confirm of an issuer that has exported follows on the same channel.
	return l.checkAwaitedIssuers(waiting.missingIssuers.Subtract(waiting.exported))
}

// collectAwaitedIssuers returns the issuers whose Confirm the destination needs for inputs, which are this source's.
func (l *Ledger) collectAwaitedIssuers(header *receipt.OrderHeader, inputs []record) (awaited label.Set) {
	if !l.needsConfirmation(header.Mode, l.id, header.Destination) {
		return awaited
	}
	for index := range inputs {
		if header.Destination != l.id || !inputs[index].isConfirmed() {
			awaited = awaited.Union(inputs[index].state.Backing.Issuers())
		}
	}
	return awaited
}
