package phases

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"
)

// WriteFiles writes r to pathPrefix with the extensions .md and .json.
func (r *Report) WriteFiles(pathPrefix string) error {
	var markdown bytes.Buffer
	r.WriteMarkdown(&markdown)
	encoded, err := json.MarshalIndent(r, "", "  ")
	return errors.Join(err, os.WriteFile(pathPrefix+".md", markdown.Bytes(), 0o644), os.WriteFile(pathPrefix+".json", append(encoded, '\n'), 0o644))
}

// WriteMarkdown writes the tables that docs/benchmarking.md explains.
func (r *Report) WriteMarkdown(output io.Writer) {
	writeHeader(output, "Phase", "Orders, %", "p50, ms", "p99, ms", "Mean, ms", "Mean of slowest 1%", "Limit, ms")
	for _, row := range append(r.Phases[:len(r.Phases):len(r.Phases)], r.Total) {
		writeRow(output, row.Name, row.OrderPercent, row.P50, row.P99, row.Mean, row.TailMean, row.Limit)
	}
	fmt.Fprintf(output, "\nTraced %d of %d sampled orders. Fastest sync: %g ms; message: %g ms. %.0f transfers/s at %.0f µs of CPU; the cores allow %.0f/s.\n",
		r.TracedOrders, r.SampledOrders, r.FastestSync, r.FastestMessage, r.TransfersPerSecond, r.CPUPerTransfer, r.CPULimit)
	fmt.Fprintf(output, "A limit counts %d syncs and %d messages per block, the fastest transit of each link, and no computing or queueing.\n"+
		"A transit includes the wait in the socket of a leader whose next block is not due.\n\n", syncsPerCommit, messagesPerCommit)

	writeHeader(output, "Machine", "Cores", "Computing, %", "Kernel, %", "Disk wait, %", "Idle, %", "Stolen, %", "Sending, %", "Disk busy, %", "Sync, ms", "Written MiB/s", "Sent MiB/s")
	worst := r.Tail.Machine
	worst.Host += fmt.Sprintf(" at %g s", r.Tail.WorstSecond)
	for _, row := range append(r.Machines[:len(r.Machines):len(r.Machines)], worst) {
		writeRow(output, row.Host, row.Cores, row.Computing, row.Kernel, row.DiskWait, row.Idle, row.Stolen, row.Sending, row.DiskBusy, row.SyncTime, row.WrittenMiB, row.SentMiB)
	}
	fmt.Fprintln(output)
	writeHeader(output, "Replica", "Computing, %", "Kernel, %", "Sending, %", "Syncing, %", "CPU wait, %", "Input wait, %", "Sent MiB/s")
	for _, row := range r.Replicas {
		writeRow(output, row.Replica, row.Computing, row.Kernel, row.Sending, row.Syncing, row.CPUWait, row.InputWait, row.SentMiB)
	}

	var causes []string
	for _, cause := range r.Tail.Causes {
		causes = append(causes, fmt.Sprintf("%s %+.0f ms (%+.0f at ledger %d)", cause.Phase, cause.Excess, cause.LedgerExcess, cause.Ledger))
	}
	fmt.Fprintf(output, "\nSlowest 1%%: %s; %.0f%% ran in the %v from %g s.\n", strings.Join(causes, ", "), r.Tail.WorstPercent, sampleInterval, r.Tail.WorstSecond)
}

func writeHeader(output io.Writer, columns ...string) {
	fmt.Fprintf(output, "| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

func writeRow(output io.Writer, name string, values ...float64) {
	for _, value := range values {
		name += " | " + FormatNumber(value)
	}
	fmt.Fprintf(output, "| %s |\n", name)
}

// FormatNumber keeps one decimal below 10.
func FormatNumber(value float64) string {
	if value >= 10 {
		value = math.Round(value)
	}
	return strconv.FormatFloat(math.Round(value*10)/10, 'f', -1, 64)
}
