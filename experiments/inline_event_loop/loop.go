//go:build ignore

// This event loop ran each round on the goroutine that submitted the input. It
// lost to internal/server/loop.go: see journal/transport.md.

package server

import (
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxSourceBytes bounds the queued input of one peer or client stream. Its
	// reader then blocks, so TCP slows that sender and no other.
	maxSourceBytes = 4 << 20
	// inputOverheadBytes makes maxSourceBytes bound the number of inputs too.
	inputOverheadBytes = 4 << 10
	// maxTimerDelay bounds the effect of a step of the wall clock on timers.
	maxTimerDelay = 2 * time.Second
)

// input is one call into the replica.
type input func(now receipt.Timestamp)

// sourceQuota counts the bytes that one source has queued for the next round.
type sourceQuota struct {
	round uint64
	bytes int
}

// eventLoop serializes all calls into the replica. It works in rounds: all
// queued inputs, then advance. It has no goroutine of its own: the goroutine
// that finds it idle runs the round, which saves a wake-up per input
// (journal/transport.md).
type eventLoop struct {
	clock   func() time.Time
	advance func(now receipt.Timestamp) (next receipt.Timestamp, err error)
	// failure receives the error that stopped the loop.
	failure chan error

	mutex          sync.Mutex
	changed        sync.Cond
	queue          []input
	round          uint64
	roundStartTime time.Time
	busyTime       time.Duration
	isRunning      bool
	isStopped      bool
	timer          *time.Timer
	timerTime      time.Time // Zero when the timer is not armed.

	spareQueue []input // Only the running goroutine uses it.
}

// newEventLoop returns a loop that only queues inputs until start.
func newEventLoop(clock func() time.Time) *eventLoop {
	l := &eventLoop{clock: clock, failure: make(chan error, 1)}
	l.changed.L = &l.mutex
	return l
}

func (l *eventLoop) start(advance func(now receipt.Timestamp) (receipt.Timestamp, error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advance, l.timer = advance, time.AfterFunc(0, l.handleTimer)
}

// stop discards queued and later inputs, and waits for the current round.
func (l *eventLoop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped, l.queue = true, nil
	l.changed.Broadcast()
	for l.isRunning {
		l.changed.Wait()
	}
}

// submit queues call, and runs a round if the loop is idle.
func (l *eventLoop) submit(call input) { l.submitFrom(&sourceQuota{}, 0, call) }

// submitFrom is submit for an input of sizeBytes that counts against quota.
func (l *eventLoop) submitFrom(quota *sourceQuota, sizeBytes int, call input) {
	l.mutex.Lock()
	for quota.round == l.round && quota.bytes >= maxSourceBytes && !l.isStopped {
		l.changed.Wait()
	}
	if l.isStopped {
		l.mutex.Unlock()
		return
	}
	if quota.round != l.round {
		*quota = sourceQuota{round: l.round}
	}
	quota.bytes += sizeBytes + inputOverheadBytes
	l.queue = append(l.queue, call)
	if l.isRunning || l.advance == nil {
		l.mutex.Unlock()
		return
	}
	// The caller must get back to its connection, so it runs one round only.
	if l.runRound(); l.isRunning {
		go l.runUntilIdle()
	}
	l.mutex.Unlock()
}

func (l *eventLoop) runUntilIdle() {
	l.mutex.Lock()
	for l.isRunning {
		l.runRound()
	}
	l.mutex.Unlock()
}

// runRound is called with mutex held, and releases it meanwhile. It leaves
// isRunning set if more input has arrived.
func (l *eventLoop) runRound() {
	inputs := l.queue
	l.queue, l.isRunning, l.roundStartTime = l.spareQueue[:0], true, time.Now()
	l.round++
	l.changed.Broadcast()
	l.mutex.Unlock()

	for _, call := range inputs {
		call(l.readClock())
	}
	clear(inputs)
	l.spareQueue = inputs
	next, err := l.advance(l.readClock())

	l.mutex.Lock()
	endTime := time.Now()
	l.busyTime += endTime.Sub(l.roundStartTime)
	if err != nil {
		l.isStopped, l.queue = true, nil
		l.failure <- err
	}
	if l.isRunning = len(l.queue) > 0; l.isStopped {
		l.changed.Broadcast()
	} else if !l.isRunning {
		l.armTimer(endTime, min(next.Sub(l.readClock()), maxTimerDelay))
	}
}

// armTimer only ever moves the timer earlier, since a reset can wake a thread
// and an early round is harmless. The caller holds mutex.
func (l *eventLoop) armTimer(now time.Time, delay time.Duration) {
	if dueTime := now.Add(max(delay, 0)); l.timerTime.IsZero() || dueTime.Before(l.timerTime) {
		l.timerTime = dueTime
		l.timer.Reset(delay)
	}
}

func (l *eventLoop) handleTimer() {
	l.mutex.Lock()
	l.timerTime = time.Time{}
	l.mutex.Unlock()
	l.submit(func(receipt.Timestamp) {})
}

func (l *eventLoop) readClock() receipt.Timestamp { return receipt.NewTimestamp(l.clock()) }

// loopStatistics describe an eventLoop without waiting for it.
type loopStatistics struct {
	roundCount uint64
	busyTime   time.Duration
	// roundAge is the duration so far of the current round, or zero when idle.
	roundAge time.Duration
}

func (l *eventLoop) getStatistics() loopStatistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statistics := loopStatistics{roundCount: l.round, busyTime: l.busyTime}
	if l.isRunning {
		statistics.roundAge = time.Since(l.roundStartTime)
	}
	return statistics
}
