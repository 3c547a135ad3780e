package loadgen

import "sync"

// workerBatchSize is the largest number of tasks that a worker takes at once.
const workerBatchSize = 64

// readyQueue passes tasks to workers. It wakes another worker only when the
// running ones have a full batch each, because a wake-up costs more than a task.
type readyQueue struct {
	mutex sync.Mutex
	tasks []*task
	// idleWorkers holds the wake-up channel of each idle worker. The last one ran most recently.
	idleWorkers []chan struct{}
	workerCount int
	isClosed    bool
}

func (q *readyQueue) pushTasks(tasks ...*task) {
	if len(tasks) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, tasks...)
	for len(q.idleWorkers) > 0 && len(q.tasks) > (q.workerCount-len(q.idleWorkers))*workerBatchSize {
		q.wakeWorker()
	}
}

func (q *readyQueue) wakeWorker() {
	last := len(q.idleWorkers) - 1
	q.idleWorkers[last] <- struct{}{}
	q.idleWorkers = q.idleWorkers[:last]
}

func (q *readyQueue) closeQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isClosed = true; len(q.idleWorkers) > 0; {
		q.wakeWorker()
	}
}

// runWorker calls startTasks with batches of tasks until the queue is closed.
func (q *readyQueue) runWorker(startTasks func([]*task)) {
	wakeUp := make(chan struct{}, 1)
	q.mutex.Lock()
	for q.workerCount++; !q.isClosed; q.mutex.Lock() {
		batch := q.tasks[:min(len(q.tasks), workerBatchSize)]
		q.tasks = q.tasks[len(batch):]
		if len(batch) == 0 {
			q.idleWorkers = append(q.idleWorkers, wakeUp)
		}
		q.mutex.Unlock()
		if len(batch) == 0 {
			<-wakeUp
		} else {
			startTasks(batch)
		}
	}
	q.mutex.Unlock()
}
