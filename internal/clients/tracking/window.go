package tracking

import (
	"cmp"
	"time"
)

const (
	// A window always admits this many orders, or large orders.
	minWindowSize      = 256
	minLargeWindowSize = 32
	// An order counts for up to slotCount seconds, so that those that wait
	// for a ledger that is down do not close the windows of the others.
	slotCount = 4
	// measurementPeriod is at least the time between two blocks.
	measurementPeriod = 250 * time.Millisecond
	// Each period halves the weight of the earlier ones.
	periodDecay = 0.5
	peakDecay   = 0.97
	// A window is enforced only while outcomes show this fraction of the permitted queueing delay.
	// A burst, a stall or a ledger that is down therefore sheds nothing by itself.
	enforcementFraction = 0.3
	// The permitted delay falls by up to maxYieldFraction with the fraction of orders that are
	// shed. A client far above the capacity thus yields to one that merely shares its queues.
	maxYieldFraction = 0.7
	// The moving averages move by these fractions of the difference.
	latencyDivisor     = 64
	baseLatencyDivisor = 8
)

type delayLimits struct{ maxQueueDelay, minBaseLatency time.Duration }

// periodTotals are sums over one or more measurement periods. Times are in seconds.
type periodTotals struct {
	duration, shedCount                   float64
	outcomeCount, latency                 float64
	unloadedOutcomeCount, unloadedLatency float64
}

// window limits the unfinished orders of one ledger in one role by Little's
// law: to the recent throughput times the permitted latency.
type window struct {
	minSize int
	// slots counts the unfinished orders by the second of their admission, up to lastSecond.
	slots           [slotCount]int
	lastSecond      int64
	unfinishedCount int

	periodStart     time.Duration
	period, history periodTotals
	// recentLatency follows the last outcomes. baseLatency follows those of orders that were
	// admitted below minSize, so a slow disk or link widens the window and a backlog does not.
	recentLatency, baseLatency, lowestLatency time.Duration
	// peakThroughput carries a client that sheds little through a short drop of its throughput.
	peakThroughput float64
}

func (w *window) advanceSlots(now time.Duration) {
	second := int64(now / time.Second)
	w.lastSecond = max(w.lastSecond, second-slotCount)
	for w.lastSecond < second {
		w.lastSecond++
		w.unfinishedCount -= w.slots[w.lastSecond%slotCount]
		w.slots[w.lastSecond%slotCount] = 0
	}
}

func (w *window) isFull(limits delayLimits) bool {
	history := &w.history
	if w.unfinishedCount < w.minSize || history.outcomeCount == 0 {
		return false
	}
	baseLatency, queueDelay := max(w.baseLatency, w.lowestLatency, limits.minBaseLatency).Seconds(), limits.maxQueueDelay.Seconds()
	if max(w.recentLatency.Seconds(), history.latency/history.outcomeCount) < baseLatency+enforcementFraction*queueDelay {
		return false
	}
	shedFraction := history.shedCount / (history.shedCount + history.outcomeCount)
	queueDelay *= 1 - maxYieldFraction*shedFraction
	throughput := max(history.outcomeCount/history.duration, w.period.outcomeCount/measurementPeriod.Seconds())
	throughput += max(w.peakThroughput-throughput, 0) * (1 - shedFraction)
	return float64(w.unfinishedCount) >= throughput*(baseLatency+queueDelay)
}

func (w *window) addOrder(now time.Duration) (isUnloaded bool) {
	w.adjustCount(now, 1)
	return w.unfinishedCount <= w.minSize
}

func (w *window) removeOrder(admittedAt time.Duration) { w.adjustCount(admittedAt, -1) }

func (w *window) adjustCount(admittedAt time.Duration, difference int) {
	second := int64(admittedAt / time.Second)
	if second > w.lastSecond-slotCount {
		w.slots[second%slotCount] += difference
		w.unfinishedCount += difference
	}
}

// recordOutcome ends a period only at an outcome, so a period holds whole blocks.
func (w *window) recordOutcome(now, latency time.Duration, isUnloaded bool) {
	if now-w.periodStart >= measurementPeriod {
		w.endPeriod(now)
	}
	latency = min(latency, maxLatencySample)
	w.recentLatency += (latency - w.recentLatency) / latencyDivisor
	w.lowestLatency = min(cmp.Or(w.lowestLatency, latency), latency)
	w.period.outcomeCount++
	w.period.latency += latency.Seconds()
	if isUnloaded {
		w.period.unloadedOutcomeCount++
		w.period.unloadedLatency += latency.Seconds()
	}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (w *window) endPeriod(now time.Duration) {
	period, history := w.period, &w.history
	// A longer gap is a stall or idle time, which says nothing about the capacity.
	duration := min(now-w.periodStart, 2*measurementPeriod)
	w.periodStart, w.period = now, periodTotals{}
	if period.outcomeCount == 0 {
		return
	}
	history.duration = periodDecay*history.duration + duration.Seconds()
	history.shedCount = periodDecay*history.shedCount + period.shedCount
	history.outcomeCount = periodDecay*history.outcomeCount + period.outcomeCount
	history.latency = periodDecay*history.latency + period.latency
	w.peakThroughput = max(peakDecay*w.peakThroughput, history.outcomeCount/history.duration)
	if period.unloadedOutcomeCount == period.outcomeCount && period.shedCount > period.outcomeCount {
		// The window is at its minimum, so shedding has removed all that it can.
		w.baseLatency = convertSeconds(period.latency / period.outcomeCount)
	} else if period.unloadedOutcomeCount > 0 {
		w.baseLatency += (convertSeconds(period.unloadedLatency/period.unloadedOutcomeCount) - w.baseLatency) / baseLatencyDivisor
	}
	w.baseLatency = min(w.baseLatency, convertSeconds(history.latency/history.outcomeCount))
}
