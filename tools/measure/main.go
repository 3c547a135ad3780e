// Command measure starts a temporary devnet, replays one trace against it, and
// prints the report as one JSON line, together with the CPU, memory and disk
// that replicas, auditors and load generator used. It needs Linux. It drives
// the tessera binary only through its command line, so it can time any version.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
)

var (
	binaryPath      = flag.String("binary", "bin/tessera", "the tessera binary to measure")
	parentDirectory = flag.String("directory", os.TempDir(), "parent of the temporary devnet directory")
	ledgerCount     = flag.Int("ledgers", 40, "number of ledgers")
	receiptCount    = flag.Int("receipts", 1_000_000, "number of receipts")
	rate            = flag.Int("rate", 5000, "transfers per second")
	seconds         = flag.Int("seconds", 60, "duration of the timed part")
	seed            = flag.Int("seed", 1, "seed of the trace")
	devnetFlags     = flag.String("devnet-flags", "", "further flags of 'devnet up'")
	generateFlags   = flag.String("generate-flags", "", "further flags of 'bench generate'")
	runFlags        = flag.String("run-flags", "", "further flags of 'bench run'")
	reportPath      = flag.String("report", "", "also write the whole report of 'bench run' to this file")
	faultName       = flag.String("fault", "", "inject one fault a third into the run: "+faultNames)
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := measureRun(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// network is a devnet's directory.
type network string

func (n network) newCommand(ctx context.Context, arguments string) *exec.Cmd {
	command := exec.CommandContext(ctx, *binaryPath, strings.Fields(arguments)...)
	command.Env, command.Stderr = append(os.Environ(), "TESSERA_DIR="+string(n)), os.Stderr
	return command
}

func measureRun(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp(*parentDirectory, "tessera-measure-")
	if err != nil {
		return err
	}
	devnet := network(filepath.Join(directory, "devnet"))
	defer func() {
		err = errors.Join(err, devnet.newCommand(context.Background(), "devnet down").Run(), os.RemoveAll(directory))
	}()
	trace, err := generateTrace(ctx, devnet)
	if err != nil {
		return fmt.Errorf("generate the trace: %w", err)
	}
	defer trace.Close()
	if err := devnet.startReplicas(ctx); err != nil {
		return fmt.Errorf("start the devnet: %w", err)
	}
	return replayTrace(ctx, devnet, trace)
}

func (n network) startReplicas(ctx context.Context) error {
	return n.newCommand(ctx, "devnet up --detach --ledgers "+strconv.Itoa(*ledgerCount)+" "+*devnetFlags).Run()
}

// generateTrace returns a deleted file of TMPDIR, which need not be on the devnet's disk.
func generateTrace(ctx context.Context, devnet network) (*os.File, error) {
	output, err := os.CreateTemp("", "tessera-trace-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(output.Name())
	command := devnet.newCommand(ctx, fmt.Sprintf("bench generate --ledgers %d --receipts %d --rate %d --seconds %d --seed %d %s",
		*ledgerCount, *receiptCount, *rate, *seconds, *seed, *generateFlags))
	command.Stdout = output
	if err := errors.Join(command.Run(), output.Close()); err != nil {
		return nil, err
	}
	return os.Open(output.Name())
}

func replayTrace(ctx context.Context, devnet network, trace *os.File) error {
	samplingContext, stopSampling := context.WithCancel(ctx)
	samples := make(chan []sample, 1)
	go func() { samples <- collectSamples(samplingContext, devnet) }()

	fault := newFaultInjector(ctx, devnet)
	command := devnet.newCommand(ctx, "bench run --json --trace - "+*runFlags)
	command.Stdin, command.Stderr = trace, fault
	encodedReport, runErr := command.Output()
	stopSampling()

	var report loadgen.Report
	if err := json.Unmarshal(encodedReport, &report); err != nil {
		return errors.Join(runErr, err)
	}
	result := buildSummary(&report, <-samples)
	var faultErr, reportErr error
	result.Fault, faultErr = fault.waitForResult()
	if *reportPath != "" {
		reportErr = os.WriteFile(*reportPath, encodedReport, 0o644)
	}
	return errors.Join(runErr, faultErr, reportErr, json.NewEncoder(os.Stdout).Encode(result))
}
