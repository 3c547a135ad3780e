package tracking

import (
	"testing"
	"time"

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
