package workers

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestParallelWorkRunsEachIndexOnce(t *testing.T) {
	var runner Runner
	var callers sync.WaitGroup
	for _, run := range []func(int, func(int)){runner.RunParallel, runner.RunParallel, runner.RunParallelFirst} {
		callers.Go(func() {
			for count := range 200 {
				callCounts := make([]atomic.Int32, count%20)
				run(len(callCounts), func(index int) { runner.RunParallel(3, func(int) { callCounts[index].Add(1) }) })
				for index := range callCounts {
					if actual := callCounts[index].Load(); actual != 3 {
						t.Errorf("index %d of %d has %d nested calls, expected 3", index, len(callCounts), actual)
					}
				}
			}
		})
	}
	callers.Wait()
}

func TestOnlyTheCallerWorksWhilePriorityWorkWaits(t *testing.T) {
	var runner Runner
	runner.priority.Lock()
	defer runner.priority.Unlock()
	nextIndex := 0
	runner.RunParallel(100_000, func(index int) {
		if index == nextIndex {
			nextIndex++
		}
	})
	if nextIndex != 100_000 {
		t.Errorf("only the first %d indexes have run in order, expected all", nextIndex)
	}
}
