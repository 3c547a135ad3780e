package main

import (
	"context"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// windowHopCount is the number of transfers of each receipt in one window.
	windowHopCount    = 8
	drainPollInterval = 500 * time.Millisecond
)

// window describes single-receipt transfers at a constant rate.
type window struct {
	FirstHop           uint64  `json:"first_hop"`
	LastHop            uint64  `json:"last_hop"`
	TransfersPerSecond float64 `json:"transfers_per_second"`
	// CPUPerTransfer covers the replicas, the auditors and this process, until the channels are empty.
	CPUPerTransfer  float64 `json:"cpu_us_per_transfer"`
	MeanLabelBytes  float64 `json:"mean_label_bytes"`
	MaxLabelBytes   int     `json:"max_label_bytes"`
	MaxLabelEntries int     `json:"max_label_entries"`
}

// measureWindow updates states.
func (t *trader) measureWindow(ctx context.Context, states []receipt.State) (window, error) {
	result := window{FirstHop: states[0].Version + 1}
	startCPUSeconds, err := t.sampleCPUAfterDrain(ctx)
	if err != nil {
		return result, err
	}
	var mutex sync.Mutex
	start, totalLabelBytes := time.Now(), 0
	group, groupContext := errgroup.WithContext(ctx)
	for index := range states {
		random := t.newRandom()
		group.Go(func() error {
			for hop := range windowHopCount {
				time.Sleep(time.Until(start.Add(time.Duration(hop*len(states)+index) * time.Second / time.Duration(*rate))))
				views, err := t.moveStates(groupContext, states[index:index+1], drawDestination(random, *activeLedgerCount, states[index].Controller))
				if err != nil {
					return err
				}
				byteCount := len(views[0].Label.AppendTo(nil))
				mutex.Lock()
				totalLabelBytes += byteCount
				result.MaxLabelBytes, result.MaxLabelEntries = max(result.MaxLabelBytes, byteCount), max(result.MaxLabelEntries, views[0].Label.Size())
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	transferCount := float64(windowHopCount * len(states))
	result.LastHop, result.TransfersPerSecond = states[0].Version, math.Round(transferCount/time.Since(start).Seconds())
	result.MeanLabelBytes = roundToHundredths(float64(totalLabelBytes) / transferCount)
	endCPUSeconds, err := t.sampleCPUAfterDrain(ctx)
	result.CPUPerTransfer = math.Round(1e6 * (endCPUSeconds - startCPUSeconds) / transferCount)
	return result, err
}

// sampleCPUAfterDrain waits until no channel has a backlog, and returns the CPU time of all processes.
func (t *trader) sampleCPUAfterDrain(ctx context.Context) (cpuSeconds float64, err error) {
	for hasBacklog := true; hasBacklog && ctx.Err() == nil; {
		time.Sleep(drainPollInterval)
		hasBacklog = slices.ContainsFunc(health.Collect(ctx, t.Client, nil, 0), func(ledger health.Ledger) bool {
			return len(ledger.Channels) > 0 || ledger.BacklogError != ""
		})
	}
	pids := []int{os.Getpid()}
	for _, id := range t.network.ListReplicas() {
		pids = append(pids, t.network.FindPID(id))
	}
	for _, auditor := range t.network.ListAuditors() {
		pids = append(pids, auditor.PID)
	}
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		cpuSeconds += stat.CPUTime()
	}
	return cpuSeconds, ctx.Err()
}
