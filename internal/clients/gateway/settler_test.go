package gateway

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func newTestSettler(t *testing.T) *settler {
	sdk, profile := newProfileWithoutReplicas(t)
	s := newGateway(t.Context(), sdk, profile, "token").settler
	t.Cleanup(func() { requireNoError(t, s.store.Close()) })
	return s
}

// newFailingOperation returns an operation that only a stored record can satisfy.
func newFailingOperation(header string, fingerprint receipt.Digest) *keyedOperation {
	return &keyedOperation{header: header, fingerprint: fingerprint, limits: &TokenLimits{}, build: func() (*client.Request, error) { return nil, io.EOF }}
}

func newTestOperation(s *settler, header, reference string, inputVersion uint64) *keyedOperation {
	operation := newFailingOperation(header, receipt.Digest{1})
	operation.build = func() (*client.Request, error) {
		request := client.NewRequest(s.client.Network(), message.Request{Kind: message.RequestEndorse, Reference: reference})
		request.InputStates = []receipt.State{{Version: inputVersion, Kind: "copper/A", Backing: receipt.Backing{{Quantity: 1}}}}
		return request, nil
	}
	return operation
}

func TestIdempotencyKeyBindsOneRequest(t *testing.T) {
	s := newTestSettler(t)
	_, err := s.bindKey(t.Context(), newFailingOperation("key", receipt.Digest{2}))
	if !errors.Is(err, io.EOF) {
		t.Fatalf("error is %v, expected that of the build", err)
	}
	bindings, errs := make([]*binding, 9), make([]error, 9)
	var retries sync.WaitGroup
	for index := range 8 {
		retries.Go(func() {
			bindings[index], errs[index] = s.bindKey(t.Context(), newTestOperation(s, "key", strconv.Itoa(index), 1))
		})
	}
	retries.Wait()
	bindings[8], errs[8] = s.bindKey(t.Context(), newFailingOperation(`"key"`, receipt.Digest{1}))
	requireNoError(t, errors.Join(errs...))
	for _, bound := range bindings {
		if bound.request.ID != bindings[0].request.ID {
			t.Fatalf("one key is bound to the requests %v and %v", bound.request.ID, bindings[0].request.ID)
		}
	}
	_, err = s.bindKey(t.Context(), newFailingOperation("key", receipt.Digest{2}))
	if !errors.Is(err, errKeyReused) {
		t.Fatalf("error is %v, expected %v", err, errKeyReused)
	}
}

// Two gateways can build equal requests in one microsecond.
func TestTwoKeysNeverShareOneRequest(t *testing.T) {
	s := newTestSettler(t)
	var keysByOrder sync.Map
	var calls sync.WaitGroup
	for index := range 8 {
		calls.Go(func() {
			key, reference := strconv.Itoa(index), ""
			operation := newFailingOperation(key, receipt.Digest{1})
			operation.build = func() (*client.Request, error) {
				reference += "x"
				return newTestOperation(s, key, reference, 1).build()
			}
			bound, err := s.bindKey(t.Context(), operation)
			if err != nil {
				t.Error(err)
			} else if other, isShared := keysByOrder.LoadOrStore(bound.request.ID, key); isShared {
				t.Errorf("keys %s and %s share request %v", key, other, bound.request.ID)
			}
		})
	}
	calls.Wait()
}

// The fixture is this request in format version 1. A new field in
// an operation must not change the fingerprint of a request that lacks it.
func TestRetryUsesIdempotencyFileOfFormatVersion1(t *testing.T) {
	const expectedID = "00066489195f437dd28feff86bd2f063374a696bbe1c96a5820c01861cfc3901"
	s := newTestSettler(t)
	s.version1 = "testdata/requests-v1"
	var network receipt.NetworkID
	requireNoError(t, network.UnmarshalText([]byte("bb68fd07795dfbf372b2f2b4f649e617")))
	const fields = `"receipts": ["7238515b7e00930eccbf4226dcd30d31"], `
	// A new request with either of the last two bodies is invalid.
	for _, body := range []string{`"to_ledger": 1`, `"to_ledger": 1, "to_owner": null`, `"TO_LEDGER": 1`} {
		for _, key := range []string{`trade-1`, `"trade-1"`} {
			fingerprint, err := computeFingerprint("/v1/transfer", []byte("{"+fields+body+"}"), new(wallet.Transfer))
			requireNoError(t, err)
			bound, err := s.bindKey(t.Context(), newFailingOperation(key, fingerprint))
			requireNoError(t, err)
			id := bound.request.ComputeID(network)
			if id.String() != expectedID || len(bound.request.InputStates) != 1 {
				t.Fatalf("request is %v with %d input states, expected %s with 1", id, len(bound.request.InputStates), expectedID)
			}
		}
	}
}

