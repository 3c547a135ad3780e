package server

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxSourceBytes bounds the queued input of one peer or client stream. Its
	// reader then blocks, so TCP slows that sender and no other.
	maxSourceBytes = 4 << 20
	// inputOverheadBytes makes maxSourceBytes bound the number of inputs too.
	inputOverheadBytes = 4 << 10
)

// input is one call into the replica.
type input func(now clock.Reading)

// sourceQuota counts the bytes that one source has queued for the next round.
type sourceQuota struct {
	round uint64
	bytes int
}

// eventLoop serializes all calls into the replica. It works in rounds: all
// queued inputs, then one advance.
type eventLoop struct {
	readWallClock func() time.Time
	startTime     time.Time
	// beforeRound may add inputs to the round that is about to start.
	beforeRound func(now clock.Reading)
	// wakeup has an element whenever a round is due.
	wakeup chan struct{}
	// roundSeconds shows whether any input, such as a query, delays the others.
	roundSeconds prometheus.Histogram

	mutex          sync.Mutex
	queueTaken     sync.Cond
	queue          []input
	round          uint64
	roundStartTime time.Time
	busyTime       time.Duration
	isRunning      bool
	isStopped      bool
}

func newEventLoop(readWallClock func() time.Time) *eventLoop {
	l := &eventLoop{readWallClock: readWallClock, startTime: time.Now(), beforeRound: func(clock.Reading) {}, wakeup: make(chan struct{}, 1)}
	l.roundSeconds = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "tessera_loop_round_seconds", Help: "Duration of the rounds of the event loop, disk syncs included.",
	})
	l.queueTaken.L = &l.mutex
	return l
}

// run works until stop or an error of advance.
func (l *eventLoop) run(advance func(now clock.Reading) (next clock.Instant, err error)) error {
	defer l.stop()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var inputs []input
	for {
		l.beforeRound(l.readClock())
		var isStopped bool
		inputs, isStopped = l.startRound(inputs[:0])
		if isStopped {
			return nil
		}
		for _, call := range inputs {
			call(l.readClock())
		}
		clear(inputs)
		next, err := advance(l.readClock())
		if err != nil {
			return err
		}
		l.finishRound()
		timer.Reset(next.Sub(l.readClock().Monotonic))
		select {
		case <-l.wakeup:
		case <-timer.C:
		}
	}
}

// startRound exchanges the queue for spare.
func (l *eventLoop) startRound(spare []input) (inputs []input, isStopped bool) {
	// On one thread, readers that woke together can add their input only now.
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-l.wakeup:
	default:
	}
	inputs, l.queue = l.queue, spare
	l.round, l.isRunning, l.roundStartTime = l.round+1, true, time.Now()
	l.queueTaken.Broadcast()
	return inputs, l.isStopped
}

func (l *eventLoop) finishRound() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	duration := time.Since(l.roundStartTime)
	l.roundSeconds.Observe(duration.Seconds())
	l.isRunning, l.busyTime = false, l.busyTime+duration
}

// stop discards queued and later inputs, and makes run return after its round.
func (l *eventLoop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped, l.queue = true, nil
	l.queueTaken.Broadcast()
	l.requestRound()
}

// submit queues call without blocking.
func (l *eventLoop) submit(call input) { l.submitFrom(&sourceQuota{}, 0, call) }

// submitFrom queues an input of sizeBytes once quota has room.
func (l *eventLoop) submitFrom(quota *sourceQuota, sizeBytes int, call input) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for quota.round == l.round && quota.bytes >= maxSourceBytes && !l.isStopped {
		l.queueTaken.Wait()
	}
	if l.isStopped {
		return
	}
	if quota.round != l.round {
		*quota = sourceQuota{round: l.round}
	}
	quota.bytes += sizeBytes + inputOverheadBytes
	l.queue = append(l.queue, call)
	l.requestRound()
}

// requestRound is called with mutex held.
func (l *eventLoop) requestRound() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

func (l *eventLoop) readClock() clock.Reading {
	return clock.Reading{Wall: receipt.NewTimestamp(l.readWallClock()), Monotonic: clock.Start.Add(time.Since(l.startTime))}
}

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
