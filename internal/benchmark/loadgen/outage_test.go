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
		blockedCount          int
	}{
		{"overload", label.NewSet(1, 2), maxWeight, maxWeight, 0},
		{"all ledgers stall", label.Set{}, maxWeight, maxWeight, 0},
		{"ledger 2 is down", label.NewSet(1), maxWeight, 2 * maxWeight, 0},
		{"long outage", label.NewSet(1), maxOutageWeight, maxOutageWeight, 0},
		{"backlog drains", label.NewSet(1, 2), 2 * maxWeight, 3 * maxWeight, 0},
		{"no backlog", label.NewSet(1, 2), 0, maxWeight, 0},
		{"an issuer that is no destination is down", label.NewSet(1, 2), maxWeight, 2 * maxWeight, 1},
	} {
		for destination := range step.destinations.All() {
			s.measurements.addSample(time.Now(), &sample{destination: destination}, label.Set{})
		}
		s.weight.Store(step.weight)
		s.blocked.tasks = make([]*task, step.blockedCount)
		s.updateWeightLimit()
		if s.weightLimit.Load() != step.expectedLimit {
			t.Fatalf("%s: weightLimit is %d, expected %d", step.name, s.weightLimit.Load(), step.expectedLimit)
		}
	}
}
