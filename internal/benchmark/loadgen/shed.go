package loadgen

import (
	"slices"
	"time"
)

// Shed operations are repeated at a bounded multiple of the rate at which operations
// finish. A timer for each would spend the CPU on a large backlog's failing attempts.
const (
	shedRetryInterval      = 50 * time.Millisecond
	minShedRetryCount      = 256
	shedRetriesPerFinished = 2
)

// shedQueue holds the tasks that the SDK has shed, oldest first. scheduler.mutex guards it.
type shedQueue struct {
	tasks []*task
	// finishedCount counts the tasks that have finished since the last retries.
	finishedCount int
}

func (s *scheduler) queueShedTask(shed *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.shed.tasks) == 0 {
		s.scheduleShedRetries()
	}
	s.shed.tasks = append(s.shed.tasks, shed)
}

func (s *scheduler) scheduleShedRetries() {
	s.shed.finishedCount = 0
	time.AfterFunc(shedRetryInterval, s.retryShedTasks)
}

func (s *scheduler) retryShedTasks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := min(len(s.shed.tasks), minShedRetryCount+shedRetriesPerFinished*s.shed.finishedCount)
	s.ready.pushTasks(s.shed.tasks[:count]...)
	s.shed.tasks = slices.Delete(s.shed.tasks, 0, count)
	if len(s.shed.tasks) > 0 {
		s.scheduleShedRetries()
	}
}
