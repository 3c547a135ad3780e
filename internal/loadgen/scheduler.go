package loadgen

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/trace"
)

// Limits of the scheduler. At a limit it stops reading the trace, which shows as schedule lag.
const (
	// maxTimedWeight and maxSetupWeight limit the total weight of the unfinished tasks.
	maxTimedWeight = 1 << 18
	maxSetupWeight = 1 << 17
	// setupOrderWeight is the weight of a set-up task other than an issue. All others weigh 1.
	setupOrderWeight = 16
	// lookaheadCount is the number of lines within which at_us may be out of order.
	lookaheadCount = 1 << 14
	// dispatchInterval is the shortest sleep, so that one wake-up starts many operations.
	dispatchInterval = time.Millisecond
)

// task is one operation of the trace, from when it is read until it finishes.
type task struct {
	operation trace.Operation
	// numbers lists the input receipts and then the created ones.
	numbers    []int64
	inputCount int
	weight     int
	// blockerCount counts unfinished predecessors, plus 1 until the task is due.
	blockerCount int
	successors   []*task
	// batch lists the issues that share this task's request, itself included.
	batch []*task

	inputs                    []expectation
	scheduled, ready, started time.Time
	retryCount                int
	labelEntryCount           int
}

// taskHeap orders timed tasks by scheduled time.
type taskHeap []*task

func (h taskHeap) Len() int      { return len(h) }
func (h taskHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h taskHeap) Less(i, j int) bool {
	return h[i].operation.AtMicroseconds < h[j].operation.AtMicroseconds
}
func (h *taskHeap) Push(added any) { *h = append(*h, added.(*task)) }

