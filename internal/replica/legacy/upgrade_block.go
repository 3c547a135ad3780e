package legacy

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The upgrade block runs under rulesVersion3, and leaves only state that the live rules understand. They continue
// with the records, the open exports, the deferred Returns and the issuer's digests as they are.

// beginUpgrade precedes the block's timers, because it sets some.
func (l *Ledger) beginUpgrade() {
	// The live rules could not settle these orders, because no issuer reserves their inputs.
	l.refuseOrdersFrom(label.NewRangeSet(label.MaxLedgers), message.ReasonEarlierRelease)
	l.drainLocalWork()
	l.convertDisputeTimers()
	// The live rules ignore this kind. It causes their first block, which informs the other ledgers.
	l.deferWork(timerPendingSweep, nil)
}

// finishUpgrade follows the block's timers, which can write the tables that it empties.
func (l *Ledger) finishUpgrade() {
	pendingSuffix := makeVersion1PendingKey(receipt.Digest{})[digestSize:]
	for _, key := range listKeys(l.stepWaiters.records) {
		if bytes.HasSuffix(key, pendingSuffix) {
			l.stepWaiters.records.Delete(key)
			l.markPending(receipt.Digest(key))
		}
	}
	for _, key := range listKeys(l.relayedSteps) {
		l.relayedStepAuthors.Put(key, []byte{byte(l.id)})
	}
	for _, key := range listKeys(l.exportedPins) {
		if value, found := l.exportedPins.Get(key); found {
			_, height := cutSet(value)
			l.unpinHeight(binary.BigEndian.Uint64(height))
		}
	}
	for source := range l.knownLedgers.All() {
		l.releaseCopyPin(source)
	}
	for _, obsolete := range []*table.Table{
		l.waitingOrders, l.earlyConfirms, l.blockedOrders.records, l.relayedSteps, l.ancestors, l.exportedPins, l.sealedExports,
	} {
		for _, key := range listKeys(obsolete) {
			obsolete.Delete(key)
		}
	}
	for _, setting := range []byte{settingInformedPeers, settingPendingSweep, settingVersion1PeersUntil, settingEarlierSeals, settingReturnCounts, settingCopyHeights} {
		l.settings.Delete([]byte{setting})
	}
	l.settings.Delete([]byte{settingReportedSlots}) // An issuer may need a second report.
	l.settings.Put([]byte{settingRulesVersion}, []byte{UpgradeRulesVersion})
}

// convertDisputeTimers gives the steps that rules version 0 has parked the checks of later versions.
func (l *Ledger) convertDisputeTimers() {
	for _, key := range listKeys(l.deadlines.batches) {
		timers, _ := l.deadlines.batches.Get(key)
		for kind, argument := range (timerBatch{timers: bytes.Clone(timers)}).iterateTimers {
			if kind != timerDispute || !l.loadParkedStep(stepKey(argument[1:])) {
				continue
			}
			for _, digest := range l.step.produced {
				l.markPending(digest)
			}
			l.scheduleStepCheck(l.block.Time.Add(disputeDelay), stepCheck{key: l.step.makeKey()})
		}
	}
}

func listKeys(source *table.Table) [][]byte {
	return selectKeys(source, func([]byte) bool { return true })
}
