package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

func init() {
	registerCommand(newRunCommand)
	registerCommand(newScheduleCommand)
}

type runFlags struct {
	workload                workload.Parameters
	network                 devnet.Options
	hasPolicyFlag           bool
	load                    loadgen.Options
	tracePath, schedulePath string
}

func (run *runFlags) addScheduleFlags(command *cobra.Command) {
	run.workload = workload.Parameters{ReceiptCount: 20_000, Rate: 500}
	flags := command.Flags()
	flags.IntVar(&run.workload.LedgerCount, "ledgers", 4, "number of ledgers")
	flags.IntVar(&run.workload.Seconds, "seconds", 60, "duration of the generated workload and schedule")
	flags.Uint64Var(&run.workload.Seed, "seed", 1, "seed of the generated workload and schedule")
}

func newRunCommand(env *environment) *cobra.Command {
	var run runFlags
	command := &cobra.Command{
		Use:   "run [--trace FILE] [--schedule FILE]",
		Short: "Replay a trace under faults and check the history against the five promises",
		Long: "Start a network, replay a trace under faults, and check the history against the five promises.\n" +
			"The trace defaults to the standard workload, and the schedule to random faults.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			run.hasPolicyFlag = command.Flags().Changed("require-confirmed")
			return run.replayTrace(command.Context(), env)
		},
	}
	run.addScheduleFlags(command)
	flags := command.Flags()
	flags.StringVar(&run.tracePath, "trace", "", "trace file")
	flags.StringVar(&run.schedulePath, "schedule", "", "fault schedule file, in the format that 'schedule' prints")
	flags.IntVar(&run.workload.ReceiptCount, "receipts", run.workload.ReceiptCount, "receipts of the generated workload")
	flags.IntVar(&run.workload.Rate, "rate", run.workload.Rate, "transfers per second of the generated workload")
	flags.BoolVar(&run.load.Fast, "fast", false, "sign fast orders where possible")
	flags.DurationVar(&run.load.Deadline, "deadline", 5*time.Second, "lifetime of each order; longer faults cause refusals and restorations")
	flags.DurationVar(&run.load.StallTimeout, "timeout", loadgen.DefaultStallTimeout, "fail if no operation finishes for this long")
	flags.BoolVar(&run.network.Policies.RequireConfirmed, "require-confirmed", true,
		"give every ledger the policy require_confirmed; off by default if the schedule has a lie that needs an unconfirmed copy")
	flags.TextVar(&run.network.RetentionSize, "retention-size", run.network.RetentionSize, "archive size limit of each replica, such as 256MiB")
	return command
}

func newScheduleCommand(env *environment) *cobra.Command {
	var run runFlags
	command := &cobra.Command{
		Use:   "schedule",
		Short: "Print the random fault schedule that 'run' uses with the same flags",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			faults, err := run.loadSchedule()
			for _, fault := range faults {
				fmt.Fprintln(env.stdout, fault)
			}
			return err
		},
	}
	run.addScheduleFlags(command)
	return command
}

func (run *runFlags) loadSchedule() ([]Fault, error) {
	if err := run.workload.Validate(); err != nil {
		return nil, err
	}
	if run.schedulePath == "" {
		return GenerateSchedule(run.workload.LedgerCount, time.Duration(run.workload.Seconds)*time.Second, run.workload.Seed), nil
	}
	file, err := os.Open(run.schedulePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadSchedule(file, run.workload.LedgerCount)
}

func (run *runFlags) openTrace() (io.ReadCloser, error) {
	if run.tracePath != "" {
		return os.Open(run.tracePath)
	}
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(workload.Generate(writer, run.workload)) }()
	return reader, nil
}

// selectPolicy turns the default require_confirmed off if a lie needs an honest ledger to save an unconfirmed copy.
func (run *runFlags) selectPolicy(faults []Fault, progress io.Writer) error {
	for _, fault := range faults {
		if !run.network.Policies.RequireConfirmed || fault.Kind != DishonestLedger || slices.Contains(liesUnderRequireConfirmed, fault.Lie) {
			continue
		}
		if run.hasPolicyFlag {
			return fmt.Errorf("%w: lie is %s, expected one of %v with --require-confirmed", ErrInvalidSchedule, fault.Lie, liesUnderRequireConfirmed)
		}
		run.network.Policies.RequireConfirmed = false
		fmt.Fprintf(progress, "Using --require-confirmed=false, because the lie %s needs a ledger that saves unconfirmed receipts\n", fault.Lie)
	}
	return nil
}

func (run *runFlags) replayTrace(ctx context.Context, env *environment) error {
	faults, err := run.loadSchedule()
	if err != nil {
		return err
	}
	if err := run.selectPolicy(faults, env.stderr); err != nil {
		return err
	}
	dishonest, err := ListDishonestLedgers(faults, run.workload.LedgerCount)
	if err != nil {
		return err
	}
	run.network.LedgerCount, run.load.Progress = run.workload.LedgerCount, env.stderr
	run.workload.LedgerCount -= len(dishonest)
	input, err := run.openTrace()
	if err != nil {
		return err
	}
	defer input.Close()
	return env.runWithCluster(ctx, run.network, func(cluster *Cluster) error {
		result, err := cluster.RunTrace(ctx, input, faults, run.load)
		if err != nil {
			return err
		}
		if err := env.printResult(result, result.WriteText); err != nil || result.Passed {
			return err
		}
		return errors.New("the run failed")
	}, dishonest...)
}
