package client

import (
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// GetWarrant returns the number and attributes of the warrant that state's ID
// was issued for. The output of a merge or split has none: ErrNotFound.
func (c *Client) GetWarrant(ctx context.Context, state *receipt.State) (message.WarrantDetails, error) {
	if len(state.Backing) != 1 {
		return message.WarrantDetails{}, fmt.Errorf("%w: receipt %v has %d issuers, expected 1", ErrNotFound, state.ID, len(state.Backing))
	}
	issued, err := c.findIssuance(ctx, state.Backing[0].Issuer, api.HistoryQuery{ReceiptIDs: []receipt.ID{state.ID}})
	if err != nil {
		return message.WarrantDetails{}, err
	}
	return issued.Details.Warrants[0], nil
}

// FindWarrant returns the event that issued a warrant number at issuer. It needs
// the certificate of that operator or of an auditor.
func (c *Client) FindWarrant(ctx context.Context, issuer label.LedgerID, number string) (Event, error) {
	return c.findIssuance(ctx, issuer, api.HistoryQuery{Warrant: number})
}

func (c *Client) findIssuance(ctx context.Context, issuer label.LedgerID, query api.HistoryQuery) (Event, error) {
	height, err := c.getHeight(ctx, issuer)
	if err != nil {
		return Event{}, err
	}
	query.FirstOnly, query.MinHeight = true, height
	page, err := c.queryHistoryPage(ctx, issuer, query)
	if err != nil {
		return Event{}, err
	}
	switch events, err := appendEvents(nil, issuer, page.events); {
	case err != nil:
		return Event{}, err
	case len(events) > 0 && len(events[0].Details.Warrants) == 1:
		return events[0], nil
	case page.isPruned:
		return Event{}, fmt.Errorf("%w: the archive of ledger %d has no such issuance", ErrPruned, issuer)
	}
	return Event{}, fmt.Errorf("%w: ledger %d has no such issuance", ErrNotFound, issuer)
}
