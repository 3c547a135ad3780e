package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestOnlyAFaultyLedgerHasADeliveryQuota(t *testing.T) {
	const own, faulty, honest, seconds, size = 0, 1, 2, 1024, 256 << 10
	r := &Replica{now: 1e15, detection: detection{faulty: label.NewSet(own, faulty), quotas: deliveryQuotas{}}}
	var admittedBytes [3]int
	for second := range seconds {
		r.now = r.now.Add(time.Second)
		for sender := range admittedBytes {
			if r.admitDelivery(proof.ReplicaID{Ledger: label.LedgerID(sender), Index: uint8(second % proof.ReplicaCount)}, size) {
				admittedBytes[sender] += size
			}
		}
	}
	expected := [3]int{own: seconds * size, faulty: faultyBurstBytes + seconds*faultyBytesPerSecond, honest: seconds * size}
	if admittedBytes != expected {
		t.Fatalf("admitted bytes by sender are %v, expected %v", admittedBytes, expected)
	}
}

func TestDeliveriesOfAFaultyLedgerAreBounded(t *testing.T) {
	const faulty, size = 1, 256 << 10
	r := &Replica{now: 1e15, logger: slog.New(slog.DiscardHandler), detection: detection{faulty: label.NewSet(faulty), quotas: deliveryQuotas{}}}
	admittedBytes := 0
	for end := r.now.Add(7 * 24 * time.Hour); r.now < end; r.now = r.now.Add(time.Minute) {
		if r.admitDelivery(proof.ReplicaID{Ledger: faulty}, size) {
			admittedBytes += size
		}
	}
	if admittedBytes != faultyTotalBytes {
		t.Fatalf("%d bytes were admitted in a week, expected %d", admittedBytes, faultyTotalBytes)
	}
}
