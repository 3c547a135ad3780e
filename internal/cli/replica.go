package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/replica/server"
)

func init() { registerCommand(newReplicaCommand) }

var replicaCommandConstructors []func(*environment) *cobra.Command

// registerReplicaCommand adds a subcommand of "replica". Call it from init.
func registerReplicaCommand(constructor func(*environment) *cobra.Command) {
	replicaCommandConstructors = append(replicaCommandConstructors, constructor)
}

func newReplicaCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "replica", Short: "Run and maintain one replica of a ledger"}
	command.AddCommand(newReplicaStartCommand(env))
	for _, constructor := range replicaCommandConstructors {
		command.AddCommand(constructor(env))
	}
	return command
}

func newReplicaStartCommand(env *environment) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "start --config FILE",
		Short: "Run a replica until it gets SIGINT or SIGTERM",
		Long: "Run a replica until it gets SIGINT or SIGTERM. It logs JSON lines to standard error.\n" +
			"With an empty, damaged, old or copied data directory, it recovers from its peers before it votes or answers.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := server.LoadConfig(configPath)
			if err != nil {
				return err
			}
			env.startServiceLog()
			logger := slog.New(slog.NewJSONHandler(env.stderr, &slog.HandlerOptions{Level: config.LogLevel}))
			return server.Run(command.Context(), config, server.Dependencies{Logger: logger})
		},
	}
	command.Flags().StringVar(&configPath, "config", "replica.toml", "the replica's configuration file")
	return command
}
