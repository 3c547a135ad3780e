package tracking

import "time"

// An order that expires in a queue costs its ledgers more than a saved one: a refusal, a return and archive
// searches. A window reacts only once outcomes are late, which is too late for a short lifetime. Such
// an order is therefore admitted only behind a queue that the measured throughput drains in time.
const (
	// lifetimeDivisor leaves the rest of the lifetime for a drop of the throughput.
	lifetimeDivisor = 3
	// maxShortLifetime is the lifetime whose queue the window's slots can still count.
	maxShortLifetime = lifetimeDivisor * slotCount * time.Second
	// For lateOutcomePeriod after an outcome that took half of its lifetime, the throughput counts as too uneven for lifetimeDivisor.
	lateOutcomePeriod  = time.Minute
	lateOutcomeDivisor = 8
)

// recordLifetimeUse takes the latency of an order with a certified outcome.
func (w *window) recordLifetimeUse(now, latency, lifetime time.Duration) {
	if lifetime > 0 && lifetime <= maxShortLifetime && latency > lifetime/2 {
		w.lateOutcomeUntil = now + lateOutcomePeriod
	}
}

// isFullForLifetime reports whether an order that expires in lifetime would probably do so in the queue.
func (w *window) isFullForLifetime(now, lifetime time.Duration) bool {
	// Orders that a later one has overtaken are not in the queue. They wait for another ledger.
	queuedCount := min(w.recentCount, int(w.lastSequence-w.lastFinishedSequence))
	if lifetime <= 0 || lifetime > maxShortLifetime || queuedCount < w.minSize {
		return false
	}
	baseLatency := min(w.getBaseLatency(), lifetime)
	divisor := time.Duration(lifetimeDivisor)
	if now < w.lateOutcomeUntil {
		divisor = lateOutcomeDivisor
	}
	permittedLatency := baseLatency + (lifetime-baseLatency)/divisor
	return float64(queuedCount-w.minSize) >= w.getThroughput()*permittedLatency.Seconds()
}
