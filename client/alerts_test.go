package client

import (
	"io"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestEachDisputeIsAlertedOnceWhileSuspectsGrow(t *testing.T) {
	var holdings []*message.ReceiptView
	for index, disputedBy := range []label.Set{label.NewSet(1, 2), {}, label.NewSet(1), label.NewSet(2)} {
		holdings = append(holdings, &message.ReceiptView{State: receipt.State{ID: receipt.ID{byte(index + 1)}}, Label: label.Label{DisputedBy: disputedBy}})
	}
	var progress AlertProgress
	var alerts []Alert
	current := api.Suspects{Disputed: label.NewSet(1)}
	for range 6 {
		alerts = progress.appendAlerts(alerts, holdings, progress.listUnreported(current), len(alerts)+1)
		current.Disputed.Add(2)
	}
	expected := []Alert{
		{Receipt: holdings[0], DisputedBy: label.NewSet(1)}, {Receipt: holdings[2], DisputedBy: label.NewSet(1)},
		{Receipt: holdings[0], DisputedBy: label.NewSet(2)}, {Receipt: holdings[3], DisputedBy: label.NewSet(2)},
	}
	if !slices.Equal(alerts, expected) || progress != (AlertProgress{Reported: current}) {
		t.Fatalf("alerts are %v with progress %+v, expected %v", alerts, progress, expected)
	}
}

func TestAlertNeedsOnlyTheController(t *testing.T) {
	t.Parallel()
	network, id := startFakeNetwork(t), receipt.ID{1}
	answers := map[string]any{
		api.QueryHeight: 0, api.QuerySuspects: api.Suspects{Faulty: label.NewSet(sourceLedger)}, api.QueryFeed: api.EventsResult{},
		api.QueryHoldings: api.HoldingsResult{ReceiptIDs: id[:], IsLastRange: true},
	}
	network.setScript(fakeScript{
		query: func(_ proof.ReplicaID, query *api.Query) []byte { return encodeQuery(answers[query.Kind]) },
		read: func(proof.ReplicaID, receipt.ID) *message.ReceiptView {
			return network.newView(id, 1, destinationLedger)
		},
		exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
			if replica.Ledger != destinationLedger {
				return io.EOF
			}
			return nil
		},
	})
	ctx, reader := newContext(t, hangTimeout), NewAlertReader(network.client)
	for len(reader.ReadAlerts(ctx, Owner{network.owner.PublicKey(), network.owner}, label.NewSet(destinationLedger), AlertPosition{}, 1)) == 0 {
		if !timing.Sleep(ctx, suspectsGracePeriod) {
			t.Fatal("the tainted receipt has no alert")
		}
	}
}
