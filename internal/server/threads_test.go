package server

import "testing"

func TestThreadCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	governor := threadGovernor{maxThreadCount: 8}
	for _, step := range []struct {
		usedCores                    float64
		intervalCount, expectedCount int
	}{{0.1, 1, 1}, {1, 1, 4}, {4, 1, 8}, {0, 1, 8}, {0, 30, 1}} {
		var threadCount int
		for range step.intervalCount {
			threadCount = governor.chooseThreadCount(step.usedCores)
		}
		if threadCount != step.expectedCount {
			t.Errorf("%+v: thread count is %d", step, threadCount)
		}
	}
}
