// Package eventloop holds what all components of a replica have in common: the time of
// the current event, the cause of a halt, and access to peers and to other threads.
package eventloop

import (
	"cmp"
	"log/slog"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Host connects a Loop to a network and to other threads. The server and the
// simulator implement it. No method calls back into the replica directly.
type Host interface {
	// Send queues frame for another replica without blocking, and may drop it.
	// Neither side modifies frame afterwards, so one frame can go to many peers.
	Send(to proof.ReplicaID, frame []byte)
	// RunParallel calls work for each index below count, in any order and
	// possibly concurrently, and returns when all calls have returned.
	RunParallel(count int, work func(index int))
	// RunParallelFirst is RunParallel for the execution of a block. It gets the threads of other calls, except their callers'.
	RunParallelFirst(count int, work func(index int))
	// RunInBackground calls work on any thread, and afterwards calls done on
	// the event loop, followed by the replica's Advance.
	RunInBackground(work func(), done func(now clock.Reading))
	// RunOnStage is RunInBackground for work that a vote waits for.
	RunOnStage(stage Stage, work func(), done func(now clock.Reading))
}

// Loop is the event loop of one replica. Only ID, Logger, Halt, Err and the methods that
// run parallel work are safe on other threads.
type Loop struct {
	id        proof.ReplicaID
	logger    *slog.Logger
	host      Host
	now       clock.Reading
	err       atomic.Pointer[error]
	execution executionState
}

// New returns the Loop of replica id. logger may be nil.
func New(id proof.ReplicaID, host Host, logger *slog.Logger, now clock.Reading) *Loop {
	return &Loop{id: id, host: host, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), now: now}
}

// ID identifies the replica.
func (l *Loop) ID() proof.ReplicaID { return l.id }

// Logger returns the replica's logger.
func (l *Loop) Logger() *slog.Logger { return l.logger }

// SetTime starts an event at now.
func (l *Loop) SetTime(now clock.Reading) { l.now = now }

// Reading returns the values of both clocks at the current event.
func (l *Loop) Reading() clock.Reading { return l.now }

// Now returns the monotonic time of the current event, for timers.
func (l *Loop) Now() clock.Instant { return l.now.Monotonic }

// WallTime returns the time of the current event, for comparisons with block times and deadlines.
func (l *Loop) WallTime() receipt.Timestamp { return l.now.Wall }

// Halt stops the replica permanently, unless cause is nil.
func (l *Loop) Halt(cause error) {
	if cause != nil {
		l.err.CompareAndSwap(nil, new(cause))
	}
}

// Err returns the first cause of a halt, or nil.
func (l *Loop) Err() error {
	if cause := l.err.Load(); cause != nil {
		return *cause
	}
	return nil
}

// Send is Host.Send, except that a halted replica sends nothing.
func (l *Loop) Send(to proof.ReplicaID, frame []byte) {
	if l.Err() == nil {
		l.host.Send(to, frame)
	}
}

// SendToPeer sends frame to the replica of this ledger at index.
func (l *Loop) SendToPeer(index uint8, frame []byte) {
	l.Send(proof.ReplicaID{Ledger: l.id.Ledger, Index: index}, frame)
}

// BroadcastFrame sends frame to the other replicas of this ledger.
func (l *Loop) BroadcastFrame(frame []byte) {
	for index := range uint8(proof.ReplicaCount) {
		if index != l.id.Index {
			l.SendToPeer(index, frame)
		}
	}
}

// RunInBackground calls work on any thread, and then done as a new event, even after a halt.
func (l *Loop) RunInBackground(work, done func()) {
	l.RunWithoutTables(work, func() { l.RunWithTables(0, done) })
}

// RunWithoutTables is RunInBackground for a done that reads no table, and so need not wait for the execute stage.
func (l *Loop) RunWithoutTables(work, done func()) {
	l.host.RunInBackground(work, func(now clock.Reading) {
		l.SetTime(now)
		done()
	})
}

// RunParallel is Host.RunParallel.
func (l *Loop) RunParallel(count int, work func(index int)) { l.host.RunParallel(count, work) }

// RunParallelFirst is Host.RunParallelFirst.
func (l *Loop) RunParallelFirst(count int, work func(index int)) {
	l.host.RunParallelFirst(count, work)
}

// RunTasks calls tasks, possibly concurrently, and waits for all of them.
func (l *Loop) RunTasks(tasks ...func()) {
	l.host.RunParallel(len(tasks), func(index int) { tasks[index]() })
}

// pipelineDepth is how many blocks or chunks are prepared ahead of the serial stage.
const pipelineDepth = 8

// RunPipeline passes prepare(0) to prepare(count-1) to consume, in order and one at
// a time, until it returns false. Later items are prepared concurrently with it.
func RunPipeline[T any](loop *Loop, count int, prepare func(index int) T, consume func(T) bool) {
	var ready []T
	for start, isRunning := 0, true; isRunning && (start < count || len(ready) > 0); start += len(ready) {
		next := make([]T, min(pipelineDepth, count-start))
		loop.RunParallel(1+len(next), func(task int) {
			if task > 0 {
				next[task-1] = prepare(start + task - 1)
				return
			}
			for _, item := range ready {
				isRunning = isRunning && consume(item)
			}
		})
		ready = next
	}
}
