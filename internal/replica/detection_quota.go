package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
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
	// allowedAt is the time at which the rate allows admittedBytes.
	allowedAt receipt.Timestamp
}

type deliveryQuotas map[label.LedgerID]deliveryQuota

// admitDelivery reports whether to take a delivery of size bytes. Its sender retransmits a dropped one.
func (r *Replica) admitDelivery(from proof.ReplicaID, size int) bool {
	if from.Ledger == r.config.ID.Ledger || !r.detection.faulty.Contains(from.Ledger) {
		return true
	}
	quota := r.detection.quotas[from.Ledger]
	if quota.allowedAt > r.now || quota.admittedBytes >= faultyTotalBytes {
		return false
	}
	const byteDuration = time.Second / faultyBytesPerSecond
	quota.allowedAt = max(quota.allowedAt, r.now.Add(-faultyBurstBytes*byteDuration)).Add(time.Duration(size) * byteDuration)
	if quota.admittedBytes += size; quota.admittedBytes >= faultyTotalBytes {
		r.logger.Warn("dropping all deliveries of a faulty ledger until a restart", "faulty_ledger", from.Ledger, "limit_bytes", faultyTotalBytes)
	}
	r.detection.quotas[from.Ledger] = quota
	return true
}
