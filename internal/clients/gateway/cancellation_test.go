package gateway

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

func (f *fixture) postCancellation(id receipt.OrderID, query string) testResult {
	return f.sendRequest("orders/"+id.String()+"/cancel?timeout=2m"+query, "", strings.NewReader(""))[0]
}

func (f *fixture) requireRefusal(result testResult, reason string) {
	f.t.Helper()
	if !strings.HasPrefix(f.requireResult(result, "REFUSED").Reason, reason+":") {
		f.t.Fatalf("reason is %q, expected %s", result.Reason, reason)
	}
}

func testCancelledTrade(t *testing.T, f *fixture) {
	id := f.issueCopper(f.alice)
	sale, resale := formatSale(id, f.alice, f.bob), formatSale(id, f.bob, f.carol)
	f.requireRefusal(f.postCancellation(f.storeTransfer("cancelled", sale).ID, ""), "cancelled")
	f.requireRefusal(f.postOperation("transfer", "cancelled", sale, "REFUSED"), "cancelled")
	results := f.postBatch(formatTrade("cancelled", "transfer", sale), formatTrade("after-cancelled", "transfer", resale))
	f.requireRefusal(results["cancelled"], "cancelled")
	f.requireResult(results["after-cancelled"], outcomeSkipped)

	results = f.postBatch(formatTrade("replacement", "transfer", sale), formatTrade("after-cancelled", "transfer", resale))
	saleID, err := receipt.ParseOrderID(f.requireResult(results["replacement"], "SAVED").OrderID)
	requireNoError(t, err)
	f.requireResult(results["after-cancelled"], "SAVED")
	f.requireResult(f.postCancellation(saleID, ""), "SAVED")
}

func testCancellationNeedsSignersToken(t *testing.T, f *fixture) {
	seller, _ := f.limitToken(f.alice)
	buyer, _ := f.limitToken(f.bob)
	stored, foreign := f.storeTransfer("of-alice", formatSale(f.issueCopper(f.alice), f.alice, f.bob)), f.buildSale()
	_, err := f.client.Submit(f.ctx, foreign)
	requireNoError(t, err)
	file, err := client.EncodeOrderFile(f.client.Network(), f.buildSale())
	requireNoError(t, err)
	for _, query := range []string{"", "&key=" + f.alice, "&key=" + f.bob, "&key=authority"} {
		f.requireResult(buyer.postCancellation(stored.ID, query), "permission_denied")
		f.requireResult(buyer.postCancellation(foreign.ID, query), "permission_denied")
		f.requireResult(buyer.sendRequest("orders/cancel?timeout=2m"+query, "", strings.NewReader(string(file)))[0], "permission_denied")
	}
	f.requireRefusal(seller.postCancellation(stored.ID, ""), "cancelled")
	f.requireResult(buyer.postCancellation(stored.ID, ""), "permission_denied")
	f.requireRefusal(f.sendRequest("orders/cancel?key=authority", "", strings.NewReader(string(file)))[0], "cancelled")
}

// testOrderOfEarlierRelease retries a key that a gateway bound before the upgrade, without sending the order.
func testOrderOfEarlierRelease(t *testing.T, f *fixture) {
	const key = "before-upgrade"
	current := f.buildSale()
	content, sale := current.Request, formatSale(current.InputStates[0].ID.String(), f.alice, f.bob)
	content.Order.Header = receipt.OrderHeader{Deadline: content.Order.Header.Deadline, Mode: receipt.ModeFast}
	earlier := client.NewRequest(f.client.Network(), content)
	signer, err := f.wallet.FindSigner(current.InputStates[0].Owner)
	requireNoError(t, err)
	earlier.InputStates = current.InputStates
	earlier.Sign(signer)
	fingerprint, err := computeFingerprint("/v1/transfer", []byte("{"+sale+"}"), new(wallet.Transfer))
	requireNoError(t, err)
	operation := newFailingOperation(key, fingerprint)
	operation.build = func() (*client.Request, error) { return earlier, nil }
	_, err = f.settler.bindKey(f.ctx, operation)
	requireNoError(t, err)

	f.requireRefusal(f.postOperation("transfer", key, sale, "REFUSED"), "earlier_release")
	f.postOperation("transfer", "after-upgrade", sale, "SAVED")
	f.requireRefusal(f.postBatch(formatTrade(key, "transfer", sale))[key], "earlier_release")
	file, err := client.EncodeOrderFile(f.client.Network(), earlier)
	requireNoError(t, err)
	f.requireResult(f.sendRequest("orders/sign?key="+f.alice, "", strings.NewReader(string(file)))[0], "invalid_request")
}
