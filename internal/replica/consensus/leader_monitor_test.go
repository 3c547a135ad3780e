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
		s := &slot{startedAt: core.timers.elapsed, isTimed: true}
		if index%slowRoundPeriod == 0 {
			core.timers.elapsed += 2 * minRoundDelay
		}
		core.monitorRound(s, blockInterval)
	}
	if core.monitor.fastRoundCount != fastRoundLimit {
		t.Errorf("fastRoundCount is %d, expected %d", core.monitor.fastRoundCount, fastRoundLimit)
	}
}

func TestRoundTripOfAnEarlierLoadIsMeasuredAgain(t *testing.T) {
	const roundDuration = 400 * time.Millisecond
	follower := newCluster(t).nodes[1]
	follower.start()
	core := follower.core
	core.monitor.roundTrip = roundDuration / 2
	s := &slot{startedAt: core.timers.elapsed, isTimed: true}
	core.timers.elapsed += roundDuration
	core.monitorRound(s, roundDuration)
	core.timers.elapsed += time.Millisecond
	core.recordPingResponse(2, core.monitor.ping)
	if core.monitor.roundTrip > roundDuration/3 {
		t.Errorf("roundTrip is %v, expected a ping to lower it to at most %v", core.monitor.roundTrip, roundDuration/3)
	}
}
