package devnet

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	readinessPollInterval = 100 * time.Millisecond
	// maxStartAttempts allows for a killed process that still holds its port.
	maxStartAttempts = 3
)

// Start starts each process that is not running, and returns once all replicas
// are ready. The processes keep running until Stop, also after an error.
func (n *Network) Start(ctx context.Context) error {
	processes := n.listReplicaProcesses()
	if len(processes) == 0 {
		return fmt.Errorf("the devnet in %s has no replica on host %q", n.Directory, n.Host)
	}
	if n.AuditorArguments != nil {
		processes = append(processes, n.listAuditorProcesses()...)
	}
	attemptCounts := make([]int, len(processes))
	return n.pollReadiness(ctx, func() error {
		for index, process := range processes {
			if attemptCounts[index] == maxStartAttempts && process.findPID() == 0 {
				return process.describeExit()
			}
			isStarted, err := process.start()
			if err != nil {
				return err
			}
			if isStarted {
				attemptCounts[index]++
			}
		}
		return nil
	})
}

// WaitUntilReady returns once each replica has been ready.
func (n *Network) WaitUntilReady(ctx context.Context) error {
	return n.pollReadiness(ctx, func() error { return nil })
}

func (n *Network) pollReadiness(ctx context.Context, beforePoll func() error) error {
	var cause string
	for waiting := n.ListReplicas(); ; {
		if err := beforePoll(); err != nil {
			return err
		}
		statuses := n.getStatuses(ctx, waiting)
		statuses = slices.DeleteFunc(statuses, func(status ReplicaStatus) bool { return status.Ready })
		if len(statuses) == 0 {
			return nil
		}
		if ctx.Err() == nil {
			cause = fmt.Sprintf("replica %s: %s", statuses[0].ReplicaID, statuses[0].Cause)
		}
		waiting = waiting[:0]
		for _, status := range statuses {
			waiting = append(waiting, status.ReplicaID)
		}
		isActive := timing.Sleep(ctx, readinessPollInterval)
		if !isActive {
			return fmt.Errorf("%d replicas are not ready (%s): %w", len(waiting), cause, ctx.Err())
		}
	}
}

// Stop stops all processes and keeps their data.
func (n *Network) Stop() error {
	var group errgroup.Group
	for _, process := range append(n.listAuditorProcesses(), n.listReplicaProcesses()...) {
		group.Go(func() error { return process.stop(syscall.SIGTERM, syscall.SIGKILL) })
	}
	return group.Wait()
}

// StartReplica starts a replica unless it is running. It does not wait.
func (n *Network) StartReplica(id proof.ReplicaID) error {
	_, err := n.newReplicaProcess(id).start()
	return err
}

// KillReplica sends SIGKILL to a replica, and waits for its exit.
func (n *Network) KillReplica(id proof.ReplicaID) error {
	return n.newReplicaProcess(id).stop(syscall.SIGKILL)
}

// StopReplica stops a replica cleanly, and waits for its exit.
func (n *Network) StopReplica(id proof.ReplicaID) error {
	return n.newReplicaProcess(id).stop(syscall.SIGTERM, syscall.SIGKILL)
}

// SignalReplica sends signal to a running replica.
func (n *Network) SignalReplica(id proof.ReplicaID, signal syscall.Signal) error {
	pid := n.FindPID(id)
	if pid == 0 {
		return fmt.Errorf("replica %s is not running", id)
	}
	return syscall.Kill(pid, signal)
}

// FindPID returns the process ID of a running replica, or zero.
func (n *Network) FindPID(id proof.ReplicaID) int { return n.newReplicaProcess(id).findPID() }

func (n *Network) listReplicaProcesses() []process {
	var processes []process
	for _, id := range n.ListReplicas() {
		processes = append(processes, n.newReplicaProcess(id))
	}
	return processes
}

func (n *Network) newReplicaProcess(id proof.ReplicaID) process {
	return process{
		name:        "replica " + id.String(),
		directory:   n.replicaDirectory(id),
		command:     slices.Concat([]string{n.Executable}, n.ReplicaArguments, []string{n.ConfigPath(id)}),
		threadCount: n.chooseThreadCount(id.Ledger),
	}
}
