package gateway

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/inprocess"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/receipt"
)

// slowLocator models a link that carries one receipt per second.
type slowLocator struct {
	wallet.Locator
	link sync.Mutex
}

func (l *slowLocator) LocateReceipts(ctx context.Context, ids ...receipt.ID) ([]client.Receipt, error) {
	l.link.Lock()
	timing.Sleep(ctx, time.Duration(len(ids))*time.Second)
	l.link.Unlock()
	return l.Locator.LocateReceipts(ctx, ids...)
}

func TestTradesOfOneFileDoNotTimeOutTogether(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `saved count is [0-5], expected 8`, func(t *testing.T) {
		sdk, profile := inprocess.StartLedgers(t, devnet.Options{LedgerCount: 1})
		g := newGateway(t.Context(), sdk, profile, "token")
		t.Cleanup(func() { requireNoError(t, g.settler.store.Close()) })
		ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
		defer cancel()
		for sdk.CheckRoute(ctx, sdk.BuildEndorse(0, nil, client.Options{})) != nil { // This waits for the ledger to start.
			requireNoError(t, ctx.Err())
		}
		g.wallet.Locator = &slowLocator{Locator: g.wallet.Locator}
		mux, log := g.newMux(), startRequestLog(t.Context(), io.Discard, g.metrics)
		handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { log.observeRequest(mux, response, request) })
		f := &fixture{t: t, ctx: ctx, handler: handler, token: "token"}
		_, err := profile.CreateKey("alice")
		requireNoError(t, err)
		trades, savedCount := make([]string, 8), 0
		for index := range trades {
			trades[index] = formatTrade("T"+strconv.Itoa(index), "split", formatSplit(f.issueCopper("alice")))
		}
		for _, result := range f.sendRequest("batch?timeout=5s", "", strings.NewReader(strings.Join(trades, ""))) {
			if result.Outcome == "SAVED" {
				savedCount++
			}
		}
		if savedCount != len(trades) {
			t.Errorf("saved count is %d, expected %d", savedCount, len(trades))
		}
	})
}
