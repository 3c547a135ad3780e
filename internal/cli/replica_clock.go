package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/replica/server"
)

func init() { registerReplicaCommand(newConfirmClockCommand) }

func newConfirmClockCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "confirm-clock --config FILE", Short: "Confirm that this machine's clock is right", Args: cobra.NoArgs,
		Long: "At a ledger's first start, and after its clock has jumped ahead, a replica waits until another ledger confirms the time.\n" +
			"If none is reachable, check the clock and run this for two replicas, running or not. Block time never decreases,\n" +
			"so a ledger that commits with a clock that is ahead expires all orders until that time has come.",
	}
	configPath := command.Flags().String("config", "replica.toml", "the replica's configuration file")
	command.RunE = func(*cobra.Command, []string) error {
		config, err := server.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		now := time.Now().UTC()
		if err := server.ConfirmClock(config.DataDirectory, now); err != nil {
			return err
		}
		return env.printResult(map[string]any{"confirmed_time": now}, func(output io.Writer) {
			fmt.Fprintf(output, "Confirmed that the time is %s.\n", now.Format(time.RFC3339))
		})
	}
	return command
}
