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

// creation is what a ledger's archive shows of the request that created an ID there.
type creation int

const (
	// creationUnknown also results if the archive is pruned or does not answer, as that of an honest
	// ledger can be, and for a participant, who gets no request IDs.
	creationUnknown creation = iota
	creationFalse
	creationByOrder
	creationByIssuance
)

// checkCreations returns an error if the ledger of an unverified record claims to have created its ID, and shows no preimage
// of it. It verifies a record whose issuer shows one. It checks as many of results as it can within recordGracePeriod.
func (c *Client) checkCreations(ctx context.Context, results []Receipt) error {
	ctx, cancel := context.WithTimeout(ctx, recordGracePeriod)
	defer cancel()
	for index := 0; index < len(results) && ctx.Err() == nil; index++ {
		switch record := &results[index]; {
		case !record.IsControllerUnverified || record.Unavailable.IsEmpty() || record.Slot != receipt.NoSlot || record.Status == message.StatusUnknown:
		case !c.Network().HasOnlyHomeIDs() && c.isRegisteredAtProvenIssuer(ctx, record):
			record.IsControllerUnverified = false
		case c.readCreation(ctx, record.Ledger, record.State.ID) == creationFalse:
			return fmt.Errorf("%w: ledger %d falsely claims to have created receipt %v, and ledgers %v did not answer",
				ErrUnavailable, record.Ledger, record.State.ID, record.Unavailable)
		}
	}
	return nil
}

// isRegisteredAtProvenIssuer is for an ID without a home. The ledger that proves to have issued it stands in for one.
func (c *Client) isRegisteredAtProvenIssuer(ctx context.Context, record *Receipt) bool {
	if !isActive(*record) || len(record.State.Backing) != 1 {
		return false
	}
	search := &homeSearch{id: record.State.ID, home: record.State.Backing[0].Issuer}
	if record.Unavailable.Contains(search.home) {
		return false
	}
	c.readEntries(ctx, []*homeSearch{search})
	return search.matchesEntry(&record.ReceiptView) && c.readCreation(ctx, search.home, search.id) == creationByIssuance
}

func (c *Client) readCreation(ctx context.Context, ledger label.LedgerID, id receipt.ID) creation {
	events, _, _ := c.readFirstPage(ctx, ledger, api.HistoryQuery{ReceiptIDs: []receipt.ID{id}, FirstOnly: true})
	for _, event := range events {
		details := &event.Details
		isCreated := slices.ContainsFunc(details.Receipts, func(view message.ReceiptView) bool { return view.State.ID == id && view.State.Version == 0 })
		if !isCreated || details.Kind != message.EventIssued && details.Kind != message.EventSettled {
			continue
		}
		// The request's ID does not cover the operator's signature, so one replica's answer is not enough.
		encoded, err := c.QueryMatching(ctx, ledger, api.QueryRequest, details.ID[:])
		if err != nil {
			return creationUnknown
		}
		request, err := message.ParseRequest(encoded)
		switch {
		case err != nil || !createsID(&request, request.ComputeID(c.Network()), ledger, id):
			return creationFalse
		case request.Kind == message.RequestIssue:
			return creationByIssuance
		}
		return creationByOrder
	}
	return creationUnknown
}

// createsID reports whether request, whose ID is requestID, creates the receipt id at ledger.
func createsID(request *message.Request, requestID receipt.OrderID, ledger label.LedgerID, id receipt.ID) bool {
	if request.Kind == message.RequestIssue {
		states := append(request.ComputeIssuedStates(requestID), request.ComputeEarlierIssuedStates(requestID)...)
		return request.Ledger == ledger && slices.ContainsFunc(states, func(state receipt.State) bool { return state.ID == id })
	}
	for itemIndex := range request.Order.Items {
		for index := range request.Order.Items[itemIndex].OutputCount() {
			if request.Order.Items[itemIndex].DeriveOutputID(requestID, &request.Order.Header, receipt.Position{Item: itemIndex, Index: index}) == id {
				return request.Order.Header.Destination == ledger
			}
		}
	}
	return false
}
