package main

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	sampleInterval = 2 * time.Second
	// statBlockBytes is the unit of syscall.Stat_t.Blocks.
	statBlockBytes = 512

	generatorRole = "load_generator"
	replicaRole   = "replicas"
)

// sample is the resource use of a devnet and its load generators at one time.
type sample struct {
	time time.Time
	// cpuSeconds is by process role. It and writtenBytes, of the replicas, are cumulative.
	cpuSeconds   map[string]float64
	writtenBytes int64
	// memoryBytes is by process role.
	memoryBytes           map[string]int64
	maxReplicaMemoryBytes int64
	// diskBytes is by file name extension.
	diskBytes map[string]int64

	// These are read only for a timeline.
	machine       phases.Counters
	busiestLedger [proof.ReplicaCount]phases.Counters
}

// processUsage holds the cumulative counters of one process.
type processUsage struct {
	role         string
	cpuSeconds   float64
	writtenBytes int64
}

// startSampling returns the function that ends the sampling.
func (n *network) startSampling(ctx context.Context) func() []sample {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []sample)
	go func() {
		var samples []sample
		// A process that has exited keeps its last reading.
		usageByPID := map[int]processUsage{}
		for timing.Sleep(ctx, sampleInterval) {
			current := sampleProcesses(usageByPID)
			if *timelinePath != "" {
				current.machine, current.busiestLedger = phases.ReadMachineCounters(n.Directory), n.scrapeBusiestLedger(ctx)
			}
			current.diskBytes = measureDisk(n.Directory)
			samples = append(samples, current)
		}
		result <- samples
	}()
	return func() []sample {
		cancel()
		return <-result
	}
}

func sampleProcesses(usageByPID map[int]processUsage) sample {
	current := sample{time: time.Now(), cpuSeconds: map[string]float64{}, memoryBytes: map[string]int64{}}
	marker := directoryVariable + "=" + os.Getenv(directoryVariable)
	// Errors below mean that a process exited meanwhile.
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		environment, _ := process.Environ()
		if !slices.Contains(environment, marker) {
			continue
		}
		arguments, _ := process.CmdLine()
		status, _ := process.NewStatus()
		counters, ioErr := process.IO()
		stat, err := process.Stat()
		if err != nil || ioErr != nil || len(arguments) == 0 {
			continue
		}
		usage, memoryBytes := processUsage{role: getRole(arguments), cpuSeconds: stat.CPUTime()}, int64(status.RssAnon+status.RssShmem)
		if usage.role == replicaRole {
			usage.writtenBytes = int64(counters.WriteBytes)
			current.maxReplicaMemoryBytes = max(current.maxReplicaMemoryBytes, memoryBytes)
		}
		usageByPID[process.PID] = usage
		current.memoryBytes[usage.role] += memoryBytes
	}
	for _, usage := range usageByPID {
		current.cpuSeconds[usage.role] += usage.cpuSeconds
		current.writtenBytes += usage.writtenBytes
	}
	return current
}

func getRole(arguments []string) string {
	switch {
	case slices.Contains(arguments, "bench"):
		return generatorRole
	case slices.Contains(arguments, "audit"):
		return "auditors"
	}
	return replicaRole
}

// measureDisk returns the allocated bytes below directory, by file name extension.
func measureDisk(directory string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil { // A file may be deleted meanwhile.
			sizes[filepath.Ext(path)] += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return nil
	})
	return sizes
}

func sumValues(values map[string]int64) (sum int64) {
	for _, value := range values {
		sum += value
	}
	return sum
}
