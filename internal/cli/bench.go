package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

const maxTracePartCount = 1024

func init() { registerCommand(newBenchCommand) }

func newBenchCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "bench", Short: "Generate and replay benchmark traces"}
	command.AddCommand(newBenchGenerateCommand(env), newBenchRunCommand(env), newBenchSplitCommand(env), newBenchCombineCommand(env), newBenchAgeCommand(env),
		newBenchRecordCommand(env), newBenchPhasesCommand(env))
	return command
}

func newBenchGenerateCommand(env *environment) *cobra.Command {
	var parameters workload.Parameters
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Write the standard workload to standard output as a trace",
		Example: "  tessera bench generate --ledgers 4 --receipts 100000 --rate 1000 --seconds 30 > trace.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := parameters.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			return workload.Generate(env.stdout, parameters)
		},
	}
	flags := command.Flags()
	flags.IntVar(&parameters.LedgerCount, "ledgers", 40, "number of ledgers")
	flags.IntVar(&parameters.ReceiptCount, "receipts", 1_000_000, "number of receipts to issue")
	flags.IntVar(&parameters.Rate, "rate", 5000, "transfers per second")
	flags.IntVar(&parameters.Seconds, "seconds", 60, "duration of the timed part")
	flags.IntVar(&parameters.RateStep, "rate-step", 0, "transfers per second to add after each --step-seconds")
	flags.IntVar(&parameters.StepSeconds, "step-seconds", 20, "duration of each rate under --rate-step")
	flags.IntVar(&parameters.PartCount, "parts", 1, "number of load generators that share the trace")
	flags.IntVar(&parameters.Part, "part", 0, "write only the lines of this load generator, from 0")
	flags.IntVar(&parameters.BasketSize, "basket-size", 1, "receipts per transfer")
	flags.IntVar(&parameters.IssuerCount, "issuers", 1, "issuers per hot receipt")
	parameters.RegisterFlags(flags)
	flags.BoolVar(&parameters.IsLocked, "locked", false, "lock each lot to a holder, who signs its next transfer")
	flags.Uint64Var(&parameters.Seed, "seed", 1, "random seed")
	return command
}

func newBenchSplitCommand(env *environment) *cobra.Command {
	var tracePath, outputDirectory string
	var partCount int
	command := &cobra.Command{
		Use:   "split --trace FILE --parts N",
		Short: "Split a trace into independent traces, one per load generator",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if tracePath == "" || partCount < 1 || partCount > maxTracePartCount {
				return newUsageError("--trace and --parts (1 to %d) are required", maxTracePartCount)
			}
			files := fileSet{err: os.MkdirAll(outputDirectory, 0o750)}
			input := files.addFile(os.Open, tracePath)
			paths, outputs := make([]string, partCount), make([]io.Writer, partCount)
			for index := range paths {
				paths[index] = filepath.Join(outputDirectory, fmt.Sprintf("part-%d.jsonl", index))
				outputs[index] = files.createFile(paths[index])
			}
			if files.err != nil {
				return files.closeFiles(nil)
			}
			if err := files.closeFiles(workload.Partition(input, outputs)); err != nil {
				return err
			}
			return env.printResult(map[string]any{"traces": paths}, func(output io.Writer) {
				for _, path := range paths {
					fmt.Fprintln(output, path)
				}
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&tracePath, "trace", "", "trace file")
	flags.IntVar(&partCount, "parts", 0, "number of load generators")
	flags.StringVar(&outputDirectory, "output-directory", ".", "directory for part-0.jsonl, part-1.jsonl, ...")
	return command
}

func newBenchCombineCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "combine PARTIAL_RESULT...",
		Short: "Combine the partial results of several load generators into one report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			var files fileSet
			var inputs []io.Reader
			for _, path := range paths {
				inputs = append(inputs, files.addFile(os.Open, path))
			}
			if files.err != nil {
				return files.closeFiles(nil)
			}
			report, err := loadgen.Combine(inputs, io.Discard)
			return env.printBenchReport(report, files.closeFiles(err))
		},
	}
}

// printBenchReport prints report unless it is nil, and returns an error unless the run succeeded.
func (env *environment) printBenchReport(report *loadgen.Report, runErr error) error {
	if report == nil {
		return runErr
	}
	if runErr == nil && report.FailedOperations > 0 {
		runErr = fmt.Errorf("%d operations failed", report.FailedOperations)
	}
	return errors.Join(runErr, env.printResult(report, report.WriteText))
}
