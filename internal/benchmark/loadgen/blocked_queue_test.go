package loadgen

import "testing"

func TestBlockedTasksAreRepeatedOnlyAsFastAsTheyFinish(t *testing.T) {
	var s scheduler
	s.initScheduler()
	s.blocked.tasks = make([]*task, 1000)
	s.blocked.recordFinished(&task{})
	s.blocked.recordFinished(&task{wasBlocked: true})
	if actual, expected := len(s.blocked.takeTasks()), minBlockedRetryCount+retriesPerFinished; actual != expected {
		t.Errorf("%d blocked tasks are repeated, expected %d", actual, expected)
	}
}
