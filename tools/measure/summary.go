package main

import (
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

// A run of at least minDriftSeconds also reports the first and the last of driftPartCount equal parts.
const minDriftSeconds, driftPartCount = 120, 6

// summary is the output of one scenario.
type summary struct {
	Scenario   string `json:"scenario"`
	Cores      int    `json:"cores"`
	DevnetCPUs string `json:"devnet_cpus,omitempty"`
	Ledgers    int    `json:"ledgers"`
	Receipts   int    `json:"receipts"`
	Flags      string `json:"flags,omitempty"`
	*loadFigures
	// ReplicaExits counts the exits that the scenario did not ask for.
	ReplicaExits int `json:"replica_exits,omitempty"`

	Fault      *faultFigures      `json:"fault,omitempty"`
	Overload   *overloadFigures   `json:"overload,omitempty"`
	Readers    map[string]int     `json:"readers,omitempty"`
	Gateway    *gatewayFigures    `json:"gateway,omitempty"`
	Retirement *retirementFigures `json:"retirement,omitempty"`
	Search     *searchFigures     `json:"search,omitempty"`
	Aging      *agingFigures      `json:"age,omitempty"`
	Lookups    *lookupFigures     `json:"lookups,omitempty"`
	Bucket     *bucketFigures     `json:"bucket,omitempty"`
	IdleChain  *idleChainFigures  `json:"idle_chain,omitempty"`
	Error      string             `json:"error,omitempty"`
}

func newSummary(scenario string) *summary {
	return &summary{
		Scenario: scenario, Cores: runtime.NumCPU(), DevnetCPUs: *devnetCPUs, Ledgers: *ledgerCount, Receipts: *receiptCount,
		Flags: strings.TrimSpace(*devnetFlags + " " + *runFlags),
	}
}

// loadFigures describe one replay of the standard workload.
type loadFigures struct {
	Rate               int             `json:"rate"`
	Seconds            int             `json:"seconds"`
	TransfersPerSecond float64         `json:"transfers_per_second"`
	Latency            loadgen.Latency `json:"transfer_latency_ms"`
	ReadP99            float64         `json:"read_p99_ms"`
	MergeP99           float64         `json:"merge_p99_ms"`
	MaxScheduleLag     float64         `json:"max_schedule_lag_ms"`
	FailedOperations   int             `json:"failed_operations"`
	Retries            map[string]int  `json:"retries,omitempty"`
	SetupSeconds       float64         `json:"setup_seconds"`
	ViewChanges        int             `json:"view_changes"`

	costFigures
	// The peaks cover the set-up and the final read too. ClientMemory and ReplicaMemory are the peaks of
	// the timed part, for the load generators and for the largest replica.
	PeakMemory    float64 `json:"peak_memory_gib"`
	PeakDisk      float64 `json:"peak_disk_gib"`
	ClientMemory  int64   `json:"client_memory_mib"`
	ReplicaMemory int64   `json:"replica_memory_mib"`

	FirstPart *partFigures `json:"first_sixth,omitempty"`
	LastPart  *partFigures `json:"last_sixth,omitempty"`

	// The remaining fields need the --exclude-ledger flag of 'bench run'.
	UnrelatedP99  float64 `json:"unrelated_p99_ms,omitempty"`
	MaxRelatedGap float64 `json:"max_related_gap_ms,omitempty"`
	// LastSlowSecond is the last second in which that ledger's p99 exceeded 1 s.
	LastSlowSecond int `json:"last_slow_second,omitempty"`
}

// costFigures cover the timed part, or a part of it.
type costFigures struct {
	CoresUsed          map[string]float64 `json:"cores_used"`
	CPUPerTransfer     float64            `json:"cpu_us_per_transfer,omitempty"`
	WrittenPerTransfer float64            `json:"written_bytes_per_transfer,omitempty"`
	// KeptPerTransfer is the growth of all files. KeptByExtension tells the archive from files that are deleted later.
	KeptPerTransfer float64            `json:"kept_bytes_per_transfer,omitempty"`
	KeptByExtension map[string]float64 `json:"kept_by_extension,omitempty"`
}

type partFigures struct {
	P99 float64 `json:"p99_ms"`
	costFigures
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }

// computeRatio returns zero if the denominator is zero.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return roundToHundredths(numerator / denominator)
}