func TestRecordUnderQuotedKeyIsFoundByBothSpellings(t *testing.T) {
	s := newTestSettler(t)
	profile := identity.Profile{Directory: t.TempDir()}
	requireNoError(t, os.MkdirAll(filepath.Join(profile.Directory, "gateway", "requests"), 0o700))
	s.version1 = findVersion1Directory(profile)
	content, err := json.Marshal(version1File{FormatVersion: 1, Request: (&message.Request{Kind: message.RequestEndorse}).AppendTo(nil)})
	requireNoError(t, errors.Join(err, durable.CreateFile(s.version1.getPath(`"a\"b"`), content, 0o600)))
	for _, key := range []string{`"a\"b"`, `a"b`} {
		_, err := s.bindKey(t.Context(), newFailingOperation(key, receipt.Digest{}))
		requireNoError(t, err)
	}
}

func TestPaddingThatIsBoundDuringTheBuildIsReplayed(t *testing.T) {
	s := newTestSettler(t)
	for key, isFromFile := range map[string][2]bool{"1": {true, true}, "2": {true, false}, "3": {false, true}, "4": {false, false}} {
		fast, slow := newTestOperation(s, "00"+key, "fast"+key, 1), newTestOperation(s, key, "slow"+key, 1)
		fast.isFromFile, slow.isFromFile = isFromFile[0], isFromFile[1]
		var first *binding
		build := slow.build
		slow.build = func() (_ *client.Request, err error) {
			first, err = s.bindKey(t.Context(), fast)
			requireNoError(t, err)
			return build()
		}
		second, err := s.bindKey(t.Context(), slow)
		requireNoError(t, err)
		if isShared, expected := first.request.ID == second.request.ID, fast.isFromFile || slow.isFromFile; isShared != expected {
			t.Errorf("with isFromFile %v, isShared is %t, expected %t", isFromFile, isShared, expected)
		}
	}
}

// bindAfterEarlierRelease binds header after storing key 007 as 9fe2ba7 does for a file or a single request.
func bindAfterEarlierRelease(t *testing.T, header string, isFromFile bool, fingerprint receipt.Digest) *binding {
	s := newTestSettler(t)
	request, err := newTestOperation(s, "007", "earlier", 1).build()
	requireNoError(t, err)
	_, err = s.store.BindKey(t.Context(), "007", nil, orderstore.Record{OrderID: request.ID, Fingerprint: receipt.Digest{1}, Request: encodeStoredRequest(request)})
	requireNoError(t, err)
	operation := newTestOperation(s, header, "later", 1)
	operation.isFromFile, operation.fingerprint = isFromFile, fingerprint
	bound, err := s.bindKey(t.Context(), operation)
	requireNoError(t, err)
	return bound
}

func TestKeyOfEarlierReleaseMatchesOtherPaddingsOnlyInFiles(t *testing.T) {
	for _, fingerprint := range []receipt.Digest{{1}, {2}} {
		if bindAfterEarlierRelease(t, "7", false, fingerprint).isReplayed {
			t.Error("single request 7 replays key 007")
		}
	}
	if !bindAfterEarlierRelease(t, "7", true, receipt.Digest{1}).isReplayed || !bindAfterEarlierRelease(t, "007", false, receipt.Digest{1}).isReplayed {
		t.Error("trade 7 or single request 007 does not replay key 007")
	}
}

func TestSingleRequestReplaysOtherPaddingOfAnEarlierReleasesFile(t *testing.T) {
	knownbug.ExpectFailure(t, "signed again", func(t *testing.T) {
		if !bindAfterEarlierRelease(t, "7", false, receipt.Digest{1}).isReplayed {
			t.Fatal("trade 007 was signed again under key 7")
		}
	})
}
