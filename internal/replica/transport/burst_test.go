package transport

import (
	"testing"
	"time"
)

func TestOnlyTheFirstFramesOfEachBurstAreInline(t *testing.T) {
	var counter burstCounter
	for burst := range time.Duration(2) {
		startTime := time.Unix(1, 0).Add(burst * burstDuration)
		for index := range 40 {
			now := startTime.Add(time.Duration(index) * time.Microsecond)
			if isInline := counter.addFrame(now); isInline != (index < maxInlineBurstCount) {
				t.Errorf("isInline is %t for frame %d of burst %d, limit is %d frames", isInline, index, burst, maxInlineBurstCount)
			}
		}
	}
}
