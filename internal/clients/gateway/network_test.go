package gateway

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/inprocess"
)

// hangTimeout only detects a hang.
const hangTimeout = 2 * time.Minute

// fixture is a gateway to one ledger that runs in this process.
type fixture struct {
	*gateway
	t       *testing.T
	ctx     context.Context
	handler http.Handler
	// token authorizes the requests.
	token string
	// These name keys that no other test uses.
	alice, bob, carol string
}

// testResult has the fields of an outcome, an error, a batch's result, a history and a feed page.
type testResult struct {
	ID, Outcome, Reference, Reason string
	OrderID                        string `json:"order_id"`
	Receipts                       []struct{ ID string }
	Events                         []testResult
	Error                          struct{ Code, Message string }
}

func TestWithLedger(t *testing.T) {
	sdk, profile := inprocess.StartLedgers(t, devnet.Options{LedgerCount: 1})
	g := newGateway(t.Context(), sdk, profile, "token")
	t.Cleanup(func() { requireNoError(t, g.settler.store.Close()) })
	mux, log := g.newMux(), startRequestLog(t.Context(), io.Discard, g.metrics)
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { log.observeRequest(mux, response, request) })
	for name, run := range map[string]func(*testing.T, *fixture){
		"refusal is final": testRefusalIsFinal, "lookup stores proof": testLookupStoresProof, "proof without store": testProofWithoutStore,
		"proof file needs no ledger": testProofFileNeedsNoLedger, "padded key of single request": testPaddedKeyOfSingleRequest,
		"reused trade IDs": testReusedTradeIDs, "two names of one receipt": testTwoNamesOfOneReceipt, "keys of two desks": testKeysOfTwoDesks,
		"IDs without leading zeros": testIDsWithoutLeadingZeros, "limited history": testLimitedHistory, "revocation": testRevocationOfOpenRequests,
		"cancelled trade": testCancelledTrade, "cancellation needs a signer's token": testCancellationNeedsSignersToken,
		"order of an earlier release": testOrderOfEarlierRelease, "fast proof file": testFastProofFile,
		"lost selection": testLostSelection, "reported refusal of a selection": testReportedRefusalOfSelection,
		"false refusal of a selection": testFalseRefusalOfSelection, "memory of a selection": testMemoryOfSelection,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
			defer cancel()
			for sdk.CheckRoute(ctx, sdk.BuildEndorse(0, nil, client.Options{})) != nil { // This waits for the ledger to start.
				requireNoError(t, ctx.Err())
			}
			f := &fixture{gateway: g, t: t, ctx: ctx, handler: handler, token: "token", alice: rand.Text(), bob: rand.Text(), carol: rand.Text()}
			for _, name := range []string{f.alice, f.bob, f.carol} {
				_, err := profile.CreateKey(name)
				requireNoError(t, err)
			}
			run(t, f)
		})
	}
}

// limitToken returns a copy of f with a new token for the key called owner, and the token's name.
func (f *fixture) limitToken(owner string) (_ *fixture, name string) {
	limited, description := *f, LimitedToken{Name: rand.Text()}
	key, err := f.wallet.ParseOwner(owner)
	requireNoError(f.t, err)
	description.Keys = append(description.Keys, key)
	limited.token, err = f.limitedTokens.CreateToken(description)
	requireNoError(f.t, err)
	return &limited, description.Name
}

// sendRequest returns the lines of the response. A nil body selects GET, and an empty key omits the header.
func (f *fixture) sendRequest(endpoint, key string, body io.Reader) (results []testResult) {
	request, response := httptest.NewRequestWithContext(f.ctx, http.MethodPost, "/v1/"+endpoint, body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+f.token)
	if body == nil {
		request.Method = http.MethodGet
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	f.handler.ServeHTTP(response, request)
	for line := range strings.Lines(response.Body.String()) {
		var result testResult
		if err := json.Unmarshal([]byte(line), &result); err != nil {
			f.t.Error(err)
		}
		results = append(results, result)
	}
	return results
}

// requireResult compares expected with the outcome or the error code of result.
func (f *fixture) requireResult(result testResult, expected string) testResult {
	f.t.Helper()
	if result.Outcome != expected && result.Error.Code != expected {
		f.t.Fatalf("result is %+v, expected %s", result, expected)
	}
	return result
}

func (f *fixture) postOperation(endpoint, key, fields, expected string) testResult {
	f.t.Helper()
	return f.requireResult(f.sendRequest(endpoint, key, strings.NewReader("{"+fields+"}"))[0], expected)
}

// postBatch returns the results by trade ID.
func (f *fixture) postBatch(lines ...string) map[string]testResult {
	results := map[string]testResult{}
	for _, result := range f.sendRequest("batch", "", strings.NewReader(strings.Join(lines, ""))) {
		results[result.ID] = result
	}
	return results
}

func (f *fixture) issueCopper(owner string) (id string) {
	f.t.Helper()
	return f.postOperation("issue", "", formatIssue(owner), "SAVED").Receipts[0].ID
}

// storeTransfer binds key without sending the order, as a gateway does before it crashes.
func (f *fixture) storeTransfer(key, fields string) *client.Request {
	transfer := new(wallet.Transfer)
	fingerprint, err := computeFingerprint("/v1/transfer", []byte("{"+fields+"}"), transfer)
	requireNoError(f.t, err)
	operation := newFailingOperation(key, fingerprint)
	operation.build = func() (*client.Request, error) { return transfer.BuildRequest(f.ctx, f.wallet) }
	bound, err := f.settler.bindKey(f.ctx, operation)
	requireNoError(f.t, err)
	return bound.request
}

func formatIssue(owner string) string {
	return fmt.Sprintf(`"ledger": 0, "owner": %q, "kind": "copper/A", "quantity": "25t", "warrant": %q`, owner, rand.Text())
}

func formatSale(id, seller, buyer string) string {
	return fmt.Sprintf(`"receipts": [%q], "from_owner": %q, "to_owner": %q, "to_ledger": 0`, id, seller, buyer)
}

func formatSplit(id string) string { return fmt.Sprintf(`"receipt": %q, "quantities": ["1t"]`, id) }

func formatTrade(id, op, fields string) string {
	return fmt.Sprintf(`{"id": %q, "op": %q, %s}`+"\n", id, op, fields)
}
