package sharedmachine

import (
	"math"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	threadAdjustmentInterval = 250 * time.Millisecond
	// coresPerThread is the CPU usage that justifies one more thread. It is well
	// below 1, because a block's parallel work comes in bursts.
	coresPerThread = 0.3
	// usageDecay is the share of the recent peak usage that survives an interval.
	usageDecay = 0.9
	// A background task of longTaskDuration adds a thread for spareThreadDuration,
	// so that the event loop does not wait behind the rest of a snapshot.
	longTaskDuration    = 10 * time.Millisecond
	spareThreadDuration = 2 * time.Second
	// Above priorityCores, each doubling of CPU usage lowers the nice value by niceStepsPerDoubling.
	priorityCores        = 0.125
	niceStepsPerDoubling = 5
	maxNiceSteps         = 15
	// minSessionNiceChange keeps changes rare, because Linux accepts ten per second from all processes.
	minSessionNiceChange = 3
)

// threadGovernor sets GOMAXPROCS and the scheduling priority by the process's
// recent CPU usage. With one thread, waking a goroutine needs no system call
// (journal/transport.md). A busy ledger's event loop limits the whole network,
// so it must not wait for a core behind the replicas of idle ones (journal/speed.md).
type threadGovernor struct {
	maxThreadCount int
	sampleTime     time.Time
	sampleCPUTime  time.Duration
	peakCores      float64
	// The process's nice value is baseNiceValue less niceSteps.
	baseNiceValue, niceSteps int
	sessionNiceValue         int

	taskCount int
	// busySince is when taskCount last left zero.
	busySince        time.Time
	spareThreadUntil time.Time
	// pacedUntil is when a task that pauses counts as a long one again.
	pacedUntil atomic.Pointer[time.Time]
}

func newThreadGovernor() *threadGovernor {
	return &threadGovernor{maxThreadCount: runtime.GOMAXPROCS(0), sampleTime: time.Now(), sampleCPUTime: ReadCPUTime(), baseNiceValue: readNiceValue()}
}

// adjustThreads is cheap enough to call in every round.
func (g *threadGovernor) adjustThreads() {
	now := time.Now()
	if now.Sub(g.sampleTime) >= threadAdjustmentInterval {
		g.sampleUsage(now)
		if steps := g.chooseNiceSteps(); steps != g.niceSteps {
			g.niceSteps = steps
			setNiceValue(g.baseNiceValue - steps)
		}
		g.adjustSessionPriority(trySetSessionNiceValue)
	}
	runtime.GOMAXPROCS(g.chooseThreadCount(now))
}

// adjustSessionPriority needs no privileges, because a session's nice value may move freely
// between 0 and 19. The next call repeats a refused change.
func (g *threadGovernor) adjustSessionPriority(trySetNiceValue func(int) bool) {
	value := maxNiceSteps - g.niceSteps
	if max(value-g.sessionNiceValue, g.sessionNiceValue-value) < minSessionNiceChange {
		return
	}
	isSet := trySetNiceValue(value)
	if isSet {
		g.sessionNiceValue = value
	}
}

// addTasks records the start (1) or the end (-1) of a background task.
func (g *threadGovernor) addTasks(now time.Time, difference int) {
	if g.taskCount == 0 {
		g.busySince = now
	} else if g.isLongTask(now) {
		g.spareThreadUntil = now.Add(spareThreadDuration)
	}
	g.taskCount += difference
}

func (g *threadGovernor) isLongTask(now time.Time) bool {
	pacedUntil := g.pacedUntil.Load()
	return now.Sub(g.busySince) >= longTaskDuration && (pacedUntil == nil || now.After(*pacedUntil))
}

func (g *threadGovernor) sampleUsage(now time.Time) {
	cpuTime := ReadCPUTime()
	g.recordUsage(float64(cpuTime-g.sampleCPUTime) / float64(now.Sub(g.sampleTime)))
	g.sampleTime, g.sampleCPUTime = now, cpuTime
}

func (g *threadGovernor) recordUsage(usedCores float64) {
	g.peakCores = max(usedCores, g.peakCores*usageDecay)
}

func (g *threadGovernor) chooseThreadCount(now time.Time) int {
	threadCount := max(int(math.Ceil(g.peakCores/coresPerThread)), 1)
	if now.Before(g.spareThreadUntil) || (g.taskCount > 0 && g.isLongTask(now)) {
		threadCount++
	}
	return min(threadCount, g.maxThreadCount)
}

func (g *threadGovernor) chooseNiceSteps() int {
	return min(int(niceStepsPerDoubling*math.Log2(max(g.peakCores/priorityCores, 1))), maxNiceSteps)
}

// ReadCPUTime returns the user and system time of this process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
