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

// checkCreations returns an error if the ledger of an unverified record claims to have created its ID, and
// shows no preimage of it. It checks as many of results as it can within recordGracePeriod.
func (c *Client) checkCreations(ctx context.Context, results []Receipt) error {
	ctx, cancel := context.WithTimeout(ctx, recordGracePeriod)
	defer cancel()
	for index := 0; index < len(results) && ctx.Err() == nil; index++ {
		if record := &results[index]; record.IsControllerUnverified && !record.Unavailable.IsEmpty() && record.Slot == receipt.NoSlot && record.Status != message.StatusUnknown && c.hasFalseCreation(ctx, record) {
			return fmt.Errorf("%w: ledger %d falsely claims to have created receipt %v, and ledgers %v did not answer",
				ErrUnavailable, record.Ledger, record.State.ID, record.Unavailable)
		}
	}
	return nil
}

// hasFalseCreation reports false if the archive is pruned or does not answer, as that of an honest ledger can be.
func (c *Client) hasFalseCreation(ctx context.Context, record *Receipt) bool {
	events, _, _ := c.readFirstPage(ctx, record.Ledger, api.HistoryQuery{ReceiptIDs: []receipt.ID{record.State.ID}, FirstOnly: true})
	for _, event := range events {
		details := &event.Details
		index := slices.IndexFunc(details.Receipts, func(view message.ReceiptView) bool {
			return view.State.ID == record.State.ID && view.State.Version == 0
		})
		if index < 0 || details.Kind != message.EventIssued && details.Kind != message.EventSettled {
			continue
		}
		// The request's ID does not cover the operator's signature, so one replica's answer is not enough.
		encoded, err := c.QueryMatching(ctx, record.Ledger, api.QueryRequest, details.ID[:])
		if err != nil {
			return false
		}
		request, err := message.ParseRequest(encoded)
		return err != nil || !createsID(&request, request.ComputeID(c.Network()), record.Ledger, record.State.ID)
	}
	return false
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
