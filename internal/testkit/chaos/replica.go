package chaos

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// runReplica runs the production server on a network, disk and clock that follow the conditions file.
func runReplica(parent context.Context, configPath string) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, reloadSignal)
	config, err := server.LoadConfig(configPath)
	if err != nil {
		return err
	}
	genesis, err := identity.ReadManifestFile(config.GenesisFile)
	if err != nil {
		return err
	}
	ctx, stopReplica := context.WithCancelCause(parent)
	defer stopReplica(nil)
	current := &conditionsFile{path: getConditionsPath(configPath), trackers: &trackerSlot{
		ledger: label.LedgerID(config.Ledger), network: genesis.Network, path: getObservationPath(configPath), stopReplica: stopReplica,
	}}
	if err := current.reloadFile(); err != nil {
		return err
	}
	go func() { stopReplica(current.watchFile(ctx, reloads)) }()
	networkDirectory := filepath.Dir(config.GenesisFile)
	err = server.Run(ctx, config, server.Dependencies{
		FS:    faultyFS{FS: storage.NewDirectoryFS(config.DataDirectory), conditions: current},
		Clock: func() time.Time { return time.Now().Add(current.Load().ClockOffset) },
		NewReplica: func(config replica.Config, host replica.Host, store *storage.Store, now clock.Reading) (server.Machine, error) {
			config.Options.ParkedStepMemoryBytes = cmp.Or(current.Load().ParkedStepMemoryBytes, config.Options.ParkedStepMemoryBytes)
			host = newFaultyHost(ctx, host, current)
			if current.Load().IsDishonest {
				signers, err := loadLedgerSigners(networkDirectory, config.ID.Ledger)
				if err != nil {
					return nil, err
				}
				host = byzantine.MakeDishonest(&config, host, signers)
			}
			machine, err := newMachine(current, config, host, store, now)
			return throttledMachine{Machine: machine, conditions: current}, err
		},
	})
	if parent.Err() != nil {
		return err
	}
	return errors.Join(err, context.Cause(ctx))
}

func loadLedgerSigners(networkDirectory string, ledger label.LedgerID) (signers [proof.ReplicaCount]signing.Signer, err error) {
	network := devnet.Network{Directory: networkDirectory}
	for index := range signers {
		config, err := network.LoadConfig(proof.ReplicaID{Ledger: ledger, Index: uint8(index)})
		if err != nil {
			return signers, err
		}
		key, err := identity.ReadKeyFile(config.KeyFile)
		if err != nil {
			return signers, err
		}
		signers[index] = signature.NewSigner(key)
	}
	return signers, nil
}

func newMachine(current *conditionsFile, config replica.Config, host replica.Host, store *storage.Store, now clock.Reading) (server.Machine, error) {
	if behavior := current.Load().Behavior; behavior != 0 {
		return byzantine.NewReplica(config, host, store, now, behavior)
	}
	return newTrackedReplica(current.trackers, config, host, store, now)
}
