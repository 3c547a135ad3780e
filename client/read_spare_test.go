package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestReadAvoidsTheFollowerThatWasSilent(t *testing.T) {
	const silentIndex = 2
	network := startFakeNetwork(t)
	network.setScript(fakeScript{read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		if replica.Index == silentIndex {
			return nil
		}
		return network.newView(id, 1, replica.Ledger)
	}})
	s := network.client.getSession(sourceLedger)
	getReadSpare := func() uint8 {
		s.lock()
		defer s.unlock()
		return s.machine.GetReadSpare()
	}
	if spare := getReadSpare(); spare != proof.LeaderIndex(0) {
		t.Fatalf("the first spare is %d, expected the leader", spare)
	}
	_, err := network.client.ReadClaims(newContext(t, hangTimeout), sourceLedger, receipt.ID{1})
	requireNoError(t, err)
	if spare := getReadSpare(); spare != silentIndex {
		t.Errorf("spare is %d, expected %d", spare, silentIndex)
	}
}
