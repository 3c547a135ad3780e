package client

import (
	"context"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A replica that is behind has registered neither the input nor the order, and so calls the input spent.
func TestLiarAndLaggingReplicaCauseNoSecondSelection(t *testing.T) {
	t.Parallel()
	network, inputs := startFakeNetwork(t), []receipt.State{newAssetState(1, 1, sourceLedger, 1)}
	for spentReplicas, expected := range map[uint8]bool{0b0011: false, 0b0110: false, 0b1100: false, 0b1001: false, 0b0111: true, 0b1110: true} {
		network.setScript(fakeScript{query: func(replica proof.ReplicaID, _ *api.Query) []byte {
			if spentReplicas&(1<<replica.Index) != 0 {
				return encodeQuery(api.InputsSpent)
			}
			return encodeQuery(api.InputsTaken)
		}})
		timeout := hangTimeout
		if !expected {
			timeout = 500 * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if isSpent := network.client.isSpentElsewhere(ctx, receipt.OrderID{}, inputs); isSpent != expected {
			t.Errorf("isSpent is %t if the replicas %04b say so, expected %t", isSpent, spentReplicas, expected)
		}
		cancel()
	}
}
