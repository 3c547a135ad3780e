package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/timing"
)

const (
	// dropShedFlag is missing from the versions that shed no load.
	dropShedFlag    = "--drop-shed"
	timedLinePrefix = `{"at_us":`
	pipeBufferBytes = 1 << 16
	// A hot set has at least this many seconds of its client's goodput, so that most of it is idle while orders queue.
	hotSetSeconds = 6
	// maxGeneratorRate is in transfers per second. One thread of a generator reads and schedules its whole trace.
	maxGeneratorRate = 70_000
)

// overloadFigures describe a burst. The summary's other latencies are those of the client at the normal rate.
type overloadFigures struct {
	Capacity int `json:"capacity"`
	// Goodput counts the transfers per second of all clients.
	Goodput      float64 `json:"goodput"`
	GoodputRatio float64 `json:"goodput_ratio"`
	// OfferedRatio is GoodputRatio with the transfers that the SDK has shed. Below the factor, the generator was too slow.
	OfferedRatio float64 `json:"offered_ratio"`
	// BurstP99 is the highest of a bursting client. It covers the transfers saved during the burst, with any lag of the generator.
	BurstP99 float64 `json:"burst_p99_ms"`
	// BurstRetries includes the dropped operations.
	BurstRetries map[string]int `json:"burst_retries,omitempty"`
}

// burst is a further load generator, whose trace passes through a pipe. The pipe holds back
// the timed part until the burst starts, and omits what is still unread when it ends.
type burst struct {
	source    *io.PipeReader
	lines     *bufio.Reader
	trace     *os.File
	generator errgroup.Group
	output    *generatorOutput
}

// findDropShedFlag returns dropShedFlag if the binary has it.
func findDropShedFlag(ctx context.Context) (string, error) {
	help, err := newCommand(ctx, "bench run --help").Output()
	if !bytes.Contains(help, []byte(dropShedFlag)) {
		return "", err
	}
	return dropShedFlag, err
}

// prepareBurst returns once the generator has read its set-up. The caller must call finishBurst.
func (n *network) prepareBurst(ctx context.Context, load workload.Parameters) (*burst, error) {
	input, trace, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	source, generated := io.Pipe()
	go func() { generated.CloseWithError(writePaddedTrace(generated, load)) }()
	b := &burst{source: source, lines: bufio.NewReaderSize(source, workload.MaxLineSize), trace: trace}
	b.generator.Go(func() (err error) {
		defer input.Close()
		b.output, err = runGenerator(ctx, input, n.generatorFlags, func() {})
		return err
	})
	err = b.copyLinesWhile(func() bool {
		prefix, _ := b.lines.Peek(len(timedLinePrefix)) // The next read returns the error.
		return string(prefix) != timedLinePrefix
	})
	if err != nil {
		return nil, errors.Join(err, b.finishBurst())
	}
	return b, nil
}

// writePaddedTrace appends reads to load, because the generator starts a line
// of an open trace only once it has read loadgen.LookaheadCount more.
func writePaddedTrace(output io.Writer, load workload.Parameters) error {
	err := workload.Generate(output, load)
	var padding []byte
	for index := range loadgen.LookaheadCount {
		padding = fmt.Appendf(padding, timedLinePrefix+`%d,"op":"read","receipt":%d}`+"\n", load.Seconds*1e6, index%(load.ReceiptCount/2))
	}
	_, writeErr := output.Write(padding)
	return errors.Join(err, writeErr)
}

func (b *burst) copyLinesWhile(shouldContinue func() bool) error {
	output := bufio.NewWriterSize(b.trace, pipeBufferBytes)
	for shouldContinue() {
		line, err := b.lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			_, err = output.Write(line)
		}
		if err != nil {
			return err
		}
	}
	return output.Flush()
}

// finishBurst ends the trace. Only then does the generator read its final state, which would disturb the recovery.
func (b *burst) finishBurst() error {
	return errors.Join(b.source.Close(), b.trace.Close(), b.generator.Wait())
}

