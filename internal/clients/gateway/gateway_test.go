package gateway

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The tests in webtest/ run every endpoint against real replicas. These need none.

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newHandlerWithoutReplicas(t *testing.T) http.Handler {
	directory := t.TempDir()
	_, err := devnet.Create(directory, devnet.Options{LedgerCount: 1})
	requireNoError(t, err)
	sdk, err := client.Open(directory)
	requireNoError(t, err)
	t.Cleanup(func() { sdk.Close() })
	return NewHandler(&wallet.Wallet{Client: sdk, Profile: identity.Profile{Directory: directory}}, "token")
}

func TestResponsesWithoutReplicas(t *testing.T) {
	handler := newHandlerWithoutReplicas(t)
	for _, test := range []struct {
		request, token, body string
		status               int
		expected             string
	}{
		{"GET /", "", "", 200, "<title>Tessera"},
		{"GET /console/main.js", "", "", 200, "showPage"},
		{"GET /v1/keys", "", "", 401, "unauthorized"},
		{"GET /v1/keys?token=token", "toke", "", 401, "unauthorized"},
		{"GET /v1/network", "token", "", 200, "Antwerp"},
		{"GET /v1/transfers", "token", "", 404, "no endpoint GET"},
		{"GET /v1/transfer", "token", "", 405, "expected POST"},
		{"GET /v1/orders/sign", "token", "", 405, "expected POST"},
		{"DELETE /v1/keys", "token", "", 405, "expected GET, HEAD, POST"},
		{"GET /v1/keys?limt=1", "token", "", 400, "unknown query parameter"},
		{"GET /v1/keys?Limit=1", "token", "", 400, "unknown query parameter"},
		{"GET /v1/keys?limit=1&limit=2", "token", "", 400, "given 2 times"},
		{"GET /v1/keys?limit=1;cursor=", "token", "", 400, "semicolon"},
		{"POST /v1/transfer?to_owner=bob", "token", "{}", 400, "unknown query parameter"},
		{"POST /v1/transfer", "token", `{"to_owner": null}`, 400, "instead of null"},
		{"POST /v1/transfer", "token", `{"trust": null}`, 400, "instead of null"},
		{"POST /v1/transfer", "token", `{"trust": [0, null]}`, 400, "instead of null"},
		{"POST /v1/transfer", "token", `null`, 400, "instead of null"},
		{"POST /v1/transfer", "token", `{"confirmed": "yes"}`, 400, "expected bool"},
		{"POST /v1/transfer", "token", `{"to_owner": "a", "TO_OWNER": "b"}`, 400, "case-sensitive"},
		{"POST /v1/transfer", "token", `{"to_owner": "a", "to_owner": "b"}`, 400, "duplicate"},
		{"POST /v1/transfer", "token", "{\"reference\": \"\xff\"}", 400, "UTF-8"},
		{"POST /v1/orders/create", "token", `{"transfers": [{"Receipt": "a"}]}`, 400, "transfers/0/Receipt"},
		{"GET /v1/keys?limit=0", "token", "", 400, "expected 1 to 10000"},
		{"GET /v1/keys?cursor=LTE", "token", "", 400, "next_cursor"},
		{"GET /v1/keys?timeout=1h", "token", "", 400, "at most 5m"},
		{"GET /v1/receipts/12", "token", "", 400, "hexadecimal"},
		{"GET /v1/ledgers/0/exposure?cursor=" + *encodeCursor(snapshotCursor{ID: "old"}), "token", "", 410, "cursor_expired"},
		{"POST /v1/keys", "token", `{"name": "alice"}`, 200, "public_key"},
		{"POST /v1/keys", "token", `{"name": "alice"}`, 409, "already_exists"},
		{"POST /v1/keys", "token", `{"name": "../alice"}`, 400, "key name"},
		{"POST /v1/transfer", "token", `{"trusted": [0]}`, 400, "unknown field"},
		{"POST /v1/transfer", "token", `{"trust": []}`, 400, "trust is empty"},
		{"POST /v1/transfer", "token", `{} {}`, 400, "after top-level value"},
		{"POST /v1/transfer", "token", `{"to_ledger": null}`, 400, "instead of null"},
		{"POST /v1/merge", "token", `{"to_ledger": 0}`, 400, "receipt count is 0"},
		{"POST /v1/transfer", "token", strings.Repeat(" ", maxBodyBytes+1), 400, "too large"},
		{"POST /v1/proofs/verify", "token", `{}`, 400, "invalid_file"},
		{"POST /v1/evidence/submit", "token", `{}`, 400, "invalid_file"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		request, response := httptest.NewRequest(method, target, strings.NewReader(test.body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+test.token)
		handler.ServeHTTP(response, request)
		if response.Code != test.status || !strings.Contains(response.Body.String(), test.expected) {
			t.Errorf("%s: response is %d %.200s, expected %d with %q", test.request, response.Code, response.Body, test.status, test.expected)
		}
	}
}

func TestDescriptionListsEveryEndpoint(t *testing.T) {
	description, err := assets.ReadFile("openapi.yaml")
	requireNoError(t, err)
	var path string
	var described []string
	for _, match := range regexp.MustCompile(`(?m)^  (/v1/\S+):$|^    (get|post):$`).FindAllStringSubmatch(string(description), -1) {
		if match[1] != "" {
			path = match[1]
		} else {
			described = append(described, strings.ToUpper(match[2])+" "+path)
		}
	}
	slices.Sort(described)
	if expected := slices.Sorted(maps.Keys(new(gateway).listEndpoints())); !slices.Equal(described, expected) {
		t.Fatalf("described endpoints are %v, expected %v", described, expected)
	}
}

func TestIdempotencyKeyBindsOneRequest(t *testing.T) {
	store := requestStore{directory: t.TempDir()}
	failBuild := func() (*client.Request, error) { return nil, io.EOF }
	if _, err := store.loadOrBuild("key", receipt.Digest{2}, failBuild); !errors.Is(err, io.EOF) {
		t.Fatalf("error is %v, expected that of the build", err)
	}
	requests, errs := make([]*client.Request, 9), make([]error, 9)
	var retries sync.WaitGroup
	for index := range 8 {
		retries.Go(func() {
			requests[index], errs[index] = store.loadOrBuild("key", receipt.Digest{1}, func() (*client.Request, error) {
				return client.NewRequest(store.network, message.Request{Kind: message.RequestEndorse, Reference: strconv.Itoa(index)}), nil
			})
		})
	}
	retries.Wait()
	requests[8], errs[8] = store.loadOrBuild("key", receipt.Digest{1}, failBuild)
	requireNoError(t, errors.Join(errs...))
	for _, request := range requests {
		if request.ID != requests[0].ID {
			t.Fatalf("one key is bound to the requests %v and %v", request.ID, requests[0].ID)
		}
	}
	if _, err := store.loadOrBuild("key", receipt.Digest{2}, failBuild); !errors.Is(err, errKeyReused) {
		t.Fatalf("error is %v, expected %v", err, errKeyReused)
	}
}

func TestSnapshotCacheEvictsLeastRecentList(t *testing.T) {
	cache, computeCount := snapshotCache[int]{limit: 1}, 0
	getPage := func(cursor string) (int, page, error) {
		return cache.getPage(httptest.NewRequest(http.MethodGet, "/list?limit=2&cursor="+cursor, nil), func() (int, int, error) {
			computeCount++
			return computeCount, 3, nil
		})
	}
	_, first, _ := getPage("")
	_, second, _ := getPage("")
	if list, last, err := getPage(*second.NextCursor); err != nil || list != 2 || last != (page{start: 2, end: 3}) {
		t.Fatalf("last page is %+v of list %d with error %v, expected index 2 of list 2", last, list, err)
	}
	if _, _, err := getPage(*first.NextCursor); !errors.Is(err, errCursorExpired) {
		t.Fatalf("error is %v, expected %v", err, errCursorExpired)
	}
}

func TestSnapshotCacheBoundsItemCount(t *testing.T) {
	cache := snapshotCache[int]{limit: maxHoldingsSnapshots}
	for index := range 5 {
		cache.keepSnapshot(&snapshot[int]{list: index, length: maxCachedItems / 2})
	}
	if count, oldest := len(cache.snapshots), cache.snapshots[0].list; count != 3 || oldest != 2 {
		t.Fatalf("the cache has %d lists from list %d, expected 3 from list 2", count, oldest)
	}
}

func TestTokenIsPrivateStableAndLong(t *testing.T) {
	path := filepath.Join(t.TempDir(), "gateway", "token")
	created, createError := LoadOrCreateToken(path)
	loaded, loadError := LoadOrCreateToken(path)
	info, statError := os.Stat(path)
	requireNoError(t, errors.Join(createError, loadError, statError))
	if created != loaded || info.Mode().Perm() != 0o600 {
		t.Fatalf("tokens are %q and %q with mode %v, expected equal ones with mode 0600", created, loaded, info.Mode())
	}
	requireNoError(t, os.WriteFile(path, []byte("\n"), 0o600))
	if _, err := LoadOrCreateToken(path); err == nil {
		t.Fatal("an empty token was accepted")
	}
}

// The first release's gateway wrote the fixture for this request. A new field in
// an operation must not change the fingerprint of a request that lacks it.
func TestRetryUsesIdempotencyFileOfFirstRelease(t *testing.T) {
	const expectedID = "00066489195f437dd28feff86bd2f063374a696bbe1c96a5820c01861cfc3901"
	g := &gateway{requests: requestStore{directory: "testdata/requests-v1"}}
	requireNoError(t, g.requests.network.UnmarshalText([]byte("bb68fd07795dfbf372b2f2b4f649e617")))
	const fields = `"receipts": ["7238515b7e00930eccbf4226dcd30d31"], `
	// A new request with either of the last two bodies is invalid.
	for _, body := range []string{`"to_ledger": 1`, `"to_ledger": 1, "to_owner": null`, `"TO_LEDGER": 1`} {
		for _, key := range []string{`trade-1`, `"trade-1"`} {
			ctx := context.WithValue(t.Context(), callKey{}, &call{body: []byte("{" + fields + body + "}")})
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/transfer", nil)
			request.Header.Set("Idempotency-Key", key)
			signed, err := g.buildOnce(request, func() wallet.Operation { return new(wallet.Transfer) })
			requireNoError(t, err)
			if signed.ID.String() != expectedID || len(signed.InputStates) != 1 {
				t.Fatalf("request is %v with %d input states, expected %s with 1", signed.ID, len(signed.InputStates), expectedID)
			}
		}
	}
}

func TestRecordUnderQuotedKeyIsFoundByBothSpellings(t *testing.T) {
	store := requestStore{directory: t.TempDir()}
	stored := client.NewRequest(store.network, message.Request{Kind: message.RequestEndorse})
	requireNoError(t, store.saveRequest(store.getPath(`"a\"b"`), receipt.Digest{}, stored))
	for _, key := range []string{`"a\"b"`, `a"b`} {
		_, err := store.loadOrBuild(key, receipt.Digest{}, func() (*client.Request, error) { return nil, errors.New("built again") })
		requireNoError(t, err)
	}
}

func TestUnfinishedBodiesTakeNoSlots(t *testing.T) {
	handler := newHandlerWithoutReplicas(t)
	send := func(method, target string, body io.Reader) int {
		request, response := httptest.NewRequest(method, target, body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		handler.ServeHTTP(response, request)
		return response.Code
	}
	var stalled sync.WaitGroup
	defer stalled.Wait()
	for range maxConcurrentRequests {
		reader, writer := io.Pipe()
		defer writer.Close()
		stalled.Go(func() { send(http.MethodPost, "/v1/transfer", reader) })
		_, err := writer.Write([]byte("{")) // It returns once the handler reads.
		requireNoError(t, err)
	}
	if status := send(http.MethodPost, "/v1/keys", strings.NewReader(`{"name": "alice"}`)); status != http.StatusOK {
		t.Fatalf("status is %d, expected 200", status)
	}
}

func TestBufferedBodiesAreBounded(t *testing.T) {
	var bufferedBytes atomic.Int64
	bufferedBytes.Store(maxBufferedBytes)
	for size, expected := range map[int]error{uncountedBodyBytes: nil, uncountedBodyBytes + 1: client.ErrOverloaded} {
		reader := countingReader{source: strings.NewReader(strings.Repeat(" ", size)), bufferedBytes: &bufferedBytes}
		_, err := reader.readAll()
		reader.releaseBytes()
		if !errors.Is(err, expected) || bufferedBytes.Load() != maxBufferedBytes {
			t.Errorf("%d bytes: error is %v with %d bytes left charged, expected %v", size, err, bufferedBytes.Load()-maxBufferedBytes, expected)
		}
	}
}
