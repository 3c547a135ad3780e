package eventloop

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

// Stage is a part of the work on a block. The tasks of one stage never overlap.
type Stage uint8

// The stages.
const (
	CheckStage Stage = iota
	LogStage
	ExecuteStage
	StageCount
)

func (s Stage) String() string { return [StageCount]string{"check", "log", "execute"}[s] }

// Task is the work of a stage, whose result the event loop can poll or wait for.
type Task struct {
	Stage Stage

	work func()
	once sync.Once
	// Only the event loop uses isDone, so a task never ends in the middle of a step.
	isDone bool
}

// NewTask returns a Task that calls work once.
func NewTask(stage Stage, work func()) *Task { return &Task{Stage: stage, work: work} }

// Run calls the work, or waits for the thread that has called it. It is safe on any thread.
func (t *Task) Run() { t.once.Do(t.work) }

// Wait is Run on the event loop. It does the work itself if no thread has started it.
func (t *Task) Wait() {
	t.Run()
	t.isDone = true
}

// IsDone reports whether the event loop may use the results of the work.
func (t *Task) IsDone() bool { return t.isDone }

// StartTask runs task on another thread. Its end is an event. A task of the execute stage may wait for DispatchTableWork.
func (l *Loop) StartTask(task *Task) {
	if task.Stage == ExecuteStage {
		l.scheduleExecution(task)
		return
	}
	l.runOnStage(task)
}

func (l *Loop) runOnStage(task *Task) {
	l.host.RunOnStage(task.Stage, task.Run, func(clock.Reading) { task.Wait() })
}
