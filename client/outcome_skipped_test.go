package client

import (
	"errors"
	"testing"
)

func TestSkippedLedgerDoesNotMakeARequestPruned(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	request := network.scriptReplies(t, destinationLedger, func(r reply) { r.certifyEvent(r.Ledger, r.settled) })
	ctx, _ := WithFailFast(newContext(t, hangTimeout))
	ctx.Value(failFastKey{}).(*skippedLedgers).addLedger(destinationLedger)
	_, err := network.client.waitForRequest(ctx, destinationLedger, request.ID)
	if !errors.Is(err, ErrUnavailable) {
		t.Fatalf("error is %v, expected %v", err, ErrUnavailable)
	}
}
