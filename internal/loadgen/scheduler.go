package loadgen

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/trace"
)

// Limits of the scheduler. At a limit it stops reading the trace, which shows as schedule lag.
const (
	// maxWeight limits the total weight of the unfinished tasks.
	maxWeight = 1 << 18
	// setupOrderWeight is the weight of a set-up line other than an issue. All others weigh 1.
	setupOrderWeight = 16
	// lookaheadCount is the number of lines within which at_us may be out of order.
	lookaheadCount = 1 << 14
	// dispatchInterval is the shortest sleep, so that one wake-up starts many
	// operations. The delay that it adds counts as latency.
	dispatchInterval = 2 * time.Millisecond
)

// task is one operation of the trace or one batch of issues, until it finishes.
type task struct {
	operation trace.Operation
	// numbers lists the input receipts and then the created ones.
	numbers []int64
	// firstNumber and firstInput back numbers and inputs, which saves two allocations.
	firstNumber [1]int64
	firstInput  [1]expectation
	inputCount  int
	weight      int64
	// blockerCount counts unfinished predecessors, less 1 once the task is due. At -1 the task starts.
	blockerCount   atomic.Int32
	predecessorEnd atomic.Pointer[time.Time]
	successors     []*task
	issues         []issue

	inputs             []expectation
	newOwner           *owner
	scheduled, started time.Time
	retryCount         int
	labelEntryCount    int
}

// scheduler starts each task when it is due and all earlier tasks on its receipts have finished.
type scheduler struct {
	ready readyQueue

	// Only the goroutine that reads the trace uses these fields.
	upcoming           []*task // sorted by scheduled time
	due                []*task
	issueBatches       map[int]*task
	setupStart         time.Time
	hasTimedTask       bool
	tracksDependencies bool
	nextLeadingNumber  int64

	dependencies         dependencyTable
	weight, runningCount atomic.Int64

	// mutex guards the remaining fields.
	mutex         sync.Mutex
	weightDropped sync.Cond
	awaitedWeight int64
	phase         string
	finishedCount int
	measurements  *Measurements
}

func (s *scheduler) initScheduler() {
	s.issueBatches, s.measurements = map[int]*task{}, newMeasurements()
	s.setupStart, s.phase, s.weightDropped.L = time.Now(), "set-up", &s.mutex
}

func (s *scheduler) setPhase(phase string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase, s.finishedCount = phase, 0
}

func (r *runner) dispatchTrace(reader *trace.Reader) error {
	for operation := new(trace.Operation); r.ctx.Err() == nil; {
		if err := reader.ReadOperation(operation); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if ledger := max(operation.Ledger, operation.ToLedger); ledger >= len(r.operatorKeys) {
			return newTask(operation).newTraceError("ledger is %d, but the network has %d ledgers", ledger, len(r.operatorKeys))
		}
		if !r.addToIssueBatch(operation) {
			r.admitTask(newTask(operation))
		}
	}
	return nil
}

func newTask(operation *trace.Operation) *task {
	created := &task{operation: *operation, weight: 1}
	if operation.Type == trace.Issue {
		created.addIssue(operation)
		return created
	}
	created.numbers = operation.AppendInputs(created.firstNumber[:0])
	created.inputCount = len(created.numbers)
	created.numbers = operation.AppendCreated(created.numbers)
	return created
}

func (t *task) countLines() int { return max(len(t.issues), 1) }

func (t *task) newTraceError(format string, arguments ...any) error {
	return fmt.Errorf("%w: line %d: %s", trace.ErrInvalidTrace, t.operation.LineNumber, fmt.Sprintf(format, arguments...))
}

