package execution_test

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
)

func TestBusyMachineUsesPartitionsOnlyIfOneThreadIsTooSlow(t *testing.T) {
	var policy execution.PartitionPolicy
	var now clock.Instant
	var executionTime time.Duration
	for index, period := range []struct {
		idleRatio   float64
		loadPercent time.Duration
		isSerial    bool
	}{
		{1, 10, false}, {0.2, 50, false}, {0.2, 30, true}, {0.2, 70, true}, {0.2, 80, false}, {0.2, 40, false}, {0.2, 20, true}, {0.6, 20, false},
	} {
		now, executionTime = now.Add(time.Second), executionTime+time.Second*period.loadPercent/100
		if actual := policy.SelectSerial(now, executionTime, period.idleRatio); actual != period.isSerial {
			t.Errorf("period %d: SelectSerial is %v, expected %v", index, actual, period.isSerial)
		}
	}
}
