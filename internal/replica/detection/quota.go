package detection

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// A faulty ledger's messages still end open orders, but each can leave a record
// on disk. The burst covers what was in flight when it became faulty. It can start no
// new order, so the total is bounded too.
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
	if d.oversized.Contains(from.Ledger) {
		return false
	}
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
		d.loop.Logger().Warn("dropping all deliveries of a faulty ledger, which has used up its quota", "faulty_ledger", from.Ledger, "limit_bytes", faultyTotalBytes)
	}
	d.quotas[from.Ledger] = quota
	return true
}

// updateQuotas derives the quotas from the state, so that a restart does not reset them.
func (d *Detector) updateQuotas() {
	for sender := range d.faulty.All() {
		quota := d.quotas[sender]
		quota.admittedBytes = max(quota.admittedBytes, d.config.Ledger.CountFaultyBytes(sender))
		d.quotas[sender] = quota
	}
	// An issuer's invented receipts look like real ones, so each issuer may take as much memory as stays
	// free. A rate limit would not stop it there, because one short message confirms a whole basket.
	oversized := d.config.Ledger.ListOversizedIssuers(d.config.Options.ReceiptMemoryBytes, d.config.Engine.CommittedHeight())
	if oversized != d.oversized {
		d.oversized = oversized
		d.loop.Logger().Warn("the issuers whose receipts take more memory than stays free changed; their deliveries are dropped",
			"oversized_issuers", oversized, "receipt_memory_bytes", d.config.Options.ReceiptMemoryBytes)
	}
}

// OversizedIssuers returns the issuers that have used up their memory quota.
func (d *Detector) OversizedIssuers() label.Set { return d.oversized }
