package loadgen

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

func TestWeightLimitGrowsOnlyWhileALedgerIsDown(t *testing.T) {
	var s scheduler
	s.initScheduler()
	for _, step := range []struct {
		name                  string
		destinations          label.Set
		weight, expectedLimit int64
	}{
		{"overload", label.NewSet(1, 2), maxWeight, maxWeight},
		{"all ledgers stall", label.Set{}, maxWeight, maxWeight},
		{"ledger 2 is down", label.NewSet(1), maxWeight, 2 * maxWeight},
		{"long outage", label.NewSet(1), maxOutageWeight, maxOutageWeight},
		{"backlog drains", label.NewSet(1, 2), 2 * maxWeight, 3 * maxWeight},
		{"no backlog", label.NewSet(1, 2), 0, maxWeight},
	} {
		for destination := range step.destinations.All() {
			s.measurements.addSample(time.Now(), &sample{destination: destination}, label.Set{})
		}
		s.weight.Store(step.weight)
		s.updateWeightLimit()
		if s.weightLimit.Load() != step.expectedLimit {
			t.Fatalf("%s: weightLimit is %d, expected %d", step.name, s.weightLimit.Load(), step.expectedLimit)
		}
	}
}
