package heapsize

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestHeadroomFollowsTheAllocationRate(t *testing.T) {
	policy := Policy{Interval: 4 * time.Second, MaxExtraBytes: 16 << 20}
	for name, testCase := range map[string]struct {
		liveMiB, lastMiB, expectedMiB int64
		elapsed                       time.Duration
	}{
		"steady":       {100, 40, 40, 4 * time.Second},
		"faster":       {100, 40, 80, 2 * time.Second},
		"burst":        {100, 40, 116, 0},
		"slower":       {100, 40, 30, time.Minute},
		"large_heap":   {400, 40, 100, time.Minute},
		"idle_process": {4, 8, 8, time.Minute},
	} {
		actual := policy.computeHeadroom(testCase.liveMiB<<20, testCase.lastMiB<<20, testCase.elapsed)
		if actual != testCase.expectedMiB<<20 {
			t.Errorf("%s: the headroom is %d bytes, expected %d", name, actual, testCase.expectedMiB<<20)
		}
	}
}

func collectUntil(t *testing.T, isExpected func(percent uint64) bool) {
	t.Helper()
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		runtime.GC()
		metrics.Read(samples)
		if isExpected(samples[0].Value.Uint64()) {
			return
		}
	}
	t.Fatalf("the collector's percentage stays at %d", samples[0].Value.Uint64())
}

func TestPolicyAppliesAfterEachCollection(t *testing.T) {
	t.Setenv("GOGC", "")
	ApplyPolicy(Policy{Interval: time.Hour, MaxExtraBytes: 64 << 20})
	collectUntil(t, func(percent uint64) bool { return percent > 1000 })
	live := make([]byte, 64<<20)
	collectUntil(t, func(percent uint64) bool { return percent <= 200 })
	runtime.KeepAlive(live)
}
