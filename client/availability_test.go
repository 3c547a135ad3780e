package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// newOutageScripts returns one script for each way in which destinationLedger can be down.
func newOutageScripts(t *testing.T) map[string]fakeScript {
	return map[string]fakeScript{
		"no quorum":         {isReady: func(replica proof.ReplicaID) bool { return replica.Ledger != destinationLedger }},
		"one lying replica": {isReady: func(replica proof.ReplicaID) bool { return replica.Ledger != destinationLedger || replica.Index == 0 }},
		"two silent replicas": {exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
			if replica.Ledger == destinationLedger && replica.Index < 2 {
				<-t.Context().Done()
			}
			return nil
		}},
		"silent": {exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
			if replica.Ledger == destinationLedger {
				<-t.Context().Done()
			}
			return nil
		}},
	}
}

func TestOrderIsNotSentWhileLedgerIsDown(t *testing.T) {
	t.Parallel()
	for name := range newOutageScripts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, script := startFakeNetwork(t), newOutageScripts(t)[name]
			transfer, event := network.newTransfer(t)
			requireNoError(t, network.client.CheckRoute(newContext(t, hangTimeout), transfer))
			var entryCount atomic.Int64
			script.decide = func(proof.ReplicaID, uint64, *api.ResponseBatch) { entryCount.Add(1) }
			network.setScript(script)
			ctx := newContext(t, hangTimeout)
			for ctx.Err() == nil && network.client.getSession(destinationLedger).isReady() {
				time.Sleep(readinessPollInterval)
			}
			inputs := []receipt.State{network.newView(receipt.ID{1}, 0, sourceLedger).State, network.newView(receipt.ID{2}, 1, destinationLedger).State}
			merge, err := network.client.BuildMerge(inputs, thirdLedger, network.owner.PublicKey(), Options{})
			requireNoError(t, err)
			merge.Sign(network.owner)
			for _, request := range []*Request{transfer, merge} {
				outcome, err := network.client.Submit(ctx, request)
				if !errors.Is(err, ErrUnavailable) || outcome.Status != Pending || entryCount.Load() != 0 {
					t.Fatalf("outcome is %v with error %v after %d entries, expected PENDING, ErrUnavailable and none", outcome.Status, err, entryCount.Load())
				}
			}
			if script.exchange != nil {
				return // Its streams stay blocked.
			}
			network.setScript(fakeScript{register: network.scriptRegistration(transfer), decide: func(replica proof.ReplicaID, tag uint64, response *api.ResponseBatch) {
				if replica.Ledger == destinationLedger {
					network.addOutcomes(response, destinationLedger, []uint64{tag}, event)
				}
			}})
			outcome, err := network.client.Submit(ctx, transfer)
			if outcome.Status != Saved {
				t.Fatalf("the retry is %v with error %v, expected SAVED", outcome.Status, err)
			}
		})
	}
}

func TestClientPollsOnlyWhileItHasCalls(t *testing.T) {
	t.Parallel()
	network, ctx := startHomeNetwork(t, panelSize), newContext(t, hangTimeout)
	var keysCount, statusCount atomic.Int64
	network.setScript(fakeScript{exchange: func(_ proof.ReplicaID, batch *api.RequestBatch, _ *api.ResponseBatch) error {
		for _, query := range batch.Queries {
			if query.Kind == api.QueryStatus {
				statusCount.Add(1)
			} else {
				keysCount.Add(1)
			}
		}
		return nil
	}})
	for network.client.checkReadiness(ctx, network.client.listPanel()) != nil && ctx.Err() == nil { // A loaded machine can delay an answer.
	}
	time.Sleep(monitorInterval) // The last answers arrive.
	keysCount.Store(0)
	statusCount.Store(0)
	start := time.Now()
	time.Sleep(2 * monitorInterval)
	// A poll of each ledger in each interval would need more than twice as many.
	maxCount := proof.ReplicaCount * (2 + int64(time.Since(start)/monitorInterval))
	if keysCount.Load() > maxCount || statusCount.Load() > 0 {
		t.Fatalf("an idle client has sent %d keys queries and %d status queries, expected at most %d and 0", keysCount.Load(), statusCount.Load(), maxCount)
	}
}
