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
)

// isFullForLifetime reports whether an order that expires in lifetime would probably do so in the queue.
func (w *window) isFullForLifetime(lifetime time.Duration) bool {
	// Orders that a later one has overtaken are not in the queue. They wait for another ledger.
	queuedCount := min(w.recentCount, int(w.lastSequence-w.lastFinishedSequence))
	if lifetime <= 0 || lifetime > maxShortLifetime || queuedCount < w.minSize {
		return false
	}
	baseLatency := min(w.getBaseLatency(), lifetime)
	permittedLatency := baseLatency + (lifetime-baseLatency)/lifetimeDivisor
	return float64(queuedCount-w.minSize) >= w.getThroughput()*permittedLatency.Seconds()
}
