package sharedmachine

import (
	"bufio"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// hasCPUQuota reports whether a cgroup limits the process to less than its CPUs.
// The runtime exposes that limit only as the default of GOMAXPROCS.
var hasCPUQuota = sync.OnceValue(func() bool {
	threadCount := runtime.GOMAXPROCS(0)
	runtime.SetDefaultGOMAXPROCS()
	return runtime.GOMAXPROCS(threadCount) < runtime.NumCPU()
})

// ReadCPUTimes returns zero times under a quota, which may forbid the use of idle CPUs.
func ReadCPUTimes() cpuTimes {
	var allowed unix.CPUSet
	if hasCPUQuota() || unix.SchedGetaffinity(0, &allowed) != nil {
		return cpuTimes{}
	}
	file, err := os.Open("/proc/stat")
	if err != nil {
		return cpuTimes{}
	}
	defer file.Close()
	return parseCPUTimes(bufio.NewScanner(file), allowed.IsSet, readNiceValue() <= 0)
}

// parseCPUTimes sums the lines of /proc/stat for the allowed CPUs. Package procfs needs six times the CPU time for that.
// If preemptsNice, the time of threads with a positive nice value counts as idle.
func parseCPUTimes(lines *bufio.Scanner, isAllowed func(index int) bool, preemptsNice bool) (times cpuTimes) {
	const ticksPerSecond, niceColumn, idleColumn, ioWaitColumn, stealColumn = 100, 1, 3, 4, 7
	for lines.Scan() && strings.HasPrefix(lines.Text(), "cpu") {
		name, values, _ := strings.Cut(lines.Text(), " ")
		index, err := strconv.Atoi(name[len("cpu"):])
		if err != nil || !isAllowed(index) {
			continue
		}
		for column := range stealColumn {
			var value string
			value, values, _ = strings.Cut(values, " ")
			ticks, _ := strconv.ParseUint(value, 10, 64) // A missing column counts as 0.
			if column == idleColumn || column == ioWaitColumn || column == niceColumn && preemptsNice {
				times.idleSeconds += float64(ticks) / ticksPerSecond
			} else {
				times.busySeconds += float64(ticks) / ticksPerSecond
			}
		}
	}
	return times
}
