// Package heapsize sets how far the Go heap grows between garbage collections.
//
// The runtime lets the heap double. That wastes memory in a process that allocates
// slowly, and CPU time in one that allocates quickly from a small heap (journal/memory.md).
package heapsize

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	minHeadroomBytes = 8 << 20
	// minHeadroomDivisor keeps the number of collections logarithmic while the live heap grows.
	minHeadroomDivisor = 4
	// minLiveBytes is the least heap to which the runtime applies its percentage.
	minLiveBytes = 4 << 20
)

// Policy selects the headroom, which is the allocation between two collections.
type Policy struct {
	// Interval is the time between collections above which more headroom is not worth its memory.
	Interval time.Duration
	// MaxExtraBytes is how far the headroom may exceed the live heap.
	MaxExtraBytes int64
}

// computeHeadroom takes the last headroom, which was allocated in elapsed. The result falls
// slowly, because the runtime returns unused memory to the kernel and must then fault it in again.
func (p Policy) computeHeadroom(liveBytes, lastBytes int64, elapsed time.Duration) int64 {
	const minFactor = 0.75
	factor := max(float64(p.Interval)/float64(max(elapsed, time.Millisecond)), minFactor)
	headroomBytes := min(int64(factor*float64(lastBytes)), liveBytes+p.MaxExtraBytes)
	return max(headroomBytes, liveBytes/minHeadroomDivisor, minHeadroomBytes)
}

var applyOnce sync.Once

// ApplyPolicy applies policy after each collection until the process ends. It does
// nothing after the first call, or if the user has set GOGC.
func ApplyPolicy(policy Policy) {
	if os.Getenv("GOGC") == "" {
		applyOnce.Do(func() { policy.startCycle(minHeadroomBytes, policy.Interval) })
	}
}

// startCycle sets the headroom until the next collection, after which it runs again.
func (p Policy) startCycle(lastBytes int64, elapsed time.Duration) {
	liveBytes := readLiveBytes()
	headroomBytes := p.computeHeadroom(liveBytes, lastBytes, elapsed)
	debug.SetGCPercent(int(100 * headroomBytes / liveBytes))
	// The object has a pointer, so that the allocator does not combine it with live ones.
	runtime.AddCleanup(new(*byte), func(startedAt time.Time) { p.startCycle(headroomBytes, time.Since(startedAt)) }, time.Now())
}

// readLiveBytes includes the stacks and globals, as the runtime's percentage does.
func readLiveBytes() (liveBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	for _, sample := range samples {
		liveBytes += int64(sample.Value.Uint64())
	}
	return max(liveBytes, minLiveBytes)
}
