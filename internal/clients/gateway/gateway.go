// Package gateway serves the HTTP/JSON API and the web console. It runs on the
// client's side: it signs with a profile's keys and verifies every answer with the SDK.
package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"embed"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

const (
	// maxConcurrentRequests bounds the API requests in progress. Further ones get status 429.
	maxConcurrentRequests = 4096
	// maxBodyBytes fits the largest evidence file.
	maxBodyBytes = 8 << 20
	// defaultTimeout outlasts an order's default deadline.
	defaultTimeout = client.DefaultLifetime + 15*time.Second
	maxTimeout     = 5 * time.Minute
	// Limits of the lists that are kept while a client pages through them.
	maxHistorySnapshots  = 64
	maxHoldingsSnapshots = 16
	maxExposureSnapshots = 4
)

//go:embed console openapi.yaml
var assets embed.FS

// endpoint returns the value of a JSON response, or an error.
type endpoint func(*http.Request) (any, error)

type gateway struct {
	wallet      *wallet.Wallet
	client      *client.Client
	tokenDigest [sha256.Size]byte
	slots       chan struct{}
	requests    requestStore
	histories   snapshotCache[display.History]
	holdings    snapshotCache[holdingsList]
	exposures   snapshotCache[incident.Exposure]
}

// NewHandler returns the API and the console for the keys of w. Every API
// request must carry token as a bearer token.
func NewHandler(w *wallet.Wallet, token string) http.Handler {
	g := &gateway{
		wallet: w, client: w.Client, tokenDigest: sha256.Sum256([]byte(token)), slots: make(chan struct{}, maxConcurrentRequests),
		requests:  requestStore{directory: filepath.Join(w.Profile.Directory, "gateway", "requests"), network: w.Client.Network()},
		histories: snapshotCache[display.History]{limit: maxHistorySnapshots},
		holdings:  snapshotCache[holdingsList]{limit: maxHoldingsSnapshots},
		exposures: snapshotCache[incident.Exposure]{limit: maxExposureSnapshots},
	}
	mux := http.NewServeMux()
	for pattern, handle := range g.listEndpoints() {
		mux.Handle(pattern, g.serveEndpoint(handle))
	}
	mux.Handle("/v1/", g.serveEndpoint(func(request *http.Request) (any, error) {
		return nil, fmt.Errorf("%w: no endpoint %s %.200q; see /openapi.yaml", client.ErrNotFound, request.Method, request.URL.Path)
	}))
	mux.Handle("GET /console/", http.FileServerFS(assets))
	mux.Handle("GET /openapi.yaml", http.FileServerFS(assets))
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "console/index.html")
	})
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		mux.ServeHTTP(response, request)
	})
}

func (g *gateway) listEndpoints() map[string]endpoint {
	return map[string]endpoint{
		"POST /v1/issue":    g.submitOperation(func() wallet.Operation { return new(wallet.Issue) }),
		"POST /v1/transfer": g.submitOperation(func() wallet.Operation { return new(wallet.Transfer) }),
		"POST /v1/merge":    g.submitOperation(func() wallet.Operation { return new(wallet.Merge) }),
		"POST /v1/split":    g.submitOperation(func() wallet.Operation { return new(wallet.Split) }),
		"POST /v1/redeem":   g.submitOperation(func() wallet.Operation { return new(wallet.Redeem) }),
		"POST /v1/endorse":  g.submitOperation(func() wallet.Operation { return new(wallet.Endorse) }),

		"GET /v1/orders/{id}":    g.getOutcome,
		"POST /v1/orders/create": g.createOrder,
		"POST /v1/orders/show":   g.showOrder,
		"POST /v1/orders/sign":   g.signOrder,
		"POST /v1/orders/submit": g.submitOrder,
		"GET /v1/keys":           g.listKeys,
		"POST /v1/keys":          g.createKey,

		"GET /v1/receipts/{id}":           g.getReceipt,
		"GET /v1/receipts/{id}/history":   g.getHistory,
		"GET /v1/receipts/{id}/proof":     g.exportProof,
		"POST /v1/proofs/verify":          g.verifyProof,
		"GET /v1/warrants":                g.findWarrant,
		"GET /v1/owners/{owner}/holdings": g.listHoldings,
		"GET /v1/owners/{owner}/events":   g.readFeed,

		"GET /v1/network":                   g.getNetwork,
		"GET /v1/status":                    g.getStatus,
		"GET /v1/incidents":                 g.listIncidents,
		"GET /v1/ledgers/{ledger}/evidence": g.exportEvidence,
		"GET /v1/ledgers/{ledger}/exposure": g.getExposure,
		"POST /v1/evidence/verify":          g.verifyEvidence,
		"POST /v1/evidence/submit":          g.submitEvidence,
		"GET /v1/reconciliation":            g.getReconciliation,
	}
}

func (g *gateway) serveEndpoint(handle endpoint) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		request.Body = http.MaxBytesReader(response, request.Body, maxBodyBytes)
		if result, err := g.callEndpoint(handle, request); err != nil {
			writeError(response, err)
		} else {
			writeJSON(response, selectStatus(result), result)
		}
	}
}

func (g *gateway) callEndpoint(handle endpoint, request *http.Request) (any, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if digest := sha256.Sum256([]byte(token)); !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare(digest[:], g.tokenDigest[:]) != 1 {
		return nil, errUnauthorized
	}
	select {
	case g.slots <- struct{}{}:
		defer func() { <-g.slots }()
	default:
		return nil, fmt.Errorf("%w: the limit is %d concurrent requests", client.ErrOverloaded, maxConcurrentRequests)
	}
	timeout, err := parseDuration(request, "timeout", defaultTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	return handle(request.WithContext(ctx))
}
