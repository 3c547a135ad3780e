package gateway

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func (f *fixture) buildSale() *client.Request {
	sale := wallet.Transfer{Receipts: []string{f.issueCopper(f.alice)}}
	sale.FromOwner, sale.ToOwner, sale.ToLedger = []string{f.alice}, wallet.OwnerName(f.bob), "0"
	request, err := sale.BuildRequest(f.ctx, f.wallet)
	requireNoError(f.t, err)
	return request
}

func testLookupStoresProof(t *testing.T, f *fixture) {
	stoppedContext, cancel := context.WithCancel(f.ctx)
	cancel()
	stopped, unkeyed := *f.settler, f.buildSale()
	stopped.ctx, unkeyed.AllowUnavailable = stoppedContext, true
	_, err := stopped.submitRequest(stoppedContext, unkeyed, false)
	requireNoError(t, err)
	for record := (orderstore.Record{}); !record.Exists(); timing.Sleep(f.ctx, time.Millisecond) { // The write can outlast its request.
		record, err = f.settler.store.FindByOrder(f.ctx, unkeyed.ID)
		requireNoError(t, err)
	}
	for _, request := range []*client.Request{f.storeTransfer("pending", formatSale(f.issueCopper(f.alice), f.alice, f.bob)), unkeyed} {
		_, err := f.client.Submit(f.ctx, request)
		requireNoError(t, err)
		f.requireResult(f.sendRequest("orders/"+request.ID.String()+"?timeout=2m", "", nil)[0], "SAVED")
		record, err := f.settler.store.FindByOrder(f.ctx, request.ID)
		if record.Outcome == nil {
			t.Errorf("the store has no outcome of a SAVED order; error is %v", err)
		}
	}
}

func testProofWithoutStore(t *testing.T, f *fixture) {
	withoutStore, request := *f.settler, f.buildSale()
	withoutStore.store = NewOrderStore(f.wallet.Profile)
	requireNoError(t, withoutStore.store.Close())
	path := f.wallet.Profile.TradeProofPath(0, request.ID)
	requireNoError(t, os.MkdirAll(path, 0o700)) // This makes the first write of the file fail.
	for _, expected := range []client.Status{client.Pending, client.Saved} {
		outcome, err := withoutStore.submitRequest(f.ctx, request, false)
		if err != nil || outcome.Status != expected {
			t.Fatalf("outcome is %v with error %v, expected %v", outcome.Status, err, expected)
		}
		requireNoError(t, os.Remove(path))
	}
}

func testProofFileNeedsNoLedger(t *testing.T, f *fixture) {
	const key = "proof-in-file"
	request := f.storeTransfer(key, formatSale(f.issueCopper(f.alice), f.alice, f.bob))
	outcome, err := f.client.Submit(f.ctx, request)
	requireNoError(t, err)
	_, err = f.client.SaveTradeProof(f.ctx, request, &outcome)
	requireNoError(t, err)
	config, err := client.LoadConfig(f.wallet.Profile.Directory)
	requireNoError(t, err)
	offline := *f.settler
	offline.client, err = client.New(config)
	requireNoError(t, err)
	offline.client.Close()

	stored, found, err := offline.findOutcome(f.ctx, request.ID, false)
	requireNoError(t, err)
	encoded, err := offline.client.EncodeTradeProof(stored, &found)
	requireNoError(t, err)
	_, err = client.VerifyTradeProof(f.client.Manifest(), encoded)
	requireNoError(t, err)
	records, err := offline.store.FindByKey(f.ctx, key)
	requireNoError(t, err)
	retried, _, err := offline.settleOnce(f.ctx, newFailingOperation(key, records[0].Fingerprint))
	if err != nil || retried.Status != client.Saved {
		t.Errorf("outcome of the retry is %v with error %v, expected SAVED", retried.Status, err)
	}
}

func testFastProofFile(t *testing.T, f *fixture) {
	request := f.storeTransfer("fast-in-file", formatSale(f.issueCopper(f.alice), f.alice, f.bob)+`, "fast": true`)
	outcome, err := f.client.Submit(f.ctx, request)
	requireNoError(t, err)
	_, err = f.client.SaveTradeProof(f.ctx, request, &outcome)
	requireNoError(t, err)
	for isFast, expected := range map[bool]client.Status{true: client.Saved, false: client.Pending} {
		if _, stored, err := f.settler.loadOrder(f.ctx, request.ID, isFast); err != nil || stored.Status != expected {
			t.Errorf("isFast %v: the stored outcome is %v with error %v, expected %v", isFast, stored.Status, err, expected)
		}
	}
}

// newUnansweredTransfer returns a transfer from ledger 0 to ledger 1, neither of which runs.
func newUnansweredTransfer(t *testing.T) (*gateway, *client.Request) {
	sdk, profile := newProfileWithLedgerCount(t, 2)
	key, err := profile.CreateKey("alice")
	requireNoError(t, err)
	signer := client.NewSigner(key)
	state := receipt.State{ID: receipt.ID{1}, Kind: "copper/A", Backing: receipt.Backing{{Quantity: receipt.Tonne}}, Owner: signer.PublicKey()}
	request, err := sdk.BuildTransfer([]receipt.State{state}, 1, state.Owner, client.Options{Lifetime: hangTimeout})
	requireNoError(t, err)
	request.Sign(signer)
	request.AllowUnavailable = true
	return newGateway(t.Context(), sdk, profile, "token"), request
}

func requirePendingRetry(t *testing.T, s *settler, request *client.Request) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	outcome, err := s.submitRequest(ctx, request, true)
	if err != nil || outcome.Status != client.Pending {
		t.Fatalf("outcome is %v with error %v, expected PENDING", outcome.Status, err)
	}
}

func TestRetriesShareOneWatch(t *testing.T) {
	g, request := newUnansweredTransfer(t)
	for range 3 {
		requirePendingRetry(t, g.settler, request)
	}
	if count := len(g.settler.watchSlots); count != 1 {
		t.Errorf("watch count is %d, expected 1", count)
	}
}

func TestRetryAsksDestinationAfterSourceIsRetired(t *testing.T) {
	g, request := newUnansweredTransfer(t)
	authority, err := g.wallet.Profile.LoadKey(identity.AuthorityKeyName)
	requireNoError(t, err)
	requireNoError(t, g.client.Keyring().AddRetirement(proof.NewRetirement(client.NewSigner(authority), g.client.Network(), 0, "destroyed").AppendTo(nil)))
	requirePendingRetry(t, g.settler, request)
}

func TestOutageRefusesNothing(t *testing.T) {
	sdk, profile := newProfileWithoutReplicas(t)
	handler, closeHandler := NewHandler(sdk, profile, "token", io.Discard)
	defer func() { requireNoError(t, closeHandler()) }()
	_, err := profile.CreateKey("alice")
	requireNoError(t, err)
	for _, test := range []struct{ endpoint, fields, expected string }{
		{"issue", formatIssue("alice"), "unavailable"},
		{"endorsements", fmt.Sprintf(`"ledger": 0, "receipts": ["%v"]`, receipt.ID{1}), "PENDING"},
	} {
		t.Run(test.endpoint, func(t *testing.T) {
			f := &fixture{t: t, ctx: t.Context(), handler: handler, token: "token"}
			f.postOperation(test.endpoint+"?timeout=100ms", "", test.fields, test.expected)
		})
	}
}
