package phases

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// listedReplicaCount is the number of busiest replicas in a report.
const listedReplicaCount = 3

// MachineUsage is the use of one machine. The five CPU percentages sum to 100.
type MachineUsage struct {
	Host  string  `json:"host"`
	Cores float64 `json:"cores"`
	// Kernel is mostly socket and file system calls. DiskWait is idle time with a pending disk operation, and Stolen went to other virtual machines.
	Computing float64 `json:"computing_percent"`
	Kernel    float64 `json:"kernel_percent"`
	DiskWait  float64 `json:"disk_wait_percent"`
	Idle      float64 `json:"idle_percent"`
	Stolen    float64 `json:"stolen_percent"`
	// Sending is the replicas' time in socket writes, relative to the CPU time. It overlaps the other percentages.
	Sending    float64 `json:"sending_percent"`
	DiskBusy   float64 `json:"disk_busy_percent"`
	SyncTime   float64 `json:"mean_sync_ms"`
	WrittenMiB float64 `json:"written_mib_per_second"`
	SentMiB    float64 `json:"sent_mib_per_second"`
}

// ReplicaUsage sums the time of a replica's threads, in percent of the elapsed time.
type ReplicaUsage struct {
	Replica   string  `json:"replica"`
	Computing float64 `json:"computing_percent"`
	Kernel    float64 `json:"kernel_percent"`
	Sending   float64 `json:"sending_percent"`
	Syncing   float64 `json:"syncing_percent"`
	CPUWait   float64 `json:"cpu_wait_percent"`
	// InputWait is the idle time of the event loop, in which it waits for frames, requests or a timer.
	InputWait float64 `json:"input_wait_percent"`
	SentMiB   float64 `json:"sent_mib_per_second"`
}

// usageWindow is the growth of one host's counters between two samples.
type usageWindow struct {
	host     string
	seconds  float64
	machine  Counters
	replicas map[proof.ReplicaID]Counters
}

func (c Counters) addGrowth(first, last Counters) {
	for name := range last {
		c[name] += ComputeGrowth(first, last, name)
	}
}

// buildWindows returns a window for each host, between its first and last sample from start to end.
// If there are fewer than two, it extends to the adjacent samples.
func buildWindows(samples []Sample, start, end time.Time) (windows []usageWindow) {
	byHost := map[string][]Sample{}
	for _, sample := range samples {
		byHost[sample.Host] = append(byHost[sample.Host], sample)
	}
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		all := byHost[host]
		slices.SortFunc(all, func(a, b Sample) int { return a.Time.Compare(b.Time) })
		compareTime := func(sample Sample, target time.Time) int { return sample.Time.Compare(target) }
		startIndex, _ := slices.BinarySearchFunc(all, start, compareTime)
		endIndex, _ := slices.BinarySearchFunc(all, end, compareTime)
		if endIndex-startIndex < 2 {
			startIndex, endIndex = max(startIndex-1, 0), min(endIndex+1, len(all))
		}
		if endIndex-startIndex >= 2 {
			windows = append(windows, buildWindow(all[startIndex:endIndex]))
		}
	}
	return windows
}

// buildWindow sums the growth from sample to sample, so that a restart loses only one interval.
func buildWindow(samples []Sample) usageWindow {
	window := usageWindow{
		host: samples[0].Host, seconds: samples[len(samples)-1].Time.Sub(samples[0].Time).Seconds(),
		machine: Counters{}, replicas: map[proof.ReplicaID]Counters{},
	}
	for index, last := range samples[1:] {
		window.machine.addGrowth(samples[index].Machine, last.Machine)
		for id, replica := range last.Replicas {
			if window.replicas[id] == nil {
				window.replicas[id] = Counters{}
			}
			window.replicas[id].addGrowth(samples[index].Replicas[id].Counters, replica.Counters)
		}
	}
	return window
}

// computeRatio rounds to tenths, and returns zero if denominator is zero.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return math.Round(10*numerator/denominator) / 10
}

func (w *usageWindow) sumReplicas(name string) (sum float64) {
	for _, counters := range w.replicas {
		sum += counters[name]
	}
	return sum
}

func (w *usageWindow) buildMachineUsage() MachineUsage {
	machine := w.machine
	// Linux measures idle time exactly, but only samples user and system time at its ticks, which undercounts them.
	cpuSeconds := machine["capacity"]
	busyFactor := max(cpuSeconds-machine["idle"]-machine["steal"], 0) / max(machine["user"]+machine["system"], 1.0/ticksPerSecond)
	convertPercent := func(seconds float64) float64 { return computeRatio(100*seconds, cpuSeconds) }
	return MachineUsage{
		Host: w.host, Cores: math.Round(cpuSeconds / w.seconds),
		Computing: convertPercent(busyFactor * machine["user"]), Kernel: convertPercent(busyFactor * machine["system"]),
		DiskWait: convertPercent(machine["iowait"]), Idle: convertPercent(machine["idle"] - machine["iowait"]), Stolen: convertPercent(machine["steal"]),
		Sending: convertPercent(w.sumReplicas("send")), DiskBusy: computeRatio(100*machine["disk_busy"], w.seconds),
		SyncTime:   computeRatio(1000*w.sumReplicas("sync"), w.sumReplicas("syncs")),
		WrittenMiB: computeRatio(machine["written_mib"], w.seconds), SentMiB: computeRatio(machine["sent_mib"], w.seconds),
	}
}

func listMachineUsage(windows []usageWindow) (machines []MachineUsage) {
	for index := range windows {
		machines = append(machines, windows[index].buildMachineUsage())
	}
	return machines
}

// listBusiestReplicas returns those whose event loops waited least.
func listBusiestReplicas(windows []usageWindow) (replicas []ReplicaUsage) {
	for _, window := range windows {
		for id, counters := range window.replicas {
			convertPercent := func(name string) float64 { return computeRatio(100*counters[name], window.seconds) }
			replicas = append(replicas, ReplicaUsage{
				Replica: id.String(), Computing: convertPercent("user"), Kernel: convertPercent("system"), Sending: convertPercent("send"),
				Syncing: convertPercent("sync"), CPUWait: convertPercent("runnable"),
				InputWait: computeRatio(100*(window.seconds-counters["loop"]), window.seconds), SentMiB: computeRatio(counters["sent_mib"], window.seconds),
			})
		}
	}
	slices.SortFunc(replicas, func(a, b ReplicaUsage) int {
		return cmp.Or(cmp.Compare(a.InputWait, b.InputWait), cmp.Compare(a.Replica, b.Replica))
	})
	return replicas[:min(len(replicas), listedReplicaCount)]
}
