package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/sharedmachine"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

// CreateDataDirectory initializes the data directory of a replica of a new
// ledger. If its peers know that it has run before, the replica recovers.
func CreateDataDirectory(config Config) error {
	return createDataDirectory(config, replica.GenesisState())
}

// CreateDeclaredDataDirectory is CreateDataDirectory for keys that may have been used
// before. The replica signs nothing until all three peers have confirmed that it has never run.
func CreateDeclaredDataDirectory(config Config) error {
	return createDataDirectory(config, consensus.DeclaredGenesisState())
}

func createDataDirectory(config Config, state []byte) error {
	genesis, err := config.LoadGenesis()
	if err != nil {
		return err
	}
	if err := storage.Create(config.LocateVolumes(), config.StorageOptions(genesis), state); err != nil {
		return fmt.Errorf("create %s: %w", config.DataDirectory, err)
	}
	return nil
}

// ConfirmFirstStart applies consensus.PlanFirstStart to the data directory of a stopped replica.
func ConfirmFirstStart(config Config) (err error) {
	genesis, err := config.LoadGenesis()
	if err != nil {
		return err
	}
	store, err := storage.Open(config.LocateVolumes(), config.StorageOptions(genesis))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	state, err := consensus.PlanFirstStart(store)
	if err != nil {
		return fmt.Errorf("%s: %w", config.DataDirectory, err)
	}
	store.AppendState(state)
	return store.Sync()
}

// LocateVolumes returns the data directory together with the archive directory.
func (c Config) LocateVolumes() storage.FS {
	return c.joinArchiveVolume(storage.NewDirectoryFS(c.DataDirectory))
}

func (c Config) joinArchiveVolume(data storage.FS) storage.FS {
	return storage.JoinVolumes(data, storage.NewDirectoryFS(c.getArchiveDirectory()))
}

func (c Config) getArchiveDirectory() string {
	return cmp.Or(c.ArchiveDirectory, filepath.Join(c.DataDirectory, "archive"))
}

// LoadGenesis reads the manifest that the ledger was created with.
func (c Config) LoadGenesis() (*proof.Manifest, error) {
	genesis, err := identity.ReadManifestFile(c.GenesisFile)
	if err != nil {
		return nil, fmt.Errorf("genesis_file: %w", err)
	}
	if !genesis.HasLedger(c.ID().Ledger) {
		return nil, fmt.Errorf("%w: key \"ledger\" is %d, but %s has %d ledgers", ErrInvalidConfig, c.Ledger, c.GenesisFile, len(genesis.Ledgers))
	}
	return genesis, nil
}

// StorageOptions returns the options with which the data directory is opened.
func (c Config) StorageOptions(genesis *proof.Manifest) storage.Options {
	return storage.Options{
		RetentionBytes: int64(c.getRetentionSize()),
		AbsenceHorizon: transition.DecisionHorizon,
		BufferedIO:     c.BufferedIO,
		Identity:       fmt.Sprintf("network %s, ledger %d, genesis version %d", genesis.Network, c.Ledger, genesis.Version),
	}
}

// A saturated machine leaves up to maxDeferredLogBytes of log unencoded, which is minutes of the highest rate, and at most this fraction of its free space.
const (
	maxDeferredLogBytes = 16 << 30
	deferredLogDivisor  = 4
)

// buildServingOptions adds to StorageOptions what the maintenance of a running replica needs.
func (c Config) buildServingOptions(ctx context.Context, genesis *proof.Manifest, logger *slog.Logger, tuner *sharedmachine.Tuner, disk *syncMonitor) storage.Options {
	options := c.StorageOptions(genesis)
	options.Logger, options.GetArchiveFreeBytes = logger, c.measureArchiveFreeBytes
	options.CompactionLeadPercent = rand.IntN(100)
	options.Sleep = func(duration time.Duration) {
		tuner.RecordTaskPause(duration)
		timing.Sleep(ctx, duration)
	}
	isShortOfCPU := sharedmachine.NewShortageDetector()
	options.IsDiskCongested = func() bool {
		// On a shared machine, a lack of CPU time also slows syncs.
		return c.ArchiveDirectory == "" && disk.isCongested(time.Now()) && (!c.SharedMachine || !isShortOfCPU(sharedmachine.ShortageIdleRatio))
	}
	// A shared machine defers nothing: its replicas would all catch up at once, during the next ordinary load.
	if !c.SharedMachine {
		// A disk that cannot take the larger log becomes congested or leaves the CPUs idle, which turns compression on again.
		options.SkipsCompression = func() bool { return isShortOfCPU(sharedmachine.BusyIdleRatio) && !disk.isCongested(time.Now()) }
		options.GetDeferrableBytes = func() int64 {
			isSaturated := isShortOfCPU(sharedmachine.ShortageIdleRatio) || options.IsDiskCongested()
			freeBytes, _, err := measureDiskSpace(c.DataDirectory)
			if !isSaturated || err != nil || ctx.Err() != nil {
				return 0
			}
			return min(freeBytes/deferredLogDivisor, maxDeferredLogBytes)
		}
	}
	return options
}

func (c Config) loadIdentity() (self *identity.Replica, genesis *proof.Manifest, err error) {
	genesis, err = c.LoadGenesis()
	if err != nil {
		return nil, nil, err
	}
	self = &identity.Replica{Keyring: proof.NewKeyring(genesis, nil), ID: c.ID()}
	self.Key, err = identity.ReadKeyFile(c.KeyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("key_file: %w", err)
	}
	if err := loadKeyProof(self.Keyring, c.KeyFile+identity.KeyProofSuffix); err != nil {
		return nil, nil, err
	}
	return self, genesis, nil
}

// loadInstalledManifest returns the later of genesis and manifest_file.
func (c Config) loadInstalledManifest(genesis *proof.Manifest) (*proof.Manifest, error) {
	if c.ManifestFile == "" {
		return genesis, nil
	}
	keyring := proof.NewKeyring(genesis, nil)
	latest, err := identity.ReadManifestFile(c.ManifestFile)
	if err == nil {
		err = keyring.UpdateManifest(latest)
	}
	if err != nil {
		return nil, fmt.Errorf("manifest_file: %w", err)
	}
	return keyring.Manifest(), nil
}
