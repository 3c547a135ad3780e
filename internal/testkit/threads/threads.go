// Package threads runs parallel work on a chosen number of threads, for tests of results that must not depend on it.
package threads

import (
	"sync"
	"sync/atomic"
)

// Runner supplies a RunParallel function.
type Runner struct {
	// ThreadCount includes the caller's thread. It may change between calls.
	ThreadCount int
}

// RunParallel calls work for each index below count, and waits. A single thread uses the descending order, which several rarely do.
func (r *Runner) RunParallel(count int, work func(index int)) {
	if r.ThreadCount <= 1 {
		for index := count - 1; index >= 0; index-- {
			work(index)
		}
		return
	}
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	runWorker := func() {
		for number := int(startedCount.Add(1)); number <= count; number = int(startedCount.Add(1)) {
			work(number - 1)
			unfinished.Done()
		}
	}
	for range min(count, r.ThreadCount) - 1 {
		go runWorker()
	}
	runWorker()
	unfinished.Wait()
}
