package tracking

import (
	"sync/atomic"
	"testing"
	"time"
)

const testLinger = 10 * time.Millisecond

func TestLingerFollowsLoadButNotDistance(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		outcome, roundTrip time.Duration
		callCount          int64
		expected           time.Duration
	}{
		"idle":           {expected: testLinger},
		"slow ledger":    {outcome: 200 * millisecond, callCount: 100, expected: 40 * millisecond},
		"heavy client":   {outcome: 200 * millisecond, callCount: 30_000, expected: 80 * millisecond},
		"distant ledger": {outcome: 500 * millisecond, roundTrip: 240 * millisecond, callCount: 30_000, expected: testLinger},
		"backlog":        {outcome: maxLatencySample, expected: maxLingerFactor * testLinger},
	} {
		p := Pacer{minLinger: testLinger, outcome: latencyEstimate{average: test.outcome}, MaxRoundTrip: test.roundTrip, CallCount: test.callCount}
		if linger := p.GetLinger(); linger != test.expected {
			t.Errorf("%s: linger is %v, expected %v", name, linger, test.expected)
		}
	}
}

func TestRareWatchGetsTheTimeoutOfTheClientsOtherOutcomes(t *testing.T) {
	const latency = 400 * time.Millisecond
	shared := new(atomic.Int64)
	used, unused := Pacer{ClientLatency: shared}, Pacer{ClientLatency: shared}
	used.addOutcomeSample(time.Hour, time.Hour+latency)
	if timeout := unused.getSilenceTimeout(true); timeout <= latency {
		t.Errorf("timeout is %v, expected more than the latency of %v", timeout, latency)
	}
}
