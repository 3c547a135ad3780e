package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

// timedPhasePrefix starts the progress lines of a load generator's timed part.
const timedPhasePrefix = "load:"

// generatorOutput is the result of one 'bench run'.
type generatorOutput struct {
	encodedReport []byte
	report        loadgen.Report
	// measurements is empty if the run ended early.
	measurements loadgen.Measurements
}

// progressWatcher copies a load generator's progress lines, and notices its timed part.
type progressWatcher struct{ onTimedPhase func() }

// Write implements io.Writer.
func (w progressWatcher) Write(progress []byte) (int, error) {
	if bytes.Contains(progress, []byte(timedPhasePrefix)) {
		w.onTimedPhase()
	}
	return os.Stderr.Write(progress)
}

// runGenerator returns an output whenever the generator has printed a report.
func runGenerator(ctx context.Context, trace io.Reader, flags string, onTimedPhase func()) (*generatorOutput, error) {
	// The partial result has a line per receipt, so it passes through a pipe instead of the devnet's disk.
	partialResult, partialResultOutput, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	output := new(generatorOutput)
	var reading errgroup.Group
	reading.Go(func() error {
		defer partialResult.Close()
		measurements, err := loadgen.ReadMeasurements(partialResult)
		if err == nil {
			output.measurements = *measurements
		}
		return err
	})
	command := newCommand(ctx, "bench run --json --trace - --partial-result /dev/fd/3 "+flags+" "+*runFlags)
	command.Stdin, command.Stderr, command.ExtraFiles = trace, progressWatcher{sync.OnceFunc(onTimedPhase)}, []*os.File{partialResultOutput}
	output.encodedReport, err = command.Output()
	err = errors.Join(err, partialResultOutput.Close(), reading.Wait())
	if decodeErr := json.Unmarshal(output.encodedReport, &output.report); decodeErr != nil {
		return nil, errors.Join(err, decodeErr)
	}
	if err != nil {
		err = fmt.Errorf("bench run: %w; first failure: %.300q", err, output.report.Failures[:min(len(output.report.Failures), 1)])
	}
	return output, err
}

// getNextWorkload returns the standard workload first, which gives the network its
// receipts. Later ones issue only the receipts that they move.
func (n *network) getNextWorkload(rate, seconds int) workload.Parameters {
	next := newWorkload(rate, seconds)
	next.Seed += n.traceCount
	n.traceCount++
	if n.traceCount == 1 {
		return next
	}
	return next.ReduceColdSet()
}

// generateTrace returns a deleted file of TMPDIR, which need not be on the devnet's disk.
func generateTrace(load workload.Parameters) (*os.File, error) {
	output, err := os.CreateTemp("", "tessera-trace-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(output.Name())
	if err := errors.Join(workload.Generate(output, load), output.Close()); err != nil {
		return nil, fmt.Errorf("generate the trace: %w", err)
	}
	return os.Open(output.Name())
}

// runLoad replays load and sets result's load figures. It calls disturb, unless that is nil,
// within a second of the start of the timed part, and waits for it.
func (n *network) runLoad(ctx context.Context, load workload.Parameters, result *summary, disturb func() error) (*generatorOutput, error) {
	trace, err := generateTrace(load)
	if err != nil {
		return nil, err
	}
	defer trace.Close()
	stopSampling, finishRecording := n.startSampling(ctx), n.startPhaseRecording(ctx, result.Scenario)
	// A failed disturbance ends the generator, which might otherwise wait for a network that is down.
	disturbance, generatorContext := errgroup.WithContext(ctx)
	var initialViews int
	output, err := runGenerator(generatorContext, trace, n.generatorFlags, func() {
		disturbance.Go(func() error {
			initialViews = n.sumViews(ctx)
			if disturb == nil {
				return nil
			}
			return disturb()
		})
	})
	samples := stopSampling()
	err = errors.Join(err, disturbance.Wait(), finishRecording(output))
	if output == nil {
		return nil, err
	}
	n.transferCount += output.report.TransferCount
	result.loadFigures = buildLoadFigures(load, output, samples)
	exitCount, recoveryErr := n.recoverReplicas(ctx)
	result.ReplicaExits += exitCount
	result.ViewChanges = n.sumViews(ctx) - initialViews
	if *timelinePath != "" {
		err = errors.Join(err, appendTimeline(*timelinePath, buildTimeline(output, samples, *timelineInterval)))
	}
	if *reportPath != "" {
		err = errors.Join(err, os.WriteFile(*reportPath, output.encodedReport, 0o644))
	}
	return output, errors.Join(err, recoveryErr)
}

func runSteady(ctx context.Context, n *network, p parameters, result *summary) error {
	if p.clientCount > 1 {
		n.generatorFlags = fmt.Sprint("--clients ", p.clientCount)
		defer func() { n.generatorFlags = "" }()
	}
	_, err := n.runLoad(ctx, n.getNextWorkload(p.rate, p.seconds), result, nil)
	return err
}
