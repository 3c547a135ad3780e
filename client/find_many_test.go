package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSearchMatchesRecordsToIDsAmongUnknownOnes(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.connectToLedgers(t)
	controllers := map[receipt.ID]label.LedgerID{{2}: sourceLedger, {3}: destinationLedger, {5}: sourceLedger}
	network.setScript(fakeScript{
		query: func(proof.ReplicaID, *api.Query) []byte { return nil },
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			controller, exists := controllers[id]
			if exists && controller == replica.Ledger {
				return network.newView(id, 1, controller)
			}
			return &message.ReceiptView{State: receipt.State{ID: id}}
		},
	})
	ids := []receipt.ID{{1}, {2}, {3}, {4}, {5}, {6}}
	found, err := network.client.LocateReceipts(newContext(t, hangTimeout), ids...)
	if err != nil {
		t.Fatal(err)
	}
	for index, id := range ids {
		controller, exists := controllers[id]
		if found[index].State.ID != id || isActive(found[index]) != exists || found[index].Ledger != controller {
			t.Errorf("receipt %v is %+v, expected active=%t at ledger %d", id, found[index], exists, controller)
		}
	}
}
