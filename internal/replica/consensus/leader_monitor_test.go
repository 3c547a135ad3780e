package consensus

import (
	"testing"
	"time"
)

func TestOccasionalSlowRoundsDoNotKeepTheBackoff(t *testing.T) {
	const blockInterval, slowRoundPeriod = 60 * time.Millisecond, 10
	core := &Core{}
	core.monitor.recordTimeout(0)
	for index := range 2 * fastRoundLimit {
		core.round = round{startedAt: core.timers.elapsed, isTimed: true}
		if index%slowRoundPeriod == 0 {
			core.timers.elapsed += 2 * minRoundDelay
		}
		core.monitorRound(blockInterval)
	}
	if core.monitor.fastRoundCount != fastRoundLimit {
		t.Errorf("fastRoundCount is %d, expected %d", core.monitor.fastRoundCount, fastRoundLimit)
	}
}
