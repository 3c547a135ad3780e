package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/cli"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
)

// The subcommands that a Cluster runs in its child processes.
const (
	replicaCommandName = "replica"
	auditCommandName   = "audit"
)

// Exit codes of Main.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// environment holds the global flags and the output streams.
type environment struct {
	directory      string
	jsonOutput     bool
	stdout, stderr io.Writer
}

var commandConstructors []func(*environment) *cobra.Command

// registerCommand adds a top-level command. Call it from init.
func registerCommand(constructor func(*environment) *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// Main executes one tessera-chaos command line and returns its exit code.
// stderr must be safe for concurrent use.
func Main(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	if len(arguments) > 0 && arguments[0] == auditCommandName {
		return cli.Run(cancelOnParentExit(ctx), arguments, nil, stdout, stderr)
	}
	env, exitCode := &environment{stdout: stdout, stderr: stderr}, exitUsage
	root := &cobra.Command{
		Use:              "tessera-chaos",
		Short:            "Test a temporary Tessera network under injected faults",
		SilenceUsage:     true,
		PersistentPreRun: func(*cobra.Command, []string) { exitCode = exitFailure },
	}
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.SetArgs(append([]string{}, arguments...))
	flags := root.PersistentFlags()
	flags.StringVar(&env.directory, "dir", "",
		"new directory for the network, its logs and the history (default: a temporary one, kept only after a failure)")
	flags.BoolVar(&env.jsonOutput, "json", false, "print one JSON value on standard output")
	root.AddCommand(&cobra.Command{
		Use: replicaCommandName + " CONFIG", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runReplica(cancelOnParentExit(command.Context()), arguments[0])
		},
	})
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor(env))
	}
	if err := root.ExecuteContext(ctx); err != nil {
		return exitCode
	}
	return exitSuccess
}

// cancelOnParentExit returns a context that ends when the parent process
// exits, so that a killed run leaves no process behind.
func cancelOnParentExit(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	parentPID := os.Getppid()
	go func() {
		defer cancel()
		for ctx.Err() == nil && os.Getppid() == parentPID {
			time.Sleep(time.Second)
		}
	}()
	return ctx
}

// printResult writes value with --json, and otherwise whatever writeText writes.
func (env *environment) printResult(value any, writeText func(io.Writer)) error {
	if !env.jsonOutput {
		writeText(env.stdout)
		return nil
	}
	encoder := json.NewEncoder(env.stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// runWithCluster calls action with a new cluster, and stops the cluster afterwards.
func (env *environment) runWithCluster(ctx context.Context, options devnet.Options, action func(*Cluster) error, dishonest ...label.LedgerID) (err error) {
	directory := env.directory
	if directory == "" {
		directory, err = os.MkdirTemp("", "tessera-chaos-")
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(env.stderr, "Starting %d ledgers in %s\n", options.LedgerCount, directory)
	cluster, err := StartCluster(ctx, directory, options, dishonest...)
	if err != nil {
		return err
	}
	if err := errors.Join(action(cluster), cluster.Stop()); err != nil {
		return fmt.Errorf("%w (logs and data are in %s)", err, directory)
	}
	if env.directory != "" {
		return nil
	}
	return os.RemoveAll(directory)
}
