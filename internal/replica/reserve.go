package replica

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxReserveBytesPerView is what a leader may log during a shortage of storage, beyond other ledgers' messages.
	maxReserveBytesPerView = 4 << 20
	// commitBytes estimates the log bytes of an empty block.
	commitBytes = 1 << 10
	// messageExpansion covers the proof, the acknowledgement and the blocks that go with a small message.
	messageExpansion = 16
)

// chargeReserve counts a block that is about to be committed.
func (r *Replica) chargeReserve(block *consensus.Block, inputs *execution.Inputs) {
	defer r.diskGuard.ChargeDeliveries(proof.LeaderIndex(r.core.View()), inputs.Deliveries, r.endpoint.MeasureNewMessages)
	if code, _ := r.diskGuard.CheckAdmission(); code != api.ErrorCode_OVERLOADED || r.core.IsLeader() {
		r.usedReserveBytes = 0
		return
	}
	usedBytes := r.usedReserveBytes + commitBytes + len(block.Payload)
	for index := range inputs.Requests {
		usedBytes += blockdata.WeighRequest(&inputs.Requests[index]) - len(inputs.Requests[index].Encoded)
	}
	for index, newBytes := range r.endpoint.MeasureNewMessages(inputs.Deliveries) {
		if r.diskGuard.HasQuota(inputs.Deliveries[index].Sender()) {
			usedBytes -= messageExpansion * newBytes
		}
	}
	r.usedReserveBytes = max(usedBytes, 0)
}

// maybeProtectReserve times out on a leader that keeps logging while the ledger sheds orders. Only the leader admits
// requests, so nothing else stops a lying one. Refusing its blocks would halt a ledger whose pools are not yet empty.
func (r *Replica) maybeProtectReserve() {
	if r.usedReserveBytes > maxReserveBytesPerView {
		r.core.RequestViewChange()
	}
}
