package e2e

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// issueBatch issues one receipt per element of owners at ledger 0, in one request.
func issueBatch(operator profile, sdk *client.Client, owners ...receipt.PublicKey) client.Outcome {
	warrants := make([]message.Warrant, len(owners))
	for index, owner := range owners {
		warrants[index] = message.Warrant{Number: rand.Text(), Kind: "zinc/A", Quantity: receipt.Tonne, Owner: owner}
	}
	key, err := identity.Profile{Directory: operator.directory}.FindKey(sdk.Manifest().Ledgers[0].OperatorKey)
	requireNoError(operator.t, err)
	request := sdk.BuildIssue(0, warrants, client.Options{})
	request.SignAsOperator(client.NewSigner(key.Key))
	outcome, err := sdk.Submit(newContext(operator.t), request)
	requireNoError(operator.t, err)
	requireDeepEqual(operator.t, "issued count", len(outcome.Receipts), len(owners))
	return outcome
}

func testParticipantPrivacy(t *testing.T, authority profile) {
	participant := newProfile(t)
	enrollClient(authority, participant, "--name", "participant")
	sdk, ctx, ledgers := participant.openClient(), newContext(t), label.NewSet(0)
	own, other := client.NewSigner(identity.GenerateKey()), client.NewSigner(identity.GenerateKey())
	issued := issueBatch(authority, authority.openClient(), own.PublicKey(), other.PublicKey())

	// One event issued both receipts, and no query may reveal the second.
	self := client.Owner{PublicKey: own.PublicKey(), Signer: own}
	holdings, _, holdingsError := sdk.ListHoldings(ctx, self, ledgers)
	feed, feedError := sdk.ReadFeed(ctx, self, ledgers, nil)
	history, historyError := sdk.GetHistory(ctx, 0, issued.Receipts[0].State.ID)
	requireNoError(t, errors.Join(holdingsError, feedError, historyError))
	requireDeepEqual(t, "holdings", holdings, []*message.ReceiptView{&issued.Receipts[0]})
	requireDeepEqual(t, "receipts in the history", history.Events[0].Details.Receipts, issued.Receipts[:1])
	requireDeepEqual(t, "feed", feed.Events, history.Events)

	denials := map[string]error{}
	mismatchedOwner := client.Owner{PublicKey: other.PublicKey(), Signer: own}
	_, _, denials["holdings without a key"] = sdk.ListHoldings(ctx, client.Owner{PublicKey: other.PublicKey()}, ledgers)
	_, _, denials["holdings with another key"] = sdk.ListHoldings(ctx, mismatchedOwner, ledgers)
	_, denials["feed with another key"] = sdk.ReadFeed(ctx, mismatchedOwner, ledgers, nil)
	_, denials["warrant search"] = sdk.FindWarrant(ctx, 0, issued.Event().Warrants[1].Number)
	for name, grant := range map[string]struct {
		ledger   label.LedgerID
		lifetime time.Duration
	}{"signature for another ledger": {1, time.Minute}, "expired signature": {0, -time.Minute}} {
		access := api.OwnerAccess{Owner: other.PublicKey(), Expiry: receipt.NewTimestamp(time.Now().Add(grant.lifetime))}
		access.Signature = other.Sign(access.Digest(sdk.Network(), grant.ledger))
		body, err := json.Marshal(access)
		requireNoError(t, err)
		_, denials[name] = sdk.QueryMatching(ctx, 0, api.QueryHoldings, body)
	}
	for name, err := range denials {
		if !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("%s: error is %v, expected %v", name, err, client.ErrPermissionDenied)
		}
	}
	// The request's ID would give access to its whole outcome.
	requireDeepEqual(t, "request ID in the history", history.Events[0].Details.ID, receipt.OrderID{})
}

// testLargeLists exceeds one range of the receipt table and one page of the feed.
func testLargeLists(t *testing.T, user profile) {
	sdk, ctx, ledgers := user.openClient(), newContext(t), label.NewSet(0)
	holder := client.Owner{PublicKey: identity.GetPublicKey(identity.GenerateKey())}
	expected, listed, followed := map[receipt.ID]int{}, map[receipt.ID]int{}, map[receipt.ID]int{}
	for len(expected) <= api.HoldingsRangeSize {
		for _, view := range issueBatch(user, sdk, slices.Repeat([]receipt.PublicKey{holder.PublicKey}, message.MaxWarrants)...).Receipts {
			expected[view.State.ID]++
		}
	}
	views, _, err := sdk.ListHoldings(ctx, holder, ledgers)
	requireNoError(t, err)
	for _, view := range views {
		listed[view.State.ID]++
	}
	for page := (client.FeedPage{HasMore: true}); ctx.Err() == nil && (page.HasMore || !page.Unavailable.IsEmpty()); {
		page, err = sdk.ReadFeed(ctx, holder, ledgers, page.Next)
		requireNoError(t, err)
		for _, event := range page.Events {
			followed[event.Details.Receipts[0].State.ID]++
		}
	}
	if !maps.Equal(listed, expected) || !maps.Equal(followed, expected) {
		t.Fatalf("holdings have %d and the feed has %d receipts, expected each of %d once", len(listed), len(followed), len(expected))
	}
}

// testHoldingsOfMovingReceipts lists an owner whose receipts are split, and merged
// at another ledger, concurrently. Every listing must have the issued total.
func testHoldingsOfMovingReceipts(t *testing.T, user profile) {
	const ledgerCount, receiptCount, hopCount = 3, 16, 30
	sdk, ctx, signer := user.openClient(), newContext(t), client.NewSigner(identity.GenerateKey())
	submitOrder := func(request *client.Request, buildError error) (outputs []receipt.State, err error) {
		if buildError != nil {
			return nil, buildError
		}
		request.Sign(signer)
		outcome, err := sdk.Submit(ctx, request)
		if err == nil && outcome.Status != client.Saved {
			err = fmt.Errorf("outcome is %v, expected %v", outcome.Status, client.Saved)
		}
		for _, view := range outcome.Receipts {
			outputs = append(outputs, view.State)
		}
		return outputs, err
	}
	var group errgroup.Group
	var finishedCount atomic.Int32
	var expectedTotal uint64
	for _, view := range issueBatch(user, sdk, slices.Repeat([]receipt.PublicKey{signer.PublicKey()}, receiptCount)...).Receipts {
		states, quantity := []receipt.State{view.State}, view.State.Backing.Total()
		expectedTotal += quantity
		group.Go(func() (err error) {
			defer finishedCount.Add(1)
			for hop := 1; hop <= hopCount && err == nil; hop++ {
				states, err = submitOrder(sdk.BuildSplit(states[0], []uint64{1, quantity - 1}, client.Options{}))
				if err == nil {
					states, err = submitOrder(sdk.BuildMerge(states, label.LedgerID(hop%ledgerCount), signer.PublicKey(), client.Options{}))
				}
			}
			return err
		})
	}
	for finishedCount.Load() < receiptCount && !t.Failed() {
		views, unavailable, err := sdk.ListHoldings(ctx, client.Owner{PublicKey: signer.PublicKey()}, label.NewRangeSet(ledgerCount))
		var total uint64
		for _, view := range views {
			total += view.State.Backing.Total()
		}
		if err != nil || total != expectedTotal {
			t.Errorf("total is %d mg with unavailable ledgers %v and error %v, expected %d mg", total, unavailable, err, expectedTotal)
		}
	}
	requireNoError(t, group.Wait())
}
