package loadgen

import "time"

// Operations that are shed, or refused because a ledger is down, are repeated at a bounded multiple of the rate
// at which operations finish. A timer for each would spend the network's CPU on a large backlog's failing attempts.
const (
	retryInterval      = 50 * time.Millisecond
	retriesPerFinished = 2
	// These many tasks of a queue are repeated per retryInterval even if none finishes.
	minShedRetryCount    = 256
	minBlockedRetryCount = 16
)

// retryQueue holds tasks for another attempt, oldest first. scheduler.mutex guards it.
type retryQueue struct {
	tasks         []*task
	minRetryCount int
	// finishedCount counts the tasks that have finished since the last retries.
	finishedCount int
}

// takeTasks removes the tasks of one retryInterval.
func (q *retryQueue) takeTasks() (taken []*task) {
	count := min(len(q.tasks), q.minRetryCount+retriesPerFinished*q.finishedCount)
	taken, q.tasks = q.tasks[:count], q.tasks[count:]
	return taken
}

// selectRetryQueue keeps the backlog of an outage apart, so that it delays no other task.
func (s *scheduler) selectRetryQueue(retried *task) *retryQueue {
	if retried.wasBlocked {
		return &s.blocked
	}
	return &s.shed
}

func (s *scheduler) queueRetry(retried *task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.selectRetryQueue(retried)
	if len(queue.tasks) == 0 {
		s.scheduleRetries(queue)
	}
	queue.tasks = append(queue.tasks, retried)
}

func (s *scheduler) scheduleRetries(queue *retryQueue) {
	queue.finishedCount = 0
	time.AfterFunc(retryInterval, func() { s.retryTasks(queue) })
}

func (s *scheduler) retryTasks(queue *retryQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ready.pushTasks(queue.takeTasks()...)
	if len(queue.tasks) > 0 {
		s.scheduleRetries(queue)
	}
}