func (h *taskHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduler starts each task when it is due and all earlier tasks on its receipts have finished.
type scheduler struct {
	ready chan *task

	// Only the goroutine that reads the trace uses these fields.
	upcoming     taskHeap
	issueBatches map[int][]*task
	setupStart   time.Time
	hasTimedTask bool

	// mutex guards the remaining fields and each task's blockerCount, successors and ready.
	mutex                       sync.Mutex
	weightDropped               sync.Cond
	weight, awaitedWeight       int
	lastTasks                   map[int64]*task
	phase                       string
	runningCount, finishedCount int
	measurements                *Measurements
}

func (s *scheduler) initScheduler() {
	s.ready = make(chan *task, maxTimedWeight+setupOrderWeight)
	s.issueBatches, s.lastTasks, s.measurements = map[int][]*task{}, map[int64]*task{}, newMeasurements()
	s.setupStart, s.phase, s.weightDropped.L = time.Now(), "set-up", &s.mutex
}

func (s *scheduler) setPhase(phase string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase, s.finishedCount = phase, 0
}

func (r *runner) dispatchTrace(reader *trace.Reader) error {
	for r.ctx.Err() == nil {
		next := &task{weight: 1, blockerCount: 1}
		operation := &next.operation
		if err := reader.ReadOperation(operation); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if ledger := max(operation.Ledger, operation.ToLedger); ledger >= len(r.operatorKeys) {
			return next.newTraceError("ledger is %d, but the network has %d ledgers", ledger, len(r.operatorKeys))
		}
		next.numbers = operation.AppendInputs(nil)
		next.inputCount = len(next.numbers)
		next.numbers = operation.AppendCreated(next.numbers)
		r.admitTask(next)
	}
	return nil
}

func (t *task) newTraceError(format string, arguments ...any) error {
	return fmt.Errorf("%w: line %d: %s", trace.ErrInvalidTrace, t.operation.LineNumber, fmt.Sprintf(format, arguments...))
}

func (r *runner) admitTask(next *task) {
	if next.operation.IsTimed() && !r.hasTimedTask {
		r.waitForWeight(0)
		r.hasTimedTask = true
	}
	if r.hasTimedTask {
		// An untimed line after a timed one sorts first, so it is due at once.
		weight, _ := r.linkTask(next)
		if heap.Push(&r.upcoming, next); len(r.upcoming) > lookaheadCount {
			r.releaseEarliestTask()
		}
		if weight >= maxTimedWeight {
			r.waitForWeight(maxTimedWeight - 1024)
		}
		return
	}
	isIssue := next.operation.Type == trace.Issue
	if !isIssue {
		next.weight = setupOrderWeight
	}
	weight, hasPredecessor := r.linkTask(next)
	if isIssue && !hasPredecessor {
		r.addToIssueBatch(next)
	} else {
		r.releaseTask(next)
	}
	if weight >= maxSetupWeight {
		r.waitForWeight(maxSetupWeight / 2)
	}
}

// linkTask makes next a successor of the last unfinished task on each of its receipts.
func (s *scheduler) linkTask(next *task) (totalWeight int, hasPredecessor bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, number := range next.numbers {
		if previous := s.lastTasks[number]; previous != nil {
			previous.successors = append(previous.successors, next)
			next.blockerCount++
		}
		s.lastTasks[number] = next
	}
	s.weight += next.weight
	return s.weight, next.blockerCount > 1
}

func (s *scheduler) addToIssueBatch(issue *task) {
	ledger := issue.operation.Ledger
	if s.issueBatches[ledger] = append(s.issueBatches[ledger], issue); len(s.issueBatches[ledger]) == issueBatchSize {
		s.flushIssueBatch(ledger)
	}
}

func (s *scheduler) flushIssueBatch(ledger int) {
	batch := s.issueBatches[ledger]
	delete(s.issueBatches, ledger)
	batch[0].batch = batch
	s.releaseTask(batch[0])
}

func (s *scheduler) waitForWeight(limit int) {
	for ledger := range s.issueBatches {
		s.flushIssueBatch(ledger)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.awaitedWeight = limit; s.weight > limit; {
		s.weightDropped.Wait()
	}
}

func (r *runner) startClock() {
	setupDuration := time.Since(r.setupStart)
	r.sleepFor(time.Until(r.StartAt))
	if r.OnStart != nil && r.ctx.Err() == nil {
		r.OnStart()
	}
	r.setPhase("load")
	now := time.Now()
	r.measurements.SetupDuration, r.measurements.Start, r.measurements.End = setupDuration, now, now
}

func (r *runner) releaseEarliestTask() {
	if r.measurements.Start.IsZero() {
		r.startClock()
	}
	earliest := heap.Pop(&r.upcoming).(*task)
	earliest.scheduled = r.measurements.Start.Add(time.Duration(earliest.operation.AtMicroseconds) * time.Microsecond)
	if delay := time.Until(earliest.scheduled); delay > 0 {
		r.sleepFor(max(delay, dispatchInterval))
	}
	r.releaseTask(earliest)
}

// drainSchedule returns when every admitted task has finished.
func (r *runner) drainSchedule() {
	for len(r.upcoming) > 0 {
		r.releaseEarliestTask()
	}
	if r.waitForWeight(0); !r.hasTimedTask {
		r.startClock()
	}
}

func (s *scheduler) releaseTask(due *task) {
	s.mutex.Lock()
	isReady := s.removeBlocker(due, due.scheduled)
	s.mutex.Unlock()
	if isReady {
		s.ready <- due
	}
}

// removeBlocker reports whether blocked can start. The caller holds s.mutex.
func (s *scheduler) removeBlocker(blocked *task, removedAt time.Time) bool {
	blocked.ready = selectLater(blocked.ready, removedAt)
	if blocked.blockerCount--; blocked.blockerCount > 0 {
		return false
	}
	s.runningCount += max(len(blocked.batch), 1)
	return true
}

// finishTask records the result of finished and starts its successors.
func (r *runner) finishTask(finished *task, err error) {
	if errors.Is(err, trace.ErrInvalidTrace) {
		r.abortRun(err)
	}
	if err != nil {
		for _, number := range finished.numbers {
			r.model.setStatus(number, recordFailed)
		}
	}
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.measurements.addFailures(1, fmt.Sprintf("line %d: %s: %v", finished.operation.LineNumber, finished.operation.Type, err))
	}
	if finished.operation.IsTimed() {
		measured := finished.buildSample(now, err)
		r.measurements.addSample(now, &measured)
	}
	r.measurements.MaxLabelEntries = max(r.measurements.MaxLabelEntries, finished.labelEntryCount)
	for _, number := range finished.numbers {
		if r.lastTasks[number] == finished {
			delete(r.lastTasks, number)
		}
	}
	for _, successor := range finished.successors {
		if r.removeBlocker(successor, now) {
			r.ready <- successor
		}
	}
	r.runningCount--
	r.finishedCount++
	if r.weight -= finished.weight; r.weight <= r.awaitedWeight {
		r.weightDropped.Signal()
	}
}

func (t *task) buildSample(end time.Time, err error) sample {
	measured := sample{
		operationType: t.operation.Type, inputCount: max(t.inputCount, 1),
		latency: end.Sub(t.ready), lag: t.started.Sub(t.scheduled), isFailed: err != nil,
	}
	if t.operation.Type == trace.Transfer && len(t.inputs) > 0 {
		measured.source, measured.destination = t.inputs[0].state.Controller, t.getDestination()
		if measured.source == measured.destination {
			measured.operationType = localTransfer
		}
	}
	return measured
}
