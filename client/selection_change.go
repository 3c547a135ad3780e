package client

import (
	"context"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The change of a payment usually covers the payer's next one. Reading it takes one
// round trip to one ledger, while a listing takes several to each, and scans their tables.

// maxRememberedChanges bounds reservationTable.changes, which is cleared when it is full.
const maxRememberedChanges = 1 << 14

type changeLocation struct {
	id     receipt.ID
	ledger label.LedgerID
}

// rememberChanges records the cash that each split of request returns to its owner.
func (c *Client) rememberChanges(request *Request) {
	table, order, inputs := &c.reservations, &request.Order, request.InputStates
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.changes == nil || len(table.changes) >= maxRememberedChanges {
		table.changes = map[sourceKey]changeLocation{}
	}
	for index := range order.Items {
		item, input, last := &order.Items[index], &inputs[0], len(order.Items[index].Outputs)-1
		inputs = inputs[len(item.Inputs):]
		if item.Type == receipt.Split && item.Outputs[last].Owner == input.Owner && c.Manifest().GetKind(input.Kind) != nil {
			id := item.DeriveOutputID(request.ID, &order.Header, receipt.Position{Item: index, Index: last})
			table.changes[sourceKey{input.Owner, input.Kind}] = changeLocation{id, order.Header.Destination}
		}
	}
}

// readChange returns the current view of the last change of source, or none, and forgets that change.
func (c *Client) readChange(ctx context.Context, source *Source) []*message.ReceiptView {
	table, key := &c.reservations, sourceKey{source.Owner.PublicKey, source.Kind}
	table.mutex.Lock()
	change, isKnown := table.changes[key]
	delete(table.changes, key)
	table.mutex.Unlock()
	if !isKnown || source.hasHolder() || !source.Ledgers.IsEmpty() && !source.Ledgers.Contains(change.ledger) {
		return nil
	}
	views, err := c.Read(ctx, change.ledger, change.id)
	if err != nil || !views[0].Status.IsLive() || views[0].State.Owner != key.owner { // The listing reports a lasting error.
		return nil
	}
	return []*message.ReceiptView{&views[0]}
}
