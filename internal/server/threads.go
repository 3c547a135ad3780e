package server

import (
	"math"
	"runtime"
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
)

// threadGovernor sets GOMAXPROCS by the process's recent CPU usage. With one
// thread, waking a goroutine needs no system call (journal/transport.md).
type threadGovernor struct {
	maxThreadCount int
	sampleTime     time.Time
	sampleCPUTime  time.Duration
	peakCores      float64
}

func newThreadGovernor() *threadGovernor {
	return &threadGovernor{maxThreadCount: runtime.GOMAXPROCS(0), sampleTime: time.Now(), sampleCPUTime: readCPUTime()}
}

// adjustThreads is cheap enough to call in every round.
func (g *threadGovernor) adjustThreads() {
	elapsed := time.Since(g.sampleTime)
	if elapsed < threadAdjustmentInterval {
		return
	}
	cpuTime := readCPUTime()
	runtime.GOMAXPROCS(g.chooseThreadCount(float64(cpuTime-g.sampleCPUTime) / float64(elapsed)))
	g.sampleTime, g.sampleCPUTime = g.sampleTime.Add(elapsed), cpuTime
}

func (g *threadGovernor) chooseThreadCount(usedCores float64) int {
	g.peakCores = max(usedCores, g.peakCores*usageDecay)
	return min(max(int(math.Ceil(g.peakCores/coresPerThread)), 1), g.maxThreadCount)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
