package sharedmachine

import (
	"testing"
	"time"
)

func TestThreadCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	governor := threadGovernor{maxThreadCount: 8}
	for _, step := range []struct {
		usedCores                    float64
		intervalCount, expectedCount int
	}{{0.1, 1, 1}, {1, 1, 4}, {4, 1, 8}, {0, 1, 8}, {0, 30, 1}} {
		for range step.intervalCount {
			governor.recordUsage(step.usedCores)
		}
		if threadCount := governor.chooseThreadCount(time.Now()); threadCount != step.expectedCount {
			t.Errorf("%+v: thread count is %d", step, threadCount)
		}
	}
}

func TestLongBackgroundTaskAddsAThread(t *testing.T) {
	governor, startTime := threadGovernor{maxThreadCount: 8}, time.Now()
	endTime := startTime.Add(longTaskDuration)
	governor.addTasks(startTime, 1)
	actual := [4]int{governor.chooseThreadCount(startTime), governor.chooseThreadCount(endTime)}
	governor.addTasks(endTime, -1)
	actual[2], actual[3] = governor.chooseThreadCount(endTime), governor.chooseThreadCount(endTime.Add(spareThreadDuration))
	if expected := [4]int{1, 2, 2, 1}; actual != expected {
		t.Errorf("thread counts are %v, expected %v", actual, expected)
	}
}

func TestPriorityGrowsWithUsageUpToALimit(t *testing.T) {
	for usedCores, expected := range map[float64]int{0: 0, 0.1: 0, 0.25: 5, 0.5: 10, 8: maxNiceSteps} {
		if actual := (&threadGovernor{peakCores: usedCores}).chooseNiceSteps(); actual != expected {
			t.Errorf("%g cores: %d nice steps, expected %d", usedCores, actual, expected)
		}
	}
}

func TestSessionPriorityFollowsTheLoad(t *testing.T) {
	var governor threadGovernor
	sessionValue := 0
	for _, step := range []struct {
		name          string
		niceSteps     int
		isRefused     bool
		expectedValue int
	}{
		{"a refused change", 0, true, 0},
		{"its repetition", 0, false, maxNiceSteps},
		{"a small change", minSessionNiceChange - 1, false, maxNiceSteps},
		{"full load", maxNiceSteps, false, 0},
	} {
		governor.niceSteps = step.niceSteps
		governor.adjustSessionPriority(func(value int) bool {
			if !step.isRefused {
				sessionValue = value
			}
			return !step.isRefused
		})
		if sessionValue != step.expectedValue {
			t.Errorf("after %s, the session's nice value is %d, expected %d", step.name, sessionValue, step.expectedValue)
		}
	}
}
