package sim

import (
	"io"
	"runtime"
	"sync"
	"sync/atomic"
)

// Summary is the result of RunSeeds.
type Summary struct {
	PassedCount int
	// Failures each name their seed.
	Failures []error
	Coverage Coverage
}

// RunSeeds calls run, such as RunSeed, for seedCount seeds from firstSeed on
// all cores. It starts no more seeds after maxFailureCount failures.
func RunSeeds(run func(uint64, io.Writer) (Coverage, error), firstSeed, seedCount uint64, maxFailureCount int) Summary {
	summary := Summary{Coverage: Coverage{}}
	var (
		mutex        sync.Mutex
		workers      sync.WaitGroup
		startedCount atomic.Uint64
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seedCount; number = startedCount.Add(1) {
				coverage, err := run(firstSeed+number-1, nil)
				mutex.Lock()
				summary.Coverage.Add(coverage)
				if err == nil {
					summary.PassedCount++
				} else {
					summary.Failures = append(summary.Failures, err)
				}
				if err != nil && len(summary.Failures) >= maxFailureCount {
					startedCount.Store(seedCount)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return summary
}
