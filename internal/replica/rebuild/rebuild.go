// Package rebuild recreates two lost replicas of a ledger from the two intact
// ones. With two replicas recovering a ledger has no quorum, so they cannot
// recover by themselves.
package rebuild

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// ErrNotLost reports a refusal to overwrite a replica that has its state.
var ErrNotLost = errors.New("replica is not lost: its data directory is intact")

// Disk is the data directory of a stopped replica.
type Disk struct {
	// Name identifies it in errors.
	Name      string
	Directory storage.FS
}

// Result describes the state from which the ledger continues.
type Result struct {
	Source string `json:"source"`
	Height uint64 `json:"height"`
	View   uint64 `json:"view"`
}

// RecreateReplicas copies the more advanced intact disk to both lost ones, and
// moves all four to a view above any that a lost replica can have signed in.
// identity is that of storage.Options.
func RecreateReplicas(intact, lost [2]Disk, identity string, reportBytes func(count int)) (_ Result, err error) {
	options := storage.Options{Identity: identity}
	var stores [2]*storage.Store
	var summaries [2]consensus.Disk
	for index, disk := range intact {
		if stores[index], summaries[index], err = openDisk(disk, options, false); err != nil {
			return Result{}, err
		}
		defer func() { err = errors.Join(err, stores[index].Close()) }()
	}
	for _, disk := range lost {
		store, _, err := openDisk(disk, options, true)
		if err == nil {
			err = store.Close()
		}
		if err != nil {
			return Result{}, err
		}
	}
	source, state, err := consensus.PlanRebuild(summaries)
	if err != nil {
		return Result{}, err
	}
	for _, store := range stores {
		store.AppendState(state.Encode())
		if err := store.Sync(); err != nil {
			return Result{}, err
		}
	}
	for _, disk := range lost {
		if err := stores[source].CloneTo(disk.Directory, reportBytes); err != nil {
			return Result{}, fmt.Errorf("copy %s to %s: %w", intact[source].Name, disk.Name, err)
		}
	}
	return Result{intact[source].Name, summaries[source].CommittedHeight, state.View}, nil
}

// openDisk opens a disk that must be recovering if and only if expectLost is true.
func openDisk(disk Disk, options storage.Options, expectLost bool) (*storage.Store, consensus.Disk, error) {
	store, err := storage.Open(disk.Directory, options)
	if err != nil {
		return nil, consensus.Disk{}, fmt.Errorf("%s: %w", disk.Name, err)
	}
	summary, err := consensus.ReadDisk(store, store.CommittedHeight())
	switch {
	case err != nil:
	case summary.State.Recovering == expectLost:
		return store, summary, nil
	case expectLost:
		err = ErrNotLost
	default:
		err = consensus.ErrNotIntact
	}
	return nil, summary, fmt.Errorf("%s: %w", disk.Name, errors.Join(err, store.Close()))
}
