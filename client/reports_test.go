package client

import (
	"errors"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestTaintIsUnverifiedWhileOnlyTheControllerAnswers(t *testing.T) {
	t.Parallel()
	network, ctx, id := startFakeNetwork(t), newContext(t, hangTimeout), receipt.ID{1}
	// While partition is locked, the other ledgers' streams stay open without a response.
	var partition sync.RWMutex
	network.setScript(fakeScript{
		exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
			if replica.Ledger != sourceLedger {
				partition.RLock()
				defer partition.RUnlock()
			}
			return nil
		},
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			return network.newView(id, 0, replica.Ledger)
		},
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			if query.Kind == api.QueryHeight {
				return encodeQuery(1)
			}
			return encodeQuery(api.HoldingsResult{ReceiptIDs: id[:], IsLastRange: true})
		},
	})
	readReceipt := func() error {
		views, err := network.client.Read(ctx, sourceLedger, id)
		if len(views) != 1 || ctx.Err() != nil {
			t.Fatalf("result has %d views and error %v, expected 1 view before the timeout", len(views), err)
		}
		return err
	}

	partition.Lock()
	if err := readReceipt(); !errors.Is(err, ErrTaintUnverified) {
		t.Errorf("first read: error is %v, expected %v", err, ErrTaintUnverified)
	}
	views, _, err := network.client.ListHoldings(ctx, Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger))
	partition.Unlock()
	if len(views) != 1 || !errors.Is(err, ErrTaintUnverified) {
		t.Fatalf("holdings have %d views and error %v, expected 1 and %v", len(views), err, ErrTaintUnverified)
	}
	for err != nil {
		err = readReceipt()
	}
	partition.Lock()
	defer partition.Unlock()
	for err == nil {
		err = readReceipt()
	}
	if !errors.Is(err, ErrTaintUnverified) {
		t.Errorf("after the second partition: error is %v, expected %v", err, ErrTaintUnverified)
	}
}
