package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/replica/server"
)

func init() { registerReplicaCommand(newConfirmFirstStartCommand) }

func newConfirmFirstStartCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "confirm-first-start --config FILE --yes", Short: "Let a new ledger start without one of its replicas", Args: cobra.NoArgs,
		Long: "A new ledger waits for all four replicas, because a silent one may have the only copy of an earlier chain.\n" +
			"If one is lost and the ledger has never run, stop the other three and run this for each, as the replica's user.",
	}
	configPath := command.Flags().String("config", "replica.toml", "the replica's configuration file")
	isConfirmed := command.Flags().Bool("yes", false, "confirm that the ledger has never run")
	command.RunE = func(*cobra.Command, []string) error {
		if !*isConfirmed {
			return newUsageError("--yes is required: if the ledger has run before, this undoes all its orders")
		}
		config, err := server.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		if err := server.ConfirmFirstStart(config); err != nil {
			return err
		}
		return env.printResult(map[string]any{"data_directory": config.DataDirectory}, func(output io.Writer) {
			fmt.Fprintf(output, "Replica %s now needs only two peers for its first start.\n", config.ID())
		})
	}
	return command
}
