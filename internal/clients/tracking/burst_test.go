package tracking

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// A window has no limit before its first outcomes.
func TestBurstIsAdmittedOnlyWithinAShortLifetime(t *testing.T) {
	knownbug.ExpectFailure(t, "expected at most their lifetime", func(t *testing.T) {
		const lifetime = 2 * time.Second
		burst := &flow{limiter: NewLimiter(testQueueDelay), rate: 10 * modelCapacity, end: 4 * time.Second}
		bottleneck{latency: 500 * time.Millisecond}.runFlows(burst)
		if latency := burst.getP99(); latency > lifetime {
			t.Errorf("admitted orders wait for %v, expected at most their lifetime of %v", latency, lifetime)
		}
	})
}
