package phases

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const (
	bytesPerMiB   = 1 << 20
	sectorsPerMiB = 2048
	// ticksPerSecond is the unit of a process's CPU times in /proc.
	ticksPerSecond = 100
)

// Counters are cumulative values by name. Times are in seconds unless the name has a unit. A value that could not be read is absent.
type Counters map[string]float64

// ComputeGrowth returns zero if a reading is absent, or if a restart has reset the counter.
func ComputeGrowth(first, last Counters, name string) float64 {
	initial, found := first[name]
	if !found {
		return 0
	}
	return max(last[name]-initial, 0)
}

// ReadMachineCounters covers the CPUs that this process may use, the network, and the disk that holds directory. It needs Linux.
func ReadMachineCounters(directory string) Counters {
	result := Counters{}
	if kernel, err := procfs.NewDefaultFS(); err == nil {
		result.addCPUCounters(kernel)
		result.addNetworkCounters(kernel)
	}
	result.addDiskCounters(directory)
	return result
}

func (c Counters) addCPUCounters(kernel procfs.FS) {
	stat, statErr := kernel.Stat()
	self, err := kernel.Proc(os.Getpid())
	if statErr != nil || err != nil {
		return
	}
	status, _ := self.NewStatus()
	c["capacity"] = float64(len(status.CpusAllowedList)) * float64(time.Now().UnixMicro()) / 1e6
	for _, index := range status.CpusAllowedList {
		cpu := stat.CPU[int64(index)]
		c["user"] += cpu.User + cpu.Nice
		c["system"] += cpu.System + cpu.IRQ + cpu.SoftIRQ
		c["idle"] += cpu.Idle + cpu.Iowait
		c["iowait"] += cpu.Iowait // It is a part of idle.
		c["steal"] += cpu.Steal
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		pressure, err := kernel.PSIStatsForResource(resource)
		if err == nil {
			c[resource+"_pressure"] = float64(pressure.Some.Total) / 1e6
		}
	}
}

func (c Counters) addNetworkCounters(kernel procfs.FS) {
	if devices, err := kernel.NetDev(); err == nil {
		c["sent_mib"] = float64(devices.Total().TxBytes) / bytesPerMiB
	}
}

func (c Counters) addDiskCounters(directory string) {
	var file syscall.Stat_t
	statErr := syscall.Stat(directory, &file)
	kernel, err := blockdevice.NewDefaultFS()
	if statErr != nil || err != nil {
		return
	}
	disks, _ := kernel.ProcDiskstats()
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) != uint64(file.Dev) { //nolint:unconvert // Dev is an int32 on macOS.
			continue
		}
		c["read_mib"], c["written_mib"] = float64(disk.ReadSectors)/sectorsPerMiB, float64(disk.WriteSectors)/sectorsPerMiB
		c["discarded_mib"], c["disk_busy"] = float64(disk.DiscardSectors)/sectorsPerMiB, float64(disk.IOsTotalTicks)/1000
		c["writes"], c["write_ms"] = float64(disk.WriteIOs), float64(disk.WriteTicks)
		c["flushes"], c["flush_ms"] = float64(disk.FlushRequestsCompleted), float64(disk.TimeSpentFlushing)
	}
}

// addProcessCounters adds the CPU times of process pid, and how long its threads were runnable without a CPU.
func (c Counters) addProcessCounters(pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		c["user"], c["system"] = float64(stat.UTime)/ticksPerSecond, float64(stat.STime)/ticksPerSecond
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if schedstat, err := thread.Schedstat(); err == nil {
			c["runnable"] += float64(schedstat.WaitingNanoseconds) / 1e9
		}
	}
}
