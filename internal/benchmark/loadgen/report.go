package loadgen

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

// Latency holds quantiles in milliseconds. An operation's latency runs from its
// scheduled time, or from the end of the previous operation on one of its
// receipts if that is later, and includes queueing and retries.
type Latency struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// TransferFigures describes a group of cross-ledger transfers.
type TransferFigures struct {
	TransferCount      uint64  `json:"transfer_count"`
	TransfersPerSecond float64 `json:"transfers_per_second"`
	TransferLatency    Latency `json:"transfer_latency_ms"`
	// MaxScheduleLag is the longest delay from a scheduled time to the first
	// submission. It includes the wait for earlier operations on the same receipts.
	MaxScheduleLag   float64 `json:"max_schedule_lag_ms"`
	FailedOperations int     `json:"failed_operations"`
}

// OperationFigures describes the timed operations of one type.
type OperationFigures struct {
	Count            uint64  `json:"count"`
	PerSecond        float64 `json:"operations_per_second"`
	InputsPerSecond  float64 `json:"receipts_per_second"`
	Latency          Latency `json:"latency_ms"`
	MaxScheduleLag   float64 `json:"max_schedule_lag_ms"`
	FailedOperations int     `json:"failed_operations"`
}

// LedgerFigures describes the transfers from or to one ledger.
type LedgerFigures struct {
	Ledger int `json:"ledger"`
	TransferFigures
}

// SecondFigures describes the transfers that finished in one second of the run.
type SecondFigures struct {
	Second int `json:"second"`
	TransferFigures
}

// periodSeconds is the length of each of Report.Periods.
const periodSeconds = 10

