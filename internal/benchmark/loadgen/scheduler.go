package loadgen

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/replica/sharedmachine"
	"github.com/tevora-clearing/tessera/label"
)

// Limits of the scheduler. At a limit it stops reading the trace, which shows as schedule lag.
const (
	// maxWeight limits the total weight of the unfinished tasks.
	maxWeight = 1 << 18
	// A set-up order that continues no chain weighs setupReceiptWeight per receipt, and
	// at least setupOrderWeight. All other lines weigh 1.
	setupOrderWeight   = 16
	setupReceiptWeight = 4
	// LookaheadCount is the number of lines within which at_us may be out of order.
	LookaheadCount = 1 << 14
	// dispatchInterval is the shortest sleep, so that one wake-up starts many
	// operations. The delay that it adds counts as latency.
	dispatchInterval = 4 * time.Millisecond
)

// scheduler starts each task when it is due and all earlier tasks on its receipts have finished.
type scheduler struct {
	ready      readyQueue
	shedQueues [label.MaxLedgers]shedQueues
	// clockOrigin changes only while no task runs.
	clockOrigin  time.Time
	setupCPUTime time.Duration

	// Only the goroutine that reads the trace uses these fields.
	upcoming     []*task // sorted by scheduled time
	parsed, due  []*task
	issueBatches map[int]*task
	hasTimedTask bool
	taskTable    taskTable
	// lastElapsed is the last reading of the trace's clock.
	lastElapsed time.Duration

	weight, weightLimit, runningCount atomic.Int64

	// mutex guards the remaining fields.
	mutex         sync.Mutex
	weightDropped sync.Cond
	awaitedWeight int64
	phase         string
	finishedCount int
	finishedTasks []*task
	blocked       blockedQueue
	measurements  *Measurements
	// transferCounts is by ledger, as of the last updateWeightLimit.
	transferCounts [label.MaxLedgers]uint64
}

func (s *scheduler) initScheduler() {
	s.issueBatches, s.measurements = map[int]*task{}, newMeasurements()
	s.clockOrigin, s.phase, s.weightDropped.L = time.Now(), "set-up", &s.mutex
	s.weightLimit.Store(maxWeight)
}

func (s *scheduler) setPhase(phase string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase, s.finishedCount = phase, 0
}

