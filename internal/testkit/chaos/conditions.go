package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/proof"
)

// loadedSuffix names the copy of a conditions file with which a replica acknowledges it.
const loadedSuffix = ".loaded"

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
	// Breakpoint applies to honest replicas of honest ledgers.
	Breakpoint *breakpoint `json:"breakpoint,omitempty"`
	// The remaining fields take effect when the process starts.
	IsDishonest bool               `json:"dishonest,omitempty"`
	Behavior    byzantine.Behavior `json:"behavior,omitempty"`
	// ParkedStepMemoryBytes, unless zero, replaces the production quota.
	ParkedStepMemoryBytes int `json:"parked_step_memory_bytes,omitempty"`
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
	path     string
	trackers *trackerSlot
}

func (c *conditionsFile) reloadFile() error {
	loaded := new(conditions)
	if err := readJSONFile(c.path, loaded); err != nil {
		return err
	}
	c.Store(loaded)
	c.trackers.setBreakpoint(loaded.Breakpoint)
	return writeJSONFile(c.path+loadedSuffix, loaded)
}

// watchFile reloads the conditions on each signal until ctx ends.
func (c *conditionsFile) watchFile(ctx context.Context, reloads <-chan os.Signal) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-reloads:
			if err := c.reloadFile(); err != nil {
				return err
			}
		}
	}
}

// getConditions returns the conditions that all replicas have in common.
func (c *Cluster) getConditions() conditions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.common
}

// updateConditions changes the common conditions, and returns once they are in force.
func (c *Cluster) updateConditions(ctx context.Context, update func(common *conditions)) error {
	c.mutex.Lock()
	c.detectExits()
	update(&c.common)
	err := c.reconcileProcesses()
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	return c.waitUntilLoaded(ctx)
}

// waitUntilLoaded returns once each replica that can load its current conditions has done so.
func (c *Cluster) waitUntilLoaded(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := c.processes
	return pollUntilSuccess(ctx, filePollInterval, func() error {
		for ; len(remaining) > 0; remaining = remaining[1:] {
			var loaded conditions
			current := remaining[0]
			hasExited := current.state.IsDiskFull && c.FindPID(current.id) == 0
			if current.state.isStopped || current.state.isPaused || hasExited || c.checkInjector(current) != nil {
				continue
			}
			if err := readJSONFile(getConditionsPath(c.ConfigPath(current.id))+loadedSuffix, &loaded); err != nil {
				return err
			}
			if !reflect.DeepEqual(loaded, current.state.conditions) {
				return fmt.Errorf("replica %v has not loaded its conditions", current.id)
			}
		}
		return nil
	})
}
