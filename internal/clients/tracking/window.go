package tracking

import (
	"cmp"
	"time"
)

const (
	// A window always admits this many orders, or large orders, per slotCount seconds. Their outcomes
	// reopen a window that is full of orders for a ledger that is down.
	minWindowSize      = 256
	minLargeWindowSize = 32
	slotCount          = 4
	// stallDuration exceeds the usual time between two outcomes of a busy ledger.
	stallDuration     = 500 * time.Millisecond
	stallScanInterval = 10 * time.Millisecond
	// measurementPeriod is at least the time between two blocks.
	measurementPeriod = 250 * time.Millisecond
	// Each period halves the weight of the earlier ones.
	periodDecay = 0.5
	peakDecay   = 0.97
	// A window is enforced only while outcomes show this fraction of the permitted queueing delay, or while it yields fully.
	// A burst, a stall or a ledger that is down therefore sheds nothing by itself.
	enforcementFraction = 0.3
	// The permitted delay falls by maxYieldFraction as the fraction of shed orders rises to fullYieldShedFraction.
	// A client far above the capacity thus yields to one that merely shares its queues.
	maxYieldFraction      = 0.45
	fullYieldShedFraction = 0.5
	// Shedding is ineffective if, for a second evaluationPeriod, every order exceeds the permitted latency by this factor.
	ineffectiveFactor = 1.4
	evaluationPeriod  = 3 * time.Second
	// If fewer than minTimelyFraction meet it, the window permits floorFactor times their mean, which then decays per period.
	minTimelyFraction = 0.1
	floorFactor       = 1.15
	floorDecay        = 0.995
	// Each outcome moves recentLatency by this fraction of the difference.
	latencyDivisor = 64
	// baseLatencyDecay applies per period with a queue, in case the base latency was one too.
	baseLatencyDecay = 0.8
)

type delayLimits struct{ maxQueueDelay, minBaseLatency time.Duration }

// periodTotals are sums over one or more measurement periods. Times are in seconds.
type periodTotals struct {
	duration, shedCount   float64
	outcomeCount, latency float64
}

func (p *periodTotals) addOutcome(latency time.Duration) {
	p.outcomeCount++
	p.latency += latency.Seconds()
}

func (p *periodTotals) getMeanLatency() float64 { return p.latency / p.outcomeCount }

// window limits the unfinished orders of one ledger in one role by Little's
// law: to the recent throughput times the permitted latency.
type window struct {
	limits  *delayLimits
	minSize int
	orderCounts
	// byPeer is by role and Route.getWindowIndex.
	byPeer [roleCount][]peerCounts
	// stalledPeers has the indexes in byPeer of the windows that this one was ahead of at scannedAt.
	stalledPeers [roleCount][]int
	scannedAt    time.Duration
	// progressAt is the time of the last outcome other than an expiry, or of an order that found the window empty.
	progressAt time.Duration
	// Orders are numbered at their admission. lastFinishedSequence is the highest number with a measured outcome.
	lastSequence, lastFinishedSequence uint64
	// lateOutcomeUntil is the end of the last lateOutcomePeriod.
	lateOutcomeUntil time.Duration

	periodStart     time.Duration
	period, history periodTotals
	recentLatency   time.Duration
	// baseLatency is one that shedding did not reduce, such as that of a slow disk.
	baseLatency time.Duration
	// latencyFloor limits the yield, in seconds. A window that permits less than the latency without a queue leaves capacity unused.
	latencyFloor float64
	// minMeanLatency is the lowest recent mean latency, in seconds.
	minMeanLatency float64
	// peakThroughput carries a client that sheds little through a short drop of its throughput.
	peakThroughput float64
	evaluation     evaluation
}

// evaluation covers the orders that were admitted while shedding, and have ended since start.
type evaluation struct {
	periodTotals
	start, minLatency time.Duration
	// timelyCount counts those within the permitted latency.
	timelyCount float64
	// followsIneffective is set after one ineffective period, which the start of a burst or a stall can explain.
	followsIneffective bool
}

func (w *window) getShedFraction() float64 {
	return w.history.shedCount / max(w.history.shedCount+w.history.outcomeCount, 1)
}

func (w *window) getBaseLatency() time.Duration { return max(w.baseLatency, w.limits.minBaseLatency) }

