package loadgen

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/cpucache"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// task is one operation of the trace or one batch of issues. It is reused after
// finishTask, so nothing may refer to it or to its inputs then.
type task struct {
	id uint32
	// blockerCount counts unfinished predecessors, less 1 once the task is due. At -1 the task starts.
	blockerCount  atomic.Int32
	operationType string
	// records lists the input receipts and then the created ones.
	records []*record
	// The fields named first* back the slices of an operation on one receipt.
	firstRecord [1]*record
	newOwner    *owner
	// newHolder is that of a lock.
	newHolder *owner

	lineNumber, inputCount int
	isTimed                bool
	// destination is the ledger that decides the operation.
	destination label.LedgerID
	// These times are measured from time 0 of the trace.
	scheduled, started time.Duration
	predecessorEnd     atomic.Int64
	weight             int64
	labelEntryCount    int

	inputs     []expectation
	firstInput [1]expectation
	firstShare [1]receipt.Share
	// created holds the states of the receipts that the current attempt creates.
	created []receipt.State
	issues  []issue

	// mutex guards successors and isUnlinked.
	mutex      sync.Mutex
	successors []*task
	isUnlinked bool

	onOutcome func(client.Outcome, error)
	onView    func(message.ReceiptView, error)

	numbers      []int64 // of records
	firstNumber  [1]int64
	splitOutputs []workload.SplitOutput
	retryCount   int
	// wasBlocked means that an attempt was refused because a ledger was down.
	wasBlocked bool
	// lastShedQueue is nil unless an attempt was shed.
	lastShedQueue *shedQueue
	// sampledOrder is nil unless the replicas trace the current attempt.
	sampledOrder *SampledOrder
}

func (r *runner) allocateTask() *task {
	table := &r.taskTable
	if len(table.free) == 0 {
		r.mutex.Lock()
		table.free, r.finishedTasks = r.finishedTasks, table.free
		r.mutex.Unlock()
	}
	if last := len(table.free) - 1; last >= 0 {
		reused := table.free[last]
		table.free = table.free[:last]
		return reused
	}
	created := &task{id: uint32(len(table.tasks) + 1)}
	created.onOutcome = func(outcome client.Outcome, err error) { r.handleOutcome(created, &outcome, err) }
	created.onView = func(view message.ReceiptView, err error) { r.handleView(created, &view, ignoreUnverifiedTaint(err)) }
	table.tasks = append(table.tasks, created)
	return created
}

// newTask returns the task of operation, without its receipts.
func (r *runner) newTask(operation *workload.Operation) *task {
	t := r.allocateTask()
	*t = task{
		id: t.id, onOutcome: t.onOutcome, onView: t.onView, operationType: operation.Type, lineNumber: operation.LineNumber,
		isTimed: operation.IsTimed(), scheduled: time.Duration(operation.AtMicroseconds) * time.Microsecond,
		destination: label.LedgerID(operation.ToLedger), splitOutputs: operation.Outputs, weight: 1,
	}
	t.records, t.numbers = t.firstRecord[:0], t.firstNumber[:0]
	if operation.Type == workload.Issue {
		t.destination = label.LedgerID(operation.Ledger)
	}
	return t
}

// addReceipts adds the receipts and the owner that operation names to t.
func (r *runner) addReceipts(t *task, operation *workload.Operation) error {
	firstIndex := len(t.numbers)
	t.numbers = operation.AppendInputs(t.numbers)
	t.inputCount = len(t.numbers) - firstIndex
	t.numbers = operation.AppendCreated(t.numbers)
	for _, number := range t.numbers[firstIndex:] {
		t.records = append(t.records, r.model.findOrCreateRecord(number))
	}
	switch {
	case operation.Type == workload.Issue:
		return r.addIssue(t, operation)
	case operation.Type == workload.Transfer && operation.ToOwner != workload.Absent:
		t.newOwner = r.model.getOwner(operation.ToOwner)
	case operation.Type == workload.Lock:
		t.newHolder = r.model.getOwner(operation.Holder)
	}
	return nil
}

// prefetchTasks loads tasks and their records into the CPU's cache, so that the misses overlap.
func prefetchTasks(tasks []*task) {
	for _, t := range tasks {
		cpucache.PrefetchValue(t)
	}
	for _, t := range tasks {
		cpucache.PrefetchValue(t.newOwner)
		for _, stored := range t.records {
			cpucache.PrefetchValue(stored)
		}
	}
}

// keepsIDs reports whether the outputs of t are its input receipts.
func (t *task) keepsIDs() bool {
	return t.operationType == workload.Transfer || t.operationType == workload.Lock
}

func (t *task) countLines() int { return max(len(t.issues), 1) }

func newTraceError(lineNumber int, format string, arguments ...any) error {
	return fmt.Errorf("%w: line %d: %s", workload.ErrInvalidTrace, lineNumber, fmt.Sprintf(format, arguments...))
}
