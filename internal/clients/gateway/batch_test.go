package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func testRefusalIsFinal(_ *testing.T, f *fixture) {
	sale := formatSale(f.issueCopper(f.alice), f.alice, f.bob) + `, "deadline": "1s"`
	id := f.storeTransfer("expired", sale).ID.String()
	f.requireResult(f.sendRequest("orders/"+id+"?timeout=2m", "", nil)[0], "REFUSED")
	f.requireResult(f.postBatch(formatTrade("expired", "transfer", sale))["expired"], "REFUSED")
}

func testReusedTradeIDs(_ *testing.T, f *fixture) {
	sale := formatTrade("T2", "transfer", formatSale("T1#1", f.alice, f.bob))
	first := formatTrade("T1", "split", formatSplit(f.issueCopper(f.alice))) + sale
	f.requireResult(f.postBatch(first)["T2"], "SAVED")
	results := f.postBatch(formatTrade("T1", "split", formatSplit(f.issueCopper(f.alice))), sale, formatTrade("T3", "transfer", formatSale("T2#1", f.bob, f.carol)))
	f.requireResult(results["T2"], "idempotency_key_reused")
	f.requireResult(results["T3"], "SKIPPED")
	f.requireResult(f.postBatch(first)["T2"], "SAVED")
}

func testIDsWithoutLeadingZeros(t *testing.T, f *fixture) {
	for first, second := range map[string]string{"0017": "17", "18": "00018", "00": "0"} {
		fields := formatSale(f.issueCopper(f.alice), f.alice, f.bob)
		original := f.requireResult(f.postBatch(formatTrade(first, "transfer", fields))[first], "SAVED")
		repeated := f.requireResult(f.postBatch(formatTrade(second, "transfer", fields))[second], "SAVED")
		if repeated.OrderID != original.OrderID {
			t.Errorf("id %q has order %s, expected %s of id %q", second, repeated.OrderID, original.OrderID, first)
		}
	}
	f.requireResult(f.postBatch(formatTrade("017", "issue", formatIssue(f.bob)))["017"], "idempotency_key_reused")
	f.requireResult(f.postBatch(formatTrade("019", "split", formatSplit(f.issueCopper(f.bob))), formatTrade("20", "transfer", formatSale("19#1", f.bob, f.carol)))["20"], "SAVED")
}

func testPaddedKeyOfSingleRequest(t *testing.T, f *fixture) {
	fields := formatSale(f.issueCopper(f.alice), f.alice, f.bob)
	original := f.requireResult(f.postBatch(formatTrade("0031", "transfer", fields))["0031"], "SAVED")
	for _, key := range []string{`31`, `"031"`} {
		if repeated := f.postOperation("transfer", key, fields, "SAVED"); repeated.OrderID != original.OrderID {
			t.Errorf("key %s has order %s, expected %s", key, repeated.OrderID, original.OrderID)
		}
	}
	f.postOperation("issue", "31", formatIssue(f.bob), "idempotency_key_reused")
	f.postOperation("issue", "32", formatIssue(f.bob), "SAVED")
	f.postOperation("issue", "032", formatIssue(f.bob), "SAVED")
}

func testTwoNamesOfOneReceipt(t *testing.T, f *fixture) {
	for op, fields := range map[string]string{"issue": formatIssue(f.alice), "split": formatSplit(f.issueCopper(f.alice))} {
		file := formatTrade(op, op, fields)
		id := f.requireResult(f.postBatch(file)[op], "SAVED").Receipts[0].ID
		file += formatTrade("first", "transfer", formatSale(op+"#1", f.alice, f.bob)) + formatTrade("second", "transfer", formatSale(id, f.bob, f.carol))
		ctx := context.WithValue(f.ctx, callKey{}, &call{body: []byte(file), wallet: f.wallet, memory: f.memory.newReservation("")})
		batch, err := f.parseBatch(httptest.NewRequestWithContext(ctx, http.MethodPost, batchPath, nil))
		requireNoError(t, err)
		if trades := batch.(*batchCall).trades; !slices.Contains(trades[1].Dependents, trades[2]) {
			t.Errorf("%s: the sale by receipt ID does not wait for the sale by output number", op)
		}
	}
}
