package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

const (
	tesseraSystem = "tessera"
	peerSystem    = "cometbft"

	maxP99Milliseconds = 1000
	// A trial has a growing backlog if its second half achieves less than this share of its rate.
	minRateFraction = 0.95
	minRate         = 100
	// rateResolution is the final distance between the passing and the failing rate.
	rateResolution = 0.1
)

// report is the part of a run's report that both systems produce.
type report struct {
	loadgen.TransferFigures
	FinalDigest string          `json:"final_digest"`
	Seconds     []secondFigures `json:"seconds"`
	// CPUCores is the peer's mean CPU use during the timed part.
	CPUCores float64 `json:"cpu_cores"`
}

type secondFigures struct {
	Second        int    `json:"second"`
	TransferCount uint64 `json:"transfer_count"`
}

// computeFinalRate returns the transfers per second in the second half of the
// schedule. The overall mean would depend on the last chain of dependent operations.
func (r *report) computeFinalRate(secondCount int) float64 {
	var transferCount uint64
	for _, figures := range r.Seconds {
		if figures.Second >= secondCount/2 && figures.Second < secondCount {
			transferCount += figures.TransferCount
		}
	}
	return float64(transferCount) / float64(secondCount-secondCount/2)
}

// checkCriteria returns why a trial does not count, or nil.
func (r *report) checkCriteria(workload workload.Parameters, expectedDigest string) error {
	switch {
	case r.FailedOperations > 0:
		return fmt.Errorf("%d operations failed or did not finish", r.FailedOperations)
	case r.FinalDigest != expectedDigest:
		return fmt.Errorf("final digest is %q, expected %q", r.FinalDigest, expectedDigest)
	case r.TransferLatency.P99 > maxP99Milliseconds:
		return fmt.Errorf("p99 exceeds %d ms", maxP99Milliseconds)
	case r.computeFinalRate(workload.Seconds) < minRateFraction*float64(workload.Rate):
		return errors.New("the backlog grows")
	}
	return nil
}

type comparison struct {
	workload      workload.Parameters
	startRates    map[string]int
	fixedRates    []int
	trialTimeout  time.Duration
	peerArguments []string
	binaryPath    string
	directory     string
}

