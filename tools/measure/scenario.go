package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/internal/testkit/tradecheck"
)

// scenario fills result with what it has measured, also if it returns an error.
type scenario func(ctx context.Context, n *network, p parameters, result *summary) error

// parameters can differ between the scenarios of one run.
type parameters struct {
	rate, seconds, faultSeconds     int
	delayMilliseconds, cpuPercent   int
	capacity, factor, normalSeconds int
	feedCount, scanCount            int
	keyQueryCount, basketCount      int
	chainCount, hopCount            int
	clientCount                     int
	saleCount                       int
	connectionCount                 int
	strandedCount, tradeRate        int
	freeMiB, consumedIDCount        int
}

func newParameterSet(p *parameters) *flag.FlagSet {
	set := flag.NewFlagSet("scenario", flag.ContinueOnError)
	set.IntVar(&p.rate, "rate", *defaultRate, "transfers per second; search: the first rate")
	set.IntVar(&p.seconds, "seconds", *defaultSeconds, "duration of the timed part; overload: of the burst; search: of each run")
	set.IntVar(&p.faultSeconds, "fault-seconds", 0, "duration of the fault or of the readers (default: 5 for a restart, or else a third of the run)")
	set.IntVar(&p.delayMilliseconds, "delay-ms", 0, "slow disk: delay per sync (default 400); slow link: per direction (default 200; slow-ledger-links 10)")
	set.IntVar(&p.cpuPercent, "cpu-percent", 10, "slow CPU: the part of the time in which the replica runs")
	set.IntVar(&p.capacity, "capacity", 0, "overload: the highest sustainable rate (default: the result of an earlier search)")
	set.IntVar(&p.factor, "factor", 3, "overload: the offered load as a multiple of capacity")
	set.IntVar(&p.normalSeconds, "normal-seconds", 10, "overload: normal load before the burst; twice as much follows it")
	set.IntVar(&p.feedCount, "feeds", 10_000, "readers: owner feeds")
	set.IntVar(&p.scanCount, "scans", 2, "readers: concurrent scans of all ledgers")
	set.IntVar(&p.keyQueryCount, "key-queries", 4000, "readers: key queries per burst")
	set.IntVar(&p.basketCount, "baskets", 69, "readers: maximum baskets per burst")
	set.IntVar(&p.freeMiB, "free-mib", 256, "short-disk: free space at the start of the fault")
	set.IntVar(&p.consumedIDCount, "ids", 30_000_000, "age: IDs that the busiest ledger consumes")
	set.IntVar(&p.connectionCount, "connections", 4000, "gateway, gateway-steady: concurrent requests")
	set.IntVar(&p.strandedCount, "stranded", 1_000_000, "retire, retire-busiest: receipts of other issuers that are added to the retired ledger")
	set.IntVar(&p.tradeRate, "trade-rate", 200, "retire-busiest: checked trades per second during the retirement")
	set.IntVar(&p.chainCount, "chains", 100_000, "gateway-batch: receipts in the file")
	set.IntVar(&p.hopCount, "hops", 3, "gateway-batch: sales of each receipt")
	set.IntVar(&p.clientCount, "clients", 1, "steady: client processes that share the rate")
	set.IntVar(&p.saleCount, "sales", 500, "idle-chain: dependent sales")
	return set
}

var scenarios = map[string]scenario{
	"retire":         runRetirement,
	"retire-busiest": runBusiestRetirement,
	"steady":         runSteady,
	"idle-chain":     runIdleChain,
	"search":         runSearch,
	"age":            runAging,
	"cold-lookups":   runColdLookups,
	"local-disk":     runLocalDisk,
	"lookups":        runLookups,
	"gateway":        runGateway,
	"gateway-steady": runSteadyGateway,
	"gateway-batch":  runGatewayBatch,
	"overload":       runOverload,
	"readers":        runReaders,
	"short-disk":     runShortDisk,
}

