package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

func init() {
	registerReplicaCommand(newBackupCommand)
	registerReplicaCommand(newRestoreCommand)
	registerReplicaCommand(newRebuildCommand)
}

// loadStorageIdentity returns a replica's configuration and the identity of its ledger's disks.
func loadStorageIdentity(configPath string) (config server.Config, identity string, err error) {
	config, err = server.LoadConfig(configPath)
	if err != nil {
		return config, "", err
	}
	genesis, err := config.LoadGenesis()
	if err != nil {
		return config, "", err
	}
	return config, config.StorageOptions(genesis).Identity, nil
}

type copyFunc func(ctx context.Context, config server.Config, backup storage.FS, identity string, reportBytes func(int)) (storage.Summary, error)

// setCopyAction makes command copy between a replica's data directory and the
// backup directory that backupFlag names.
func (env *environment) setCopyAction(command *cobra.Command, backupFlag string, copyData copyFunc) *cobra.Command {
	configPath := command.Flags().String("config", "replica.toml", "the replica's configuration file")
	backupPath := command.Flags().String(backupFlag, "", "the backup's directory")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *backupPath == "" {
			return newUsageError("--%s is required", backupFlag)
		}
		config, identity, err := loadStorageIdentity(*configPath)
		if err != nil {
			return err
		}
		addProgress, endProgress := env.startProgressBar("Copying", -1)
		summary, err := copyData(command.Context(), config, storage.NewDirectoryFS(*backupPath), identity, addProgress)
		endProgress()
		if err != nil {
			return fmt.Errorf("%s of %s with --%s %s: %w", command.Name(), config.DataDirectory, backupFlag, *backupPath, err)
		}
		return env.printResult(summary, func(output io.Writer) {
			if isSnapshotOnly, _ := command.Flags().GetBool("snapshot-only"); isSnapshotOnly {
				fmt.Fprintf(output, "Copied and verified the snapshot at height %d of %s.\n", summary.SnapshotHeight, escapeText(summary.Identity))
				return
			}
			fmt.Fprintf(output, "Copied and verified heights %d to %d of %s.\n", summary.FirstHeight, summary.Height, escapeText(summary.Identity))
		})
	}
	return command
}

func newBackupCommand(env *environment) *cobra.Command {
	return env.setCopyAction(&cobra.Command{
		Use:   "backup --config FILE --output DIRECTORY",
		Short: "Copy a running or stopped replica's data to a new directory, or update an earlier backup",
	}, "output", func(_ context.Context, config server.Config, backup storage.FS, _ string, reportBytes func(int)) (storage.Summary, error) {
		return storage.Backup(config.LocateVolumes(), backup, reportBytes)
	})
}

func newRestoreCommand(env *environment) *cobra.Command {
	var isSnapshotOnly bool
	command := env.setCopyAction(&cobra.Command{
		Use:   "restore --config FILE --input DIRECTORY",
		Short: "Fill a replica's missing or empty data directory from a backup",
		Long: "Fill a replica's missing or empty data directory from a backup of any replica of its ledger.\n" +
			"The replica then signs nothing until it has caught up with the other three, so it cannot fork the ledger.",
	}, "input", func(ctx context.Context, config server.Config, backup storage.FS, identity string, reportBytes func(int)) (storage.Summary, error) {
		if isSnapshotOnly {
			return storage.RestoreSnapshot(backup, config.LocateVolumes(), identity, reportBytes)
		}
		remoteBlocks, err := config.ReadBucketHeights(ctx)
		if err != nil {
			env.printProgress("Copying all of the backup, because object storage cannot be read: %s", escapeText(err.Error()))
		}
		return storage.Restore(backup, config.LocateVolumes(), identity, reportBytes, remoteBlocks...)
	})
	command.Flags().BoolVar(&isSnapshotOnly, "snapshot-only", false, "keep the data directory, and replace only its lost or damaged snapshot")
	return command
}

func newRebuildCommand(env *environment) *cobra.Command {
	var intactPaths, lostPaths []string
	command := &cobra.Command{
		Use:   "rebuild --intact FILE --intact FILE --lost FILE --lost FILE",
		Short: "Recreate two lost replicas from the two intact ones",
		Long: "Recreate two lost replicas from the two intact ones. Each FILE is a replica's configuration.\n" +
			"All four replicas must be stopped, and their data directories and high-water marks reachable from this machine.",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if len(intactPaths) != 2 || len(lostPaths) != 2 {
				return newUsageError("--intact is given %d times and --lost %d times, expected 2 of each", len(intactPaths), len(lostPaths))
			}
			disks, identity, err := loadLedgerDisks(slices.Concat(intactPaths, lostPaths))
			if err != nil {
				return err
			}
			addProgress, endProgress := env.startProgressBar("Copying", -1)
			result, err := rebuild.RecreateReplicas([2]rebuild.Disk(disks), [2]rebuild.Disk(disks[2:]), identity, addProgress)
			endProgress()
			if err != nil {
				return err
			}
			return env.printResult(result, func(output io.Writer) {
				fmt.Fprintf(output, "Rebuilt both replicas from %s at height %d.\n"+
					"If you copy the four directories elsewhere, run 'tessera replica adopt' for each there. Then start all four replicas.\n", result.Source, result.Height)
			})
		},
	}
	command.Flags().StringArrayVar(&intactPaths, "intact", nil, "the configuration of a replica with its latest data (twice)")
	command.Flags().StringArrayVar(&lostPaths, "lost", nil, "the configuration of a replica whose data will be replaced (twice)")
	return command
}

// loadLedgerDisks checks that configPaths are of distinct replicas of one ledger.
func loadLedgerDisks(configPaths []string) (disks []rebuild.Disk, ledgerIdentity string, err error) {
	var configs []server.Config
	for _, path := range configPaths {
		config, identity, err := loadStorageIdentity(path)
		if err != nil {
			return nil, "", err
		}
		config.DataDirectory, err = filepath.Abs(config.DataDirectory)
		if err != nil {
			return nil, "", err
		}
		for index, other := range configs {
			if identity != ledgerIdentity || other.ID() == config.ID() || other.DataDirectory == config.DataDirectory {
				return nil, "", newUsageError("%s and %s must be different replicas of one ledger, with different data directories", configPaths[index], path)
			}
		}
		configs, ledgerIdentity = append(configs, config), identity
		disks = append(disks, config.LocateDisk())
	}
	return disks, ledgerIdentity, nil
}
