package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A redemption under rules versions 0 to 3 certified only the receipt's ID and version.
// The client takes the rest from the event that created that version, unless the issuer has pruned it.

// listIncompleteRedemptions returns the redeemed views in events that lack their states, by issuer and version.
func listIncompleteRedemptions(events []Event) map[listing.HeldVersion]*message.ReceiptView {
	incomplete := map[listing.HeldVersion]*message.ReceiptView{}
	for index := range events {
		if event := &events[index]; event.Details.Kind == message.EventRedeemed && len(event.Details.Receipts) == 1 && !event.Details.Receipts[0].HasState() {
			view := &event.Details.Receipts[0]
			incomplete[listing.HeldVersion{ReceiptVersion: listing.GetVersion(view), Controller: event.Ledger}] = view
		}
	}
	return incomplete
}

// copyRedeemedStates completes the views of incomplete whose states are in events.
func copyRedeemedStates(incomplete map[listing.HeldVersion]*message.ReceiptView, events []Event) {
	for index := 0; index < len(events) && len(incomplete) > 0; index++ {
		event := &events[index]
		for _, created := range event.Details.Receipts {
			redeemed := incomplete[listing.HeldVersion{ReceiptVersion: listing.GetVersion(&created), Controller: event.Ledger}]
			// A forgery with the same ID and version has another issuer.
			if redeemed != nil && created.Status.IsLive() && created.State.Backing.Issuers() == label.NewSet(event.Ledger) {
				redeemed.State = created.State
			}
		}
	}
}

// completeRedemptions completes the redemptions in events, which are all of ledger, from its archive.
func (c *Client) completeRedemptions(ctx context.Context, ledger label.LedgerID, events []Event) error {
	incomplete := listIncompleteRedemptions(events)
	var ids []receipt.ID
	for held := range incomplete {
		ids = append(ids, held.ID)
	}
	history, err := c.readHistory(ctx, ledger, ids)
	copyRedeemedStates(incomplete, history.events)
	return err
}

// completeRedeemedOutcome is completeRedemptions for any outcome. That holds also if the archive does not answer.
func (c *Client) completeRedeemedOutcome(ctx context.Context, outcome *Outcome) {
	if len(outcome.Receipts) == 1 && outcome.Receipts[0].Status == message.StatusRedeemed {
		ctx, cancel := context.WithTimeout(ctx, inputSearchTimeout)
		defer cancel()
		issuer := outcome.certified.Header.Ledger
		_ = c.completeRedemptions(ctx, issuer, []Event{{Ledger: issuer, Details: message.Event{Kind: message.EventRedeemed, Receipts: outcome.Receipts}}})
	}
}

// fetchRedemptionProof is fetchTradeProof for a redemption.
func (c *Client) fetchRedemptionProof(ctx context.Context, outcome *Outcome) ([]byte, error) {
	issuer := outcome.certified.Header.Ledger
	var request *Request
	err := c.Query(ctx, issuer, api.QueryRequest, outcome.OrderID[:], func(answer []byte) error {
		content, err := message.ParseRequest(answer)
		signatures := (&Request{Request: content}).listFixedSigners()
		content.OwnerSignature, content.HolderSignature, content.Signatures = receipt.Signature{}, receipt.Signature{}, nil
		request = NewRequest(c.Network(), content)
		if err != nil || request.ID != outcome.OrderID || request.addVerifiedSignatures(signatures) != nil {
			return fmt.Errorf("%w: a replica of ledger %d returned another request than the signed redemption %v", ErrNotFound, issuer, outcome.OrderID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	states := map[receipt.Digest]receipt.State{}
	if err := c.collectArchivedStates(ctx, issuer, outcome.certified.Header.Height, []receipt.Input{request.Input}, states); err != nil {
		return nil, err
	}
	state, isFound := states[request.Input.Digest]
	if !isFound {
		return nil, fmt.Errorf("%w: ledger %d lacks the state of the redeemed receipt %v", ErrPruned, issuer, request.Input.ID)
	}
	request.InputStates = []receipt.State{state}
	return c.EncodeTradeProof(request, outcome)
}

// verifyRedemption returns the redeemed view, if ledger has certified in event the redemption request, a result of parseOrderFile.
func verifyRedemption(request *Request, event *message.Event, ledger label.LedgerID, now receipt.Timestamp) (message.ReceiptView, error) {
	redeemed := message.ReceiptView{Status: message.StatusRedeemed, State: request.InputStates[0]}
	isInput := func(view message.ReceiptView) bool {
		return listing.GetVersion(&view) == listing.GetVersion(&redeemed) && (!view.HasState() || view.State.Equal(&redeemed.State))
	}
	switch {
	case event.Kind != message.EventRedeemed || event.ID != request.ID || ledger != request.Ledger:
		return redeemed, fmt.Errorf("event is %v of %v at ledger %d, expected Redeemed of %v at ledger %d", event.Kind, event.ID, ledger, request.ID, request.Ledger)
	case len(event.Receipts) != 1 || !isInput(event.Receipts[0]) || redeemed.State.Backing.Issuers() != label.NewSet(ledger):
		return redeemed, fmt.Errorf("%w: ledger %d certified another receipt than that of redemption %v, or one that it has not issued", ErrDishonestLedger, ledger, request.ID)
	case proof.CheckRedemptionTerms(&request.Request, &redeemed.State, now) != message.ReasonNone:
		return redeemed, fmt.Errorf("%w: ledger %d certified redemption %v, which the receipt's lock or freeze excludes", ErrDishonestLedger, ledger, request.ID)
	case slices.Contains(request.ListMissingSigners(), request.Input.Owner):
		return redeemed, fmt.Errorf("redemption %v lacks the signature of its owner", request.ID)
	case request.HasHolder() && slices.Contains(request.ListMissingSigners(), request.Holder):
		return redeemed, fmt.Errorf("redemption %v lacks the signature of the lock's holder", request.ID)
	}
	return redeemed, nil
}