var processFaults = map[string]processFault{
	"kill-leader":        {kind: chaos.Kill, target: busiestLeader},
	"stop-leader":        {kind: chaos.Stop, target: busiestLeader},
	"pause-leader":       {kind: chaos.Pause, target: busiestLeader},
	"partition-leader":   {kind: chaos.Partition, target: busiestLeader},
	"slow-disk-leader":   {kind: chaos.SlowDisk, target: busiestLeader, delay: slowSyncDelay},
	"slow-link-leader":   {kind: chaos.Delay, target: busiestLeader, delay: slowLinkDelay},
	"slow-cpu-leader":    {kind: chaos.SlowCPU, target: busiestLeader},
	"restart-follower":   {kind: chaos.Kill, target: busiestFollower},
	"wipe-follower":      {kind: chaos.Wipe, target: busiestFollower},
	"slow-disk-follower": {kind: chaos.SlowDisk, target: busiestFollower, delay: slowSyncDelay},
	"slow-link-follower": {kind: chaos.Delay, target: busiestFollower, delay: slowLinkDelay},
	"slow-cpu-follower":  {kind: chaos.SlowCPU, target: busiestFollower},
	"slow-ledger-links":  {kind: chaos.Delay, target: busiestReplicas, peers: busiestReplicas, delay: ledgerLinkDelay},
	"stop-ledger":        {kind: chaos.Kill, target: fifthLedger},
}

func listScenarioNames() []string {
	return slices.Concat(slices.Sorted(maps.Keys(scenarios)), slices.Sorted(maps.Keys(processFaults)))
}

// findScenario returns nil for an unknown name.
func findScenario(name string) scenario {
	if fault, found := processFaults[name]; found {
		return fault.runScenario
	}
	return scenarios[name]
}

// step is one argument of the command line.
type step struct {
	text         string
	run          scenario
	parameters   parameters
	injectorPath string
}

// parseSteps checks all arguments, so that a mistake shows before the slow set-up.
func parseSteps(arguments []string) (steps []step, err error) {
	if len(arguments) == 0 {
		arguments = []string{"steady"}
	}
	followsSearch := false
	for _, text := range arguments {
		name, assignments, _ := strings.Cut(text, ":")
		if findScenario(name) == nil {
			return nil, fmt.Errorf("scenario is %q, expected one of %v, after all flags", name, listScenarioNames())
		}
		p, err := parseParameters(assignments)
		switch {
		case err != nil:
		case name == "short-disk" && !*mayFillDisk:
			err = errors.New("it fills the file system of -directory, so it needs -may-fill-disk")
		case name == "cold-lookups" && !*usesBucket:
			err = errors.New("it needs -bucket")
		case name == "idle-chain" && (*ledgerCount < minChainLedgerCount || p.saleCount == 0):
			err = fmt.Errorf("-ledgers is %d and sales is %d, expected at least %d and 1", *ledgerCount, p.saleCount, minChainLedgerCount)
		case name == "retire-busiest" && (*ledgerCount < tradecheck.MinLedgerCount || p.tradeRate == 0):
			err = fmt.Errorf("-ledgers is %d and trade-rate is %d, expected at least %d and 1", *ledgerCount, p.tradeRate, tradecheck.MinLedgerCount)
		case selectInjector(name) != "":
			_, err = os.Stat(selectInjector(name))
		case name == "overload" && p.capacity == 0 && !followsSearch:
			err = errors.New("it needs the parameter capacity or an earlier search")
		}
		if err != nil {
			return nil, fmt.Errorf("scenario %s: %w", text, err)
		}
		followsSearch = followsSearch || name == "search"
		steps = append(steps, step{text: text, run: findScenario(name), parameters: p, injectorPath: selectInjector(name)})
	}
	return steps, nil
}

func parseParameters(assignments string) (parameters, error) {
	var p parameters
	set := newParameterSet(&p)
	for assignment := range strings.FieldsSeq(strings.ReplaceAll(assignments, ",", " ")) {
		key, value, _ := strings.Cut(assignment, "=")
		err := set.Set(key, value)
		if err != nil || strings.HasPrefix(value, "-") {
			return p, fmt.Errorf("parameter is %q, expected a name that -help lists and a non-negative integer", assignment)
		}
	}
	if p.rate < 1 || p.seconds < 1 || p.cpuPercent < 1 || p.cpuPercent > 99 {
		return p, fmt.Errorf("rate is %d, seconds is %d and cpu-percent is %d, expected at least 1, and at most 99 for cpu-percent", p.rate, p.seconds, p.cpuPercent)
	}
	return p, newWorkload(p.rate, p.seconds).Validate()
}