func (r *runner) admitTask(next *task) {
	if next.operation.IsTimed() && !r.hasTimedTask {
		r.waitForWeight(0)
		r.hasTimedTask = true
	}
	if !r.hasTimedTask {
		next.weight = setupOrderWeight
	}
	totalWeight := r.weight.Add(next.weight)
	r.dependencies.linkTask(next)
	// An untimed line after a timed one sorts first, so it is due at once.
	if !r.hasTimedTask {
		r.releaseTask(next)
	} else if r.insertUpcoming(next); len(r.upcoming) > lookaheadCount {
		r.releaseEarliestTask()
	}
	if totalWeight >= maxWeight {
		r.waitForWeight(maxWeight * 15 / 16)
	}
}

// insertUpcoming takes constant time if the trace is in time order.
func (s *scheduler) insertUpcoming(next *task) {
	isLater := func(index int) bool {
		return s.upcoming[index].operation.AtMicroseconds > next.operation.AtMicroseconds
	}
	index := len(s.upcoming)
	if index > 0 && isLater(index-1) {
		index = sort.Search(index, isLater)
	}
	s.upcoming = slices.Insert(s.upcoming, index, next)
}

func (s *scheduler) waitForWeight(limit int64) {
	for ledger := range s.issueBatches {
		s.flushIssueBatch(ledger)
	}
	s.flushDueTasks()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.awaitedWeight = limit; s.weight.Load() > limit; {
		s.weightDropped.Wait()
	}
}

func (r *runner) startClock() {
	setupDuration := time.Since(r.setupStart)
	r.connectReplicas()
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
	earliest := r.upcoming[0]
	r.upcoming[0], r.upcoming = nil, r.upcoming[1:]
	earliest.scheduled = r.measurements.Start.Add(time.Duration(earliest.operation.AtMicroseconds) * time.Microsecond)
	if delay := time.Until(earliest.scheduled); delay > 0 {
		r.flushDueTasks()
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
	if s.due = append(s.due, due); len(s.due) == workerBatchSize {
		s.flushDueTasks()
	}
}

func (s *scheduler) flushDueTasks() {
	s.ready.pushTasks(slices.DeleteFunc(s.due, func(due *task) bool { return !s.removeBlocker(due) })...)
	s.due = s.due[:0]
}

// removeBlocker reports whether blocked can start.
func (s *scheduler) removeBlocker(blocked *task) bool {
	if blocked.blockerCount.Add(-1) >= 0 {
		return false
	}
	s.runningCount.Add(int64(blocked.countLines()))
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
	successors := r.dependencies.unlinkTask(finished)
	now := time.Now()
	for _, successor := range successors {
		if successor.predecessorEnd.Store(new(now)); r.removeBlocker(successor) {
			r.ready.pushTasks(successor)
		}
	}
	r.runningCount.Add(-int64(finished.countLines()))
	measured := finished.buildSample(now, err)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.measurements.addFailures(finished.countLines(), fmt.Sprintf("line %d: %s: %v", finished.operation.LineNumber, finished.operation.Type, err))
	}
	if finished.operation.IsTimed() {
		r.measurements.addSample(now, &measured, r.ExcludedLedgers)
	}
	r.measurements.MaxLabelEntries = max(r.measurements.MaxLabelEntries, finished.labelEntryCount)
	r.finishedCount += finished.countLines()
	if r.weight.Add(-finished.weight) <= r.awaitedWeight {
		r.weightDropped.Signal()
	}
}

func (t *task) buildSample(end time.Time, err error) sample {
	ready := t.scheduled
	if predecessorEnd := t.predecessorEnd.Load(); predecessorEnd != nil {
		ready = selectLater(ready, *predecessorEnd)
	}
	measured := sample{
		operationType: t.operation.Type, inputCount: max(t.inputCount, 1),
		latency: end.Sub(ready), lag: t.started.Sub(t.scheduled), isFailed: err != nil,
	}
	if t.operation.Type == trace.Transfer && len(t.inputs) > 0 {
		measured.source, measured.destination = t.inputs[0].state.Controller, t.getDestination()
		if measured.source == measured.destination {
			measured.operationType = localTransfer
		}
	}
	return measured
}
