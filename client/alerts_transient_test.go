package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A ledger reports only its current disputes. A fix must add the ended ones to its answer, and to this script.
func TestDisputeThatEndsBetweenTwoReadsIsAlerted(t *testing.T) {
	knownbug.ExpectFailure(t, "alert count is 0", func(t *testing.T) {
		network, position := startFakeNetwork(t), AlertPosition{}
		alertCount := 0
		for _, disputed := range []label.Set{{}, label.NewSet(sourceLedger), {}} {
			view := network.newView(receipt.ID{1}, 1, destinationLedger)
			view.Label.DisputedBy = disputed
			answers := map[string]any{
				api.QueryHeight: 0, api.QuerySuspects: api.Suspects{Disputed: disputed}, api.QueryFeed: api.EventsResult{},
				api.QueryHoldings: api.HoldingsResult{ReceiptIDs: view.State.ID[:], IsLastRange: true},
			}
			network.setScript(fakeScript{
				query: func(_ proof.ReplicaID, query *api.Query) []byte { return encodeQuery(answers[query.Kind]) },
				read:  func(proof.ReplicaID, receipt.ID) *message.ReceiptView { return view },
			})
			if disputed.IsEmpty() {
				owner := Owner{PublicKey: view.State.Owner}
				alertCount += len(NewAlertReader(network.client).ReadAlerts(newContext(t, hangTimeout), owner, label.NewSet(destinationLedger), position, 10))
			}
		}
		if alertCount != 1 {
			t.Errorf("alert count is %d, expected 1", alertCount)
		}
	})
}
