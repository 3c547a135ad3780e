package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

func newBenchRecordCommand(env *environment) *cobra.Command {
	var host, outputPath string
	command := &cobra.Command{
		Use:   "record --output FILE",
		Short: "Record this machine and its devnet replicas until interrupted, for 'tessera bench phases'",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if outputPath == "" {
				return newUsageError("--output is required")
			}
			network, err := devnet.Open(env.directory)
			if err != nil {
				return err
			}
			network.Host = host
			// The file is unbuffered, so that a report can read it while it grows.
			var files fileSet
			output := files.addFile(os.Create, outputPath)
			if files.err != nil {
				return files.closeFiles(nil)
			}
			return files.closeFiles(phases.RecordHost(command.Context(), network, output))
		},
	}
	command.Flags().StringVar(&host, "host", devnet.LoopbackHost, "this machine's name in the plan, or any other name if it has no replicas")
	command.Flags().StringVar(&outputPath, "output", "", "file for the recording")
	return command
}

func newBenchPhasesCommand(env *environment) *cobra.Command {
	var recordingPaths []string
	var outputPrefix string
	command := &cobra.Command{
		Use:   "phases --recording FILE... PARTIAL_RESULT...",
		Short: "Show where the time of a recorded run went",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, resultPaths []string) error {
			if len(recordingPaths) == 0 {
				return newUsageError("--recording is required")
			}
			report, err := buildPhaseReport(recordingPaths, resultPaths)
			if err == nil && outputPrefix != "" {
				err = report.WriteFiles(outputPrefix)
			}
			if err != nil {
				return err
			}
			return env.printResult(report, report.WriteMarkdown)
		},
	}
	command.Flags().StringArrayVar(&recordingPaths, "recording", nil, "an output of 'tessera bench record'; repeat it for each host")
	command.Flags().StringVar(&outputPrefix, "output-prefix", "", "also write the report to PREFIX.md and PREFIX.json")
	return command
}

func buildPhaseReport(recordingPaths, resultPaths []string) (*phases.Report, error) {
	recordings, err := decodeFiles(recordingPaths, phases.ReadSamples)
	if err != nil {
		return nil, err
	}
	generators, err := decodeFiles(resultPaths, loadgen.ReadMeasurements)
	if err != nil {
		return nil, err
	}
	return phases.BuildReport(generators, slices.Concat(recordings...))
}

func decodeFiles[T any](paths []string, decode func(io.Reader) (T, error)) (values []T, _ error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		value, err := decode(file)
		err = errors.Join(err, file.Close())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		values = append(values, value)
	}
	return values, nil
}
