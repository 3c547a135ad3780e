package gateway

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/timing"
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
