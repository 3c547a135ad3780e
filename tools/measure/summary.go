package main

import (
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
)

// summary is the output of one run.
type summary struct {
	Cores    int    `json:"cores"`
	Ledgers  int    `json:"ledgers"`
	Receipts int    `json:"receipts"`
	Rate     int    `json:"rate"`
	Seconds  int    `json:"seconds"`
	Flags    string `json:"flags,omitempty"`

	TransfersPerSecond float64         `json:"transfers_per_second"`
	Latency            loadgen.Latency `json:"transfer_latency_ms"`
	ReadP99            float64         `json:"read_p99_ms"`
	MergeP99           float64         `json:"merge_p99_ms"`
	MaxScheduleLag     float64         `json:"max_schedule_lag_ms"`
	FailedOperations   int             `json:"failed_operations"`
	Retries            map[string]int  `json:"retries,omitempty"`
	SetupSeconds       float64         `json:"setup_seconds"`

	// CoresUsed and CPUPerTransfer cover the timed part; the peaks cover the whole run.
	CoresUsed      map[string]float64 `json:"cores_used"`
	CPUPerTransfer float64            `json:"cpu_us_per_transfer"`
	PeakMemory     float64            `json:"peak_memory_gib"`
	PeakDisk       float64            `json:"peak_disk_gib"`
	// SnapshotCount counts the busiest ledger's snapshots that completed during the timed part.
	SnapshotCount int          `json:"snapshot_count"`
	Fault         *faultResult `json:"fault,omitempty"`

	// The remaining fields need the --exclude-ledger flag of 'bench run'.
	UnrelatedP99  float64 `json:"unrelated_p99_ms,omitempty"`
	MaxRelatedGap float64 `json:"max_related_gap_ms,omitempty"`
	// LastSlowSecond is the last second in which that ledger's p99 exceeded 1 s.
	LastSlowSecond int `json:"last_slow_second,omitempty"`
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }

func buildSummary(report *loadgen.Report, samples []sample) summary {
	result := summary{
		Cores: runtime.NumCPU(), Ledgers: *ledgerCount, Receipts: *receiptCount, Rate: *rate, Seconds: *seconds,
		Flags:              strings.Join(strings.Fields(*devnetFlags+" "+*generateFlags+" "+*runFlags), " "),
		TransfersPerSecond: report.TransfersPerSecond, Latency: report.TransferLatency,
		ReadP99: report.Operations["read"].Latency.P99, MergeP99: report.Operations["merge"].Latency.P99,
		MaxScheduleLag: report.MaxScheduleLag, FailedOperations: report.FailedOperations, Retries: report.Retries,
		SetupSeconds: roundToHundredths(report.SetupSeconds), CoresUsed: map[string]float64{},
	}
	result.UnrelatedP99, result.MaxRelatedGap = report.Unrelated.TransferLatency.P99, report.MaxRelatedGap
	for _, second := range report.RelatedSeconds {
		if second.TransferLatency.P99 > 1000 {
			result.LastSlowSecond = second.Second
		}
	}
	for _, current := range samples {
		result.PeakMemory = max(result.PeakMemory, roundToHundredths(float64(current.memoryBytes)/(1<<30)))
		result.PeakDisk = max(result.PeakDisk, roundToHundredths(float64(current.diskBytes)/(1<<30)))
	}
	endTime := report.StartTime.Add(time.Duration(report.ElapsedSeconds * float64(time.Second)))
	timed := slices.DeleteFunc(samples, func(s sample) bool { return s.time.Before(report.StartTime) || s.time.After(endTime) })
	if len(timed) < 2 || report.TransfersPerSecond == 0 {
		return result
	}
	first, last, totalCores := timed[0], timed[len(timed)-1], 0.0
	for role, cpuSeconds := range last.cpuSeconds {
		cores := (cpuSeconds - first.cpuSeconds[role]) / last.time.Sub(first.time).Seconds()
		result.CoresUsed[role], totalCores = roundToHundredths(cores), totalCores+cores
	}
	result.CPUPerTransfer = math.Round(1e6 * totalCores / report.TransfersPerSecond)

	var snapshots []string
	for _, current := range timed {
		snapshots = append(snapshots, current.snapshots...)
	}
	slices.Sort(snapshots)
	result.SnapshotCount = len(slices.Compact(snapshots)) - len(first.snapshots)
	return result
}
