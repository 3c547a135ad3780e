package legacy

import (
	"time"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// This file has the dispute rule of rules version 0. Logged blocks replay under it, so it must not change.
const (
	// stallThreshold is the lateness of a timer that shows that the ledger was not committing blocks.
	stallThreshold = time.Second
	// backlogWindow is how long after its last batch a channel counts as delivering.
	backlogWindow = 2 * time.Second
	// maxDisputePostponements limits how often a stall or a backlog postpones one dispute.
	maxDisputePostponements = 20
)

func (l *Ledger) scheduleDispute(key stepKey, postponementCount byte) {
	argument := [1 + len(key)]byte{postponementCount}
	copy(argument[1:], key[:])
	l.deadlines.addTimer(l.block.Time.Add(disputeDelay), timerDispute, argument[:])
}

// maybeDisputeStep disputes a step that is still parked. If this issuer was
// stalled, or is still applying batches older than the step, the missing
// statement may be in its own backlog, so it waits for another disputeDelay.
func (l *Ledger) maybeDisputeStep(argument []byte, due receipt.Timestamp) {
	postponementCount, key := argument[0], stepKey(argument[1:])
	if !l.loadParkedStep(key) {
		return
	}
	isBehind := l.block.Time > due.Add(stallThreshold) || l.hasBacklog(l.step.sentAt)
	if isBehind && postponementCount < maxDisputePostponements {
		l.scheduleDispute(key, postponementCount+1)
		return
	}
	l.notifyHolder(&l.step, message.KindDispute, l.step.consumed[0].digest, true)
}

// hasBacklog reports whether a channel is still delivering batches sent no later than sendTime.
func (l *Ledger) hasBacklog(sendTime receipt.Timestamp) bool {
	for peer := range l.knownLedgers.All() {
		state := &l.channelStates[peer]
		if peer != l.id && state.clock <= sendTime && state.appliedAt.Add(backlogWindow) > l.block.Time {
			return true
		}
	}
	return false
}
