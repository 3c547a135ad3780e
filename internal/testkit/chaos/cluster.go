package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Cluster is a devnet whose replicas run in this executable and accept faults.
// Faults may overlap: each process follows the combination of the active ones.
// It is safe for concurrent use.
type Cluster struct {
	*devnet.Network
	dishonest label.Set

	mutex sync.Mutex
	// common holds the conditions of every replica, to which the active faults add.
	common          conditions
	active          []*activeFault
	processes       []*process
	unexpectedExits []string
}

// activeFault is a Fault with its selectors resolved.
type activeFault struct {
	Fault
	targets, peers []proof.ReplicaID
}

// processState is what the active faults require of one replica.
type processState struct {
	conditions
	isStopped, isPaused bool
	// stopsGracefully selects SIGTERM for isStopped.
	stopsGracefully bool
	// cpuPercent is zero without a throttle.
	cpuPercent int
}

type process struct {
	id    proof.ReplicaID
	state processState
	// injectorPath, unless empty, replaces the network's executable.
	injectorPath string
	stopThrottle func()
}

// StartCluster creates a devnet in directory and waits until it is ready. The
// dishonest ledgers follow the protocol until they commit a byzantine.Lie. The
// executable must pass its arguments to Main.
func StartCluster(ctx context.Context, directory string, options devnet.Options, dishonest ...label.LedgerID) (*Cluster, error) {
	return startClusterWithConditions(ctx, directory, options, conditions{}, dishonest...)
}

func startClusterWithConditions(ctx context.Context, directory string, options devnet.Options, common conditions, dishonest ...label.LedgerID) (*Cluster, error) {
	network, err := devnet.Create(directory, options)
	if err != nil {
		return nil, err
	}
	network.ReplicaArguments, network.AuditorArguments = []string{replicaCommandName}, []string{auditCommandName}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	cluster := AttachCluster(network)
	cluster.dishonest, cluster.common = label.NewSet(dishonest...), common
	err = cluster.reconcileProcesses()
	if err == nil {
		err = network.Start(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, network.Stop())
	}
	return cluster, nil
}

func (c *Cluster) resolveFault(ctx context.Context, fault Fault) (*activeFault, error) {
	targets, err := fault.Target.resolveReplicas(ctx, c.Network)
	resolved := &activeFault{Fault: fault, targets: targets}
	if err != nil || !fault.Kind.affectsLinks() {
		return resolved, err
	}
	resolved.peers, err = cmp.Or(fault.Peers, "*").resolveReplicas(ctx, c.Network)
	if err != nil {
		return resolved, err
	}
	// The links among the targets are affected only if the fault names no others.
	others := slices.DeleteFunc(slices.Clone(resolved.peers), func(id proof.ReplicaID) bool { return slices.Contains(targets, id) })
	if len(others) > 0 {
		resolved.peers = others
	} else if len(targets) == 1 {
		err = fmt.Errorf("%w: target %q and peers %q are the same replica, so they have no link", ErrInvalidSchedule, fault.Target, fault.Peers)
	}
	return resolved, err
}

// InjectFault starts fault now, whatever its At and Duration. Once it is in force, InjectFault
// returns the function that ends it. A fault that would have no effect is an error.
func (c *Cluster) InjectFault(ctx context.Context, fault Fault) (endFault func() error, err error) {
	if fault.Kind == DishonestLedger {
		return nil, fmt.Errorf("%w: fault %s runs only in a schedule", ErrInvalidSchedule, fault.Kind)
	}
	if err := fault.validate(len(c.Manifest.Ledgers)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSchedule, err)
	}
	resolved, err := c.resolveFault(ctx, fault)
	if err != nil {
		return nil, err
	}
	err = c.beginFault(resolved)
	if err == nil && fault.Kind.needsInjector() {
		err = c.waitUntilLoaded(ctx)
	}
	return func() error { return c.endFault(resolved) }, err
}

func (c *Cluster) beginFault(fault *activeFault) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fault.Kind.needsInjector() {
		if err := c.visitTargets(fault, c.checkInjector); err != nil {
			return err
		}
	}
	c.detectExits()
	c.active = append(c.active, fault)
	if err := c.reconcileProcesses(); err != nil || fault.Kind != StaleDisk {
		return err
	}
	return c.visitTargets(fault, c.copyDataDirectory)
}

func (c *Cluster) endFault(fault *activeFault) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectExits()
	c.active = slices.DeleteFunc(c.active, func(other *activeFault) bool { return other == fault })
	if fault.Kind.losesData() {
		if err := c.visitTargets(fault, func(target *process) error { return c.damageDisk(target.id, fault.Fault) }); err != nil {
			return err
		}
	}
	return c.reconcileProcesses()
}

func (c *Cluster) visitTargets(fault *activeFault, visit func(*process) error) (err error) {
	for _, target := range c.processes {
		if slices.Contains(fault.targets, target.id) {
			err = errors.Join(err, visit(target))
		}
	}
	return err
}

