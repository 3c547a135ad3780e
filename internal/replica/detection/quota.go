package detection

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
)

// A faulty ledger's messages still end open orders, but each can leave a record
// on disk. The burst covers what was in flight when it became faulty. It can start no
// new order, so the total is bounded too. A restart resets the quota.
const (
	faultyBytesPerSecond = 8 << 10
	faultyBurstBytes     = 8 << 20
	faultyTotalBytes     = 256 << 20
)

// deliveryQuota is what one faulty ledger has used.
type deliveryQuota struct {
	admittedBytes int
	bucket        clock.TokenBucket
}

// AdmitDelivery reports whether to take a delivery of size bytes. Its sender retransmits a dropped one.
func (d *Detector) AdmitDelivery(from proof.ReplicaID, size int) bool {
	if from.Ledger == d.loop.ID().Ledger || !d.faulty.Contains(from.Ledger) {
		return true
	}
	quota := d.quotas[from.Ledger]
	if !quota.bucket.IsAvailable(d.loop.Now()) || quota.admittedBytes >= faultyTotalBytes || d.config.Keyring.RetiredLedgers().Contains(from.Ledger) {
		return false
	}
	const byteDuration = time.Second / faultyBytesPerSecond
	quota.bucket = quota.bucket.ChargeWork(d.loop.Now(), time.Duration(size)*byteDuration, faultyBurstBytes*byteDuration)
	quota.admittedBytes += size
	if quota.admittedBytes >= faultyTotalBytes {
		d.loop.Logger().Warn("dropping all deliveries of a faulty ledger until a restart", "faulty_ledger", from.Ledger, "limit_bytes", faultyTotalBytes)
	}
	d.quotas[from.Ledger] = quota
	return true
}
