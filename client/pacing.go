package client

import "time"

// Every interval here follows the ledger's recent latency. With fixed ones, a
// slow network gets more messages, which make it slower (journal/sdk.md).
const (
	// maxLingerFactor bounds the linger as a multiple of Config.Linger.
	maxLingerFactor = 10
	// lingerPerCall is how much linger each unfinished call of the client justifies.
	lingerPerCall = 4 * time.Microsecond
	// A queue of fullBatchBytes gains nothing from more than the least linger.
	fullBatchBytes = 64 << 10

	minSilenceTimeout = 300 * time.Millisecond
	// After each maxBroadcastDelay an entry goes to one more replica whatever the budget.
	maxBroadcastDelay = 10 * time.Second
	// An estimate without a new sample for estimateLifetime is forgotten.
	estimateLifetime = 5 * time.Second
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
}

func (e *latencyEstimate) addSample(startedAt, now time.Duration) {
	e.average += (min(now-startedAt, maxLatencySample) - e.average) / 8
	e.sampledAt = now
}

// pacer decides how often a session sends, and when it repeats an entry. A lying
// replica can inflate the estimates, so each result has an upper bound.
type pacer struct {
	minLinger time.Duration
	// The latencies of a quorum read, of a source's acceptance and of an outcome.
	read, acceptance, outcome latencyEstimate
	retryBudget               float64
	// The client's longest round trip to any ledger, and its unfinished calls, at the last scan.
	maxRoundTrip time.Duration
	callCount    int64
}

func clampDuration(value, lowest, highest time.Duration) time.Duration {
	return min(max(value, lowest), highest)
}

func (p *pacer) expireEstimates(now time.Duration) {
	for _, estimate := range [...]*latencyEstimate{&p.read, &p.acceptance, &p.outcome} {
		if now-estimate.sampledAt > estimateLifetime {
			estimate.average = 0
		}
	}
}

// getLinger returns the least time between two batches. It follows the latency
// that distance does not explain, and more closely if the client causes that load.
func (p *pacer) getLinger() time.Duration {
	outcomeDelay := p.outcome.average - 2*p.maxRoundTrip
	linger := max(outcomeDelay/5, (p.acceptance.average-p.maxRoundTrip)/3, (p.read.average-p.maxRoundTrip)/4,
		min(outcomeDelay*2/5, time.Duration(p.callCount)*lingerPerCall))
	return clampDuration(linger, p.minLinger, maxLingerFactor*p.minLinger)
}

// addLatencySample records an answer to an entry that was sent to this ledger alone.
func (s *session) addLatencySample(estimate *latencyEstimate, startedAt time.Duration) {
	estimate.addSample(startedAt, s.now)
	if latency, lowest := int64(s.now-startedAt), s.roundTrip.Load(); latency > 0 && (lowest == 0 || latency < lowest) {
		s.roundTrip.Store(latency)
	}
}

func (c *Client) findMaxRoundTrip() (longest time.Duration) {
	for ledger := range c.keyring.LedgerCount() {
		if s := c.sessions[ledger].Load(); s != nil {
			longest = max(longest, time.Duration(s.roundTrip.Load()))
		}
	}
	return longest
}

// getTickInterval returns the time between two checks of the reads and queries.
func (p *pacer) getTickInterval() time.Duration {
	return clampDuration(2*p.getLinger(), 20*time.Millisecond, 100*time.Millisecond)
}

// getScanInterval returns the time between two checks of the trackers, so that
// each is visited about twice in its life.
func (p *pacer) getScanInterval() time.Duration {
	return clampDuration(p.outcome.average, 100*time.Millisecond, 500*time.Millisecond)
}

// getSpareReadDelay returns how long a read waits before it asks the fourth replica.
func (p *pacer) getSpareReadDelay() time.Duration {
	return clampDuration(5*p.read.average, 100*time.Millisecond, 2*time.Second)
}

// getQuorumReadTimeout returns how long a read waits before it is submitted as a request.
func (p *pacer) getQuorumReadTimeout() time.Duration {
	return clampDuration(20*p.read.average, time.Second, 6*time.Second)
}

// getSilenceTimeout returns how long the one replica that has an entry may be
// silent before the budget is spent on asking all.
func (p *pacer) getSilenceTimeout(isWatch bool) time.Duration {
	latency := p.acceptance.average
	if isWatch {
		latency = p.outcome.average
	}
	return clampDuration(3*latency, minSilenceTimeout, 2*time.Second)
}

// getBroadcastDelay returns how long an entry waits at a responsive replica
// before the budget is spent on asking all.
func (p *pacer) getBroadcastDelay() time.Duration {
	return clampDuration(5*max(p.acceptance.average, p.outcome.average), 3*time.Second, maxBroadcastDelay)
}

func (p *pacer) addRetryBudget(amount float64) {
	p.retryBudget = min(p.retryBudget+amount, maxRetryBudget)
}

func (p *pacer) spendRetryBudget() bool {
	if p.retryBudget < 1 {
		return false
	}
	p.retryBudget--
	return true
}