// getThroughput returns the recent outcomes per second.
func (w *window) getThroughput() float64 {
	throughput := w.period.outcomeCount / measurementPeriod.Seconds()
	if w.history.outcomeCount > 0 {
		throughput = max(throughput, w.history.outcomeCount/w.history.duration)
	}
	return throughput
}

// getLatencyLimits returns the latency from which the window is enforced, and the one that it then permits.
func (w *window) getLatencyLimits() (threshold, target float64) {
	baseLatency := w.getBaseLatency().Seconds()
	queueDelay := w.limits.maxQueueDelay.Seconds()
	yieldFraction := maxYieldFraction * min(w.getShedFraction()/fullYieldShedFraction, 1)
	target = max(baseLatency+(1-yieldFraction)*queueDelay, w.latencyFloor)
	return baseLatency + enforcementFraction*queueDelay, target
}

func (w *window) isFull(now time.Duration) bool {
	history := &w.history
	if w.recentCount < w.minSize || history.outcomeCount == 0 {
		return false
	}
	threshold, target := w.getLatencyLimits()
	latency := max(w.recentLatency.Seconds(), history.getMeanLatency())
	if latency < threshold && w.getShedFraction() < fullYieldShedFraction {
		return false
	}
	throughput := w.getThroughput()
	throughput += max(w.peakThroughput-throughput, 0) * (1 - w.getShedFraction())
	recentCount, unfinishedCount := w.countOwnOrders(now)
	if recentCount < w.minSize {
		return false
	}
	if latency < target {
		// Older orders are not in the queue that these outcomes have passed. They wait for a ledger that is down.
		return float64(recentCount) >= throughput*target
	}
	return float64(unfinishedCount) >= throughput*target
}

// isEvaluated reports whether the latency of the order that was just added will show the effect of shedding.
func (w *window) isEvaluated() bool {
	return w.history.shedCount >= 1 && w.unfinishedCount == w.recentCount
}

// recordOutcome ends a period only at an outcome, so a period holds whole blocks.
func (w *window) recordOutcome(now, latency time.Duration, isEvaluated bool) {
	if now-w.periodStart >= measurementPeriod {
		w.endPeriod(now)
	}
	latency = min(latency, maxLatencySample)
	w.recentLatency += (latency - w.recentLatency) / latencyDivisor
	w.period.addOutcome(latency)
	if isEvaluated && latency < maxLatencySample {
		w.evaluateShedding(now, latency)
	}
}

// evaluateShedding adopts a latency that shedding does not reduce as the base latency, or as the floor.
func (w *window) evaluateShedding(now, latency time.Duration) {
	current := &w.evaluation
	_, target := w.getLatencyLimits()
	current.addOutcome(latency)
	current.minLatency = min(current.minLatency, latency)
	if latency.Seconds() <= target {
		current.timelyCount++
	}
	elapsed := now - current.start
	if elapsed < evaluationPeriod {
		return
	}
	isIneffective := elapsed < 2*evaluationPeriod && current.timelyCount < minTimelyFraction*current.outcomeCount
	if isIneffective && current.followsIneffective {
		w.latencyFloor = w.computeFloor(current.getMeanLatency())
		if current.minLatency.Seconds() > ineffectiveFactor*target {
			w.baseLatency = current.minLatency
		}
	}
	*current = evaluation{start: now, minLatency: latency, followsIneffective: isIneffective}
}

func (w *window) computeFloor(meanLatency float64) float64 {
	return min(floorFactor*meanLatency, (w.limits.minBaseLatency + w.limits.maxQueueDelay).Seconds())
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
	meanLatency := history.getMeanLatency()
	w.latencyFloor *= floorDecay
	w.minMeanLatency = min(cmp.Or(w.minMeanLatency/floorDecay, meanLatency), meanLatency)
	if history.shedCount < 1 { // The floor is then known when shedding starts, and not two evaluation periods later.
		w.latencyFloor = w.computeFloor(w.minMeanLatency)
	}
	threshold, _ := w.getLatencyLimits()
	if meanLatency > threshold {
		w.baseLatency = convertSeconds(baseLatencyDecay * w.baseLatency.Seconds())
	}
	w.baseLatency = min(w.baseLatency, convertSeconds(meanLatency))
}
