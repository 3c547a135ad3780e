package client

import (
	"testing"
	"time"
)

func TestLingerFollowsLoadButNotDistance(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		outcome, roundTrip time.Duration
		callCount          int64
		expected           time.Duration
	}{
		"idle":           {expected: DefaultLinger},
		"slow ledger":    {outcome: 200 * millisecond, callCount: 100, expected: 40 * millisecond},
		"heavy client":   {outcome: 200 * millisecond, callCount: 30_000, expected: 80 * millisecond},
		"distant ledger": {outcome: 500 * millisecond, roundTrip: 240 * millisecond, callCount: 30_000, expected: DefaultLinger},
		"backlog":        {outcome: maxLatencySample, expected: maxLingerFactor * DefaultLinger},
	} {
		p := pacer{minLinger: DefaultLinger, outcome: latencyEstimate{average: test.outcome}, maxRoundTrip: test.roundTrip, callCount: test.callCount}
		if linger := p.getLinger(); linger != test.expected {
			t.Errorf("%s: linger is %v, expected %v", name, linger, test.expected)
		}
	}
}