// RestartExited restarts each replica that exited without a fault that explains
// it, and describes all such exits so far.
func (c *Cluster) RestartExited() ([]string, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectExits()
	return append([]string{}, c.unexpectedExits...), c.reconcileProcesses()
}

func (c *Cluster) detectExits() {
	for _, current := range c.processes {
		if !current.state.isStopped && !current.state.IsDiskFull && c.FindPID(current.id) == 0 && !c.hasHaltedOnOwnFork(current.id) {
			c.unexpectedExits = append(c.unexpectedExits, fmt.Sprintf("replica %v exited; see %s", current.id, c.LogPath(current.id)))
		}
	}
}

// hasHaltedOnOwnFork reports whether id belongs to a dishonest ledger and has
// halted on a certified header that diverges from its chain, as every replica must.
func (c *Cluster) hasHaltedOnOwnFork(id proof.ReplicaID) bool {
	content, _ := os.ReadFile(c.LogPath(id)) // Without a log, the exit is unexplained.
	content = bytes.TrimSpace(content)
	lastLine := content[bytes.LastIndexByte(content, '\n')+1:]
	isLogged := func(cause error) bool { return bytes.Contains(lastLine, []byte(cause.Error())) }
	return c.dishonest.Contains(id.Ledger) && (isLogged(consensus.ErrForked) || isLogged(consensus.ErrDiverged))
}

// reconcileProcesses works in parallel, so that the targets of one fault fail together.
func (c *Cluster) reconcileProcesses() error {
	var group errgroup.Group
	for _, current := range c.processes {
		required := processState{conditions: c.common}
		required.IsDishonest = c.dishonest.Contains(current.id.Ledger)
		for _, fault := range c.active {
			fault.applyTo(current.id, &required)
		}
		group.Go(func() error { return c.reconcileProcess(current, required) })
	}
	return group.Wait()
}

func (c *Cluster) reconcileProcess(current *process, required processState) error {
	previous := current.state
	if required.isPaused {
		required.cpuPercent = 0 // A throttle would continue the process.
	}
	current.state = required
	if required.cpuPercent != previous.cpuPercent {
		c.setCPUPercent(current, required.cpuPercent)
	}
	if required.stopsGracefully {
		if err := c.StopReplica(current.id); err != nil {
			return err
		}
	}
	if required.isStopped || required.Behavior != previous.Behavior || (previous.IsDiskFull && !required.IsDiskFull) {
		if err := c.KillReplica(current.id); err != nil {
			return err
		}
	}
	if !reflect.DeepEqual(previous.conditions, required.conditions) {
		if err := writeJSONFile(getConditionsPath(c.ConfigPath(current.id)), required.conditions); err != nil {
			return err
		}
		c.signalIfRunning(current.id, reloadSignal)
	}
	if !required.isStopped && !required.IsDiskFull && c.FindPID(current.id) == 0 {
		if err := c.startProcess(current); err != nil {
			return err
		}
	}
	if required.isPaused {
		c.signalIfRunning(current.id, syscall.SIGSTOP)
	} else if previous.isPaused {
		c.signalIfRunning(current.id, syscall.SIGCONT)
	}
	return nil
}

func (c *Cluster) signalIfRunning(id proof.ReplicaID, signal syscall.Signal) {
	_ = c.SignalReplica(id, signal) // It fails only if the process is not running, which detectExits reports.
}

// applyTo adds the effect of f on replica id to state.
func (f *activeFault) applyTo(id proof.ReplicaID, state *processState) {
	if !f.OneWay && slices.Contains(f.peers, id) {
		f.applyToLinks(f.targets, state)
		return
	}
	if !slices.Contains(f.targets, id) {
		return
	}
	switch f.Kind {
	case Kill, Wipe, CorruptLog:
		state.isStopped = true
	case Stop:
		state.isStopped, state.stopsGracefully = true, true
	case SlowCPU:
		state.cpuPercent = f.CPUPercent
	case Pause:
		state.isPaused = true
	case Partition, FrameLoss, Delay:
		f.applyToLinks(f.peers, state)
	case SlowNetwork:
		state.ReceiveBytesPerSecond = f.BytesPerSecond
	case SlowDisk:
		state.SyncDelay += f.Delay.Duration
	case DiskFull:
		state.IsDiskFull = true
	case ClockSkew:
		state.ClockOffset += f.Offset.Duration
	case LyingReplica:
		behavior, _ := byzantine.ParseBehavior(f.Behavior) // Fault.validate has checked it.
		state.Behavior |= behavior
	case StaleDisk, DishonestLedger: // The process runs unchanged.
	}
}

func (f *activeFault) applyToLinks(receivers []proof.ReplicaID, state *processState) {
	if state.Links == nil {
		state.Links = map[int]linkConditions{}
	}
	for _, receiver := range receivers {
		link := state.Links[getLinkKey(receiver)]
		link.Delay += f.Delay.Duration
		link.LossPercent = max(link.LossPercent, f.LossPercent)
		if f.Kind == Partition {
			link.LossPercent = 100
		}
		state.Links[getLinkKey(receiver)] = link
	}
}
