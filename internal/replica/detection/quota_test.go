package detection

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestOnlyAFaultyLedgerHasADeliveryQuota(t *testing.T) {
	const own, faulty, honest, seconds, size = 0, 1, 2, 1024, 256 << 10
	host := looptest.NewHost()
	d := &Detector{loop: host.Loop, config: Config{Keyring: prooftest.NewKeyring(3)}, faulty: label.NewSet(own, faulty), quotas: map[label.LedgerID]deliveryQuota{}}
	var admittedBytes [3]int
	for second := range seconds {
		host.AdvanceTime(time.Second)
		for sender := range admittedBytes {
			isAdmitted := d.AdmitDelivery(proof.ReplicaID{Ledger: label.LedgerID(sender), Index: uint8(second % proof.ReplicaCount)}, size)
			if isAdmitted {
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
	host := looptest.NewHost()
	d := &Detector{loop: host.Loop, config: Config{Keyring: prooftest.NewKeyring(3)}, faulty: label.NewSet(faulty), quotas: map[label.LedgerID]deliveryQuota{}}
	admittedBytes := 0
	for end := host.Loop.Now().Add(7 * 24 * time.Hour); host.Loop.Now() < end; host.AdvanceTime(time.Minute) {
		isAdmitted := d.AdmitDelivery(proof.ReplicaID{Ledger: faulty}, size)
		if isAdmitted {
			admittedBytes += size
		}
	}
	if admittedBytes != faultyTotalBytes {
		t.Fatalf("%d bytes were admitted in a week, expected %d", admittedBytes, faultyTotalBytes)
	}
}

func TestRestartKeepsTheQuotaOfAFaultyLedger(t *testing.T) {
	const faulty = 1
	f := newFixture(t)
	f.faulty = label.NewSet(faulty)
	for byteCount, expected := range map[int]bool{faultyTotalBytes - 1: true, faultyTotalBytes: false} {
		f.faultyByteCount = byteCount
		isAdmitted := New(f.host.Loop, f.detector.config).AdmitDelivery(proof.ReplicaID{Ledger: faulty}, 1)
		if isAdmitted != expected {
			t.Errorf("after %d committed bytes: isAdmitted is %t, expected %t", byteCount, isAdmitted, expected)
		}
	}
}
