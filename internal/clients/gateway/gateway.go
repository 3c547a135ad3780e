// Package gateway serves the HTTP/JSON API and the web console. It runs on the
// client's side: it signs with a profile's keys and verifies every answer with the SDK.
package gateway

import (
	"context"
	"crypto/sha256"
	"embed"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// These bound the API requests in progress. Further ones get status 429.
	maxConcurrentReads = 4096
	// maxConcurrentWrites is 30,000 orders per second for half a second.
	maxConcurrentWrites = 1 << 14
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
	bufferedBytes *sharedLimit
	readSlots     *sharedLimit
	writeSlots    *sharedLimit
	batchSlots    *sharedLimit
	feedSlots     *sharedLimit
	alerts        *client.AlertReader
	settler       *settler
	metrics       *metrics
	readiness     readinessCache
	histories     snapshotCache[summarizedHistory]
	holdings      snapshotCache[holdingsList]
	exposures     snapshotCache[incident.Exposure]
}

// NewOrderStore returns the store of the gateways of profile.
func NewOrderStore(profile identity.Profile) *orderstore.Store {
	return orderstore.New(filepath.Join(profile.Directory, "gateway", "orders"))
}

// NewHandler returns the API and the console for the keys of profile. Every API request must
// carry token, or one of the profile's TokenStore, as a bearer token. Requests are logged to
// logOutput. The caller must call closeHandler after the last request.
func NewHandler(connection *client.Client, profile identity.Profile, token string, logOutput io.Writer) (_ http.Handler, closeHandler func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	g := newGateway(ctx, connection, profile, token)
	mux, log := g.newMux(), startRequestLog(ctx, logOutput, g.metrics)
	closeHandler = func() error {
		cancel()
		log.waitUntilWritten()
		return g.settler.store.Close()
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		log.observeRequest(mux, response, request)
	}), closeHandler
}

func newGateway(ctx context.Context, connection *client.Client, profile identity.Profile, token string) *gateway {
	locator, metrics := client.NewLocator(connection), newMetrics(connection)
	store := NewOrderStore(profile)
	store.IsOrderRecorded = func(id receipt.OrderID) bool {
		lookupContext, cancel := context.WithTimeout(ctx, earlierOutcomeTimeout)
		defer cancel()
		outcome, _ := connection.GetOutcome(lookupContext, id) // After an error it is not recorded.
		return outcome.IsRecorded()
	}
	return &gateway{
		wallet: &wallet.Wallet{Client: connection, Profile: profile, Locator: locator}, client: connection, metrics: metrics,
		tokenDigest: sha256.Sum256([]byte(token)), limitedTokens: NewTokenStore(profile), alerts: client.NewAlertReader(connection),
		settler: &settler{
			ctx: ctx, client: connection, locator: locator, metrics: metrics, watchSlots: make(chan struct{}, maxWatchedOrders), watchedOrders: new(sync.Map),
			store: store, version1: findVersion1Directory(profile),
		},
		bufferedBytes: newSharedLimit(maxBufferedBytes),
		readSlots:     newSharedLimit(maxConcurrentReads),
		writeSlots:    newSharedLimit(maxConcurrentWrites),
		batchSlots:    newSharedLimit(maxConcurrentBatches),
		feedSlots:     newSharedLimit(maxConcurrentFeeds),
		histories:     snapshotCache[summarizedHistory]{limit: maxHistorySnapshots},
		holdings:      snapshotCache[holdingsList]{limit: maxHoldingsSnapshots},
		exposures:     snapshotCache[incident.Exposure]{limit: maxExposureSnapshots},
	}
}

func (g *gateway) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	g.registerEndpoints(mux)
	mux.Handle("GET /metrics", g.newMetricsHandler())
	mux.HandleFunc("GET /ready", g.serveReadiness)
	mux.Handle("GET /console/", http.FileServerFS(assets))
	mux.Handle("GET /openapi.yaml", http.FileServerFS(assets))
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "console/index.html")
	})
	return mux
}
