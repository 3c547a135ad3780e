package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/inprocess"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestBacklogOfEventsDoesNotPostponeAlertsWithoutLimit(t *testing.T) {
	sdk, profile := inprocess.StartLedgers(t, devnet.Options{LedgerCount: 1})
	g := newGateway(t.Context(), sdk, profile, "token")
	t.Cleanup(func() { requireNoError(t, g.settler.store.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	for sdk.CheckRoute(ctx, sdk.BuildEndorse(0, nil, client.Options{})) != nil { // This waits for the ledger to start.
		requireNoError(t, ctx.Err())
	}
	authority, err := profile.FindKey(sdk.Manifest().AuthorityKey)
	requireNoError(t, err)
	owner, warrants := client.NewSigner(authority.Key), make([]message.Warrant, 8*maxAlertDeferrals)
	for index := range warrants {
		warrants[index] = message.Warrant{Number: receipt.ID{byte(index)}.String(), Kind: "copper/A", Quantity: receipt.Tonne, Owner: owner.PublicKey()}
	}
	_, err = g.wallet.IssueWarrants(ctx, 0, warrants)
	requireNoError(t, err)
	declaration := &proof.Declaration{Network: sdk.Network(), Reason: "test"}
	declaration.Sign(owner)
	_, err = incident.SubmitAccusation(ctx, sdk, declaration)
	requireNoError(t, err)

	feed := feedCall{gateway: g, owner: client.Owner{PublicKey: owner.PublicKey(), Signer: owner}, ledgers: label.NewSet(0), limit: 1}
	feed.position.Alerts = client.AlertPosition{}
	g.alerts.WaitForSuspects(ctx, feed.ledgers, feed.position.Alerts)
	for eventCount := 0; len(feed.alerts) == 0; eventCount += len(feed.page.Events) {
		if eventCount >= len(warrants)/2 {
			t.Fatalf("no alert follows %d events, expected one after %d", eventCount, maxAlertDeferrals)
		}
		requireNoError(t, feed.readPage(ctx, 0))
		requireNoError(t, ctx.Err())
	}
}

func TestFeedAndWarrantSearchNameRetiredLedgers(t *testing.T) {
	sdk, profile := inprocess.StartLedgers(t, devnet.Options{LedgerCount: 2})
	g := newGateway(t.Context(), sdk, profile, "token")
	t.Cleanup(func() { requireNoError(t, g.settler.store.Close()) })
	ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callKey{}, &call{wallet: g.wallet}), hangTimeout)
	defer cancel()
	authority, err := profile.FindKey(sdk.Manifest().AuthorityKey)
	requireNoError(t, err)
	requireNoError(t, sdk.Keyring().AddRetirement(proof.NewRetirement(client.NewSigner(authority.Key), sdk.Network(), 1, "test").AppendTo(nil)))
	_, err = profile.CreateKey("alice")
	requireNoError(t, err)
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/?number=W1", nil)
	request.SetPathValue("owner", "alice")
	for name, handle := range map[string]handler{"feed": g.readFeed, "warrants": g.findWarrant} {
		result, err := handle(request)
		for errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil { // Ledger 0 is starting.
			result, err = handle(request)
		}
		requireNoError(t, err)
		if retired := result.(map[string]any)["retired_ledgers"]; retired != label.NewSet(1) {
			t.Errorf("%s: retired_ledgers is %v, expected ledger 1", name, retired)
		}
	}
}

// If a ledger has pruned its first block, a new feed of an owner with a tainted receipt starts with a page of alerts only.
func TestCursorBeforeTheFirstEventIsAccepted(t *testing.T) {
	expected := feedPosition{Alerts: client.AlertPosition{0: {Missed: label.NewSet(1)}}}
	actual, err := new(gateway).parseFeedPosition(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?cursor="+*encodeCursor(expected), nil), label.Set{})
	requireNoError(t, err)
	if len(actual.Heights) > 0 || actual.Alerts[0].Missed != expected.Alerts[0].Missed {
		t.Errorf("position is %+v, expected %+v", actual, expected)
	}
}
