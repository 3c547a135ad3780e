package tracking

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
)

const shortLifetime = 2 * time.Second

func TestBurstIsAdmittedOnlyWithinAShortLifetime(t *testing.T) {
	for _, start := range []time.Duration{0, 5 * time.Second} {
		limiter, route := NewLimiter(testQueueDelay), Route{Lifetime: shortLifetime}
		earlier := &flow{limiter: limiter, route: route, rate: modelCapacity / 10, end: start}
		burst := &flow{limiter: limiter, route: route, rate: 10 * modelCapacity, start: start, end: start + 4*time.Second}
		bottleneck{latency: 500 * time.Millisecond}.runFlows(earlier, burst)
		if latency := burst.getP99(); latency > shortLifetime || len(burst.latencies) < 2*modelCapacity {
			t.Errorf("start %v: %d admitted orders wait for %v, expected at least %d and at most their lifetime of %v",
				start, len(burst.latencies), latency, 2*modelCapacity, shortLifetime)
		}
	}
}

func TestSustainableLoadWithShortLifetimeIsShedOnlyAtItsStart(t *testing.T) {
	limiter := NewLimiter(testQueueDelay)
	load := &flow{limiter: limiter, route: Route{Lifetime: shortLifetime}, rate: modelCapacity * 9 / 10, end: 20 * time.Second}
	stuck := &flow{limiter: limiter, route: Route{Ledgers: [...]label.LedgerID{0, 0, 1}}, rate: modelCapacity / 10, end: load.end, isStuck: true}
	bottleneck{latency: 300 * time.Millisecond}.runFlows(load, stuck)
	if load.lastShedAt > 2*time.Second {
		t.Errorf("lastShedAt is %v, expected at most 2s", load.lastShedAt)
	}
}

func checkBurstGoodput(t *testing.T, lifetime time.Duration) {
	const seconds = 10
	burst := &flow{limiter: NewLimiter(testQueueDelay), route: Route{Lifetime: lifetime}, rate: 3 * modelCapacity, end: seconds * time.Second}
	bottleneck{latency: 900 * time.Millisecond}.runFlows(burst)
	if minCount := modelCapacity * seconds * 8 / 10; len(burst.latencies) < minCount {
		t.Errorf("lifetime %v: admitted count is %d, expected at least %d", lifetime, len(burst.latencies), minCount)
	}
}

func TestBurstWithDefaultLifetimeKeepsGoodput(t *testing.T) { checkBurstGoodput(t, 30*time.Second) }

func TestBurstWithShortLifetimeKeepsGoodput(t *testing.T) {
	knownbug.ExpectFailure(t, "admitted count is", func(t *testing.T) { checkBurstGoodput(t, shortLifetime) })
}

func TestLateOutcomeShortensTheQueueForAShortLifetime(t *testing.T) {
	limiter, route := NewLimiter(testQueueDelay), Route{Lifetime: shortLifetime}
	stalled := &flow{limiter: limiter, route: route, rate: 3 * modelCapacity, end: 10 * time.Second}
	later := &flow{limiter: limiter, route: route, rate: stalled.rate, start: stalled.end, end: 30 * time.Second}
	bottleneck{latency: modelBlockTime, stallStart: 5 * time.Second, stallEnd: 7 * time.Second}.runFlows(stalled, later)
	if latency, minCount := later.getP99(), 19*modelCapacity; latency > shortLifetime/4 || len(later.latencies) < minCount {
		t.Errorf("%d orders wait for %v, expected at least %d and at most %v", len(later.latencies), latency, minCount, shortLifetime/4)
	}
}
