package main

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	sampleInterval = 2 * time.Second
	// statBlockBytes is the unit of syscall.Stat_t.Blocks.
	statBlockBytes = 512

	busiestReplicaDirectory = "/0-0/"
	snapshotSuffix          = ".snapshot"
)

// sample is the resource use of a devnet and its load generator at one time.
type sample struct {
	time time.Time
	// cpuSeconds is cumulative, by process role.
	cpuSeconds             map[string]float64
	memoryBytes, diskBytes int64
	// snapshots names the snapshot files of the busiest ledger.
	snapshots []string
}

func collectSamples(ctx context.Context, devnet network) (samples []sample) {
	type processKey struct {
		role string
		pid  int
	}
	// A process that has exited keeps its last reading.
	cpuSeconds := map[processKey]float64{}
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return samples
		case <-ticks:
		}
		current := sample{time: time.Now(), cpuSeconds: map[string]float64{}}
		// Errors below mean that a process exited or a file was deleted meanwhile.
		processes, _ := procfs.AllProcs()
		for _, process := range processes {
			if environment, _ := process.Environ(); !slices.Contains(environment, "TESSERA_DIR="+string(devnet)) {
				continue
			}
			arguments, _ := process.CmdLine()
			status, _ := process.NewStatus()
			if stat, err := process.Stat(); err == nil && len(arguments) > 0 {
				cpuSeconds[processKey{getRole(arguments), process.PID}] = stat.CPUTime()
				current.memoryBytes += int64(status.RssAnon + status.RssShmem)
			}
		}
		for key, value := range cpuSeconds {
			current.cpuSeconds[key.role] += value
		}
		current.measureDisk(devnet)
		samples = append(samples, current)
	}
}

func getRole(arguments []string) string {
	switch {
	case slices.Contains(arguments, "bench"):
		return "load_generator"
	case slices.Contains(arguments, "audit"):
		return "auditors"
	}
	return "replicas"
}

func (s *sample) measureDisk(devnet network) {
	_ = filepath.Walk(string(devnet), func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			s.diskBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
			if strings.Contains(path, busiestReplicaDirectory) && strings.HasSuffix(path, snapshotSuffix) {
				s.snapshots = append(s.snapshots, info.Name())
			}
		}
		return nil
	})
}
