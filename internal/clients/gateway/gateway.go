// Package gateway serves the HTTP/JSON API and the web console. It runs on the
// client's side: it signs with a profile's keys and verifies every answer with the SDK.
package gateway

import (
	"crypto/sha256"
	"embed"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

const (
	// maxConcurrentRequests bounds the API requests in progress. Further ones get status 429.
	maxConcurrentRequests = 4096
	// maxConcurrentFeeds is a separate bound for feed requests, which mostly wait.
	maxConcurrentFeeds = 1 << 15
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

type gateway struct {
	wallet        *wallet.Wallet
	client        *client.Client
	tokenDigest   [sha256.Size]byte
	limitedTokens TokenStore
	bufferedBytes atomic.Int64
	slots         chan struct{}
	feedSlots     chan struct{}
	requests      requestStore
	histories     snapshotCache[summarizedHistory]
	holdings      snapshotCache[holdingsList]
	exposures     snapshotCache[incident.Exposure]
}

// NewHandler returns the API and the console for the keys of w. Every API
// request must carry token, or one of the profile's TokenStore, as a bearer token.
func NewHandler(w *wallet.Wallet, token string) http.Handler {
	g := &gateway{
		wallet: w, client: w.Client, tokenDigest: sha256.Sum256([]byte(token)), slots: make(chan struct{}, maxConcurrentRequests),
		feedSlots:     make(chan struct{}, maxConcurrentFeeds),
		limitedTokens: NewTokenStore(w.Profile),
		requests:      requestStore{directory: filepath.Join(w.Profile.Directory, "gateway", "requests"), network: w.Client.Network()},
		histories:     snapshotCache[summarizedHistory]{limit: maxHistorySnapshots},
		holdings:      snapshotCache[holdingsList]{limit: maxHoldingsSnapshots},
		exposures:     snapshotCache[incident.Exposure]{limit: maxExposureSnapshots},
	}
	mux := http.NewServeMux()
	g.registerEndpoints(mux)
	mux.Handle("GET /metrics", g.newMetricsHandler())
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
