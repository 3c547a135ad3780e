package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/byzantine"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/identity"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/server"
	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/internal/storage"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// reloadSignal tells a replica to read its conditions. Unlike SIGUSR1, it does
// not kill a process that has yet to install its handler.
const reloadSignal = syscall.SIGWINCH

// conditions are the faults in force inside one replica process.
type conditions struct {
	// Links is keyed by the getLinkKey of the receiver.
	Links                 map[int]linkConditions `json:"links,omitempty"`
	ReceiveBytesPerSecond int                    `json:"receive_bytes_per_second,omitempty"`
	SyncDelay             time.Duration          `json:"sync_delay_ns,omitempty"`
	IsDiskFull            bool                   `json:"disk_full,omitempty"`
	ClockOffset           time.Duration          `json:"clock_offset_ns,omitempty"`
	// IsDishonest and Behavior take effect when the process starts.
	IsDishonest bool               `json:"dishonest,omitempty"`
	Behavior    byzantine.Behavior `json:"behavior,omitempty"`
}

type linkConditions struct {
	LossPercent int           `json:"loss_percent,omitempty"`
	Delay       time.Duration `json:"delay_ns,omitempty"`
}

func getLinkKey(id proof.ReplicaID) int { return int(id.Ledger)*proof.ReplicaCount + int(id.Index) }

func getConditionsPath(configPath string) string {
	return filepath.Join(filepath.Dir(configPath), "conditions.json")
}

// conditionsFile holds the last contents of the file through which a Cluster sets a replica's conditions.
type conditionsFile struct {
	atomic.Pointer[conditions]
	path string
}

func (c *conditionsFile) reloadFile() error {
	loaded := new(conditions)
	content, err := os.ReadFile(c.path)
	if err == nil {
		err = json.Unmarshal(content, loaded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	c.Store(loaded)
	return nil
}

// runReplica runs the production server on a network, disk and clock that follow the conditions file.
func runReplica(ctx context.Context, configPath string) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, reloadSignal)
	current := &conditionsFile{path: getConditionsPath(configPath)}
	config, err := server.LoadConfig(configPath)
	if err = errors.Join(err, current.reloadFile()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchErrors := make(chan error, 1)
	go func() {
		watchErrors <- watchConditions(ctx, reloads, current)
		cancel()
	}()
	networkDirectory := filepath.Dir(config.GenesisFile)
	err = server.Run(ctx, config, server.Dependencies{
		FS:    faultyFS{FS: storage.NewDirectoryFS(config.DataDirectory), conditions: current},
		Clock: func() time.Time { return time.Now().Add(current.Load().ClockOffset) },
		NewReplica: func(config replica.Config, host replica.Host, store *storage.Store, now receipt.Timestamp) (server.Machine, error) {
			if host = newFaultyHost(ctx, host, current); current.Load().IsDishonest {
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
	cancel()
	return errors.Join(err, <-watchErrors)
}

func loadLedgerSigners(networkDirectory string, ledger label.LedgerID) (signers [proof.ReplicaCount]signature.Signer, err error) {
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

func newMachine(current *conditionsFile, config replica.Config, host replica.Host, store *storage.Store, now receipt.Timestamp) (server.Machine, error) {
	if behavior := current.Load().Behavior; behavior != 0 {
		return byzantine.NewReplica(config, host, store, now, behavior)
	}
	return replica.New(config, host, store, now)
}

// watchConditions reloads the conditions on each signal until ctx ends.
func watchConditions(ctx context.Context, reloads <-chan os.Signal, current *conditionsFile) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-reloads:
			if err := current.reloadFile(); err != nil {
				return err
			}
		}
	}
}
