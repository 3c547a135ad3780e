// Command measure starts a temporary devnet, runs scenarios on it in sequence, and
// prints one JSON line for each; see docs/benchmarking.md. It needs Linux. The replicas
// and the load generator run in the binary under test, so it can time any version.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

var (
	binaryPath      = flag.String("binary", "bin/tessera", "the tessera binary to measure; link and disk faults need its tessera-chaos beside it")
	parentDirectory = flag.String("directory", os.TempDir(), "parent of the temporary devnet directory")
	mayFillDisk     = flag.Bool("may-fill-disk", false, "allow scenario short-disk to fill the file system of -directory")
	ledgerCount     = flag.Int("ledgers", 40, "number of ledgers")
	receiptCount    = flag.Int("receipts", 1_000_000, "number of receipts")
	defaultRate     = flag.Int("rate", 5000, "transfers per second")
	defaultSeconds  = flag.Int("seconds", 60, "duration of the timed part")
	seed            = flag.Uint64("seed", 1, "seed of the first trace")
	basketSize      = flag.Int("basket-size", 1, "receipts per transfer")
	issuerCount     = flag.Int("issuers", 1, "issuers per hot receipt")
	devnetFlags     = flag.String("devnet-flags", "", "further flags of 'devnet up'")
	devnetCPUs      = flag.String("devnet-cpus", "", "start the devnet on this CPU list of taskset; load generators and restarted replicas use the CPUs of measure")
	gatewayCPUs     = flag.String("gateway-cpus", "", "start the gateway on this CPU list of taskset")
	usesBucket      = flag.Bool("bucket", false, "keep the history in SeaweedFS, which must be in TESSERA_SEAWEEDFS or on the PATH")
	bucketDelay     = flag.Duration("bucket-delay", 30*time.Millisecond, "added to each request to the bucket")
	runFlags        = flag.String("run-flags", "", "further flags of 'bench run'")
	reportPath      = flag.String("report", "", "also write the whole report of the last 'bench run' to this file")

	phasesDirectory  = flag.String("phases", "", "write where each scenario's time went to SCENARIO.md and SCENARIO.json in this directory")
	timelinePath     = flag.String("timeline", "", "append a CSV time series of each replay to this file")
	timelineInterval = flag.Duration("timeline-interval", sampleInterval, "approximate time per row of -timeline")
)

var shape workload.Shape

func main() {
	shape.RegisterFlags(flag.CommandLine)
	flag.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage: measure [FLAG]... [SCENARIO[:PARAMETER=VALUE,...]]...\nScenarios: %v\nFlags:\n", listScenarioNames())
		flag.PrintDefaults()
		fmt.Fprintln(os.Stderr, "Parameters, without the dash:")
		newParameterSet(new(parameters)).PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runScenarios(ctx, flag.Args(), os.Stdout)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func newWorkload(rate, seconds int) workload.Parameters {
	return workload.Parameters{
		LedgerCount: *ledgerCount, ReceiptCount: *receiptCount, Rate: rate, Seconds: seconds, Seed: *seed, BasketSize: *basketSize, IssuerCount: *issuerCount,
		Shape: shape,
	}
}

// runScenarios stops at the first scenario that fails, since it leaves the network in an unknown state.
func runScenarios(ctx context.Context, arguments []string, output io.Writer) (err error) {
	steps, err := parseSteps(arguments)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(*parentDirectory, "tessera-measure-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	n := new(network)
	defer func() { err = errors.Join(err, n.stopProcesses()) }()
	if err := n.startProcesses(ctx, directory); err != nil {
		return fmt.Errorf("start the devnet: %w", err)
	}
	// Only lookups needs this order. Without it, measure needs no SDK that matches the binary.
	if slices.ContainsFunc(steps, func(next step) bool { return strings.Contains(next.text, "lookups") }) {
		n.firstOrder, err = n.createLookupTarget(ctx)
		if err != nil {
			return fmt.Errorf("submit the first order: %w", err)
		}
	}
	for _, next := range steps {
		if err := n.SetInjector(ctx, busiestLedger, next.injectorPath); err != nil {
			return err
		}
		result := newSummary(next.text)
		err := next.run(ctx, n, next.parameters, result)
		if err != nil {
			result.Error = err.Error()
		}
		if err := errors.Join(err, json.NewEncoder(output).Encode(result)); err != nil {
			return fmt.Errorf("scenario %s: %w", next.text, err)
		}
	}
	return nil
}
