package eventloop

// While a task of the execute stage runs, it owns the tables and all that reads them. The
// event loop then defers each event unless it is known to need none of that.

// maxDeferredBytes bounds the deferred events. Past it the loop waits for the task, and so stops reading its input.
const (
	maxDeferredBytes      = 16 << 20
	deferredOverheadBytes = 256
)

type executionState struct {
	// queued waits for StartQueuedExecution, and running has been started by it. Either may be nil or done.
	queued, running *Task
	deferred        []func()
	deferredBytes   int
}

// StartQueuedExecution starts the last task of the execute stage that StartTask was given.
// The caller has finished its own reads of the tables.
func (l *Loop) StartQueuedExecution() {
	task := l.execution.queued
	l.execution.queued = nil
	if task != nil && !task.IsDone() {
		l.execution.running = task
		l.runOnStage(task)
	}
}

// IsExecuting reports whether another thread owns the tables.
func (l *Loop) IsExecuting() bool { return l.execution.running != nil && !l.execution.running.IsDone() }

// WaitForExecution returns once the event loop owns the tables.
func (l *Loop) WaitForExecution() {
	if l.IsExecuting() {
		l.execution.running.Wait()
	}
}

// RunWithTables calls event, which holds sizeBytes, after all earlier ones and while the event loop owns the tables.
func (l *Loop) RunWithTables(sizeBytes int, event func()) {
	e := &l.execution
	if !l.DefersEvents() {
		event()
		return
	}
	e.deferred, e.deferredBytes = append(e.deferred, event), e.deferredBytes+sizeBytes+deferredOverheadBytes
	if e.deferredBytes > maxDeferredBytes {
		l.WaitForExecution()
	}
}

// ReadTables calls read between two blocks, possibly on the thread of the execute stage, and then done on the event loop.
// Reads keep their order, and done precedes the commit of each block that is executed after its read.
func (l *Loop) ReadTables(read, done func()) {
	l.RunWithTables(0, func() {
		read()
		done()
	})
}

// DefersEvents reports whether RunWithTables would leave its event to RunDeferredEvents.
func (l *Loop) DefersEvents() bool { return l.IsExecuting() || len(l.execution.deferred) > 0 }

// RunDeferredEvents requires that IsExecuting is false.
func (l *Loop) RunDeferredEvents() {
	events := l.execution.deferred
	l.execution.running, l.execution.deferred, l.execution.deferredBytes = nil, nil, 0
	for _, event := range events {
		event()
	}
}