func (r *runner) dispatchTrace(reader *workload.Reader) error {
	defer r.admitParsedTasks()
	for operation := new(workload.Operation); r.ctx.Err() == nil; {
		err := reader.ReadOperation(operation)
		if err == nil {
			err = r.dispatchOperation(operation)
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) dispatchOperation(operation *workload.Operation) error {
	if ledger := max(operation.Ledger, operation.ToLedger); ledger >= len(r.operatorKeys) {
		return newTraceError(operation.LineNumber, "ledger is %d, but the network has %d ledgers", ledger, len(r.operatorKeys))
	}
	if r.canBatchIssue(operation) {
		return r.addToIssueBatch(operation)
	}
	next := r.newTask(operation)
	if err := r.addReceipts(next, operation); err != nil {
		return err
	}
	// During the set-up, a batched issue must not overtake an earlier line.
	r.parsed = append(r.parsed, next)
	if len(r.parsed) == workerBatchSize || !r.hasTimedTask {
		r.admitParsedTasks()
	}
	return nil
}

func (r *runner) admitParsedTasks() {
	prefetchTasks(r.parsed)
	for _, next := range r.parsed {
		r.admitTask(next)
	}
	r.parsed = r.parsed[:0]
}

func (r *runner) admitTask(next *task) {
	if next.isTimed && !r.hasTimedTask {
		r.waitForWeight(0)
		r.hasTimedTask = true
	}
	if !r.hasTimedTask && !r.taskTable.continuesChain(next) {
		next.weight = max(setupOrderWeight, setupReceiptWeight*int64(len(next.records)))
	}
	totalWeight := r.weight.Add(next.weight)
	r.taskTable.linkTask(next)
	// An untimed line after a timed one sorts first, so it is due at once.
	if !r.hasTimedTask {
		r.releaseTask(next)
	} else {
		r.insertUpcoming(next)
		if len(r.upcoming) > LookaheadCount {
			r.releaseEarliestTask()
		}
	}
	if limit := r.weightLimit.Load(); totalWeight >= limit {
		r.waitForWeight(limit - maxWeight/16)
	}
}

// insertUpcoming takes constant time if the trace is in time order.
func (s *scheduler) insertUpcoming(next *task) {
	isLater := func(index int) bool {
		return s.upcoming[index].scheduled > next.scheduled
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
	setupDuration := r.measureElapsed()
	r.connectReplicas()
	if r.GetStartTime != nil && r.ctx.Err() == nil {
		startTime, err := r.GetStartTime()
		if err != nil {
			r.abortRun(err)
		}
		r.sleepFor(time.Until(startTime))
	}
	if r.OnStart != nil && r.ctx.Err() == nil {
		r.OnStart()
	}
	r.setPhase("load")
	if r.DropShed {
		r.weightLimit.Store(maxOutageWeight) // The schedule must not stop before the SDK sheds.
	}
	r.mutex.Lock()
	r.measurements.SetupRetryCounts = maps.Clone(r.measurements.RetryCounts)
	r.mutex.Unlock()
	r.clockOrigin, r.setupCPUTime = time.Now(), sharedmachine.ReadCPUTime()
	r.measurements.SetupDuration, r.measurements.Start, r.measurements.End = setupDuration, r.clockOrigin, r.clockOrigin
}

// measureElapsed returns the time since time 0 of the trace or, before that, since the start of the set-up.
func (s *scheduler) measureElapsed() time.Duration { return time.Since(s.clockOrigin) }

func (r *runner) releaseEarliestTask() {
	if r.measurements.Start.IsZero() {
		r.startClock()
	}
	earliest := r.upcoming[0]
	r.upcoming[0], r.upcoming = nil, r.upcoming[1:]
	if earliest.scheduled > r.lastElapsed {
		r.lastElapsed = r.measureElapsed()
	}
	if delay := earliest.scheduled - r.lastElapsed; delay > 0 {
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
	r.waitForWeight(0)
	if !r.hasTimedTask {
		r.startClock()
	}
	r.measurements.CPUTime = sharedmachine.ReadCPUTime() - r.setupCPUTime
}

func (s *scheduler) releaseTask(due *task) {
	s.due = append(s.due, due)
	if len(s.due) == workerBatchSize {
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
	if errors.Is(err, workload.ErrInvalidTrace) {
		r.abortRun(err)
	}
	if err != nil {
		for _, stored := range finished.records {
			r.model.retireRecord(stored, recordFailed, finished.destination)
		}
	}
	successors := finished.unlinkTask()
	now := r.measureElapsed()
	for _, successor := range successors {
		successor.predecessorEnd.Store(int64(now))
		if r.removeBlocker(successor) {
			r.ready.pushTasks(successor)
		}
	}
	r.runningCount.Add(-int64(finished.countLines()))
	measured := finished.buildSample(now, err)
	measured.order = finished.finishSampledOrder(&measured)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.measurements.addFailures(finished.countLines(), fmt.Sprintf("line %d: %s: %v", finished.lineNumber, finished.operationType, err))
	}
	if finished.isTimed {
		r.measurements.addSample(r.clockOrigin.Add(now), &measured, r.ExcludedLedgers)
	}
	r.measurements.MaxLabelEntries = max(r.measurements.MaxLabelEntries, finished.labelEntryCount)
	r.blocked.recordFinished(finished)
	r.finishedCount, r.finishedTasks = r.finishedCount+finished.countLines(), append(r.finishedTasks, finished)
	if r.weight.Add(-finished.weight) <= r.awaitedWeight {
		r.weightDropped.Signal()
	}
}

func (t *task) buildSample(end time.Duration, err error) sample {
	ready := max(t.scheduled, time.Duration(t.predecessorEnd.Load()))
	measured := sample{
		operationType: t.operationType, inputCount: max(t.inputCount, 1),
		latency: end - ready, lag: t.started - t.scheduled, isFailed: err != nil,
	}
	if t.operationType == workload.Transfer && len(t.inputs) > 0 {
		measured.source, measured.destination = t.inputs[0].state.Controller, t.destination
		if measured.source == measured.destination {
			measured.operationType = localTransfer
		}
	}
	return measured
}