// Report summarizes a run. Its MaxScheduleLag covers every timed operation, and
// its FailedOperations also the set-up and the final read.
type Report struct {
	TransferFigures
	FinalDigest      string                      `json:"final_digest"`
	LiveReceiptCount int                         `json:"live_receipt_count"`
	MaxLabelEntries  int                         `json:"max_label_entries"`
	SetupSeconds     float64                     `json:"setup_seconds"`
	ElapsedSeconds   float64                     `json:"elapsed_seconds"`
	StartTime        time.Time                   `json:"start_time"`
	Retries          map[string]int              `json:"retries"`
	SetupRetries     map[string]int              `json:"setup_retries"` // the part of Retries before the timed operations
	Failures         []string                    `json:"failures"`
	Operations       map[string]OperationFigures `json:"operations"`
	Ledgers          []LedgerFigures             `json:"ledgers"`
	Seconds          []SecondFigures             `json:"seconds"`
	// Periods is Seconds for each periodSeconds.
	Periods []SecondFigures `json:"periods"`
	// ClientCores is the mean CPU usage of all generators, with their SDKs, in the timed part.
	ClientCores float64 `json:"client_cores"`
	// The remaining fields need Options.ExcludedLedgers. See Measurements.Unrelated.
	Unrelated      TransferFigures `json:"unrelated,omitzero"`
	RelatedSeconds []SecondFigures `json:"related_seconds,omitempty"`
	MaxRelatedGap  float64         `json:"max_related_gap_ms,omitempty"`
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func computeRate(count float64, elapsed time.Duration) float64 {
	if elapsed <= 0 {
		return 0
	}
	return math.Round(count/elapsed.Seconds()*100) / 100
}

func (s *Series) computeFigures(elapsed time.Duration) TransferFigures {
	return TransferFigures{
		TransferCount:      s.Latency.Count,
		TransfersPerSecond: computeRate(float64(s.Latency.Count), elapsed),
		TransferLatency: Latency{
			P50: convertToMilliseconds(s.Latency.computeQuantile(0.5)),
			P99: convertToMilliseconds(s.Latency.computeQuantile(0.99)),
			Max: convertToMilliseconds(s.Latency.Max),
		},
		MaxScheduleLag:   convertToMilliseconds(s.MaxLag),
		FailedOperations: s.FailedCount,
	}
}

func (m *Measurements) buildReport(state *finalState) *Report {
	elapsed := m.End.Sub(m.Start)
	report := &Report{
		FinalDigest: state.computeDigest(), LiveReceiptCount: state.receiptCount, MaxLabelEntries: m.MaxLabelEntries,
		SetupSeconds: m.SetupDuration.Seconds(), ElapsedSeconds: elapsed.Seconds(), StartTime: m.Start,
		Retries: m.RetryCounts, SetupRetries: m.SetupRetryCounts, Failures: m.Failures,
		Operations: map[string]OperationFigures{}, Ledgers: []LedgerFigures{}, Seconds: []SecondFigures{},
		Periods: []SecondFigures{}, ClientCores: computeRate(m.CPUTime.Seconds(), elapsed),
	}
	maxLag := 0.0
	for operationType, series := range m.ByType {
		figures := series.computeFigures(elapsed)
		if operationType == workload.Transfer {
			report.TransferFigures = figures
		}
		maxLag = max(maxLag, figures.MaxScheduleLag)
		report.Operations[operationType] = OperationFigures{
			Count: figures.TransferCount, PerSecond: figures.TransfersPerSecond, InputsPerSecond: computeRate(float64(series.InputCount), elapsed),
			Latency: figures.TransferLatency, MaxScheduleLag: figures.MaxScheduleLag, FailedOperations: figures.FailedOperations,
		}
	}
	report.MaxScheduleLag, report.FailedOperations = maxLag, m.FailedCount
	for _, ledger := range slices.Sorted(maps.Keys(m.ByLedger)) {
		report.Ledgers = append(report.Ledgers, LedgerFigures{ledger, m.ByLedger[ledger].computeFigures(elapsed)})
	}
	for second := 0; time.Duration(second)*time.Second < elapsed; second++ {
		report.Seconds = append(report.Seconds, SecondFigures{second, m.BySecond.getSeries(second).computeFigures(time.Second)})
		if second%periodSeconds == 0 {
			start := m.Start.Add(time.Duration(second) * time.Second)
			end := m.Start.Add(min(time.Duration(second+periodSeconds)*time.Second, (elapsed + time.Second - 1).Truncate(time.Second)))
			report.Periods = append(report.Periods, SecondFigures{second, m.ComputeWindow(start, end)})
		}
		if len(m.RelatedBySecond) > 0 {
			report.RelatedSeconds = append(report.RelatedSeconds, SecondFigures{second, m.RelatedBySecond.getSeries(second).computeFigures(time.Second)})
		}
	}
	report.Unrelated, report.MaxRelatedGap = m.Unrelated.computeFigures(elapsed), convertToMilliseconds(m.MaxRelatedGap)
	return report
}

// WriteText writes the summary of r for people.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%.0f cross-ledger transfers/s at p99 %.1f ms over %.1f s (set-up took %.1f s); the client used %.2f cores\n\n",
		r.TransfersPerSecond, r.TransferLatency.P99, r.ElapsedSeconds, r.SetupSeconds, r.ClientCores)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "OPERATION\tCOUNT\tPER SECOND\tP50 MS\tP99 MS\tMAX MS\tMAX LAG MS\tFAILED")
	for _, operationType := range slices.Sorted(maps.Keys(r.Operations)) {
		figures := r.Operations[operationType]
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\n", operationType, figures.Count, figures.PerSecond,
			figures.Latency.P50, figures.Latency.P99, figures.Latency.Max, figures.MaxScheduleLag, figures.FailedOperations)
	}
	if len(r.Periods) > 1 {
		fmt.Fprintln(table, "\nFROM SECOND\tTRANSFERS\tPER SECOND\tP50 MS\tP99 MS\tMAX MS\tMAX LAG MS\tFAILED")
		for _, period := range r.Periods {
			latency := period.TransferLatency
			fmt.Fprintf(table, "%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\n", period.Second, period.TransferCount, period.TransfersPerSecond,
				latency.P50, latency.P99, latency.Max, period.MaxScheduleLag, period.FailedOperations)
		}
	}
	_ = table.Flush() // The caller's buffer keeps a write error.
	if len(r.RelatedSeconds) > 0 {
		fmt.Fprintf(output, "\nTransfers of the excluded ledgers stalled for at most %.1f ms; the others had p99 %.1f ms\n",
			r.MaxRelatedGap, r.Unrelated.TransferLatency.P99)
	}
	fmt.Fprintf(output, "\nLive receipts: %d\nLargest label: %d entries\nFinal digest: %s\n", r.LiveReceiptCount, r.MaxLabelEntries, r.FinalDigest)
	for _, reason := range slices.Sorted(maps.Keys(r.Retries)) {
		fmt.Fprintf(output, "Retries after %s: %d (%d during set-up)\n", reason, r.Retries[reason], r.SetupRetries[reason])
	}
	fmt.Fprintf(output, "Failed operations: %d\n", r.FailedOperations)
	for _, failure := range r.Failures {
		fmt.Fprintf(output, "  %s\n", failure)
	}
}
