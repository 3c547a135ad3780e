package client

import (
	"io"
	"reflect"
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
		alerts = progress.appendAlerts(alerts, alertHoldings{views: holdings}, progress.listUnreported(current), len(alerts)+1)
		current.Disputed.Add(2)
	}
	expected := []Alert{
		{Receipt: holdings[0], DisputedBy: label.NewSet(1)}, {Receipt: holdings[2], DisputedBy: label.NewSet(1)},
		{Receipt: holdings[0], DisputedBy: label.NewSet(2)}, {Receipt: holdings[3], DisputedBy: label.NewSet(2)},
	}
	if !slices.Equal(alerts, expected) || !reflect.DeepEqual(progress, AlertProgress{Reported: current}) {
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
	for len(reader.ReadAlerts(ctx, Owner{PublicKey: network.owner.PublicKey(), Signer: network.owner}, label.NewSet(destinationLedger), AlertPosition{}, 1)) == 0 {
		if !timing.Sleep(ctx, suspectsGracePeriod) {
			t.Fatal("the tainted receipt has no alert")
		}
	}
}

func TestDisputeThatRecursBetweenTwoReadsIsAlerted(t *testing.T) {
	t.Parallel()
	network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
	view, position := network.newView(receipt.ID{1}, 1, destinationLedger), AlertPosition{}
	view.Label.DisputedBy.Add(sourceLedger)
	owner, ledgers := Owner{PublicKey: view.State.Owner}, label.NewSet(destinationLedger)
	for _, openedHeight := range []uint64{10, 20} {
		suspects := api.SuspectsResult{Suspects: api.Suspects{Disputed: view.Label.DisputedBy}, OpenedHeights: map[label.LedgerID]uint64{sourceLedger: openedHeight}}
		answers := map[string]any{
			api.QueryHeight: 0, api.QuerySuspects: suspects, api.QueryFeed: api.EventsResult{},
			api.QueryHoldings: api.HoldingsResult{ReceiptIDs: view.State.ID[:], IsLastRange: true},
		}
		network.setScript(fakeScript{
			query: func(_ proof.ReplicaID, query *api.Query) []byte { return encodeQuery(answers[query.Kind]) },
			read:  func(proof.ReplicaID, receipt.ID) *message.ReceiptView { return view },
		})
		reader := NewAlertReader(network.client)
		for len(reader.ReadAlerts(ctx, owner, ledgers, position, 10)) == 0 {
			if !timing.Sleep(ctx, suspectsGracePeriod) {
				t.Fatalf("the challenge of height %d has no alert", openedHeight)
			}
		}
		if repeated := reader.ReadAlerts(ctx, owner, ledgers, position, 10); len(repeated) > 0 {
			t.Errorf("the challenge of height %d has a second alert", openedHeight)
		}
	}
}
