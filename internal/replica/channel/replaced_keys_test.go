package channel

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestReplacedKeysForgeNoDelivery(t *testing.T) {
	var honest, thief prooftest.Chain
	network := newTestNetwork(t, 2, DefaultOptions())
	honest.AddEmptyBlocks(2)
	change := honest.ChangeKeys()
	if err := network.keyring.AddEpochChange(change); err != nil {
		t.Fatal(err)
	}
	forged, leader := thief.SendMessages(1, []byte("forged")), network.ledgers[1].getLeader()
	network.now = clock.Instant(change.Certified.Header.Time)
	if err := leader.HandleDelivery(network.now, proof.ReplicaID{}, forged.Encoded); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		age                    time.Duration
		isSelected, isAccepted bool
	}{{time.Minute, true, true}, {replacedKeysLifetime - time.Minute, false, true}, {replacedKeysLifetime + time.Minute, false, false}} {
		blockTime := change.Certified.Header.Time.Add(test.age)
		network.now = clock.Instant(blockTime)
		isSelected, err := len(leader.SelectDeliveries(1<<20)) > 0, leader.VerifyProposedDeliveries([]*proof.Delivery{forged}, blockTime)
		if isSelected != test.isSelected || errors.Is(err, proof.ErrInvalidCertificate) == test.isAccepted {
			t.Errorf("isSelected is %t and a follower's error is %v, expected %+v", isSelected, err, test)
		}
	}
	if err := network.keyring.CheckKeysValidSince(&change.Certified.Header, receipt.Never); err != nil {
		t.Errorf("the header of the change is rejected: %v", err)
	}
}
