package tracking

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Every interval here follows the ledger's recent latency. With fixed ones, a
// slow network gets more messages, which make it slower (journal/sdk.md).
const (
	// maxLingerFactor bounds the linger as a multiple of the least one.
	maxLingerFactor = 10
	// lingerPerCall is how much linger each unfinished call of the client justifies.
	lingerPerCall = 4 * time.Microsecond

	// MinScanInterval is the least result of GetScanInterval.
	MinScanInterval = 100 * time.Millisecond

	minSilenceTimeout = 300 * time.Millisecond
	// After each maxBroadcastDelay an entry goes to one more replica whatever the budget.
	maxBroadcastDelay = 10 * time.Second
	// An estimate without a new sample for estimateLifetime is forgotten.
	estimateLifetime = 5 * time.Second
	// A new sample has 1/estimateWeight of an estimate's weight.
	estimateWeight = 8
	// maxLatencySample keeps one outage from dominating an estimate.
	maxLatencySample = 4 * time.Second

	// The budget for early repeats grows with each scan and with each new request.
	retryBudgetPerScan    = 10
	retryBudgetPerRequest = 0.05
	maxRetryBudget        = 256
)

// latencyEstimate is an exponential moving average.
type latencyEstimate struct {
	average   time.Duration
	sampledAt time.Duration
	// weight is the number of samples since the estimate was forgotten, up to estimateWeight.
	weight time.Duration
}

func (e *latencyEstimate) addSample(startedAt, now time.Duration) {
	e.average += (min(now-startedAt, maxLatencySample) - e.average) / estimateWeight
	e.sampledAt, e.weight = now, min(e.weight+1, estimateWeight)
}

// Pacer decides how often a session sends, and when it repeats an entry. A lying
// replica can inflate the estimates, so each result has an upper bound.
type Pacer struct {
	minLinger time.Duration
	// The latencies of a quorum read, of a source's acceptance and of an outcome.
	read, acceptance, outcome latencyEstimate
	retryBudget               float64
	roundTrip                 atomic.Int64
	// The client's longest round trip to any ledger, and its unfinished calls, at the last scan.
	MaxRoundTrip time.Duration
	CallCount    int64
	// ClientLatency, unless nil, is shared by the Pacers of a client. It is the moving average of the outcomes at ledgers that it rarely uses.
	ClientLatency *atomic.Int64
}

func clampDuration(value, lowest, highest time.Duration) time.Duration {
	return min(max(value, lowest), highest)
}

// ExpireEstimates forgets the latencies without a recent sample.
func (p *Pacer) ExpireEstimates(now time.Duration) {
	for _, estimate := range [...]*latencyEstimate{&p.read, &p.acceptance, &p.outcome} {
		if now-estimate.sampledAt > estimateLifetime {
			estimate.average, estimate.weight = 0, 0
		}
	}
}

// GetLinger returns the least time between two batches. It follows the latency
// that distance does not explain, and more closely if the client causes that load.
func (p *Pacer) GetLinger() time.Duration {
	outcomeDelay := p.outcome.average - 2*p.MaxRoundTrip
	linger := max(outcomeDelay/5, (p.acceptance.average-p.MaxRoundTrip)/3, (p.read.average-p.MaxRoundTrip)/4,
		min(outcomeDelay*2/5, time.Duration(p.CallCount)*lingerPerCall))
	return clampDuration(linger, p.minLinger, maxLingerFactor*p.minLinger)
}

// getWatchLinger lets a watch wait longer for other entries, because its event is blocks away, unless those take no longer.
func (p *Pacer) getWatchLinger() time.Duration {
	linger := p.GetLinger()
	return clampDuration(p.outcome.average/2, linger, 2*linger)
}

// addDirectSample records an answer to an entry that involved no other ledger.
func (p *Pacer) addDirectSample(estimate *latencyEstimate, startedAt, now time.Duration) {
	estimate.addSample(startedAt, now)
	p.AddRoundTripSample(now - startedAt)
}

// AddRoundTripSample records the latency of any answer of a replica.
func (p *Pacer) AddRoundTripSample(latency time.Duration) {
	lowest := p.GetRoundTrip()
	if latency > 0 && (lowest == 0 || latency < lowest) {
		p.roundTrip.Store(int64(latency))
	}
}

func (p *Pacer) addOutcomeSample(startedAt, now time.Duration) {
	if p.outcome.weight < estimateWeight && p.ClientLatency != nil {
		latency := int64(min(now-startedAt, maxLatencySample))
		average := cmp.Or(p.ClientLatency.Load(), latency)
		p.ClientLatency.Store(average + (latency-average)/estimateWeight) // A race only loses a sample.
	}
	p.outcome.addSample(startedAt, now)
}

// AddReadSample records the latency of a quorum read.
func (p *Pacer) AddReadSample(startedAt, now time.Duration) {
	p.addDirectSample(&p.read, startedAt, now)
}

// GetRoundTrip returns the lowest latency so far, or 0. It is safe for concurrent use.
func (p *Pacer) GetRoundTrip() time.Duration { return time.Duration(p.roundTrip.Load()) }

// GetTickInterval returns the time between two checks of the reads and queries.
func (p *Pacer) GetTickInterval() time.Duration {
	return clampDuration(2*p.GetLinger(), 20*time.Millisecond, 100*time.Millisecond)
}

// GetScanInterval returns the time between two checks of the trackers, so that
// each is visited about twice in its life.
func (p *Pacer) GetScanInterval() time.Duration {
	return clampDuration(p.outcome.average, MinScanInterval, 500*time.Millisecond)
}

// GetSpareReadDelay returns how long a read waits before it asks the fourth replica.
func (p *Pacer) GetSpareReadDelay() time.Duration {
	return clampDuration(5*p.read.average, 100*time.Millisecond, 2*time.Second)
}

// GetQuorumReadTimeout returns how long a read waits before it is submitted as a request.
func (p *Pacer) GetQuorumReadTimeout() time.Duration {
	return clampDuration(20*p.read.average, time.Second, 6*time.Second)
}

// getSilenceTimeout returns how long the one replica that has an entry may be
// silent before the budget is spent on asking all.
func (p *Pacer) getSilenceTimeout(isWatch bool) time.Duration {
	latency := p.acceptance.average
	if isWatch {
		latency = p.outcome.average
		if p.outcome.weight < estimateWeight && p.ClientLatency != nil { // A rare watch would otherwise time out, and go to all replicas.
			latency = max(latency, time.Duration(p.ClientLatency.Load()))
		}
	}
	return clampDuration(3*latency, minSilenceTimeout, 2*time.Second)
}

// getBroadcastDelay returns how long an entry waits at a responsive replica
// before the budget is spent on asking all.
func (p *Pacer) getBroadcastDelay() time.Duration {
	return clampDuration(5*max(p.acceptance.average, p.outcome.average), 3*time.Second, maxBroadcastDelay)
}

func (p *Pacer) addRetryBudget(amount float64) {
	p.retryBudget = min(p.retryBudget+amount, maxRetryBudget)
}

// spendRetryBudget may overdraw the budget, so that cheap retries cannot starve a costly one.
func (p *Pacer) spendRetryBudget(cost float64) bool {
	if p.retryBudget < 1 {
		return false
	}
	p.retryBudget -= cost
	return true
}
