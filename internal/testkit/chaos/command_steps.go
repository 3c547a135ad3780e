package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

// maxCasesPerCluster divides the cases among the parallel clusters.
const maxCasesPerCluster = 12

func init() { registerCommand(newStepsCommand) }

// stepReport is the result of the command "steps".
type stepReport struct {
	Passed    bool `json:"passed"`
	CaseCount int  `json:"case_count"`
	// ReachedCount counts the cases whose fault took effect in the intended phase.
	ReachedCount int          `json:"reached_count"`
	FailedCount  int          `json:"failed_count"`
	SavedCount   int          `json:"saved_count"`
	RefusedCount int          `json:"refused_count"`
	ReadCount    int          `json:"read_count"`
	Cases        []stepResult `json:"cases"`
}

func newStepsCommand(env *environment) *cobra.Command {
	var pattern regexp.Regexp
	var clusterCount uint8
	var holdTime time.Duration
	var isListing bool
	command := &cobra.Command{
		Use:   "steps [--match REGEXP]",
		Short: "Kill and partition a whole ledger at each step of a transfer, a swap and a merge",
		Long: "Kill and partition the source, the destination and the issuer at each step of a transfer, a swap and a\n" +
			"merge, and check that each receipt has one controller. A case is named SCENARIO/ROLE/BLOCK/PHASE/FAULT/OUTAGE.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cases := slices.DeleteFunc(listStepCases(holdTime), func(current stepCase) bool { return !pattern.MatchString(current.String()) })
			switch {
			case len(cases) == 0:
				return fmt.Errorf("--match is %q, which selects no case; --list prints the names", &pattern)
			case clusterCount == 0:
				return errors.New("--parallel is 0, expected at least 1")
			case isListing:
				return env.printCaseNames(cases)
			}
			report := newStepReport(env.runStepCases(command.Context(), cases, int(clusterCount)))
			if err := env.printResult(report, report.writeText); err != nil || report.Passed {
				return err
			}
			return fmt.Errorf("%d of %d cases failed", report.FailedCount, report.CaseCount)
		},
	}
	flags := command.Flags()
	flags.TextVar(&pattern, "match", regexp.MustCompile(""), "run only the cases whose name matches this regular expression")
	flags.Uint8Var(&clusterCount, "parallel", 2, "number of networks that run cases at the same time")
	flags.DurationVar(&holdTime, "hold", 0, "keep each block in its phase for this long before the fault; over 1s adds view changes")
	flags.BoolVar(&isListing, "list", false, "print the names of the cases and run none")
	return command
}

func (env *environment) printCaseNames(cases []stepCase) error {
	names := make([]string, len(cases))
	for index, current := range cases {
		names[index] = current.String()
	}
	return env.printResult(names, func(output io.Writer) { fmt.Fprintln(output, strings.Join(names, "\n")) })
}

// runStepCases gives consecutive cases with one ledger count to one cluster.
func (env *environment) runStepCases(ctx context.Context, cases []stepCase, clusterCount int) []stepResult {
	results := make([]stepResult, len(cases))
	var group errgroup.Group
	group.SetLimit(clusterCount)
	for start := 0; start < len(cases); {
		first, end := start, start+1
		for end < min(len(cases), first+maxCasesPerCluster) && cases[end].scenario.canShareCluster(cases[first].scenario) {
			end++
		}
		group.Go(func() error {
			// A failed case may leave faults or damage behind, so the next one gets a new cluster.
			for next := first; next < end; {
				next += env.runUntilFailure(ctx, strconv.Itoa(next), cases[next:end], results[next:end])
			}
			return nil
		})
		start = end
	}
	_ = group.Wait() // The errors are in results.
	return results
}

// runUntilFailure runs cases on a new cluster, and returns the number of results that it has filled.
func (env *environment) runUntilFailure(ctx context.Context, subdirectory string, cases []stepCase, results []stepResult) int {
	clusterEnv, index := *env, 0
	if env.directory != "" {
		clusterEnv.directory = filepath.Join(env.directory, subdirectory)
	}
	results[0].Name = cases[0].String()
	err := ctx.Err()
	if err == nil {
		options := devnet.Options{LedgerCount: cases[0].scenario.getLedgerCount()}
		options.Policies.RequireConfirmed = !cases[0].scenario.isFast
		err = clusterEnv.runWithCluster(ctx, options, func(cluster *Cluster) error {
			sdk, err := client.Open(cluster.Directory)
			if err != nil {
				return err
			}
			defer sdk.Close()
			for index = range cases {
				result := &results[index]
				result.Name = cases[index].String()
				if err := cluster.runStepCase(ctx, sdk, cases[index], result); err != nil {
					return err
				}
				fmt.Fprintf(env.stderr, "%s: %v; %s\n", result.Name, result.Progress, result.Outcome)
			}
			return nil
		}, cases[0].scenario.listDishonestLedgers()...)
	}
	if err != nil {
		results[index].Error = err.Error()
		fmt.Fprintf(env.stderr, "%s FAILED: %v\n", results[index].Name, err)
	}
	return index + 1
}

func newStepReport(results []stepResult) *stepReport {
	report := &stepReport{CaseCount: len(results), Cases: results}
	for _, result := range results {
		report.ReadCount += result.ReadCount
		if result.Progress != nil {
			report.ReachedCount++
		}
		switch {
		case result.Error != "":
			report.FailedCount++
		case result.Outcome == client.Saved.String():
			report.SavedCount++
		default:
			report.RefusedCount++
		}
	}
	report.Passed = report.FailedCount == 0 && report.ReachedCount == report.CaseCount
	return report
}

func (r *stepReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "%d of %d cases reached their step. %d orders were saved and %d refused; %d reads were checked.\n",
		r.ReachedCount, r.CaseCount, r.SavedCount, r.RefusedCount, r.ReadCount)
	for _, result := range r.Cases {
		if result.Error != "" {
			fmt.Fprintf(output, "FAILED %s: %s\n", result.Name, result.Error)
		}
	}
	if r.Passed {
		fmt.Fprintln(output, "PASSED")
	}
}