func selectSamples(samples []sample, start, end time.Time) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.time.Before(start) || s.time.After(end) })
}

func (o *generatorOutput) selectTimedSamples(samples []sample) []sample {
	return selectSamples(samples, o.report.StartTime, o.report.StartTime.Add(time.Duration(o.report.ElapsedSeconds*float64(time.Second))))
}

func buildLoadFigures(load workload.Parameters, output *generatorOutput, samples []sample) *loadFigures {
	report := &output.report
	result := &loadFigures{
		Rate: load.Rate, Seconds: load.Seconds, TransfersPerSecond: report.TransfersPerSecond, Latency: report.TransferLatency,
		ReadP99: report.Operations[workload.Read].Latency.P99, MergeP99: report.Operations[workload.Merge].Latency.P99,
		MaxScheduleLag: report.MaxScheduleLag, FailedOperations: report.FailedOperations, Retries: report.Retries,
		SetupSeconds: roundToHundredths(report.SetupSeconds), UnrelatedP99: report.Unrelated.TransferLatency.P99, MaxRelatedGap: report.MaxRelatedGap,
	}
	for _, second := range report.RelatedSeconds {
		if second.TransferLatency.P99 > maxP99Milliseconds {
			result.LastSlowSecond = second.Second
		}
	}
	for _, current := range samples {
		result.PeakMemory = max(result.PeakMemory, computeRatio(float64(sumValues(current.memoryBytes)), 1<<30))
		result.PeakDisk = max(result.PeakDisk, computeRatio(float64(sumValues(current.diskBytes)), 1<<30))
	}
	timed := output.selectTimedSamples(samples)
	for _, current := range timed {
		result.ClientMemory = max(result.ClientMemory, current.memoryBytes[generatorRole]>>20)
		result.ReplicaMemory = max(result.ReplicaMemory, current.maxReplicaMemoryBytes>>20)
	}
	result.costFigures = computeCosts(timed, report.TransfersPerSecond)
	if load.Seconds >= minDriftSeconds {
		length := convertSeconds(load.Seconds / driftPartCount)
		computePart := func(start time.Time) *partFigures {
			window := output.measurements.ComputeWindow(start, start.Add(length))
			return &partFigures{window.TransferLatency.P99, computeCosts(selectSamples(timed, start, start.Add(length)), window.TransfersPerSecond)}
		}
		result.FirstPart, result.LastPart = computePart(report.StartTime), computePart(report.StartTime.Add(convertSeconds(load.Seconds)-length))
	}
	return result
}

func computeCosts(samples []sample, transfersPerSecond float64) costFigures {
	costs := costFigures{CoresUsed: map[string]float64{}, KeptByExtension: map[string]float64{}}
	if len(samples) < 2 || transfersPerSecond == 0 {
		return costs
	}
	first, last := samples[0], samples[len(samples)-1]
	seconds, totalCPUSeconds := last.time.Sub(first.time).Seconds(), 0.0
	divideByTransfers := func(amount float64) float64 { return math.Round(amount / seconds / transfersPerSecond) }
	for role, cpuSeconds := range last.cpuSeconds {
		costs.CoresUsed[role] = computeRatio(cpuSeconds-first.cpuSeconds[role], seconds)
		totalCPUSeconds += cpuSeconds - first.cpuSeconds[role]
	}
	costs.CPUPerTransfer = divideByTransfers(1e6 * totalCPUSeconds)
	costs.WrittenPerTransfer = divideByTransfers(float64(last.writtenBytes - first.writtenBytes))
	costs.KeptPerTransfer = divideByTransfers(float64(sumValues(last.diskBytes) - sumValues(first.diskBytes)))
	for extension, size := range last.diskBytes {
		if growth := divideByTransfers(float64(size - first.diskBytes[extension])); growth != 0 {
			costs.KeptByExtension[extension] = growth
		}
	}
	return costs
}