// callBursts calls action for each of bursts concurrently.
func callBursts(bursts []*burst, action func(*burst) error) error {
	var group errgroup.Group
	for _, b := range bursts {
		group.Go(func() error { return action(b) })
	}
	return group.Wait()
}

// prepareBursts divides rate among enough generators. The caller must finish each.
func (n *network) prepareBursts(ctx context.Context, rate, seconds, capacity int) (bursts []*burst, err error) {
	generatorCount := (rate + maxGeneratorRate - 1) / maxGeneratorRate
	for range generatorCount {
		next, err := n.prepareBurst(ctx, n.getNextWorkload(rate/generatorCount, seconds).ExpandHotSet(hotSetSeconds*capacity/generatorCount))
		if err != nil {
			return nil, errors.Join(err, callBursts(bursts, (*burst).finishBurst))
		}
		bursts = append(bursts, next)
	}
	return bursts, nil
}

// buildOverloadFigures needs the output of each of bursts.
func buildOverloadFigures(normal *generatorOutput, bursts []*burst, start, end time.Time, capacity int) *overloadFigures {
	figures := &overloadFigures{Capacity: capacity, BurstRetries: map[string]int{}}
	// A burst's clock starts a moment after its first timed line.
	goodput := normal.measurements.ComputeWindow(bursts[0].output.report.StartTime, end).TransfersPerSecond
	for _, b := range bursts {
		saved := b.output.measurements.ComputeWindow(b.output.report.StartTime, end)
		goodput += saved.TransfersPerSecond
		figures.BurstP99 = max(figures.BurstP99, saved.TransferLatency.P99)
		for reason, count := range b.output.report.Retries {
			figures.BurstRetries[reason] += count
		}
	}
	droppedPerSecond := float64(figures.BurstRetries[loadgen.DroppedTransfersKey]+normal.report.Retries[loadgen.DroppedTransfersKey]) / end.Sub(start).Seconds()
	figures.Goodput, figures.GoodputRatio = roundToHundredths(goodput), computeRatio(goodput, float64(capacity))
	figures.OfferedRatio = computeRatio(goodput+droppedPerSecond, float64(capacity))
	return figures
}

// runOverload keeps one client at the normal rate, while others add a burst up to p.factor times the capacity.
func runOverload(ctx context.Context, n *network, p parameters, result *summary) error {
	capacity := cmp.Or(p.capacity, n.capacity)
	if p.factor*capacity <= p.rate {
		return fmt.Errorf("factor is %d and capacity is %d, expected a product above the rate %d", p.factor, capacity, p.rate)
	}
	// A client that retried its shed orders would continue the overload after its end.
	flags, err := findDropShedFlag(ctx)
	if err != nil {
		return err
	}
	n.generatorFlags = flags
	defer func() { n.generatorFlags = "" }()
	normalLoad := n.getNextWorkload(p.rate, p.seconds+3*p.normalSeconds).ExpandHotSet(hotSetSeconds * p.rate)
	bursts, err := n.prepareBursts(ctx, p.factor*capacity-p.rate, p.seconds, capacity)
	if err != nil {
		return err
	}
	var start, end time.Time
	output, err := n.runLoad(ctx, normalLoad, result, func() error {
		timing.Sleep(ctx, convertSeconds(p.normalSeconds))
		start = time.Now()
		end = start.Add(convertSeconds(p.seconds))
		isRunning := func() bool { return time.Now().Before(end) }
		return callBursts(bursts, func(b *burst) error { return b.copyLinesWhile(isRunning) })
	})
	err = errors.Join(err, callBursts(bursts, (*burst).finishBurst))
	if output == nil || start.IsZero() || slices.ContainsFunc(bursts, func(b *burst) bool { return b.output == nil }) {
		return err
	}
	// The costs include the burst, so they do not belong to the first client's transfers.
	result.costFigures = costFigures{CoresUsed: result.CoresUsed}
	result.Fault = buildFaultFigures(output, start, end)
	result.Overload = buildOverloadFigures(output, bursts, start, end, capacity)
	return err
}
