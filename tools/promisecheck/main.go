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

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/cli"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// blockTimeTolerance is how far a lying leader can set a block's time back.
const blockTimeTolerance = 5 * time.Second

type options struct {
	network                                  devnet.Options
	background                               workload.Parameters
	workerCount                              int
	schedulePath                             string
	hasDoubleSpend                           bool
	hasLateStart                             bool
	hasOutages                               bool
	hasRetirement                            bool
	keepsRecord                              bool
	hasPolicyChanges                         bool
	hasOldDisks                              bool
	hasCompaction                            bool
	requiresWindow                           bool
	interruptsRetirement                     bool
	destroyedLedgerCount, lotCount           int
	consumedIDCount                          int
	peakRate, peakReceiptCount, overloadRate int
}

func main() {
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitIfChildProcess(ctx)
	result, err := runCheck(ctx, os.TempDir(), parseOptions(os.Args[1:]))
	result.printResults()
	if err != nil || len(result.violations) > 0 {
		log.Fatalf("FAILED: %d violations, error: %v", len(result.violations), err)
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
	flags.StringVar(&parsed.network.ArchiveURL, "archive-url", "", "object storage of all replicas, with which -retention-size must prune nothing")
	flags.IntVar(&parsed.background.Seconds, "seconds", 60, "duration of the load and of the random faults")
	flags.Uint64Var(&parsed.background.Seed, "seed", 1, "seed of the load and of the random faults")
	flags.IntVar(&parsed.background.Rate, "rate", 50, "transfers per second of the background load")
	flags.IntVar(&parsed.background.ReceiptCount, "receipts", 20_000, "receipts of the background load")
	flags.IntVar(&parsed.workerCount, "workers", 32, "concurrent recorded clients")
	flags.StringVar(&parsed.schedulePath, "schedule", "", "fault schedule without dishonest ledgers (default: random faults)")
	flags.BoolVar(&parsed.hasDoubleSpend, "double-spend", false, "the last ledger spends a receipt twice in the middle of the run")
	flags.BoolVar(&parsed.hasLateStart, "late-start", false, "before the faults, one replica of each ledger first starts late, and another gets a recreated disk")
	flags.BoolVar(&parsed.hasOutages, "outages", true, "after the faults, kill one ledger, and then pause all but one")
	flags.BoolVar(&parsed.hasRetirement, "retirement", true, "at the end, destroy ledger 0, and retire it and any dishonest ledger; with -retention-size, prune the archives first")
	flags.IntVar(&parsed.lotCount, "lots", 48, "concurrent series of orders during the retirement")
	flags.IntVar(&parsed.destroyedLedgerCount, "destroyed-ledgers", 1, "number of ledgers that are destroyed at once for the retirement; with 0, ledger 0 is retired while it runs")
	flags.BoolVar(&parsed.interruptsRetirement, "interrupted-retirement", false, "a first run of the retirement times out while a remaining ledger is killed")
	flags.IntVar(&parsed.peakRate, "peak-rate", 0, "transfers per second of a second background load, which writes no history and lasts until the outages")
	flags.IntVar(&parsed.peakReceiptCount, "peak-receipts", 100_000, "receipts of that load")
	flags.IntVar(&parsed.overloadRate, "overload-rate", 0, "after the faults, add this many transfers per second for a few seconds")
	flags.IntVar(&parsed.consumedIDCount, "consumed-ids", 0, "before the faults, age ledger 0 by this many consumed IDs")
	flags.BoolVar(&parsed.hasPolicyChanges, "policy-changes", false, "change the policy of each ledger every few seconds, until the outages")
	flags.BoolVar(&parsed.hasOldDisks, "old-disks", false, "after the faults, recover ledgers from one to four old disks, and replace all disks of one in turn")
	flags.BoolVar(&parsed.hasCompaction, "compaction", false, "before the outages, age ledger 0 until all its replicas have compacted their first blocks")
	flags.BoolVar(&parsed.requiresWindow, "require-window", false, "fail unless the replicas' metrics show deep windows, view changes in them, and partitioned blocks")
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

func (o *options) keepsAllHistory() bool {
	return o.network.RetentionSize == 0 || o.network.ArchiveURL != ""
}

// listExpectedRules returns the rules that a run with these options must check.
func (o *options) listExpectedRules() []rule {
	expected := []rule{
		ruleSingleControl, ruleCompleteLabel, ruleBoundedLabel, ruleFreshRead, ruleAtomicity, ruleProgress, ruleSearch, ruleFinalOutcome, ruleTaint,
		ruleListing, ruleHistory, ruleFeed, ruleReconcile, ruleNoDispute, ruleOrderTerms, ruleUniqueWarrant, ruleIdempotency, ruleInterface,
		ruleRegistration, ruleFastOrder, ruleCancellation, ruleSigners, ruleThreshold, ruleLock, ruleFreeze, ruleHolderSale,
		rulePayment, ruleCashIssuer,
	}
	for optional, isEnabled := range map[rule]bool{
		ruleIsolation: o.hasOutages, ruleUnverified: o.hasOutages, ruleRetirement: o.hasRetirement, ruleOpenOrder: o.hasRetirement && o.lotCount > 0,
		ruleRetention: o.keepsAllHistory(), ruleStatement: o.keepsAllHistory(),
		rulePolicy: o.hasPolicyChanges, ruleOldDisk: o.hasOldDisks, ruleOverload: o.overloadRate > 0, ruleCompaction: o.hasCompaction,
	} {
		if isEnabled {
			expected = append(expected, optional)
		}
	}
	return expected
}

// runCheck removes the network's directory only if the run passes.
func runCheck(ctx context.Context, parentDirectory string, o options) (report, error) {
	o.background.LedgerCount = o.network.LedgerCount
	if err := o.background.Validate(); err != nil {
		return report{}, err
	}
	faults, err := o.loadFaults()
	if err != nil {
		return report{}, err
	}
	dishonest, err := chaos.ListDishonestLedgers(faults, o.network.LedgerCount)
	if err != nil {
		return report{}, err
	}
	o.background.LedgerCount -= len(dishonest)
	if o.hasOutages && o.background.LedgerCount < minHonestLedgerCount {
		return report{}, fmt.Errorf("honest ledger count is %d, expected at least %d with -outages", o.background.LedgerCount, minHonestLedgerCount)
	}
	if o.hasRetirement && (o.destroyedLedgerCount < 0 || o.destroyedLedgerCount >= o.background.LedgerCount) {
		return report{}, fmt.Errorf("-destroyed-ledgers is %d, expected 0 to %d", o.destroyedLedgerCount, o.background.LedgerCount-1)
	}
	if o.hasDoubleSpend && o.hasPolicyChanges {
		return report{}, errors.New("-double-spend and -policy-changes exclude each other, because the lie depends on the policy")
	}
	if o.hasDoubleSpend && o.hasRetirement && !o.keepsAllHistory() && !o.network.Policies.RequireConfirmed {
		return report{}, errors.New("-double-spend with -retention-size needs -require-confirmed, because a saved second copy delays the pruning before the retirement")
	}
	directory, err := os.MkdirTemp(parentDirectory, "promisecheck-")
	if err != nil {
		return report{}, err
	}
	log.Printf("starting %d ledgers in %s", o.network.LedgerCount, directory)
	cluster, err := chaos.StartCluster(ctx, directory, o.network, dishonest...)
	if err != nil {
		return report{}, err
	}
	facts := networkFacts{
		dishonest: label.NewSet(dishonest...), destroyed: label.NewRangeSet(o.destroyedLedgerCount), keepsAllHistory: o.keepsAllHistory(),
		initialPolicy: message.Policy{RequireConfirmed: o.network.Policies.RequireConfirmed, ManualEndorsement: o.network.Policies.ManualEndorsement},
		authority:     cluster.Manifest.AuthorityKey, maxClockLag: blockTimeTolerance, ledgerCount: o.network.LedgerCount,
	}
	for _, fault := range faults {
		facts.maxClockLag = max(facts.maxClockLag, blockTimeTolerance-fault.Offset.Duration)
	}
	calls, err := recordCalls(ctx, cluster, faults, &facts, o)
	err = errors.Join(err, cluster.Stop(), writeCalls(filepath.Join(directory, "calls.jsonl"), calls))
	printCallCounts(calls)
	result := checkCalls(calls, facts)
	err = errors.Join(err, result.checkCoverage(o.listExpectedRules()))
	if err != nil || len(result.violations) > 0 || o.keepsRecord {
		return result, err
	}
	return result, os.RemoveAll(directory)
}
