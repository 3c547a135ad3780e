package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerReplicaCommand(newReplicaAdoptCommand) }

func newReplicaAdoptCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "adopt --config FILE --height HEIGHT",
		Short: "Accept a replica's data directory after its whole ledger was moved or restored",
		Long: "Accept a stopped replica's data directory after its whole ledger was moved or restored. Run it for each\n" +
			"replica, as the replica's user. It refuses a directory that ends before HEIGHT or the replica's high-water mark.\n" +
			"The replica then signs nothing until its three peers and every other ledger have shown no later state.",
		Args: cobra.NoArgs,
	}
	var options rebuild.AdoptionOptions
	flags := command.Flags()
	configPath := flags.String("config", "replica.toml", "the replica's configuration file")
	flags.Uint64Var(&options.MinHeight, "height", 0, "the ledger's last height before it stopped, from its logs or monitoring; never take it from the copy")
	skippedLedgers := flags.UintSlice("skip-ledger", nil, "number of a retired or unreachable ledger not to wait for; may be repeated")
	skippedReplica := flags.Uint8("skip-replica", 0, "index of a peer not to wait for, because its key is lost")
	allowsEmptyArchive := flags.Bool("without-archive", false, "accept an archive that lacks its first blocks; history that no peer has is lost")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !flags.Changed("height") {
			return newUsageError("--height is required: the ledger's last height before it stopped")
		}
		for _, ledger := range *skippedLedgers {
			if ledger >= label.MaxLedgers {
				return newUsageError("--skip-ledger is %d, expected 0 to %d", ledger, label.MaxLedgers-1)
			}
			options.SkippedLedgers.Add(label.LedgerID(ledger))
		}
		if *skippedReplica >= proof.ReplicaCount {
			return newUsageError("--skip-replica is %d, expected 0 to %d", *skippedReplica, proof.ReplicaCount-1)
		}
		if flags.Changed("skip-replica") {
			options.SkippedReplicas = 1 << *skippedReplica
		}
		config, err := server.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		remoteBlocks, err := config.ReadBucketHeights(command.Context())
		if err != nil && !*allowsEmptyArchive {
			return fmt.Errorf("%w; make it reachable, or pass --without-archive", err)
		}
		options.RemoteBlocks = remoteBlocks
		// Pruning can leave a small archive too, so with a retention size only a separate directory is suspect.
		if (config.ArchiveDirectory != "" || config.RetentionSize == 0) && !*allowsEmptyArchive {
			options.MinHistoryBytes = cmp.Or(int64(config.RetentionSize)/2, math.MaxInt64)
		}
		if config.ArchiveURL != "" && !*allowsEmptyArchive {
			options.MinHistoryBytes = math.MaxInt64
		}
		result, err := server.AdoptDataDirectory(config, options)
		if err != nil {
			return err
		}
		return env.printResult(result, func(output io.Writer) {
			fmt.Fprintf(output, "Adopted %s at height %d. Start no replica until all four directories are adopted in their final locations.\n"+
				"Never start the originals again.\n", result.DataDirectory, result.Height)
		})
	}
	return command
}

func (c *devnetCommand) newAdoptCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "adopt --yes", Short: "Run 'replica adopt' for each replica of a stopped devnet that was copied", Args: cobra.NoArgs,
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm that the copy is the latest; orders saved after it was made are lost")
	command.RunE = func(*cobra.Command, []string) error {
		if !*isConfirmed {
			return newUsageError("--yes is required: orders that the devnet saved after this copy was made are lost")
		}
		network, err := c.openNetwork()
		if err != nil {
			return err
		}
		results, err := network.AdoptDataDirectories()
		if err != nil {
			return err
		}
		return c.env.printResult(map[string]any{"replicas": results}, func(output io.Writer) {
			fmt.Fprintf(output, "Adopted %d data directories. Start them with 'tessera devnet up'.\n", len(results))
		})
	}
	return command
}
