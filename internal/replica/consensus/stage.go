package consensus

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

// maxStageDuration is how long the Core runs beside a task. It then waits for the task, so that a replica
// with a stalled disk or thread is silent to its peers, and records that stall as one of its own.
const maxStageDuration = 100 * time.Millisecond

// stage runs one task at a time. Until the Core has finished it, the task owns the data of its stage.
type stage struct {
	task *eventloop.Task // nil while the stage is idle
	// adoptResult follows the task on the Core's thread. It takes no step of the round, which may have ended.
	adoptResult func()
	deadline    time.Duration
}

func (s *stage) isBusy() bool { return s.task != nil }

// finishTask waits for the task, if there is one.
func (s *stage) finishTask() {
	if s.isBusy() {
		finished := *s
		finished.task.Wait()
		*s = stage{}
		finished.adoptResult()
	}
}

// advanceStages gives each idle stage its next task, and reports whether one had any.
func (c *Core) advanceStages() (isChanged bool) {
	for c.err == nil && c.maybeCheckBlock() {
		isChanged = true
	}
	isChanged = c.maybeSyncLog() || isChanged
	return c.maybeExecuteBlock() || isChanged
}

// runOnStage calls work and then adoptResult on an idle stage. Unless isConcurrent, it does so at once, which saves two wake-ups.
func (c *Core) runOnStage(kind eventloop.Stage, isConcurrent bool, work, adoptResult func()) {
	s := &c.stages[kind]
	if !isConcurrent {
		c.measureWork()
		work()
		adoptResult()
		return
	}
	*s = stage{task: eventloop.NewTask(kind, work), adoptResult: adoptResult, deadline: c.timers.elapsed + maxStageDuration}
	c.application.StartTask(s.task)
}

func (c *Core) isLarge(block *Block) bool { return len(block.Payload) >= c.options.LargeBlockBytes }

// pollStages finishes the tasks that are done or overdue.
func (c *Core) pollStages() {
	for index := range c.stages {
		switch s := &c.stages[index]; {
		case !s.isBusy():
		case s.task.IsDone():
			s.finishTask()
		case c.timers.elapsed >= s.deadline:
			c.measureWork()
			s.finishTask()
		}
	}
}

// HasBusyStage reports whether a task is unfinished.
func (c *Core) HasBusyStage() bool { return c.getStageDeadline() != math.MaxInt64 }

func (c *Core) getStageDeadline() time.Duration {
	deadline := time.Duration(math.MaxInt64)
	for index := range c.stages {
		if s := &c.stages[index]; s.isBusy() {
			deadline = min(deadline, s.deadline)
		}
	}
	return deadline
}

// FinishStages waits for all tasks. The Log is then the caller's until the next Tick or Propose.
func (c *Core) FinishStages() {
	for index := range c.stages {
		c.stages[index].finishTask()
	}
}
