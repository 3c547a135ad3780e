package legacy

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

// collectAwaitedIssuers returns the issuers whose Confirm the destination needs for inputs, which are
// this source's and have their positions in order.
func (l *Ledger) collectAwaitedIssuers(order *receipt.Order, inputs []record) (awaited label.Set) {
	header := &order.Header
	if header.Destination != l.id {
		if l.needsConfirmation(header.Mode, l.id, header.Destination) {
			return collectRecordIssuers(inputs, func(*record) bool { return true })
		}
		return awaited
	}
	var isItemSold [receipt.MaxInputs]bool
	for index := range inputs {
		itemIndex := inputs[index].outgoing.position.Item
		isItemSold[itemIndex] = isItemSold[itemIndex] || changesOwner(&order.Items[itemIndex], &inputs[index].state.Owner)
	}
	isSold := func(input *record) bool { return isItemSold[input.outgoing.position.Item] }
	soldIssuers, sources := collectRecordIssuers(inputs, isSold), order.Sources()
	return collectRecordIssuers(inputs, func(input *record) bool {
		return l.needsLocalConfirmation(header.Mode, localInput{input.isConfirmed(), isSold(input)}, soldIssuers, sources)
	})
}

func collectRecordIssuers(records []record, isSelected func(*record) bool) (issuers label.Set) {
	for index := range records {
		if isSelected(&records[index]) {
			issuers = issuers.Union(records[index].state.Backing.Issuers())
		}
	}
	return issuers
}
