// Command promisecheck records calls of the SDK, the command line and the gateway
// on real replica processes under faults, and checks them against
// docs/guarantees.md. It shares the fault injection with tessera-chaos, whose run
// supplies background load, but neither its client workload nor its checker.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/cli"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
)

const maxPrintedViolationsPerRule = 10

type options struct {
	network        devnet.Options
	background     workload.Parameters
	workerCount    int
	schedulePath   string
	hasDoubleSpend bool
	hasLateStart   bool
	hasOutages     bool
	hasRetirement  bool
	keepsRecord    bool
}

func main() {
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitIfChildProcess(ctx)
	violations, err := runCheck(ctx, parseOptions(os.Args[1:]))
	violationCounts := map[rule]int{}
	for _, found := range violations {
		violationCounts[found.rule]++
		if violationCounts[found.rule] <= maxPrintedViolationsPerRule {
			fmt.Printf("%s: %s\n", found.rule, found.text)
		}
	}
	if err != nil || len(violations) > 0 {
		log.Fatalf("FAILED: violations by rule: %v, error: %v", violationCounts, err)
	}
	fmt.Println("PASSED both checks")
}

// exitIfChildProcess runs a replica, an auditor or a tessera command, each of
// which is a subcommand of this executable.
func exitIfChildProcess(ctx context.Context) {
	if len(os.Args) > 1 && os.Args[1] == tesseraSubcommand {
		os.Exit(cli.Run(ctx, os.Args[2:], os.Stdin, os.Stdout, os.Stderr))
	}
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(chaos.Main(ctx, os.Args[1:], os.Stdout, os.Stderr))
	}
}

func parseOptions(arguments []string) (parsed options) {
	flags := flag.NewFlagSet("promisecheck", flag.ExitOnError)
	flags.IntVar(&parsed.network.LedgerCount, "ledgers", 4, "number of ledgers")
	flags.BoolVar(&parsed.network.Policies.RequireConfirmed, "require-confirmed", true, "give every ledger the policy require_confirmed")
	flags.BoolVar(&parsed.network.Policies.ManualEndorsement, "manual-endorsement", false, "give every ledger the endorsement policy manual")
	flags.TextVar(&parsed.network.RetentionSize, "retention-size", parsed.network.RetentionSize, "archive size limit of each replica")
	flags.IntVar(&parsed.background.Seconds, "seconds", 60, "duration of the load and of the random faults")
	flags.Uint64Var(&parsed.background.Seed, "seed", 1, "seed of the load and of the random faults")
	flags.IntVar(&parsed.background.Rate, "rate", 50, "transfers per second of the background load")
	flags.IntVar(&parsed.background.ReceiptCount, "receipts", 20_000, "receipts of the background load")
	flags.IntVar(&parsed.workerCount, "workers", 32, "concurrent recorded clients")
	flags.StringVar(&parsed.schedulePath, "schedule", "", "fault schedule without dishonest ledgers (default: random faults)")
	flags.BoolVar(&parsed.hasDoubleSpend, "double-spend", false, "the last ledger spends a receipt twice in the middle of the run")
	flags.BoolVar(&parsed.hasLateStart, "late-start", false, "before the faults, one replica of each ledger first starts late, and another gets a recreated disk")
	flags.BoolVar(&parsed.hasOutages, "outages", true, "after the faults, kill one ledger, and then pause all but one")
	flags.BoolVar(&parsed.hasRetirement, "retirement", true, "at the end, destroy ledger 0, and retire it and any dishonest ledger; skipped with -retention-size")
	flags.BoolVar(&parsed.keepsRecord, "keep", false, "keep the directory with the record even if the run passes")
	_ = flags.Parse(arguments) // It exits on an error.
	return parsed
}

