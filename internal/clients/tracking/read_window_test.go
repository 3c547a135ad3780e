package tracking

import (
	"testing"
	"time"
)

func TestReadWindowFollowsLinkRate(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, delayPerView time.Duration
		minSize, maxSize        int
	}{
		"slow link":    {time.Millisecond, 2 * time.Millisecond, 200, 300},
		"stalled link": {time.Millisecond, time.Second, minReadWindow, minReadWindow},
		"distant link": {600 * time.Millisecond, 10 * time.Microsecond, 100_000, 120_000},
	} {
		var window ReadWindow
		for range 10 {
			count := window.GetFreeCount()
			window.AddSample(count, test.roundTrip+time.Duration(count)*test.delayPerView, test.roundTrip)
		}
		if size := window.GetFreeCount(); size < test.minSize || size > test.maxSize {
			t.Errorf("%s: size is %d, expected %d to %d", name, size, test.minSize, test.maxSize)
		}
	}
}
