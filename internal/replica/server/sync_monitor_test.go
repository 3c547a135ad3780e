package server

import (
	"testing"
	"time"
)

func TestCongestionFollowsTheDelayAboveTheBaseline(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		usualDuration, lastDuration, expected time.Duration
	}{
		{"jitter", time.Millisecond, 5 * time.Millisecond, 0},
		{"a queued sync", time.Millisecond, 26 * time.Millisecond, 200 * time.Millisecond},
		{"a stall", time.Millisecond, 5 * time.Second, maxCongestionDuration},
		{"a disk that is always slow", 30 * time.Millisecond, 30 * time.Millisecond, 0},
	} {
		var monitor syncMonitor
		now := time.Unix(1, 0)
		for range 4 * baselineSyncCount {
			monitor.recordSync(now, test.usualDuration)
			now = now.Add(50 * time.Millisecond)
		}
		monitor.recordSync(now, test.lastDuration)
		var duration time.Duration
		for monitor.isCongested(now.Add(duration)) {
			duration += 10 * time.Millisecond
		}
		if duration != test.expected {
			t.Errorf("%s: congestion lasts %v, expected %v", test.name, duration, test.expected)
		}
	}
}
