package gateway

import (
	"testing"
	"time"
)

func TestBatchWindowGrowsOnlyWhileItLimitsTheRate(t *testing.T) {
	for name, test := range map[string]struct {
		// The rate is the window's size divided by latencySeconds, up to maxRate.
		latencySeconds, maxRate float64
		expectedSize            int
	}{
		"saturated cores": {0.05, 8000, 4000},
		"fast cores":      {0.05, 30000, 15000},
		"distant ledgers": {0.8, 30000, maxRunningTrades},
		"outage":          {0.05, 0, maxRunningTrades},
	} {
		var now time.Time
		window := newBatchWindow(now)
		for range 10 {
			now, window.completedCount = now.Add(time.Second), int(min(float64(window.size)/test.latencySeconds, test.maxRate))
			window.maybeGrow(now, true)
		}
		if difference := window.size - test.expectedSize; difference < -1 || difference > 1 {
			t.Errorf("%s: size is %d, expected %d", name, window.size, test.expectedSize)
		}
	}
}
