package ledger

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// IdlePruningInterval is how often pruning causes blocks on an otherwise idle ledger.
	IdlePruningInterval = 30 * time.Second
	// A block prunes up to basePruningLimit records plus prunedPerInput for
	// each of its inputs, or idlePruningLimit records if it has none.
	basePruningLimit = 256
	prunedPerInput   = 2
	idlePruningLimit = 32 << 10
)

// NextTimer returns the earliest block time at which a block without inputs has
// work to do, or receipt.Never.
func (l *Ledger) NextTimer() receipt.Timestamp {
	next := l.context.Deadlines.GetNextDueTime()
	if due := l.context.Retention.GetNextDueTime(); due != receipt.Never {
		next = min(next, state.RoundUpTime(due, receipt.Timestamp(IdlePruningInterval.Microseconds())))
	}
	return next
}

func (l *Ledger) fireTimers(inputCount int) {
	pruningLimit := idlePruningLimit
	if inputCount > 0 {
		pruningLimit = basePruningLimit + prunedPerInput*inputCount
	}
	l.fireQueueTimers(&l.context.Deadlines, math.MaxInt)
	l.fireQueueTimers(&l.context.Retention, pruningLimit)
	l.destination.SendForgets()
}

// fireQueueTimers handles the due timers of queue. It starts no further batch after limit timers.
func (l *Ledger) fireQueueTimers(queue *state.TimerQueue, limit int) {
	context := l.context
	context.BeginPhase()
	l.issuer.ResetStepChecks()
	// After an overflow error the queue may not shrink, and the block cannot commit.
	for limit > 0 && l.issuer.HasStepChecksLeft() && !context.IsOverBudget() && context.Store.Err() == nil && queue.GetNextDueTime() <= context.Block.Time {
		batch := queue.PopBatch()
		for kind, argument := range batch.IterateTimers {
			l.handleTimer(kind, argument, batch.Due)
			l.drainLocalWork()
			limit--
		}
	}
}

func (l *Ledger) handleTimer(kind state.TimerKind, argument []byte, due receipt.Timestamp) {
	switch context := l.context; kind {
	case state.TimerOrderCheck:
		l.destination.CheckOrder(argument)
	case state.TimerReadyOrder:
		l.destination.EvaluateOrder((*receipt.OrderID)(argument))
	case state.TimerHeldReturn:
		context.ChargeWork(block.RecordWorkBytes)
		l.destination.HandleHeldReturn(argument)
	case state.TimerOrderGroup:
		l.destination.PruneDecisionGroup(argument)
	case state.TimerOrderDecision:
		l.destination.MaybePruneDecision(argument)
	case state.TimerForget:
		l.destination.MaybeForgetOrder(argument)
	case state.TimerDeferredReturn:
		context.ChargeWork(block.RecordWorkBytes)
		l.source.HandleDeferredReturn(argument)
	case state.TimerTick:
		l.source.MaybeSendTick(label.LedgerID(argument[0]))
	case state.TimerSuspension:
		context.MaybeDeleteSuspension((*receipt.PublicKey)(argument), context.Block.Time)
	case state.TimerReadyStep:
		l.issuer.HandleReadyStep(argument)
	case state.TimerStepCheck:
		l.issuer.CheckParkedStep(argument, due)
	case state.TimerDigestCleanup:
		l.issuer.CleanUpDigests()
	case state.TimerChallengeCheck:
		l.faults.CheckChallenge(argument)
	case state.TimerAnsweredGap:
		l.faults.MaybeDeleteAnsweredGap(argument)
	case state.TimerUnconfirmedLabel:
		l.faults.DeleteUnconfirmedLabel(argument)
	case state.TimerDeferredStatement:
		l.handleTimer(state.TimerKind(argument[1]), argument[2:], due)
		context.AddToLedgerCounter(state.SettingDeferredStatements, label.LedgerID(argument[0]), -1)
	case state.TimerRequestGroup:
		context.MaybePruneDecisionGroup(&context.RequestDecisions, kind, argument, nil)
	case state.TimerRequestDecision:
		context.RequestDecisions.DeleteIndividualDecision(argument)
	case state.TimerRegistrationGroup:
		context.MaybePruneDecisionGroup(&context.Registrations, kind, argument, nil)
	case state.TimerRegistration:
		context.Registrations.DeleteIndividualDecision(argument)
	default:
	}
}
