// Package cli implements the commands of the tessera binary: flags and output.
// Each file adds one command group with registerCommand.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

// Process exit codes.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
	exitRefused = 3
	exitPending = 4
)

const defaultProfileDirectory = ".tessera"

var commandConstructors []func(*environment) *cobra.Command

// registerCommand adds a top-level command. Call it from init.
func registerCommand(constructor func(*environment) *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// exitError selects the exit code of a command. With a nil err nothing is
// printed, because the command has already reported its result.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string {
	if e.err == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.err.Error()
}

func (e *exitError) Unwrap() error { return e.err }

// newUsageError returns an error that exits with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, err: fmt.Errorf(format, arguments...)}
}

// Run executes one command line and returns its exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	env := &environment{stdin: stdin, stdout: stdout, stderr: stderr}
	defer env.closeServiceLog()
	root := newRootCommand(env)
	root.SetArgs(append([]string{}, arguments...))
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	// Errors without a code come from cobra's flag and argument validation.
	exit := &exitError{code: exitUsage, err: err}
	errors.As(err, &exit)
	if exit.err != nil {
		env.printProgress("Error: %v", err)
	}
	if exit.code == exitUsage {
		fmt.Fprintf(env.stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exit.code
}

func newRootCommand(env *environment) *cobra.Command {
	root := &cobra.Command{
		Use:   "tessera",
		Short: "Move warehouse receipts between independently run ledgers",
		Long: "Tessera moves warehouse receipts between independently run ledgers.\nStart with 'tessera demo'.\n\n" +
			"Exit codes: 0 success, 1 error, 2 usage, 3 REFUSED, 4 PENDING.",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(env.stdin)
	root.SetOut(env.stdout)
	root.SetErr(env.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&env.directory, "dir", cmp.Or(os.Getenv("TESSERA_DIR"), defaultProfileDirectory),
		"profile directory: manifest, client certificate and keys (environment: TESSERA_DIR)")
	flags.BoolVar(&env.jsonOutput, "json", false, "print one JSON value on standard output")
	for _, constructor := range commandConstructors {
		command := constructor(env)
		assignExitCodes(command)
		root.AddCommand(command)
	}
	return root
}

// assignExitCodes makes errors of command and its descendants exit with
// exitFailure by default, and a malformed value or an unknown subcommand with exitUsage.
func assignExitCodes(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			if _, hasCode := errors.AsType[*exitError](err); err == nil || hasCode {
				return err
			}
			if errors.Is(err, wallet.ErrMalformedValue) {
				return &exitError{code: exitUsage, err: err}
			}
			return &exitError{code: exitFailure, err: err}
		}
	} else if !command.Runnable() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		assignExitCodes(child)
	}
}
