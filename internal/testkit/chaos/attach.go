package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// AttachCluster returns a Cluster of an existing devnet, whose replicas may run any tessera
// binary. Faults of links, disks and clocks can target only the ledgers given to SetInjector.
func AttachCluster(network *devnet.Network) *Cluster {
	cluster := &Cluster{Network: network}
	for _, id := range network.ListReplicas() {
		cluster.processes = append(cluster.processes, &process{id: id})
	}
	return cluster
}

// SetInjector makes the replicas of ledger run in the tessera-chaos binary at path, or in
// the network's executable if path is empty. It restarts them one at a time where needed.
func (c *Cluster) SetInjector(ctx context.Context, ledger label.LedgerID, path string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, current := range c.processes {
		if current.id.Ledger != ledger || current.injectorPath == path {
			continue
		}
		current.injectorPath = path
		if err := c.StopReplica(current.id); err != nil {
			return err
		}
		if err := c.startProcess(current); err != nil {
			return err
		}
		if err := c.waitForReplicas(ctx, []proof.ReplicaID{current.id}); err != nil {
			return err
		}
	}
	return nil
}

// checkInjector returns an error unless current runs in a binary that follows its conditions.
func (c *Cluster) checkInjector(current *process) error {
	if current.injectorPath == "" && !slices.Equal(c.ReplicaArguments, []string{replicaCommandName}) {
		return fmt.Errorf("%w: replica %v does not run in tessera-chaos, so the fault would have no effect", ErrInvalidSchedule, current.id)
	}
	return nil
}

func (c *Cluster) startProcess(current *process) error {
	launcher := *c.Network
	if current.injectorPath != "" {
		launcher.Executable, launcher.ReplicaArguments = current.injectorPath, []string{replicaCommandName}
	}
	return launcher.StartReplica(current.id)
}
