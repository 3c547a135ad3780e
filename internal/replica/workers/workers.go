// Package workers runs parallel work on the threads of a process.
package workers

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Runner implements the methods of replica.Host that run parallel work.
//
// The execute stage limits a busy ledger, and alternates between parallel and serial steps. The Go scheduler has no
// priorities, so other work would take half of the cores during the former, and leave them idle during the latter.
type Runner struct {
	// priority is locked while RunParallelFirst has indexes that no thread has started.
	priority sync.RWMutex
}

// RunParallel implements replica.Host.
func (r *Runner) RunParallel(count int, work func(index int)) {
	runWorkers(count, work, r.WaitForPriorityWork)
}

// WaitForPriorityWork returns once RunParallelFirst needs no further thread.
func (r *Runner) WaitForPriorityWork() {
	r.priority.RLock()
	defer r.priority.RUnlock()
}

// RunParallelFirst implements replica.Host. work must not call it.
func (r *Runner) RunParallelFirst(count int, work func(index int)) {
	if count == 0 {
		return
	}
	r.priority.Lock()
	runWorkers(count, func(index int) {
		if index == count-1 {
			r.priority.Unlock()
		}
		work(index)
	}, func() {})
}

// runWorkers starts the indexes in ascending order. The caller starts with index 0, and waits only for indexes
// that a worker has started, never for a worker that has no CPU yet. Each worker calls beforeIndex before it takes one.
func runWorkers(count int, work func(index int), beforeIndex func()) {
	if count == 0 {
		return
	}
	var lastIndex atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count - 1)
	runNextIndex := func() bool {
		index := int(lastIndex.Add(1))
		if index < count {
			work(index)
			unfinished.Done()
		}
		return index < count-1
	}
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		go func() {
			for hasMore := true; hasMore; hasMore = runNextIndex() {
				beforeIndex()
			}
		}()
	}
	work(0)
	for hasMore := count > 1; hasMore; {
		hasMore = runNextIndex()
	}
	unfinished.Wait()
}
