package client

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSaleIsSavedOnlyOnceItsIssuerHasIt(t *testing.T) {
	const height, previousHeight = 1 << 20, 100
	for name, test := range map[string]struct {
		editResult func(proof.ReplicaID, *api.ChannelsResult)
		expected   Status
	}{
		"registered, but not acknowledged": {func(proof.ReplicaID, *api.ChannelsResult) {}, Pending},
		"one replica of each ledger lies": {func(replica proof.ReplicaID, result *api.ChannelsResult) {
			if replica.Index == 0 {
				*result = api.ChannelsResult{Height: height, AcknowledgedHeights: []uint64{height}}
			}
		}, Pending},
		"the answers precede the block": {func(_ proof.ReplicaID, result *api.ChannelsResult) { *result = api.ChannelsResult{} }, Pending},
		"acknowledged, and one replica of each ledger lies": {func(replica proof.ReplicaID, result *api.ChannelsResult) {
			if replica.Index != 0 {
				result.AcknowledgedHeights = []uint64{height}
			}
		}, Saved},
		"acknowledged up to the previous block": {func(_ proof.ReplicaID, result *api.ChannelsResult) {
			result.AcknowledgedHeights = []uint64{previousHeight}
		}, Pending},
		"acknowledged": {func(_ proof.ReplicaID, result *api.ChannelsResult) { result.AcknowledgedHeights = []uint64{height} }, Saved},
		"only the source has it": {func(_ proof.ReplicaID, result *api.ChannelsResult) {
			result.AcknowledgedHeights = []uint64{thirdLedger: height}
		}, Pending},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			network.height.Store(previousHeight)
			request := network.scriptReplies(t, destinationLedger, func(r reply) {
				r.settled.Inputs = []message.SettledInput{{OwnerPrefix: [12]byte{9}, Source: thirdLedger, OutputCount: 1}}
				r.certifyEvent(r.Ledger, r.settled)
			})
			script := *network.script.Load()
			script.getChannels = func(replica proof.ReplicaID) api.ChannelsResult {
				result := api.ChannelsResult{Height: height}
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

func TestTombstoneOfASealDoesNotSaveASale(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	var isSealed atomic.Bool
	scenario := saleScenario{isUnacknowledged: true, buildSourceRecord: func(input receipt.State, _ receipt.Digest) *message.ReceiptView {
		isSealed.Store(true)
		return newMovedView(input.ID)
	}}
	request := scenario.scriptSale(t, network)
	retirement := proof.NewRetirement(network.authority, network.client.Network(), destinationLedger, "test").AppendTo(nil)
	script := *network.script.Load()
	script.exchange = func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		for _, query := range batch.Queries {
			if query.Kind == api.QueryKeys && replica.Ledger == thirdLedger && replica.Index > 0 && isSealed.Load() {
				response.Queries = append(response.Queries, &api.QueryResult{Tag: query.Tag, Body: encodeQuery(api.KeysResult{Retirements: [][]byte{retirement}})})
				query.Kind = api.QueryCancel
			}
		}
		return nil
	}
	network.setScript(script)
	outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Pending, ErrLedgerRetired)
}

func TestIssuerThatPassedOnAnotherIssuersMetalIsAnEarlierLedger(t *testing.T) {
	for name, test := range map[string]struct {
		issuers label.Set
		// controllers starts with the ledger that has endorsed the receipt.
		controllers []label.LedgerID
		expected    label.Set
	}{
		"through one of two issuers":   {label.NewSet(0, 1), []label.LedgerID{1, 2, 3}, label.NewSet(1)},
		"through its only issuer":      {label.NewSet(1), []label.LedgerID{1, 2, 3}, label.Set{}},
		"endorsed at its source":       {label.NewSet(0, 1), []label.LedgerID{2, 3}, label.Set{}},
		"from one issuer to the other": {label.NewSet(0, 1), []label.LedgerID{0, 1}, label.Set{}},
	} {
		var output message.ReceiptView
		for issuer := range test.issuers.All() {
			output.State.Backing = append(output.State.Backing, receipt.Backing{{Issuer: issuer, Quantity: receipt.Tonne}}...)
		}
		output.Label.Endorse(test.issuers, test.controllers[0])
		for index, controller := range test.controllers[1:] {
			output.Label.AddEdge(test.controllers[index], controller)
			output.State.Controller = controller
		}
		input := message.SettledInput{Source: test.controllers[len(test.controllers)-2]}
		route := newSaleRoute(&message.Event{Inputs: []message.SettledInput{input}, Receipts: []message.ReceiptView{output}})
		if route.earlierLedgers != test.expected {
			t.Errorf("%s: earlierLedgers is %v, expected %v", name, route.earlierLedgers, test.expected)
		}
	}
}
