package gateway

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

// The tests in webtest/ run every endpoint against real replicas. These need none.

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newProfileWithoutReplicas(t *testing.T) (*client.Client, identity.Profile) {
	return newProfileWithLedgerCount(t, 1)
}

func newProfileWithLedgerCount(t *testing.T, ledgerCount int) (*client.Client, identity.Profile) {
	directory := t.TempDir()
	_, err := devnet.Create(directory, devnet.Options{LedgerCount: ledgerCount})
	requireNoError(t, err)
	sdk, err := client.Open(directory)
	requireNoError(t, err)
	t.Cleanup(func() { sdk.Close() })
	return sdk, identity.Profile{Directory: directory}
}

func newHandlerWithoutReplicas(t *testing.T) http.Handler {
	sdk, profile := newProfileWithoutReplicas(t)
	store := NewOrderStore(profile) // On a busy machine, its creation could outlast readinessTimeout.
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	requireNoError(t, store.CheckHealth(t.Context()))
	handler, closeHandler := NewHandler(sdk, profile, "token", io.Discard)
	t.Cleanup(func() { requireNoError(t, closeHandler()) })
	return handler
}

func TestRequestLogHasNoSecrets(t *testing.T) {
	sdk, profile := newProfileWithoutReplicas(t)
	var log strings.Builder
	handler, closeHandler := NewHandler(sdk, profile, "SECRET", &log)
	request := httptest.NewRequest(http.MethodGet, "/v1/orders/SECRET?timeout=SECRET", strings.NewReader("SECRET"))
	request.Header.Set("Authorization", "Bearer SECRET")
	request.Header.Set("Idempotency-Key", "SECRET")
	handler.ServeHTTP(httptest.NewRecorder(), request)
	requireNoError(t, closeHandler())
	const expected = `"token_name":"(token file)","method":"GET","route":"/v1/orders/{id}","status":400,"error":"invalid_request"`
	if !strings.Contains(log.String(), expected) || strings.Contains(log.String(), "SECRET") {
		t.Fatalf("log is %s, expected %s and no secret", &log, expected)
	}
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
		{"GET /ready", "", "", 503, "no ledger answers"},
		{"GET /metrics", "", "", 401, "unauthorized"},
		{"GET /metrics", "token", "", 200, `request_duration_seconds_count{route="/ready",status="503"} 1`},
		{"GET /metrics", "token", "", 200, "\ntessera_gateway_unstored_proofs_total 0"},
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
		{"GET /v1/stock?as_of=2027-01-01", "token", "", 400, "RFC 3339"},
		{"GET /v1/stock?as_of=2999-01-01T00:00:00Z", "token", "", 400, "not in the future"},
		{"GET /v1/stock?format=xml", "token", "", 400, "json or csv"},
		{"GET /v1/receipts/12", "token", "", 400, "hexadecimal"},
		{"GET /v1/ledgers/0/exposure?cursor=" + *encodeCursor(listCursor{ID: "old"}), "token", "", 410, "cursor_expired"},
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
	for range maxConcurrentWrites {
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
	bufferedBytes := newSharedLimit(maxBufferedBytes)
	bufferedBytes.tryAcquire("", maxBufferedBytes)
	for size, expected := range map[int]error{uncountedBodyBytes: nil, uncountedBodyBytes + 1: client.ErrOverloaded} {
		reader := countingReader{source: strings.NewReader(strings.Repeat(" ", size)), bufferedBytes: bufferedBytes}
		_, err := reader.readAll()
		reader.releaseBytes()
		if !errors.Is(err, expected) || bufferedBytes.used != maxBufferedBytes {
			t.Errorf("%d bytes: error is %v with %d bytes left charged, expected %v", size, err, bufferedBytes.used-maxBufferedBytes, expected)
		}
	}
}
