package sharedmachine

import (
	"testing"
	"time"
)

func TestIdleRatioFollowsRecentSamples(t *testing.T) {
	var times cpuTimes
	sampler, now := idleSampler{readTimes: func() cpuTimes { return times }}, time.Unix(1, 0)
	for _, step := range []struct {
		name     string
		elapsed  time.Duration
		times    cpuTimes
		expected float64
	}{
		{"idle since boot", 0, cpuTimes{0, 1000}, 1},
		{"within the sample interval", idleSampleInterval / 2, cpuTimes{1, 1000}, 1},
		{"saturated", idleSampleInterval / 2, cpuTimes{4, 1000}, 0.5},
		{"half idle", idleSampleInterval, cpuTimes{5, 1001}, 0.5},
		{"unknown times count as saturated", idleSampleInterval, cpuTimes{}, 0.25},
		{"constant times count as saturated", idleSampleInterval, cpuTimes{}, 0.125},
	} {
		times, now = step.times, now.Add(step.elapsed)
		if ratio := sampler.getIdleRatio(now); ratio != step.expected {
			t.Fatalf("%s: idle ratio is %v, expected %v", step.name, ratio, step.expected)
		}
	}
}
