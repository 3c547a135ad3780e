// Package gateway serves the HTTP/JSON API and the web console. It runs on the
// client's side: it signs with a profile's keys and verifies every answer with the SDK.
package gateway

import (
	"context"
	"crypto/sha256"
	"embed"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/heapsize"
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
	consolePage    = "console/index.html"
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
	memory        memoryBudget
	lists         listCache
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
	commonHeaders := http.Header{"Content-Security-Policy": {buildSecurityPolicy()}, "X-Content-Type-Options": {"nosniff"}, "Cache-Control": {"no-store"}}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		maps.Copy(response.Header(), commonHeaders)
		normalizeRoot(request)
		log.observeRequest(mux, response, request)
	}), closeHandler
}

func newGateway(ctx context.Context, connection *client.Client, profile identity.Profile, token string) *gateway {
	locator, metrics := client.NewLocator(connection), newMetrics(connection)
	store, memory := NewOrderStore(profile), newMemoryBudget(heapsize.ReadUsableBytes())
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
		bufferedBytes: newSharedLimit(min(memory.bufferBytes, maxBufferedBytes)),
		readSlots:     memory.newSlots(maxConcurrentReads),
		writeSlots:    memory.newSlots(maxConcurrentWrites),
		batchSlots:    newSharedLimit(maxConcurrentBatches),
		feedSlots:     memory.newSlots(maxConcurrentFeeds),
		memory:        memory,
		lists:         listCache{maxBytes: min(memory.bufferBytes, maxBufferedBytes)},
	}
}

func (g *gateway) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	g.registerEndpoints(mux)
	mux.Handle("GET /metrics", g.newMetricsHandler())
	mux.HandleFunc("GET /ready", g.serveReadiness)
	mux.Handle("GET /console", redirectRelatively("./"))
	mux.Handle("GET /console/{$}", redirectRelatively("../"))
	mux.Handle("GET /console/", http.FileServerFS(assets))
	mux.Handle("GET /openapi.yaml", http.FileServerFS(assets))
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, consolePage)
	})
	return mux
}
