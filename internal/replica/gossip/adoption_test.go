package gossip

import (
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestAnswerCoversAHeaderThatOnlyAcknowledged(t *testing.T) {
	const adopted, height = 0, 10
	receiver := newTestNetwork(t).getLedger(1)[0]
	acknowledgement := new(proof.Delivery)
	acknowledgement.Certified.Header.Ledger, acknowledgement.Certified.Header.Height = adopted, height
	receiver.ObserveDelivery(acknowledgement)
	heads := receiver.listUncertifiedHeads(&peer{id: proof.ReplicaID{Ledger: adopted}})
	if len(heads) != 1 || heads[0].height != height {
		t.Errorf("the answer has the heads %+v, expected height %d", heads, height)
	}
}
