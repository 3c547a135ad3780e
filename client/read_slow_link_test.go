package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func newReceiptIDs(count int) []receipt.ID {
	ids := make([]receipt.ID, count)
	for index := range ids {
		ids[index] = receipt.ID{byte(index), byte(index >> 8), 1}
	}
	return ids
}

// delayPerView makes a full batch take 2 s, twice the timeout of a quorum read without a latency sample.
const delayPerView = 2 * time.Millisecond

func TestReadOverSlowLinkIsNotRepeated(t *testing.T) {
	t.Parallel()
	network, ids := startFakeNetwork(t), newReceiptIDs(2*message.MaxReceiptIDs)
	var requestedCounts [proof.ReplicaCount]atomic.Int64
	network.connectToLedgers(t)
	network.setScript(fakeScript{
		read: func(_ proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			return network.newView(id, 0, sourceLedger)
		},
		exchange: func(replica proof.ReplicaID, batch *api.RequestBatch, _ *api.ResponseBatch) error {
			for _, read := range batch.Reads {
				idCount := len(read.ReceiptIds) / len(receipt.ID{})
				requestedCounts[replica.Index].Add(int64(idCount))
				time.Sleep(time.Duration(idCount) * delayPerView)
			}
			return nil
		},
	})
	_, err := network.client.ReadClaims(newContext(t, hangTimeout), sourceLedger, ids...)
	requireNoError(t, err)
	for index := range requestedCounts {
		if count := requestedCounts[index].Load(); count > int64(len(ids)) {
			t.Errorf("replica %d was asked for %d views, expected at most %d", index, count, len(ids))
		}
	}
}

func TestFastLiarDoesNotStallReadOverSlowLink(t *testing.T) {
	t.Parallel()
	network, ids := startFakeNetwork(t), newReceiptIDs(2*message.MaxReceiptIDs)
	network.connectToLedgers(t)
	certifyReads := network.newReadCertifier(0)
	network.setScript(fakeScript{
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			if replica.Index == 1 {
				return network.newView(id, 1, sourceLedger)
			}
			return network.newView(id, 0, sourceLedger)
		},
		exchange: func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
			if replica.Index == 1 {
				return nil
			}
			time.Sleep(time.Duration(batch.SizeVT()/len(receipt.ID{})) * delayPerView)
			return certifyReads(replica, batch, response)
		},
	})
	_, err := network.client.ReadClaims(newContext(t, hangTimeout), sourceLedger, ids...)
	requireNoError(t, err)
}

func TestReplicaContextEndsOnlyIfItsReplicaIsIdle(t *testing.T) {
	t.Parallel()
	const idleTimeout = 2 * time.Second
	network, sender := startFakeNetwork(t), proof.ReplicaID{Ledger: sourceLedger}
	network.connectToLedgers(t)
	network.setScript(fakeScript{query: func(proof.ReplicaID, *api.Query) []byte { return make([]byte, minPageProgressBytes/64) }})
	sending, cancelSending := network.client.NewReplicaContext(newContext(t, hangTimeout), sender, idleTimeout)
	defer cancelSending()
	idle, cancelIdle := network.client.NewReplicaContext(t.Context(), proof.ReplicaID{Ledger: sourceLedger, Index: 1}, 2*idleTimeout)
	defer cancelIdle()
	for ; idle.Err() == nil; time.Sleep(idleTimeout / 50) {
		_, err := network.client.QueryReplica(sending, sender, "test", nil)
		requireNoError(t, err)
	}
}

func TestReadBehindFullWindowEndsWithItsContext(t *testing.T) {
	t.Parallel()
	network, ids := startFakeNetwork(t), newReceiptIDs(2*message.MaxReceiptIDs)
	var requestedCount atomic.Int64
	network.connectToLedgers(t)
	network.setScript(fakeScript{exchange: func(_ proof.ReplicaID, batch *api.RequestBatch, _ *api.ResponseBatch) error {
		for _, read := range batch.Reads {
			requestedCount.Add(int64(len(read.ReceiptIds) / len(receipt.ID{})))
		}
		return nil
	}})
	network.client.startRead(sourceLedger, ids, &readCall{ctx: t.Context(), done: func([]message.ReceiptView, error) {}})
	if _, err := network.client.ReadClaims(newContext(t, pendingTimeout), sourceLedger, receipt.ID{1}); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("error is %v, expected %v", err, ErrUnavailable)
	}
	if count := requestedCount.Load(); count > proof.ReplicaCount*message.MaxReceiptIDs {
		t.Fatalf("the silent replicas were asked for %d views, expected at most %d each", count, message.MaxReceiptIDs)
	}
}

const queuedIDCount = 32 * message.MaxReceiptIDs

func TestSmallReadOvertakesQueuedBulkRead(t *testing.T) {
	t.Parallel()
	requireReadOvertakesQueue(t, 1, queuedIDCount)
}

func TestBasketReadOvertakesQueuedBulkRead(t *testing.T) {
	t.Parallel()
	requireReadOvertakesQueue(t, receipt.MaxInputs, queuedIDCount)
}

// A gateway's tokens share one Client. A fix must name the token in the contexts of these calls.
func TestReadOvertakesSmallReadsOfAnotherCaller(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "isEndRequested true", func(t *testing.T) { requireReadOvertakesQueue(t, 1, 1) })
}

// requireReadOvertakesQueue reads readCount IDs after it has queued calls of queuedCallSize IDs each.
func requireReadOvertakesQueue(t *testing.T, readCount, queuedCallSize int) {
	network, ids := startFakeNetwork(t), newReceiptIDs(max(queuedCallSize, 4*message.MaxReceiptIDs))
	var isEndRequested atomic.Bool
	network.connectToLedgers(t)
	network.setScript(fakeScript{
		read: func(_ proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			if id == ids[len(ids)-1] {
				isEndRequested.Store(true)
			}
			return network.newView(id, 0, sourceLedger)
		},
		exchange: func(_ proof.ReplicaID, batch *api.RequestBatch, _ *api.ResponseBatch) error {
			time.Sleep(time.Duration(batch.SizeVT()/len(receipt.ID{})) * delayPerView / 2)
			return nil
		},
	})
	for callIDs := range slices.Chunk(ids, queuedCallSize) {
		network.client.startRead(sourceLedger, callIDs, &readCall{ctx: t.Context(), done: func([]message.ReceiptView, error) {}})
	}
	_, err := network.client.ReadClaims(newContext(t, hangTimeout), sourceLedger, ids[:readCount]...)
	if err != nil || isEndRequested.Load() {
		t.Fatalf("error is %v with isEndRequested %t, expected an answer before the end of the bulk read", err, isEndRequested.Load())
	}
}
