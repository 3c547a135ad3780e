package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A faulty ledger's messages still end open orders, but each can leave a record
// on disk. The burst covers what was in flight when it became faulty.
const (
	faultyBytesPerSecond = 8 << 10
	faultyBurstBytes     = 8 << 20
)

// deliveryQuotas holds, by faulty ledger, the time at which the rate allows the bytes received so far.
type deliveryQuotas map[label.LedgerID]receipt.Timestamp

// admitDelivery reports whether to take a delivery of size bytes. Its sender retransmits a dropped one.
func (r *Replica) admitDelivery(from proof.ReplicaID, size int) bool {
	if from.Ledger == r.config.ID.Ledger || !r.detection.faulty.Contains(from.Ledger) {
		return true
	}
	const byteDuration = time.Second / faultyBytesPerSecond
	allowedAt := max(r.detection.quotas[from.Ledger], r.now.Add(-faultyBurstBytes*byteDuration))
	if allowedAt <= r.now {
		r.detection.quotas[from.Ledger] = allowedAt.Add(time.Duration(size) * byteDuration)
	}
	return allowedAt <= r.now
}