func (c *comparison) compareSystems(ctx context.Context, output io.Writer) (err error) {
	for system, rate := range c.startRates {
		if (system != tesseraSystem && system != peerSystem) || rate < minRate {
			return fmt.Errorf("--start-rates has %s=%d, expected %s or %s and a rate of at least %d",
				system, rate, tesseraSystem, peerSystem, minRate)
		}
	}
	if slices.ContainsFunc(c.fixedRates, func(rate int) bool { return rate < minRate }) {
		return fmt.Errorf("--rates is %v, expected rates of at least %d", c.fixedRates, minRate)
	}
	c.directory, err = os.MkdirTemp("", "tessera-peer-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(c.directory)
	if err := c.prepareBinary(ctx); err != nil {
		return err
	}
	if len(c.fixedRates) > 0 {
		return c.runFixedRates(ctx, output)
	}
	return c.searchRates(ctx, output)
}

func (c *comparison) runFixedRates(ctx context.Context, output io.Writer) error {
	for _, rate := range c.fixedRates {
		for _, system := range []string{peerSystem, tesseraSystem} {
			if _, err := c.runTrial(ctx, output, system, rate); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *comparison) searchRates(ctx context.Context, output io.Writer) (err error) {
	highestRates := map[string]int{}
	for _, system := range slices.Sorted(maps.Keys(c.startRates)) {
		highestRates[system], err = findHighestRate(c.startRates[system], func(rate int) (bool, error) {
			return c.runTrial(ctx, output, system, rate)
		})
		if err != nil {
			return err
		}
	}
	for _, system := range slices.Sorted(maps.Keys(highestRates)) {
		fmt.Fprintf(output, "highest rate of %s with %d ledgers: %d/s\n", system, c.workload.LedgerCount, highestRates[system])
	}
	if len(highestRates) == 2 && highestRates[peerSystem] > 0 {
		fmt.Fprintf(output, "ratio: %.2f\n", float64(highestRates[tesseraSystem])/float64(highestRates[peerSystem]))
	}
	return nil
}

// prepareBinary checks c.binaryPath or, if it is empty, builds Tessera and sets it.
func (c *comparison) prepareBinary(ctx context.Context) error {
	if c.binaryPath != "" {
		if _, err := exec.LookPath(c.binaryPath); err != nil {
			return fmt.Errorf("--binary: %w", err)
		}
		return nil
	}
	c.binaryPath = c.getPath(tesseraSystem)
	if _, err := runCommand(ctx, "go", "build", "-C", "..", "-o", c.binaryPath, "./cmd/tessera"); err != nil {
		return fmt.Errorf("build Tessera (the working directory must be bench): %w", err)
	}
	return nil
}

// findHighestRate moves rate in growing steps until one rate has passed and one has
// failed, and then bisects. It returns 0 if no rate of at least minRate passes.
func findHighestRate(rate int, runTrial func(rate int) (bool, error)) (int, error) {
	passingRate, failingRate := 0, 0
	// The first step is within the resolution, so a good start rate needs two trials.
	for step := 1 + 0.95*rateResolution; rate >= minRate; step += rateResolution {
		hasPassed, err := runTrial(rate)
		if err == nil && !hasPassed && passingRate == 0 {
			// One disturbed trial would otherwise end the search far below the highest rate.
			hasPassed, err = runTrial(rate)
		}
		switch {
		case err != nil:
			return 0, err
		case hasPassed:
			passingRate, rate = rate, int(float64(rate)*step)
		default:
			failingRate, rate = rate, int(float64(rate)/step)
		}
		if passingRate > 0 && failingRate > 0 {
			if float64(failingRate) <= (1+rateResolution)*float64(passingRate) {
				break
			}
			rate = int(math.Sqrt(float64(passingRate) * float64(failingRate)))
		}
	}
	return passingRate, nil
}

func (c *comparison) getPath(name string) string { return filepath.Join(c.directory, name) }

// runTrial replays the standard workload at rate on a new network.
func (c *comparison) runTrial(ctx context.Context, output io.Writer, system string, rate int) (hasPassed bool, err error) {
	workload, tracePath, dataDirectory := c.workload, c.getPath("trace.jsonl"), c.getPath("data")
	workload.Rate = rate
	expected, err := generatePlan(tracePath, workload)
	if err != nil {
		return false, err
	}
	expectedDigest := computeDigest(expected.finalState)
	defer os.RemoveAll(dataDirectory)
	trialContext, cancel := context.WithTimeout(ctx, time.Duration(workload.Seconds)*time.Second+c.trialTimeout)
	defer cancel()

	var result report
	encoded, failure := c.replayTrace(trialContext, system, tracePath, dataDirectory)
	if failure == nil {
		if err := json.Unmarshal(encoded, &result); err != nil {
			return false, fmt.Errorf("parse the report of %s: %w", system, err)
		}
		failure = result.checkCriteria(workload, expectedDigest)
	}
	verdict := "pass"
	if failure != nil {
		verdict = "fail: " + failure.Error()
	}
	fmt.Fprintf(output, "%s at %d/s: %.0f/s, p50 %.0f ms, p99 %.0f ms: %s\n",
		system, rate, result.computeFinalRate(workload.Seconds), result.TransferLatency.P50, result.TransferLatency.P99, verdict)
	return failure == nil, ctx.Err()
}

// replayTrace returns the JSON report of system.
func (c *comparison) replayTrace(ctx context.Context, system, tracePath, directory string) (encoded []byte, err error) {
	if system == peerSystem {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		return runCommand(ctx, executable, append([]string{peerSystem, tracePath, directory}, c.peerArguments...)...)
	}
	runTessera := func(ctx context.Context, arguments ...string) ([]byte, error) {
		return runCommand(ctx, c.binaryPath, append(arguments, "--json", "--dir", directory)...)
	}
	defer func() {
		_, stopErr := runTessera(context.WithoutCancel(ctx), "devnet", "down")
		err = errors.Join(err, stopErr)
	}()
	if _, err := runTessera(ctx, "devnet", "up", "--detach", "--ledgers", strconv.Itoa(c.workload.LedgerCount)); err != nil {
		return nil, err
	}
	return runTessera(ctx, "bench", "run", "--trace", tracePath)
}

func runCommand(ctx context.Context, name string, arguments ...string) ([]byte, error) {
	const maxQuotedBytes = 200
	output, err := exec.CommandContext(ctx, name, arguments...).Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		tail := bytes.TrimSpace(exit.Stderr[max(len(exit.Stderr)-maxQuotedBytes, 0):])
		return nil, fmt.Errorf("%s %s: %w: %q", filepath.Base(name), arguments[0], err, tail)
	}
	return output, err
}
