package loadgen

import "time"

// Operations that are refused because a ledger is down are repeated at a bounded multiple of the rate at which
// they finish. A timer for each would spend the network's CPU on a large backlog's failing attempts.
const (
	blockedRetryInterval = 50 * time.Millisecond
	retriesPerFinished   = 2
	// minBlockedRetryCount tasks are repeated per blockedRetryInterval even if none finishes.
	minBlockedRetryCount = 16
)

// blockedQueue holds tasks for another attempt, oldest first. scheduler.mutex guards it.
type blockedQueue struct {
	tasks []*task
	// finishedCount counts the blocked tasks that have finished since the last retries.
	finishedCount int
}

func (q *blockedQueue) recordFinished(finished *task) {
	if finished.wasBlocked {
		q.finishedCount++
	}
}

// takeTasks removes the tasks of one blockedRetryInterval.
func (q *blockedQueue) takeTasks() (taken []*task) {
	count := min(len(q.tasks), minBlockedRetryCount+retriesPerFinished*q.finishedCount)
	taken, q.tasks = q.tasks[:count], q.tasks[count:]
	return taken
}

func (s *scheduler) queueBlockedTask(blocked *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.blocked.tasks) == 0 {
		s.scheduleBlockedRetries()
	}
	s.blocked.tasks = append(s.blocked.tasks, blocked)
}

func (s *scheduler) scheduleBlockedRetries() {
	s.blocked.finishedCount = 0
	time.AfterFunc(blockedRetryInterval, s.retryBlockedTasks)
}

func (s *scheduler) retryBlockedTasks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ready.pushTasks(s.blocked.takeTasks()...)
	if len(s.blocked.tasks) > 0 {
		s.scheduleBlockedRetries()
	}
}
