package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFailFastSkipsOnlyLedgerThatIsDown(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.setScript(newOutageScripts(t)["silent"])
	ctx, listSkipped := WithFailFast(newContext(t, hangTimeout))
	slowCall, cancel := network.client.newLedgerContext(ctx, sourceLedger)
	defer cancel()
	_, err := network.client.ReadClaims(ctx, destinationLedger, receipt.ID{1})
	if !errors.Is(err, ErrUnavailable) || listSkipped() != label.NewSet(destinationLedger) {
		t.Fatalf("error is %v and skipped ledgers are %v, expected ErrUnavailable and ledger %d", err, listSkipped(), destinationLedger)
	}
	requireNoError(t, slowCall.Err())
}
