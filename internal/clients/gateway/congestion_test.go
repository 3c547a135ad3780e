package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestRequestsForLedgerThatIsDownLeaveHalfOfTheSlots(t *testing.T) {
	sdk, profile := newProfileWithoutReplicas(t)
	g := newGateway(t.Context(), sdk, profile, "token")
	t.Cleanup(func() { requireNoError(t, g.settler.store.Close()) })
	mux, log := g.newMux(), startRequestLog(t.Context(), io.Discard, g.metrics)
	id := receipt.ID{1}.String()
	for slots, request := range map[*sharedLimit]*http.Request{
		g.readSlots:  httptest.NewRequest(http.MethodGet, "/v1/receipts/"+id+"?ledger=0&timeout=5m", nil),
		g.writeSlots: httptest.NewRequest(http.MethodPost, "/v1/split?timeout=5m", strings.NewReader("{"+formatSplit(id)+"}")),
	} {
		slots.tryAcquire("", slots.limit/2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		response := httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		log.observeRequest(mux, response, request.WithContext(ctx))
		if response.Code != http.StatusServiceUnavailable || ctx.Err() != nil {
			t.Fatalf("%s: status is %d and context error is %v, expected 503 before the timeout: %s", request.Method, response.Code, ctx.Err(), response.Body)
		}
	}
}
