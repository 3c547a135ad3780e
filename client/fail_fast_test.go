package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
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

func TestFailFastEndsASearchThatNeedsALedgerThatIsDown(t *testing.T) {
	t.Parallel()
	network, id := startFakeNetwork(t), receipt.ID{1}
	views := [...]*message.ReceiptView{network.newView(id, 0, sourceLedger), nil, network.newView(id, 2, thirdLedger)}
	views[sourceLedger].Status, views[sourceLedger].MovedTo, views[thirdLedger].Status = message.StatusMoved, destinationLedger, message.StatusConsumed
	script := newOutageScripts(t)["silent"]
	script.read = func(replica proof.ReplicaID, _ receipt.ID) *message.ReceiptView { return views[replica.Ledger] }
	network.setScript(script)
	ctx, _ := WithFailFast(newContext(t, hangTimeout))
	_, err := network.client.LocateReceipts(ctx, id)
	if !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
		t.Errorf("error is %v with context error %v, expected ErrUnavailable before the timeout", err, ctx.Err())
	}
}
