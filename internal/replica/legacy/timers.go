package legacy

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	deadlineResolution  = 250 * time.Millisecond
	retentionResolution = time.Second
	// A block prunes up to basePruningLimit records plus prunedPerInput for
	// each of its inputs, or idlePruningLimit records if it has none.
	basePruningLimit = 256
	prunedPerInput   = 2
	idlePruningLimit = 32 << 10
)

type timerKind byte

// The timer kinds, with their arguments.
const (
	timerWaitingOrder      timerKind = iota // order ID
	timerDispute                            // postponement count, stepKey
	timerTick                               // destination
	timerRequestDecision                    // request ID
	timerOrderDecision                      // order ID, the sources that exported
	timerEarlyConfirm                       // key of the record
	timerStepCheck                          // stepCheck
	timerWaitingOrderScan                   // scan cursor
	timerChallengeCheck                     // height that opened the challenge, its key
	timerPendingSweep                       // none
	timerRequestGroup                       // end of a group of requestDecisions
	timerOrderGroup                         // end of a group of orderDecisions
	timerAnsweredGap                        // key in answeredGaps
	timerHeldReturn                         // heldReturn
	timerReadyStep                          // stepKey
	timerDeferredStatement                  // author, then the kind and argument of another timer
	timerDeferredReturn                     // key in heldExports
	timerUnconfirmedLabel                   // key in unconfirmedLabels
	timerIssuerCheck                        // order ID
)

func (l *Ledger) fireTimers(inputCount int) {
	pruningLimit := idlePruningLimit
	if inputCount > 0 {
		pruningLimit = basePruningLimit + prunedPerInput*inputCount
	}
	l.prunedDecisionCount = 0
	l.fireQueueTimers(&l.deadlines, math.MaxInt)
	l.fireQueueTimers(&l.retention, pruningLimit)
	l.deadlines.flushTimers(l.block.Height)
	l.retention.flushTimers(l.block.Height)
}

// fireQueueTimers handles the due timers of queue. It starts no further batch after limit timers.
func (l *Ledger) fireQueueTimers(queue *timerQueue, limit int) {
	l.stepCheckCount, l.workBytes = 0, 0
	// After an overflow error the queue may not shrink, and the block cannot commit.
	for limit > 0 && l.stepCheckCount < maxBlockStepChecks && !l.isOverBudget() && l.store.Err() == nil && queue.getNextDueTime() <= l.block.Time {
		batch := queue.popBatch()
		for kind, argument := range batch.iterateTimers {
			l.handleTimer(kind, argument, batch.due)
			limit--
		}
	}
}

func (l *Ledger) handleTimer(kind timerKind, argument []byte, due receipt.Timestamp) {
	switch kind {
	case timerWaitingOrder:
		l.chargeWork(timerWorkBytes)
		l.evaluateWaitingOrder(receipt.OrderID(argument))
	case timerIssuerCheck:
		l.chargeWork(timerWorkBytes)
		l.handleIssuerCheck(receipt.OrderID(argument))
	case timerHeldReturn:
		l.chargeWork(timerWorkBytes)
		l.returnHeldExport(decodeHeldReturn(argument))
	case timerDeferredStatement:
		l.handleDeferredStatement(argument, due)
	case timerDeferredReturn:
		l.chargeWork(timerWorkBytes)
		l.handleDeferredReturn(argument)
	case timerReadyStep:
		l.readySteps = append(l.readySteps, argument...)
		l.retryReadySteps()
	case timerWaitingOrderScan:
		l.queueUnconfirmedOrders(binary.BigEndian.Uint64(argument))
	case timerPendingSweep:
		l.sweepPendingOrders()
	case timerDispute:
		l.maybeDisputeStep(argument, due)
	case timerStepCheck:
		l.checkParkedStep(argument, due)
	case timerChallengeCheck:
		l.checkChallenge(argument)
	case timerAnsweredGap:
		l.maybeDeleteAnsweredGap(argument)
	case timerTick:
		l.maybeSendTick(label.LedgerID(argument[0]))
	case timerRequestDecision:
		l.requestDecisions.individual.Delete(argument)
	case timerRequestGroup:
		l.maybePruneDecisionGroup(&l.requestDecisions, kind, argument)
	case timerOrderGroup:
		l.maybePruneDecisionGroup(&l.orderDecisions, kind, argument)
	case timerOrderDecision:
		l.maybePruneOrderDecision(argument)
	case timerUnconfirmedLabel:
		l.unconfirmedLabels.Delete(argument)
	case timerEarlyConfirm:
		l.earlyConfirms.Delete(argument)
	}
	l.drainLocalWork()
}
