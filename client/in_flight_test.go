package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestReadsOfASilentLedgerLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.client.maxInFlight = 64
	network.setScript(fakeScript{query: func(proof.ReplicaID, *api.Query) []byte { return encodeQuery(1) }}) // It answers no read.
	for number := range byte(network.client.maxInFlight) {
		network.client.ReadAsync(t.Context(), sourceLedger, receipt.ID{number}, func(message.ReceiptView, error) {})
	}
	_, err := network.client.QueryReplica(newContext(t, hangTimeout), proof.ReplicaID{Ledger: destinationLedger}, api.QueryHeight, nil)
	requireNoError(t, err)
}
