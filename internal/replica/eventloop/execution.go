package eventloop

import "github.com/tevora-clearing/tessera/internal/replica/clock"

// The tables have one owner at a time: a task of the execute stage, or else the event loop. The loop runs beside
// that task, and leaves all that needs the tables to ReadTables or RunWithTables, which run between two blocks.

// maxDeferredBytes bounds the deferred events. Past it the loop waits for the task, and so stops reading its input.
const (
	maxDeferredBytes      = 16 << 20
	deferredOverheadBytes = 256
)

type tableRead struct{ read, done func() }

type executionState struct {
	// queued waits for the deferred events, and running has been started. Either may be nil or done.
	queued, running *Task
	deferred        []func()
	deferredBytes   int
	// reads wait for the end of running. startedReads have run or will run before its work.
	reads, startedReads []tableRead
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
// The execute stage is idle meanwhile, so frequent work belongs in ReadTables.
func (l *Loop) RunWithTables(sizeBytes int, event func()) {
	e := &l.execution
	if !l.IsExecuting() && len(e.deferred) == 0 {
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
	e := &l.execution
	if l.IsExecuting() || len(e.reads)+len(e.startedReads) > 0 {
		e.reads = append(e.reads, tableRead{read, done})
		return
	}
	read()
	done()
}

// HasStartedReads reports whether the execute stage has reads whose done is about to be called, as an event.
func (l *Loop) HasStartedReads() bool { return len(l.execution.startedReads) > 0 }

// FinishReads calls the done of each read that preceded a finished execution. It must precede each commit.
func (l *Loop) FinishReads() {
	if !l.IsExecuting() {
		l.finishStartedReads()
	}
}

func (l *Loop) finishStartedReads() {
	for e := &l.execution; len(e.startedReads) > 0; {
		done := e.startedReads[0].done
		e.startedReads = e.startedReads[1:]
		done()
	}
	l.execution.startedReads = nil
}

// RunDeferredEvents calls the events that have waited for an execution, if it has ended.
func (l *Loop) RunDeferredEvents() {
	l.FinishReads()
	for e := &l.execution; len(e.deferred) > 0 && !l.IsExecuting(); {
		event := e.deferred[0]
		e.deferred = e.deferred[1:]
		if len(e.deferred) == 0 {
			e.deferred, e.deferredBytes = nil, 0
		}
		event()
	}
}

// DispatchTableWork follows each step of consensus. Unless the execute stage is busy, it runs the
// deferred events, and then starts the queued execution or else runs the waiting reads.
func (l *Loop) DispatchTableWork() {
	l.RunDeferredEvents()
	e := &l.execution
	if task := e.queued; task != nil && !task.IsDone() {
		l.startExecution(task)
	}
	e.queued = nil
	for len(e.reads) > 0 && !l.IsExecuting() {
		first := e.reads[0]
		e.reads[0], e.reads = tableRead{}, e.reads[1:]
		first.read()
		first.done()
	}
}

// scheduleExecution starts task at once, unless events wait for the tables. They cannot run inside a step of consensus.
func (l *Loop) scheduleExecution(task *Task) {
	if len(l.execution.deferred) > 0 {
		l.execution.queued = task
		return
	}
	l.startExecution(task)
}

// startExecution hands the tables to the waiting reads and then to task, so that the event loop has no part in the gap between two blocks.
func (l *Loop) startExecution(task *Task) {
	l.finishStartedReads()
	e := &l.execution
	reads := e.reads
	e.running, e.reads, e.startedReads = task, nil, reads
	if len(reads) > 0 {
		execute, readTask := task.work, NewTask(ExecuteStage, func() {
			for _, started := range reads {
				started.read()
			}
		})
		task.work = func() {
			readTask.Run()
			execute()
		}
		l.host.RunInBackground(readTask.Run, func(now clock.Reading) {
			if e.running == task {
				l.SetTime(now)
				l.finishStartedReads()
			}
		})
	}
	l.runOnStage(task)
}