func (o *options) loadFaults() (faults []chaos.Fault, err error) {
	ledgerCount, duration := o.network.LedgerCount, time.Duration(o.background.Seconds)*time.Second
	if o.hasDoubleSpend {
		lie := "double_spend"
		if o.network.Policies.RequireConfirmed {
			lie = "unconfirmed_copies" // It requires that no second copy is saved.
		}
		faults = append(faults, chaos.Fault{
			At: chaos.Duration{Duration: duration / 2}, Duration: chaos.Duration{Duration: time.Second},
			Kind: chaos.DishonestLedger, Target: chaos.Selector(fmt.Sprint(ledgerCount - 1)), Lie: lie,
		})
	}
	if o.schedulePath == "" {
		return append(faults, chaos.GenerateSchedule(ledgerCount, duration, o.background.Seed)...), nil
	}
	content, err := os.ReadFile(o.schedulePath)
	if err != nil {
		return nil, err
	}
	scheduled, err := chaos.ReadSchedule(bytes.NewReader(content), ledgerCount)
	return append(faults, scheduled...), err
}

// runCheck removes the network's directory only if the run passes.
func runCheck(ctx context.Context, o options) ([]violation, error) {
	o.background.LedgerCount = o.network.LedgerCount
	if err := o.background.Validate(); err != nil {
		return nil, err
	}
	faults, err := o.loadFaults()
	if err != nil {
		return nil, err
	}
	dishonest, err := chaos.ListDishonestLedgers(faults, o.network.LedgerCount)
	if err != nil {
		return nil, err
	}
	o.background.LedgerCount -= len(dishonest)
	if o.hasOutages && o.background.LedgerCount < minHonestLedgerCount {
		return nil, fmt.Errorf("honest ledger count is %d, expected at least %d with -outages", o.background.LedgerCount, minHonestLedgerCount)
	}
	directory, err := os.MkdirTemp("", "promisecheck-")
	if err != nil {
		return nil, err
	}
	log.Printf("starting %d ledgers in %s", o.network.LedgerCount, directory)
	cluster, err := chaos.StartCluster(ctx, directory, o.network, dishonest...)
	if err != nil {
		return nil, err
	}
	calls, err := recordCalls(ctx, cluster, faults, dishonest, o)
	err = errors.Join(err, cluster.Stop(), writeCalls(filepath.Join(directory, "calls.jsonl"), calls))
	printCallCounts(calls)
	violations := checkCalls(calls, label.NewSet(dishonest...))
	if err != nil || len(violations) > 0 || o.keepsRecord {
		return violations, err
	}
	return nil, os.RemoveAll(directory)
}

func recordCalls(ctx context.Context, cluster *chaos.Cluster, faults []chaos.Fault, dishonest []label.LedgerID, o options) ([]call, error) {
	var background bytes.Buffer
	if err := workload.Generate(&background, o.background); err != nil {
		return nil, err
	}
	finishFirstStart := func() error { return nil }
	if o.hasLateStart {
		var err error
		finishFirstStart, err = delayFirstStart(ctx, cluster)
		if err != nil {
			return nil, err
		}
	}
	r, err := openRecorder(ctx, cluster.Directory)
	if err != nil {
		return nil, err
	}
	defer r.closeClients()
	var loops loopGroup
	r.startWorkers(&loops, o.workerCount, o.background.Seed)
	r.startObservers(&loops)
	err = finishFirstStart()
	if err == nil {
		err = runBackgroundLoad(ctx, cluster, &background, faults)
	}
	timer := time.AfterFunc(finalPhaseTimeout+2*time.Since(r.start), r.cancel)
	defer timer.Stop()
	if err == nil && o.hasOutages {
		err = r.recordOutages(cluster)
	}
	err = errors.Join(err, loops.stopLoops())
	r.recordFinalState()
	if err == nil && o.hasRetirement && o.network.RetentionSize == 0 {
		err = r.recordRetirement(cluster, dishonest)
	}
	return r.calls, err
}

func runBackgroundLoad(ctx context.Context, cluster *chaos.Cluster, background *bytes.Buffer, faults []chaos.Fault) error {
	result, err := cluster.RunTrace(ctx, background, faults,
		loadgen.Options{Deadline: 5 * time.Second, StallTimeout: loadgen.DefaultStallTimeout, Progress: os.Stderr})
	if err != nil {
		return err
	}
	result.WriteText(os.Stdout)
	if !result.Passed {
		return errors.New("the background run failed")
	}
	return nil
}
