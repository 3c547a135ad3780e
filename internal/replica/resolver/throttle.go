package resolver

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Overload parks honest steps and enlarges blocks. These limits keep the searches
// that follow from adding to it.
const (
	// maxLagDelay bounds how long lag postpones a step's examination.
	maxLagDelay = 10 * time.Second
	// A channel that has delivered nothing for stallTimeout is silent, not lagging.
	stallTimeout = time.Second

	// Archive bytes per second for first attempts (and as many for second spends), for the
	// deeper searches of retries, and for the requests of each other ledger. None starves another.
	firstAttemptBytesPerSecond = 4 << 20
	retryBytesPerSecond        = 1 << 20
	servedBytesPerSecond       = 256 << 10
	// burstDuration is how much unused time each of these budgets accumulates.
	burstDuration = 16 * time.Second
)

// chargeRead follows a search. A search is never truncated, so an old conflict is still found.
func (t *throttle) chargeRead(budget clock.TokenBucket, readBytes, bytesPerSecond int) clock.TokenBucket {
	return budget.ChargeWork(t.now, computeReadDuration(readBytes, bytesPerSecond), burstDuration)
}

func computeReadDuration(count, bytesPerSecond int) time.Duration {
	return time.Duration(count) * (time.Second / time.Duration(bytesPerSecond))
}

type servedBudgetKey struct {
	requester label.LedgerID
	isUrgent  bool
}

type throttle struct {
	// now and blockTime are the arguments of the last Advance.
	blockTime                 receipt.Timestamp
	now                       clock.Instant
	isBacklogged              bool
	retryBudget, urgentBudget clock.TokenBucket
	servedBudgets             map[servedBudgetKey]clock.TokenBucket
	// lagExplainsUntil is, by author, until when a lagging channel explains its parked Exports.
	lagExplainsUntil map[label.LedgerID]clock.Instant
}

func newThrottle() throttle {
	return throttle{
		servedBudgets:    map[servedBudgetKey]clock.TokenBucket{},
		lagExplainsUntil: map[label.LedgerID]clock.Instant{},
	}
}

// isExplainedByLag reports whether the statement that step lacks is probably in transit.
func (r *Resolver) isExplainedByLag(step *issuer.ParkedStep, registry Registry) bool {
	switch {
	case r.blockTime.Sub(step.ParkedAt) >= maxLagDelay:
		return false
	case r.isBacklogged:
		return true
	case step.Kind == message.KindExport || step.Kind == message.KindRestore:
		// These follow a Settle or Return that is itself parked.
		return r.now < r.lagExplainsUntil[step.Author]
	}
	if sendTime, appliedAt := registry.ChannelProgress(step.Source); sendTime >= step.ParkedAt || r.blockTime.Sub(appliedAt) >= stallTimeout {
		return false
	}
	r.lagExplainsUntil[step.Author] = r.now.Add(stallTimeout)
	return true
}

// runSearch calls search in the background, and then done with the bytes that it read.
func (r *Resolver) runSearch(search func(Archive), done func(readBytes int)) {
	archive, readBytes := r.archive, 0
	archive.ReadBlock = func(height uint64) ([]*proof.Delivery, []proof.StatementProof, error) {
		deliveries, relayed, err := r.archive.ReadBlock(height)
		for _, delivery := range deliveries {
			readBytes += len(delivery.Encoded)
		}
		return deliveries, relayed, err
	}
	r.host.RunInBackground(func() { search(archive) }, func() { done(readBytes) })
}

func (r *Resolver) chargeAttempt(current examination, readBytes int) {
	if current.isUrgent {
		r.urgentBudget = r.chargeRead(r.urgentBudget, readBytes, firstAttemptBytesPerSecond)
	} else if current.attempt > 0 {
		r.retryBudget = r.chargeRead(r.retryBudget, readBytes, retryBytesPerSecond)
	} else if excess := computeReadDuration(readBytes, firstAttemptBytesPerSecond) - r.options.StepInterval; excess > 0 {
		r.budgetTime = r.budgetTime.Add(excess)
	}
}
