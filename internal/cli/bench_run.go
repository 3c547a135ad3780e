package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/offheap"
	"github.com/tevora-clearing/tessera/internal/replica/sharedmachine"
)

// benchHeapHeadroom is how far the load generator's heap may grow between collections.
const benchHeapHeadroom = 512 << 20

// adviseHugeHeapOnce covers the heap of a run with 20 million receipts. A second
// call would reuse the range, and so zero all of it.
var adviseHugeHeapOnce = sync.OnceFunc(func() { offheap.AdviseHugeHeap(2 << 30) })

type benchRunFlags struct {
	options                                                   loadgen.Options
	tracePath, historyPath, partialResultPath, cpuProfilePath string
	excludedLedgers                                           []string
	startAtSeconds                                            int64
	clientCount                                               int
	isChild                                                   bool
}

func newBenchRunCommand(env *environment) *cobra.Command {
	var run benchRunFlags
	command := &cobra.Command{
		Use:   "run --trace FILE",
		Short: "Replay a trace against the profile's network and check every answer",
		Long: "Replay a trace against the profile's network, check every answer and read the final state back.\n" +
			"It issues receipts, so it needs a devnet, or a test network whose operator keys are all in the profile.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case run.tracePath == "":
				return newUsageError("--trace is required")
			case run.options.Probes && run.historyPath == "":
				return newUsageError("--probes needs --history")
			case run.options.Deadline <= 0 || run.options.StallTimeout <= 0:
				return newUsageError("--deadline and --timeout must be positive")
			case run.clientCount < 1 || run.clientCount > maxTracePartCount || run.clientCount > 1 && run.historyPath != "":
				return newUsageError("--clients is %d, expected 1 to %d, and 1 with --history", run.clientCount, maxTracePartCount)
			case run.clientCount > 1:
				return env.printBenchReport(run.replayInProcesses(command.Context(), env, command.Flags()))
			case run.isChild:
				_, err := run.replayTrace(command.Context(), env)
				return err
			}
			return env.printBenchReport(run.replayTrace(command.Context(), env))
		},
	}
	flags := command.Flags()
	flags.StringVar(&run.tracePath, "trace", "", "trace file, or - for standard input")
	flags.StringVar(&run.historyPath, "history", "", "record every request and answer in this file, for 'tessera check'")
	flags.BoolVar(&run.options.Probes, "probes", false, "add racing reads and double-spend attempts to the history")
	flags.BoolVar(&run.options.Fast, "fast", false, "sign fast orders where possible, and count them as saved on the destination's certificate")
	flags.Bool("confirmed", false, "sign confirmed orders, which is the default")
	command.MarkFlagsMutuallyExclusive("fast", "confirmed")
	flags.BoolVar(&run.options.DropShed, "drop-shed", false, "drop an operation that is rejected as overloaded, instead of retrying it")
	flags.BoolVar(&run.options.SampleAll, "sample-all", false, "trace every order for 'tessera bench phases'; it costs 64 hashes per order")
	flags.DurationVar(&run.options.Deadline, "deadline", loadgen.DefaultDeadline, "lifetime of each order")
	flags.DurationVar(&run.options.StallTimeout, "timeout", loadgen.DefaultStallTimeout, "fail if no operation finishes for this long")
	flags.StringSliceVar(&run.excludedLedgers, "exclude-ledger", nil, "also report the transfers that avoid this ledger, and the others, separately")
	flags.Int64Var(&run.startAtSeconds, "start-at", 0, "start the timed part no earlier than this Unix time, in seconds")
	flags.IntVar(&run.clientCount, "clients", 1, "divide the trace among this many client processes")
	flags.BoolVar(&run.isChild, childFlag, false, "run as one process of --clients")
	flags.Lookup(childFlag).Hidden = true
	flags.StringVar(&run.partialResultPath, "partial-result", "", "write this generator's input to 'tessera bench combine' to this file")
	flags.StringVar(&run.cpuProfilePath, "cpu-profile", "", "write the generator's CPU profile of the timed part to this file")
	return command
}

func (run *benchRunFlags) replayTrace(ctx context.Context, env *environment) (*loadgen.Report, error) {
	if !run.isChild {
		adviseHugeHeapOnce()
	}
	s, err := env.openTestSession(ctx, func(config *client.Config) {
		config.MaxInFlight = loadgen.MaxCallCount
		if run.isChild {
			useOwnCertificate(config)
		}
	})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	options, input := run.options, env.stdin
	options.Profile, options.Progress = s.profile, env.stderr
	options.GetStartTime = func() (time.Time, error) {
		setHeapHeadroom() // Its collection must not coincide with the start of other generators.
		if run.isChild {
			return env.waitForParent()
		}
		return time.Unix(run.startAtSeconds, 0), nil
	}
	for _, name := range run.excludedLedgers {
		ledger, err := s.parseLedger(name)
		if err != nil {
			return nil, err
		}
		options.ExcludedLedgers.Add(ledger)
	}
	var files fileSet
	if run.tracePath != "-" {
		input = files.addFile(os.Open, run.tracePath)
	}
	if run.historyPath != "" {
		options.History = calllog.NewWriter(files.createFile(run.historyPath))
	}
	if run.partialResultPath != "" {
		options.PartialResult = files.createFile(run.partialResultPath)
	}
	var profile io.Writer
	if run.cpuProfilePath != "" {
		profile = files.createFile(run.cpuProfilePath)
	}
	timedContext, endTimedPart := context.WithCancel(ctx)
	defer endTimedPart()
	options.OnStart = func() {
		go sharedmachine.LimitThreads(timedContext)
		if profile != nil {
			files.err = pprof.StartCPUProfile(profile)
		}
	}
	options.OnFinish = func() {
		endTimedPart()
		pprof.StopCPUProfile()
	}
	if files.err != nil {
		return nil, files.closeFiles(nil)
	}
	report, err := loadgen.Run(ctx, s.client, input, options)
	if options.History != nil {
		err = errors.Join(err, options.History.Flush())
	}
	return report, files.closeFiles(err)
}

func (env *environment) openTestSession(ctx context.Context, configure func(*client.Config)) (*session, error) {
	s, err := env.openConfiguredSession(configure)
	if err != nil {
		return nil, err
	}
	s.client.RefreshManifest(ctx)
	if err := s.checkTestNetwork(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// checkTestNetwork requires a devnet, or else every operator's key. The receipts
// of a run have no metal, and nobody can redeem them afterwards.
func (s *session) checkTestNetwork() error {
	if _, err := devnet.Open(s.profile.Directory); err == nil {
		return nil
	}
	for ledger, entry := range s.client.Manifest().Ledgers {
		if _, err := s.profile.FindKey(entry.OperatorKey); err != nil {
			return fmt.Errorf("a benchmark issues receipts without metal, so it needs a devnet or every operator's key; operator key of ledger %d: %w", ledger, err)
		}
	}
	return nil
}

// setHeapHeadroom replaces the collector's proportional headroom, which is too
// small for a small trace and doubles the memory of a large one.
func setHeapHeadroom() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	debug.SetGCPercent(int(min(max(100*benchHeapHeadroom/statistics.HeapAlloc, 25), 400)))
}
