package gateway

import "time"

const (
	// A batch starts with minRunningTrades in progress, and never has more than maxRunningTrades.
	minRunningTrades = 2048
	maxRunningTrades = maxConcurrentWrites
	// windowInterval is the time over which a batchWindow measures the rate.
	windowInterval = time.Second
	// minWindowLatency is a latency that is cheap. Beyond maxOutputAge, a chain's next trade must read its input again.
	minWindowLatency = maxOutputAge / 2
	// windowGrowth is how far the latency may exceed the lowest one seen, which is that of the network.
	windowGrowth = 1.5
	// stalledLatency is taken for trades that wait for a ledger that is down, and so must not keep others from starting.
	stalledLatency = 8 * time.Second
)

// batchWindow grows the number of a batch's running trades only while that raises their rate.
// Further ones would wait in queues, where they cost memory and CPU time (journal/gateway-store-and-batch.md).
type batchWindow struct {
	size           int
	startedAt      time.Time
	completedCount int
	lowestLatency  time.Duration
}

func newBatchWindow(now time.Time) batchWindow {
	return batchWindow{size: minRunningTrades, startedAt: now, lowestLatency: stalledLatency}
}

// maybeGrow is called periodically. isFull reports that a trade waits for the window.
func (w *batchWindow) maybeGrow(now time.Time, isFull bool) {
	elapsed := now.Sub(w.startedAt)
	if elapsed < windowInterval {
		return
	}
	// This is Little's law.
	latency := elapsed * time.Duration(w.size) / time.Duration(max(w.completedCount, 1))
	w.startedAt, w.completedCount = now, 0
	if !isFull {
		return
	}
	w.lowestLatency = min(w.lowestLatency, latency)
	factor := max(minWindowLatency.Seconds(), windowGrowth*w.lowestLatency.Seconds()) / latency.Seconds()
	if latency >= stalledLatency {
		factor = 2
	}
	w.size = min(max(w.size, int(factor*float64(w.size))), maxRunningTrades)
}
