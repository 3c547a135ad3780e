package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
)

const (
	busiestLeader   chaos.Selector = "0/leader"
	busiestFollower chaos.Selector = "0/follower"
	busiestReplicas chaos.Selector = "0"
	fifthLedger     chaos.Selector = "4"
)

const (
	slowSyncDelay   = 400 * time.Millisecond
	slowLinkDelay   = 200 * time.Millisecond
	ledgerLinkDelay = 10 * time.Millisecond
	// downtimeSeconds is how long a stopped replica stays down by default.
	downtimeSeconds = 5
	// detectionTime is what the targets allow for the replacement of a slow leader.
	detectionTime = 3 * time.Second
	// normalP99Factor times the p99 before a fault still counts as normal.
	normalP99Factor = 1.5
)

// faultFigures compare the transfers during and after a fault with those before it.
// The p99 of a period in which no transfer finished is omitted.
type faultFigures struct {
	AtSecond  float64 `json:"at_second"`
	Seconds   float64 `json:"seconds"`
	NormalP99 float64 `json:"normal_p99_ms,omitempty"`
	// P99 covers the fault, and LateP99 omits its first detectionTime.
	P99          float64 `json:"p99_ms,omitempty"`
	P99Ratio     float64 `json:"p99_ratio,omitempty"`
	LateP99      float64 `json:"p99_after_3s_ms,omitempty"`
	LateP99Ratio float64 `json:"p99_after_3s_ratio,omitempty"`
	// TransfersPerSecond covers the fault. The quantiles omit transfers that finish after it, so they count only if this holds up.
	TransfersPerSecond float64 `json:"transfers_per_second"`
	// WorstSecondP99 covers the fault and the rest of the run.
	WorstSecondP99 float64 `json:"worst_second_p99_ms"`
	// SecondsToNormal runs from the end of the fault to the end of the last second without a normal p99.
	SecondsToNormal float64 `json:"seconds_to_normal"`
	// RecoverySeconds runs from the end of the fault until all replicas are ready.
	RecoverySeconds float64 `json:"recovery_seconds"`
	// HistorySeconds runs until those of the busiest ledger also have their history, which /ready reports. It needs flag -bucket.
	HistorySeconds float64 `json:"history_seconds,omitempty"`
}

func buildFaultFigures(output *generatorOutput, start, end time.Time) *faultFigures {
	origin, computeWindow := output.report.StartTime, output.measurements.ComputeWindow
	during := computeWindow(start, end)
	figures := &faultFigures{
		AtSecond: roundToHundredths(start.Sub(origin).Seconds()), Seconds: roundToHundredths(end.Sub(start).Seconds()),
		// The first second still has the set-up's messages.
		NormalP99: computeWindow(origin.Add(time.Second), origin.Add(start.Sub(origin).Truncate(time.Second))).TransferLatency.P99,
		P99:       during.TransferLatency.P99, TransfersPerSecond: during.TransfersPerSecond,
		LateP99: computeWindow(start.Add(detectionTime), end).TransferLatency.P99,
	}
	figures.P99Ratio, figures.LateP99Ratio = computeRatio(figures.P99, figures.NormalP99), computeRatio(figures.LateP99, figures.NormalP99)
	for index, second := range output.report.Seconds {
		secondEnd := origin.Add(convertSeconds(second.Second + 1))
		if secondEnd.After(start) {
			figures.WorstSecondP99 = max(figures.WorstSecondP99, second.TransferLatency.P99)
		}
		isStalled := second.TransferCount == 0 && index < len(output.report.Seconds)-1
		if secondEnd.After(end) && (isStalled || second.TransferLatency.P99 > normalP99Factor*figures.NormalP99) {
			figures.SecondsToNormal = roundToHundredths(secondEnd.Sub(end).Seconds())
		}
	}
	return figures
}

// runWithFault calls beginFault a third into the standard workload.
func (n *network) runWithFault(ctx context.Context, p parameters, result *summary, beginFault func() (endFault func() error, err error)) error {
	var start, end, recovered, historyCopied time.Time
	third := convertSeconds(p.seconds) / 3
	output, err := n.runLoad(ctx, n.getNextWorkload(p.rate, p.seconds), result, func() error {
		timing.Sleep(ctx, third)
		start = time.Now()
		endFault, err := beginFault()
		if err != nil {
			return err
		}
		timing.Sleep(ctx, cmp.Or(convertSeconds(p.faultSeconds), third))
		end = time.Now()
		endErr := endFault()
		result.ReplicaExits, err = n.recoverReplicas(ctx)
		recovered = time.Now()
		if err == nil && *usesBucket {
			err = n.waitForHistory(ctx)
			historyCopied = time.Now()
		}
		return errors.Join(endErr, err)
	})
	if output != nil && !end.IsZero() {
		result.Fault = buildFaultFigures(output, start, end)
		result.Fault.RecoverySeconds = roundToHundredths(recovered.Sub(end).Seconds())
		result.Fault.HistorySeconds = roundToHundredths(max(historyCopied.Sub(end), 0).Seconds())
	}
	return err
}

// processFault is a scenario with one fault of package chaos.
type processFault struct {
	kind          chaos.Kind
	target, peers chaos.Selector
	delay         time.Duration
}

func (f processFault) runScenario(ctx context.Context, n *network, p parameters, result *summary) (err error) {
	fault := chaos.Fault{Kind: f.kind, Target: f.target, Peers: f.peers}
	if f.kind == chaos.SlowCPU {
		fault.CPUPercent = p.cpuPercent
	}
	fault.Delay.Duration = cmp.Or(time.Duration(p.delayMilliseconds)*time.Millisecond, f.delay)
	if slices.Contains([]chaos.Kind{chaos.Kill, chaos.Stop, chaos.Wipe}, f.kind) {
		p.faultSeconds = cmp.Or(p.faultSeconds, downtimeSeconds)
	}
	return n.runWithFault(ctx, p, result, func() (func() error, error) { return n.InjectFault(ctx, fault) })
}

// selectInjector returns the path of tessera-chaos if the scenario's fault is inside
// the replica's process, where the tessera binary has no means to inject it.
func selectInjector(name string) string {
	if slices.Contains([]chaos.Kind{chaos.Partition, chaos.Delay, chaos.SlowDisk}, processFaults[name].kind) {
		return filepath.Join(filepath.Dir(*binaryPath), "tessera-chaos")
	}
	return ""
}

// runShortDisk takes all but p.freeMiB of the file system during the fault.
func runShortDisk(ctx context.Context, n *network, p parameters, result *summary) error {
	path := filepath.Join(filepath.Dir(n.Directory), "filler")
	return n.runWithFault(ctx, p, result, func() (func() error, error) {
		var usage syscall.Statfs_t
		if err := syscall.Statfs(n.Directory, &usage); err != nil {
			return nil, err
		}
		length := int64(usage.Bavail*uint64(usage.Bsize)) - int64(p.freeMiB)<<20
		command := exec.CommandContext(ctx, "fallocate", "--length", fmt.Sprint(max(length, 1)), path)
		command.Stderr = os.Stderr
		return func() error { return os.Remove(path) }, command.Run()
	})
}
