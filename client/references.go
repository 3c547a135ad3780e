package client

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// referenceTimeout is how long one query of AddReferences waits. After a failure it skips that ledger.
const referenceTimeout = 3 * time.Second

// AddReferences sets the Reference of each of events that has an order ID, which is what
// permits seeing an order. It stays nil if the event's ledger does not supply it.
func (c *Client) AddReferences(ctx context.Context, events []Event) {
	visitByLedger(events, func(event *Event) bool { return event.Details.ID != receipt.OrderID{} }, func(ledger label.LedgerID, selected []*Event) error {
		for chunk := range slices.Chunk(selected, api.MaxReferenceOrders) {
			err := c.fetchReferences(ctx, ledger, chunk)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// visitByLedger calls visit for the selected events of each ledger, concurrently. An error ends only that call.
func visitByLedger(events []Event, isSelected func(*Event) bool, visit func(label.LedgerID, []*Event) error) {
	var ledgers label.Set
	selected := map[label.LedgerID][]*Event{}
	for index := range events {
		event := &events[index]
		if isSelected(event) {
			ledgers.Add(event.Ledger)
			selected[event.Ledger] = append(selected[event.Ledger], event)
		}
	}
	responses := callLedgers(ledgers, func(ledger label.LedgerID) (struct{}, error) { return struct{}{}, visit(ledger, selected[ledger]) })
	for range cap(responses) {
		<-responses
	}
}

func (c *Client) fetchReferences(ctx context.Context, ledger label.LedgerID, events []*Event) error {
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	orders := make([]api.OrderLocation, len(events))
	for index, event := range events {
		orders[index] = api.OrderLocation{ID: event.Details.ID, Height: event.Height}
	}
	references, err := queryMatchingJSON[[]*string](ctx, c, ledger, api.QueryReferences, encodeQuery(orders))
	for index := range min(len(events), len(references)) {
		events[index].Reference = references[index]
	}
	return err
}

// AddOrderIDs completes a participant's history. It sets the order ID of each settlement in
// which one of owners gains or gives up a receipt, as that owner's feed has it.
func (c *Client) AddOrderIDs(ctx context.Context, events []Event, owners ...Owner) {
	lacksID := func(event *Event) bool {
		return event.Details.Kind == message.EventSettled && event.Details.ID == receipt.OrderID{}
	}
	visitByLedger(events, lacksID, func(_ label.LedgerID, selected []*Event) (err error) {
		for _, event := range selected {
			index := slices.IndexFunc(owners, event.hasParty)
			if index >= 0 && err == nil {
				err = c.fetchOrderID(ctx, event, owners[index])
			}
		}
		return err
	})
}

func (e *Event) hasParty(owner Owner) bool {
	return slices.ContainsFunc(e.Details.Receipts, func(view message.ReceiptView) bool { return owner.selectsState(&view.State) }) ||
		slices.ContainsFunc(e.Details.Inputs, func(input message.SettledInput) bool {
			if owner.AsHolder {
				return bytes.HasPrefix(owner.PublicKey[:], input.HolderPrefix[:])
			}
			return bytes.HasPrefix(owner.PublicKey[:], input.OwnerPrefix[:])
		})
}

func (c *Client) fetchOrderID(ctx context.Context, event *Event, owner Owner) error {
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
	defer cancel()
	page, err := c.readFeedRange(ctx, owner, event.Ledger, event.Height-1, event.Height)
	for _, candidate := range page.Events {
		if candidate.Details.Kind == message.EventSettled && slices.Equal(candidate.Details.Inputs, event.Details.Inputs) {
			event.Details.ID = candidate.Details.ID
		}
	}
	return err
}
