package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestSaleIsSavedOnlyOnceItsIssuerHasIt(t *testing.T) {
	const height, sentCount = 1 << 20, 7
	for name, test := range map[string]struct {
		editResult func(proof.ReplicaID, *api.ChannelsResult)
		expected   Status
	}{
		"one batch is missing": {func(proof.ReplicaID, *api.ChannelsResult) {}, Pending},
		"one replica of each ledger lies": {func(replica proof.ReplicaID, result *api.ChannelsResult) {
			if replica.Index == 0 {
				*result = api.ChannelsResult{Height: height, AppliedCounts: []uint64{0, sentCount}, AcknowledgedHeights: []uint64{height}}
			}
		}, Pending},
		"the counts precede the block": {func(_ proof.ReplicaID, result *api.ChannelsResult) { *result = api.ChannelsResult{} }, Pending},
		"applied, and one replica of each ledger lies": {func(replica proof.ReplicaID, result *api.ChannelsResult) {
			if replica.Index == 0 {
				result.SentCounts[sourceLedger] = height
			} else {
				result.AppliedCounts[destinationLedger] = sentCount
			}
		}, Saved},
		"acknowledged":     {func(_ proof.ReplicaID, result *api.ChannelsResult) { result.AcknowledgedHeights = []uint64{height} }, Saved},
		"fast destination": {func(_ proof.ReplicaID, result *api.ChannelsResult) { result.RequireConfirmed = false }, Pending},
		"only the source has it": {func(_ proof.ReplicaID, result *api.ChannelsResult) {
			result.AcknowledgedHeights = []uint64{thirdLedger: height}
		}, Pending},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			request := network.scriptReplies(t, destinationLedger, func(r reply) {
				r.settled.Inputs = []message.SettledInput{{OwnerPrefix: [12]byte{9}, Source: thirdLedger, OutputCount: 1}}
				r.certifyEvent(r.Ledger, r.settled)
			})
			script := *network.script.Load()
			script.getChannels = func(replica proof.ReplicaID) api.ChannelsResult {
				result := api.ChannelsResult{Height: height, SentCounts: []uint64{sentCount, 0, sentCount}, AppliedCounts: []uint64{0, sentCount - 1}, RequireConfirmed: true}
				test.editResult(replica, &result)
				return result
			}
			network.setScript(script)
			timeout := hangTimeout
			if test.expected == Pending {
				timeout = pendingTimeout
			}
			outcome, err := network.client.Submit(newContext(t, timeout), request)
			if outcome.Status != test.expected || err != nil && !errors.Is(err, ErrUnavailable) {
				t.Fatalf("status is %v with error %v, expected %v", outcome.Status, err, test.expected)
			}
		})
	}
}
