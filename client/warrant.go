package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReclaimCount bounds the replacements that GetWarrant follows. Each needs the retirement of another ledger.
const maxReclaimCount = label.MaxLedgers

// GetWarrant returns the number and attributes of the warrant that state's ID was issued for, or that of the
// receipt which it replaces whole after a retirement. The output of a merge or split has none: ErrNotFound.
func (c *Client) GetWarrant(ctx context.Context, state *receipt.State) (message.WarrantDetails, error) {
	if len(state.Backing) != 1 {
		return message.WarrantDetails{}, fmt.Errorf("%w: receipt %v has %d issuers, expected 1", ErrNotFound, state.ID, len(state.Backing))
	}
	issuer, id := state.Backing[0].Issuer, state.ID
	for reclaimCount := 0; ; reclaimCount++ {
		events, isPruned, err := c.readFirstPage(ctx, issuer, api.HistoryQuery{ReceiptIDs: []receipt.ID{id}, FirstOnly: true})
		// A stranded receipt with an issued ID has one issuer, so its replacement has all its metal.
		index := slices.IndexFunc(events, func(event Event) bool {
			reclaim := &event.Details
			return reclaim.Kind == message.EventReclaimed && len(reclaim.Inputs) == 1 && len(reclaim.Receipts) == 1 && reclaim.Receipts[0].State.ID == id
		})
		if err == nil && index >= 0 && reclaimCount < maxReclaimCount {
			id = events[index].Details.Inputs[0].ID
			continue
		}
		issued, err := selectIssuances(issuer, events, isPruned, err)
		if err != nil {
			return message.WarrantDetails{}, err
		}
		return issued[0].Details.Warrants[0], nil
	}
}

// FindWarrant returns the event that issued a warrant number at issuer, in any spelling.
// Of several, it prefers the exact spelling. It needs the certificate of that operator
// or of an auditor.
func (c *Client) FindWarrant(ctx context.Context, issuer label.LedgerID, number string) (Event, error) {
	events, err := c.FindWarrantSpellings(ctx, issuer, number)
	if err != nil {
		return Event{}, err
	}
	exactIndex := slices.IndexFunc(events, func(event Event) bool { return event.Details.Warrants[0].Number == number })
	return events[max(exactIndex, 0)], nil
}

// FindWarrantSpellings is FindWarrant for all matching events, oldest first. Before
// rules version 2, a ledger issued each spelling of a number separately.
func (c *Client) FindWarrantSpellings(ctx context.Context, issuer label.LedgerID, number string) ([]Event, error) {
	events, err := c.findIssuances(ctx, issuer, api.HistoryQuery{Warrant: number})
	c.addEventTaint(ctx, events)
	return events, err
}

// findIssuances returns at least one event, each with one warrant, or an error.
func (c *Client) findIssuances(ctx context.Context, issuer label.LedgerID, query api.HistoryQuery) ([]Event, error) {
	events, isPruned, err := c.readFirstPage(ctx, issuer, query)
	return selectIssuances(issuer, events, isPruned, err)
}

// selectIssuances takes the results of readFirstPage.
func selectIssuances(issuer label.LedgerID, events []Event, isPruned bool, err error) ([]Event, error) {
	events = slices.DeleteFunc(events, func(event Event) bool { return len(event.Details.Warrants) != 1 })
	switch {
	case err != nil:
		return nil, err
	case len(events) > 0:
		return events, nil
	case isPruned:
		return nil, fmt.Errorf("%w: the archive of ledger %d has no such issuance", ErrPruned, issuer)
	}
	return nil, fmt.Errorf("%w: ledger %d has no such issuance", ErrNotFound, issuer)
}
