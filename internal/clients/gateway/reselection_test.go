package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/message"
)

func (f *fixture) formatPayment() string {
	return fmt.Sprintf(`"kind": "copper/A", "quantity": "25t", "from_owner": %q, "to_owner": %q, "to_ledger": 0`, f.alice, f.bob)
}

// newLosingPayment gives alice four lots. Before each of the first lossCount orders of the payment is sent, carol buys its input.
func (f *fixture) newLosingPayment(lossCount int) (_ *keyedOperation, buildCount *int) {
	for range 4 {
		f.issueCopper(f.alice)
	}
	transfer, buildCount := new(wallet.Transfer), new(int)
	fingerprint, err := computeFingerprint("/v1/transfer", []byte("{"+f.formatPayment()+"}"), transfer)
	requireNoError(f.t, err)
	operation := newFailingOperation(rand.Text(), fingerprint)
	operation.selectsInputs = true
	operation.build = func() (*client.Request, error) {
		request, err := transfer.BuildRequest(f.ctx, f.wallet)
		*buildCount++
		if err == nil && *buildCount <= lossCount {
			f.postOperation("transfer", "", formatSale(request.InputStates[0].ID.String(), f.alice, f.carol), "SAVED")
		}
		return request, err
	}
	return operation, buildCount
}

func (f *fixture) requireReceiptCount(owner string, expected int) {
	f.t.Helper()
	if held := f.sendRequest("owners/"+owner+"/holdings", "", nil)[0]; len(held.Receipts) != expected || held.Error.Code != "" {
		f.t.Fatalf("holdings are %+v, expected %d receipts", held, expected)
	}
}

func testLostSelection(t *testing.T, f *fixture) {
	operation, buildCount := f.newLosingPayment(2)
	outcome, _, err := f.settler.settleOnce(f.ctx, operation)
	if err != nil || outcome.Status != client.Saved || *buildCount != 3 {
		t.Fatalf("got %v and error %v after %d orders, expected SAVED after 3", outcome.Status, err, *buildCount)
	}
	retried := f.postOperation("transfer", operation.header, f.formatPayment(), "SAVED")
	inFile := f.requireResult(f.postBatch(formatTrade(operation.header, "transfer", f.formatPayment()))[operation.header], "SAVED")
	if expected := outcome.OrderID.String(); retried.OrderID != expected || inFile.OrderID != expected {
		t.Errorf("the retries have the orders %s and %s, expected %s", retried.OrderID, inFile.OrderID, expected)
	}
	f.requireReceiptCount(f.bob, 1)

	operation, _ = f.newLosingPayment(1)
	outcome, err = f.client.SubmitSelection(f.ctx, operation.build)
	if err != nil || outcome.Status != client.Saved {
		t.Errorf("the SDK returns %v and error %v, expected SAVED", outcome.Status, err)
	}
	operation, _ = f.newLosingPayment(100)
	outcome, _, err = f.settler.settleOnce(f.ctx, operation)
	if err != nil || outcome.Status != client.Refused || outcome.Explanation == "" {
		t.Errorf("with no receipt left, got %+v and error %v, expected an explained refusal", outcome, err)
	}
	f.issueCopper(f.alice)
	f.postOperation("transfer", operation.header, f.formatPayment(), "REFUSED")
	f.requireReceiptCount(f.bob, 2)
}

// A retry overtakes the call that has built the order.
func testReportedRefusalOfSelection(t *testing.T, f *fixture) {
	operation, buildCount := f.newLosingPayment(1)
	bound, err := f.settler.bindKey(f.ctx, operation)
	requireNoError(t, err)
	f.postOperation("transfer", operation.header, f.formatPayment(), "REFUSED")
	outcome, err := f.settler.settleSelection(f.ctx, operation, bound)
	if err != nil || outcome.Status != client.Refused || *buildCount != 2 {
		t.Fatalf("got %v and error %v after %d builds, expected REFUSED after 2", outcome.Status, err, *buildCount)
	}
	f.postOperation("transfer", operation.header, f.formatPayment(), "REFUSED")
	f.requireReceiptCount(f.bob, 0)
}

// A dishonest ledger reports a lost race, and either settles the order or keeps it for later.
func testFalseRefusalOfSelection(t *testing.T, f *fixture) {
	for _, isSettled := range []bool{true, false} {
		operation, buildCount := f.newLosingPayment(0)
		ctx, cancel := context.WithCancel(f.ctx)
		_, err := f.client.RepeatSelection(ctx, func() (*client.Request, client.Outcome, error) {
			request, err := operation.build()
			if err == nil && isSettled {
				_, err = f.client.Submit(f.ctx, request)
			}
			time.AfterFunc(time.Second, cancel)
			return request, client.Outcome{Status: client.Refused, Reason: message.ReasonInputNotActive}, err
		})
		cancel()
		if err != nil || *buildCount != 1 {
			t.Errorf("isSettled is %t: got error %v after %d orders, expected 1", isSettled, err, *buildCount)
		}
	}
}

func testMemoryOfSelection(t *testing.T, f *fixture) {
	for range 8 {
		f.issueCopper(f.alice)
	}
	transfer := new(wallet.Transfer)
	_, err := computeFingerprint("/v1/transfer", []byte("{"+f.formatPayment()+"}"), transfer)
	requireNoError(t, err)
	for receiptCount, expected := range map[int64]error{7: client.ErrOverloaded, 8: nil} {
		limit := newSharedLimit(receiptCount * listedReceiptBytes)
		current := &call{wallet: f.wallet, memory: &memoryReservation{limit: limit}}
		if _, err := current.buildRoutableRequest(f.ctx, transfer); !errors.Is(err, expected) || limit.used != 0 {
			t.Errorf("with memory for %d receipts, error is %v and %d bytes stay reserved, expected %v and 0", receiptCount, err, limit.used, expected)
		}
	}
}
