package cli

import (
	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
)

func init() { registerCommand(newCheckCommand) }

func newCheckCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a recorded client history against the five promises",
		Long: "Check the history files of one run, as written by 'tessera bench run --history'.\n" +
			"It needs no network. The exit code is 1 if a promise is broken.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			result, err := checker.CheckFiles(paths...)
			if err != nil {
				return err
			}
			if err := env.printResult(result, result.WriteText); err != nil || result.ViolationCount == 0 {
				return err
			}
			return &exitError{code: exitFailure}
		},
	}
}
