package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

func testLimitedHistory(t *testing.T, f *fixture) {
	id := f.issueCopper(f.alice)
	own := f.postOperation("transfer", "", formatSale(id, f.alice, f.bob)+`, "reference": "own"`, "SAVED")
	f.postOperation("transfer", "", formatSale(id, f.bob, f.carol)+`, "reference": "foreign"`, "SAVED")
	desk, _ := f.limitToken(f.alice)
	visible := ""
	for _, event := range desk.sendRequest("receipts/"+id+"/history", "", nil)[0].Events {
		visible += event.OrderID + event.Reference
	}
	if expected := own.OrderID + "own"; visible != expected {
		t.Errorf("order IDs and references are %q, expected %q", visible, expected)
	}
}

func testKeysOfTwoDesks(t *testing.T, f *fixture) {
	for _, owner := range []string{f.alice, f.bob} {
		desk, _ := f.limitToken(owner)
		file := formatTrade("D1", "split", formatSplit(f.issueCopper(owner))) + formatTrade("D2", "split", formatSplit("D1#2"))
		first := f.requireResult(desk.postBatch(file)["D2"], "SAVED")
		replacement, _ := f.limitToken(owner)
		for _, sender := range []*fixture{desk, replacement, f} {
			if retry := sender.postBatch(file)["D2"]; retry.OrderID != first.OrderID {
				t.Errorf("retry is %+v, expected order %s", retry, first.OrderID)
			}
			sender.postOperation("split", "D1", formatSplit(first.Receipts[1].ID), "idempotency_key_reused")
		}
	}
}

// callbackReader is an empty reader that calls itself.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// callbackLocator calls onSearch while an operation searches for its inputs.
type callbackLocator struct {
	wallet.Locator
	onSearch func()
}

func (l callbackLocator) LocateReceipts(ctx context.Context, ids ...receipt.ID) ([]client.Receipt, error) {
	l.onSearch()
	return l.Locator.LocateReceipts(ctx, ids...)
}

func testRevocationOfOpenRequests(t *testing.T, f *fixture) {
	id, locator := f.issueCopper(f.alice), f.wallet.Locator
	defer func() { f.wallet.Locator = locator }()
	sale := formatSale(id, f.alice, f.bob)
	for _, key := range []string{"", "revoked"} {
		desk, name := f.limitToken(f.alice)
		f.wallet.Locator = callbackLocator{locator, func() { requireNoError(t, f.limitedTokens.RevokeToken(name)) }}
		desk.postOperation("transfer", key, sale, "unauthorized")
	}
	desk, name := f.limitToken(f.carol)
	isAuthenticated, page := make(chan struct{}), make(chan testResult)
	desk.handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.Body = io.NopCloser(callbackReader(func() { close(isAuthenticated) }))
		f.handler.ServeHTTP(response, request)
	})
	go func() { page <- desk.sendRequest(fmt.Sprintf("owners/%s/events?wait=2m", f.carol), "", nil)[0] }()
	<-isAuthenticated
	f.issueCopper(f.bob) // Meanwhile the feed starts to wait.
	requireNoError(t, f.limitedTokens.RevokeToken(name))
	f.issueCopper(f.carol)
	f.requireResult(<-page, "unauthorized")
}
