package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/label"
)

const (
	readinessTimeout = 2 * time.Second
	// readinessLifetime bounds the work that callers without a token can cause.
	readinessLifetime = time.Second
)

type readinessCache struct {
	mutex     sync.Mutex
	cause     string
	checkedAt time.Time
}

// serveReadiness needs no token, so its causes name no path or address.
func (g *gateway) serveReadiness(response http.ResponseWriter, _ *http.Request) {
	cache := &g.readiness
	cache.mutex.Lock()
	if time.Since(cache.checkedAt) > readinessLifetime {
		cache.cause = g.findUnreadyCause()
		cache.checkedAt = time.Now()
	}
	cause := cache.cause
	cache.mutex.Unlock()
	if cause == "" {
		writeJSON(response, http.StatusOK, map[string]any{"ready": true})
	} else {
		writeJSON(response, http.StatusServiceUnavailable, map[string]any{"ready": false, "cause": cause})
	}
}

// findUnreadyCause accepts any one ledger: an outage must not take all gateways out of a load balancer.
func (g *gateway) findUnreadyCause() string {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	err := g.settler.store.CheckHealth(ctx)
	switch {
	case errors.Is(err, orderstore.ErrDamaged):
		return "the order store is damaged"
	case err != nil:
		return "the order store is unavailable"
	case time.Now().After(g.client.CertificateExpiry()):
		return "the client certificate has expired"
	}
	var hasAnswer atomic.Bool
	var queries sync.WaitGroup
	for ledger := range g.client.Keyring().RemainingLedgers().All() {
		queries.Go(func() {
			heights, err := g.client.GetFeedEnd(ctx, label.NewSet(ledger))
			if err == nil && len(heights) > 0 {
				hasAnswer.Store(true)
				cancel()
			}
		})
	}
	queries.Wait()
	if !hasAnswer.Load() {
		return "no ledger answers"
	}
	return ""
}
