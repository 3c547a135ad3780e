// Package sharedmachine tunes a replica that shares its cores with many others, as in a
// devnet. None of it helps a replica with a machine of its own (journal/block-cost.md).
package sharedmachine

import "time"

// Tuner adapts the whole process to its load. Only the event loop calls it.
// A nil Tuner stands for a dedicated machine, and changes nothing.
type Tuner struct {
	threads *threadGovernor
	idle    idleSampler
}

// NewTuner returns the Tuner of this process.
func NewTuner() *Tuner {
	return &Tuner{threads: newThreadGovernor(), idle: idleSampler{readTimes: ReadCPUTimes}}
}

// AdjustThreads sets the number and priority of threads. It is cheap enough to call in every round.
func (t *Tuner) AdjustThreads() {
	if t != nil {
		t.threads.adjustThreads()
	}
}

// AddTasks records the start (1) or the end (-1) of a background task.
func (t *Tuner) AddTasks(difference int) {
	if t != nil {
		t.threads.addTasks(time.Now(), difference)
	}
}

// RecordTaskPause keeps a task that mostly sleeps from adding a thread, which
// would cost more CPU time than the task. It is safe on any thread.
func (t *Tuner) RecordTaskPause(duration time.Duration) {
	const maxWorkBetweenPauses = 50 * time.Millisecond
	if t != nil {
		t.threads.pacedUntil.Store(new(time.Now().Add(duration + maxWorkBetweenPauses)))
	}
}

// GetIdleCPURatio implements replica.Config.GetIdleCPURatio. It returns 1 on a dedicated
// machine, where no other replica could use the CPU time that fewer blocks would save.
func (t *Tuner) GetIdleCPURatio() float64 {
	if t == nil {
		return 1
	}
	return t.idle.getIdleRatio(time.Now())
}
