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

// The entry on which all agree is resolved before the leader answers, which must not hide the stale follower.
func TestReadAvoidsTheFollowerThatIsStaleForOneEntry(t *testing.T) {
	const staleIndex = 1
	network := startFakeNetwork(t)
	network.connectToLedgers(t)
	s := network.client.getSession(sourceLedger)
	s.lock()
	defer s.unlock()
	call := &readCall{ctx: t.Context(), remainingCount: 2, done: func([]message.ReceiptView, error) {}}
	s.queuedReads = []readEntry{{call: call, id: receipt.ID{1}}, {call: call, index: 1, id: receipt.ID{2}, roundCount: maxMismatches}}
	s.sendQueuedReads()
	tag := s.lastTag
	for _, index := range []int{staleIndex, 2, 3, 0} {
		version := uint64(2)
		if index == staleIndex {
			version = 1
		}
		views := [][]byte{network.newView(receipt.ID{1}, 1, sourceLedger).AppendTo(nil), network.newView(receipt.ID{2}, version, sourceLedger).AppendTo(nil)}
		s.handleReadResponse(s.streams[index], tag, views, nil)
	}
	if spare := s.machine.GetReadSpare(); call.remainingCount != 0 || spare != staleIndex {
		t.Errorf("%d entries remain and spare is %d, expected 0 and %d", call.remainingCount, spare, staleIndex)
	}
}
