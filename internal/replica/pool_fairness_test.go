package replica

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestLightClientOvertakesBacklog(t *testing.T) {
	read := message.Request{Kind: message.RequestRead, ReceiptIDs: make([]receipt.ID, 1)}
	preparer := ledger.New(ledger.Config{Genesis: prooftest.NewManifest(1), Keyring: prooftest.NewKeyring(1)}, table.NewStore(table.Options{}), nil)
	request := preparer.PrepareRequests([][]byte{read.AppendTo(nil)}, false)[0]
	var pool requestPool
	heavy, lightID := &session{account: &account{pendingBytes: lightClientBytes + 1}}, receipt.OrderID{1}
	for range 2 * maxBlockRequests {
		pool.queue = append(pool.queue, &pooledRequest{PreparedRequest: request, session: heavy})
	}
	request.ID = lightID
	pool.queue = append(pool.queue, &pooledRequest{PreparedRequest: request, session: &session{account: new(account)}})
	selected, _ := pool.selectRequests(maxBlockRequestWeight)
	if index := slices.IndexFunc(selected, func(request ledger.PreparedRequest) bool { return request.ID == lightID }); index < 0 || len(selected) != maxBlockRequests {
		t.Errorf("the light client's request has index %d of %d, expected it in a full block", index, len(selected))
	}
}
