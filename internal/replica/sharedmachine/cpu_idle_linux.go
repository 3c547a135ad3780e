package sharedmachine

import (
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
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
func ReadCPUTimes() (times cpuTimes) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || hasCPUQuota() || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	stat, _ := proc.Stat() // It lists no CPU after an error.
	for index, cpu := range stat.CPU {
		if allowed.IsSet(int(index)) {
			times.busySeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			times.idleSeconds += cpu.Idle + cpu.Iowait
		}
	}
	return times
}
