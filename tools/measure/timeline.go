package main

import (
	"encoding/csv"
	"errors"
	"math"
	"os"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
)

// interval is the time between two samples.
type interval struct {
	first, last sample
	transfers   loadgen.TransferFigures
	// endSecond counts from the start of the timed part.
	endSecond float64
}

func (i interval) getSeconds() float64 { return i.last.time.Sub(i.first.time).Seconds() }

func (i interval) computeMachineRate(name string) float64 {
	return phases.ComputeGrowth(i.first.machine, i.last.machine, name) / i.getSeconds()
}

// computeLedgerRate returns the highest rate among the replicas of the busiest ledger.
func (i interval) computeLedgerRate(name string) (rate float64) {
	for index, first := range i.first.busiestLedger {
		rate = max(rate, phases.ComputeGrowth(first, i.last.busiestLedger[index], name)/i.getSeconds())
	}
	return rate
}

type timelineCell struct {
	column string
	value  float64
}

func (i interval) listCells() []timelineCell {
	machine, ledger := i.computeMachineRate, i.computeLedgerRate
	return []timelineCell{
		{"second", math.Round(i.endSecond)},
		{"transfers", i.transfers.TransfersPerSecond},
		{"p50_ms", i.transfers.TransferLatency.P50},
		{"p99_ms", i.transfers.TransferLatency.P99},
		{"user_cores", machine("user")},
		{"system_cores", machine("system")},
		{"idle_cores", machine("idle")},
		{"steal_cores", machine("steal")},
		{"generator_cores", phases.ComputeGrowth(i.first.cpuSeconds, i.last.cpuSeconds, generatorRole) / i.getSeconds()},
		{"cpu_pressure_percent", 100 * machine("cpu_pressure")},
		{"io_pressure_percent", 100 * machine("io_pressure")},
		{"memory_pressure_percent", 100 * machine("memory_pressure")},
		{"written_mib", machine("written_mib")},
		{"read_mib", machine("read_mib")},
		{"discarded_mib", machine("discarded_mib")},
		{"disk_busy_percent", 100 * machine("disk_busy")},
		{"write_ms", computeRatio(machine("write_ms"), machine("writes"))},
		{"flush_ms", computeRatio(machine("flush_ms"), machine("flushes"))},
		{"blocks", ledger("blocks_committed")},
		{"loop_percent", 100 * ledger("tessera_loop_busy_seconds_total")},
		{"execute_percent", 100 * ledger("execute")},
		{"sync_percent", 100 * ledger("tessera_disk_sync_seconds_total")},
		{"cpu_percent", 100 * ledger("process_cpu_seconds_total")},
		{"view_changes", i.getSeconds() * ledger("views_entered_by_timeouts")},
		{"silent_suspicions", i.getSeconds() * ledger("silent_leader_suspicions")},
		{"slow_suspicions", i.getSeconds() * ledger("slow_leader_suspicions")},
	}
}

// buildTimeline returns a header, and a row for each interval of the timed part.
func buildTimeline(output *generatorOutput, samples []sample, length time.Duration) [][]string {
	timed, step := output.selectTimedSamples(samples), max(int(length/sampleInterval), 1)
	var header []string
	for _, cell := range (interval{}).listCells() {
		header = append(header, cell.column)
	}
	rows := [][]string{header}
	for index := step; index < len(timed); index += step {
		first, last := timed[index-step], timed[index]
		current := interval{
			first: first, last: last, transfers: output.measurements.ComputeWindow(first.time, last.time),
			endSecond: last.time.Sub(output.report.StartTime).Seconds(),
		}
		var row []string
		for _, cell := range current.listCells() {
			row = append(row, phases.FormatNumber(cell.value))
		}
		rows = append(rows, row)
	}
	return rows
}

func appendTimeline(path string, rows [][]string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(file).WriteAll(rows), file.Close())
}
