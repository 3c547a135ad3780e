package loadgen

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/label"
)

const (
	// shedRetryInterval separates a shed attempt from the next one of its queue.
	shedRetryInterval = 10 * time.Millisecond
	// maxDrainCount exceeds a worker's batch, because one worker could not drain a busy ledger's queue.
	maxDrainCount = 4 * workerBatchSize
)

// shedQueues has the queues of the tasks that the SDK has shed for one ledger. One for all ledgers would let
// an outage delay every other route, and a merge waits for more ledgers than the one that the SDK names.
type shedQueues struct{ transfers, others shedQueue }

// shedQueue holds tasks for another attempt, oldest first. It repeats them only until one is shed again, because
// the SDK counts every shed attempt as excess load, and lowers its limit by it. It is safe for concurrent use.
type shedQueue struct {
	mutex sync.Mutex
	// returned holds the tasks that were taken and shed again. They precede tasks.
	returned, tasks []*task
	// isFull is set when a task returns, and isDraining while drainTasks runs.
	isFull, isDraining atomic.Bool
}

// pushTask reports whether the caller must run drainTasks.
func (q *shedQueue) pushTask(shed *task) (needsDrain bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if shed.lastShedQueue == q {
		q.returned = append(q.returned, shed)
		q.isFull.Store(true)
	} else {
		q.tasks, shed.lastShedQueue = append(q.tasks, shed), q
	}
	return !q.isDraining.Swap(true)
}

// takeTasks removes up to count tasks. If there are none, the drain ends.
func (q *shedQueue) takeTasks(count int) (taken []*task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	source := &q.returned
	if len(q.returned) == 0 {
		source = &q.tasks
	}
	count = min(count, len(*source))
	taken, *source = (*source)[:count], (*source)[count:]
	q.isDraining.Store(count > 0)
	return taken
}

// drainTasks passes growing batches to startTasks, and calls pause first and after each batch of which one has returned.
func (q *shedQueue) drainTasks(startTasks func([]*task), pause func()) {
	for {
		pause()
		q.isFull.Store(false)
		for count := 1; !q.isFull.Load(); count = min(2*count, maxDrainCount) {
			tasks := q.takeTasks(count)
			if len(tasks) == 0 {
				return
			}
			startTasks(tasks)
		}
	}
}

func (r *runner) queueShedTask(shed *task, cause error) {
	ledger := shed.destination
	if shedError, found := errors.AsType[client.ShedError](cause); found {
		ledger = shedError.Ledger
	}
	queue := &r.shedQueues[ledger].others
	if shed.operationType == workload.Transfer {
		queue = &r.shedQueues[ledger].transfers
	}
	r.addToShedQueue(queue, shed)
}

// maybeQueueBehindShedTasks keeps a new transfer from overtaking those that wait for one of its ledgers. They would otherwise get
// only the capacity that the new ones leave. It reports whether it has queued current.
func (r *runner) maybeQueueBehindShedTasks(current *task) (isQueued bool) {
	if current.operationType != workload.Transfer || current.lastShedQueue != nil {
		return false
	}
	state := &current.inputs[0].state
	for _, ledger := range [...]label.LedgerID{state.Controller, current.destination, state.Backing[0].Issuer} {
		if queue := &r.shedQueues[ledger].transfers; queue.isDraining.Load() {
			r.addToShedQueue(queue, current)
			return true
		}
	}
	return false
}

func (r *runner) addToShedQueue(queue *shedQueue, added *task) {
	if !queue.pushTask(added) {
		return
	}
	w := &worker{runner: r}
	startTasks := func(tasks []*task) {
		ownCount := min(len(tasks), workerBatchSize)
		r.ready.pushTasks(tasks[ownCount:]...)
		w.startTasks(tasks[:ownCount])
	}
	go queue.drainTasks(startTasks, func() { r.sleepFor(shedRetryInterval) })
}
