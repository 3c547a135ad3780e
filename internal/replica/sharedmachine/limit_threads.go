package sharedmachine

import (
	"context"
	"runtime"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
)

// LimitThreads makes GOMAXPROCS follow the CPU usage of a process without a Tuner, until ctx ends.
// While a processor is idle, the runtime wakes a thread for each goroutine that becomes runnable.
func LimitThreads(ctx context.Context) {
	governor := newThreadGovernor()
	defer runtime.GOMAXPROCS(governor.maxThreadCount)
	for timing.Sleep(ctx, threadAdjustmentInterval) {
		now := time.Now()
		governor.sampleUsage(now)
		runtime.GOMAXPROCS(governor.chooseThreadCount(now))
	}
}
