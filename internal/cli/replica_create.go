package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/proof"
)

func init() {
	registerReplicaCommand(newReplicaKeyCommand)
	registerReplicaCommand(newReplicaCreateCommand)
}

func newReplicaKeyCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use: "generate-key FILE", Short: "Generate a replica's key and print its public half; an existing file is never replaced",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			key := identity.GenerateKey()
			if err := identity.WriteKeyFile(paths[0], key); err != nil {
				return err
			}
			return env.printPublicKey(identity.GetPublicKey(key))
		},
	}
}

// replicaCreation holds the flags of "replica create".
type replicaCreation struct {
	env                     *environment
	replica                 *replicaFlags
	config                  server.Config
	configPath, genesisPath string
	isNewLedger             bool
}

func newReplicaCreateCommand(env *environment) *cobra.Command {
	c := &replicaCreation{env: env, config: server.NewConfig(proof.ReplicaID{})}
	command := &cobra.Command{
		Use:   "create --config FILE --ledger L --replica INDEX (--genesis FILE | --new-ledger)",
		Short: "Write the configuration of a replica that replaces a lost one, or that starts a new ledger",
		Long: "Write the configuration of a replica. Its key must be replica.key beside FILE. The replica recovers\n" +
			"from its peers and never starts a new chain, unless --new-ledger is given.",
		Args: cobra.NoArgs, RunE: c.createReplica,
	}
	c.replica = addReplicaFlags(command)
	flags := command.Flags()
	flags.StringVar(&c.configPath, "config", "replica.toml", "the configuration file to create")
	flags.StringVar(&c.genesisPath, "genesis", "", "the manifest that the ledger is created with, the same for its four replicas (default: the profile's)")
	flags.BoolVar(&c.isNewLedger, "new-ledger", false, "create the data directory of a ledger that has never run; its first start needs all four replicas")
	flags.Bool("rejoin", false, "replace a lost machine; this is the default")
	command.MarkFlagsMutuallyExclusive("new-ledger", "rejoin")
	flags.StringVar(&c.config.DataDirectory, "data-directory", c.config.DataDirectory, "absolute, or relative to the configuration file")
	flags.StringVar(&c.config.ListenAddress, "listen-address", "", "HOST:PORT to listen on (default: the manifest's address)")
	flags.StringVar(&c.config.MonitorAddress, "monitor-address", "", "HOST:PORT of /metrics and /ready (default: none)")
	return command
}

func (c *replicaCreation) createReplica(*cobra.Command, []string) error {
	if _, err := os.Stat(c.configPath); err == nil {
		return fmt.Errorf("%s exists; after the loss of a disk, run 'replica start', which recovers from the peers", c.configPath)
	}
	if !c.isNewLedger && c.genesisPath == "" {
		return newUsageError("pass --genesis with genesis.json of another replica of the ledger, or --new-ledger if the ledger has never run")
	}
	genesis, err := c.completeConfig()
	if err != nil {
		return err
	}
	resolved := c.config.ResolvePaths(filepath.Dir(c.configPath))
	key, err := identity.ReadKeyFile(resolved.KeyFile)
	if err != nil {
		return err
	}
	id := c.config.ID()
	if expected := genesis.Ledgers[id.Ledger].Replicas[id.Index].Key; c.isNewLedger && identity.GetPublicKey(key) != expected {
		return fmt.Errorf("%s holds key %s, but the manifest lists %s for replica %s", resolved.KeyFile, identity.GetPublicKey(key), expected, id)
	}
	if _, err := os.Stat(resolved.FindMarkPath()); err == nil && c.isNewLedger {
		return fmt.Errorf("%s shows that replica %s has run before; omit --new-ledger", resolved.FindMarkPath(), id)
	}
	if err := identity.WriteManifestFile(resolved.GenesisFile, genesis); err != nil {
		return err
	}
	if c.isNewLedger {
		if err := server.CreateDeclaredDataDirectory(resolved); err != nil {
			return err
		}
	}
	if c.isNewLedger && len(genesis.Ledgers) > 1 {
		if err := server.RequireClockConfirmation(resolved.DataDirectory); err != nil {
			return err
		}
	}
	if err := c.config.WriteFile(c.configPath); err != nil {
		return err
	}
	result := map[string]any{"config_file": c.configPath, "data_directory": resolved.DataDirectory, "genesis_version": genesis.Version}
	return c.env.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "Created replica %s from manifest version %d. Start it with:\n  tessera replica start --config %s\n", id, genesis.Version, c.configPath)
	})
}

// completeConfig fills in what the profile determines, and returns the genesis manifest.
func (c *replicaCreation) completeConfig() (*proof.Manifest, error) {
	genesis, err := c.env.getProfile().LoadManifest()
	if err == nil && c.genesisPath != "" {
		genesis, err = identity.ReadManifestFile(c.genesisPath)
	}
	if err != nil {
		return nil, err
	}
	id, err := c.replica.findReplica(genesis)
	if err != nil {
		return nil, err
	}
	c.config.Ledger, c.config.Replica = int(id.Ledger), int(id.Index)
	c.config.ManifestFile, err = filepath.Abs(c.env.getProfile().ManifestPath())
	return genesis, cmp.Or(err, c.config.Validate())
}
