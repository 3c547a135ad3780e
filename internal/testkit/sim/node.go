package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// maxSpinCount is how often in a row a replica without input may ask for an immediate Advance.
const maxSpinCount = 1000

// Machine is a production replica or a lying one.
type Machine interface {
	HandlePeerMessage(now clock.Reading, from proof.ReplicaID, frame []byte)
	HandlePeerDisconnect(peer proof.ReplicaID)
	HandleClientRequests(now clock.Reading, client session.Client, batch *api.RequestBatch)
	Advance(now clock.Reading) (next clock.Instant, err error)
	HandOver() (isComplete bool)
	Status() replica.Status
	Close()
}

// Node is one replica's process, disk and clock.
type Node struct {
	ID proof.ReplicaID
	// Disk, Signer and Behavior take effect at the next Start.
	Disk     *memfs.FS
	Signer   signing.Signer
	Behavior byzantine.Behavior
	// keyProof is the epoch chain that the operator installed with Signer. Neither is on Disk.
	keyProof []byte
	// SyncDuration is how long each sync blocks the process.
	SyncDuration time.Duration
	// diskStalledUntil is the earliest end of such a sync.
	diskStalledUntil time.Duration
	// IsFaulty marks the ledger's one liar, which is exempt from the checks on signatures.
	IsFaulty bool
	// HasLostData permits the replica to recover. Without it, recovery shows a lost sync.
	HasLostData bool
	// ExpectedError, besides injected disk errors, may stop the process. Err is why it last stopped.
	ExpectedError, Err error

	simulation         *Simulation
	markDisk           *memfs.FS
	duplicate          *Node
	linkLatency        time.Duration
	clockOffset        time.Duration
	keyring            *proof.Keyring
	mayHaveDamagedFile bool
	// onCreateFile, if set, precedes the creation of a file.
	onCreateFile func(name string)
	process
	// startCount tells the events of this process from those of earlier ones.
	startCount int
}

// process is the part of a Node that ends with Kill.
type process struct {
	machine   Machine
	store     *storage.Store
	inbox     []func(now clock.Reading)
	isPaused  bool
	busyUntil time.Duration
	// wakeupAt is the time of the earliest scheduled wakeup, or 0.
	wakeupAt  time.Duration
	spinCount int
	// isInCall is set while the replica's code runs. A Kill or CutPower in that
	// time suppresses its later effects, and completes as deferredStop.
	// isInStage is set too if that code is the task of a stage.
	isInCall, isInStage                    bool
	deferredStop                           func()
	observedHeight, observedSnapshotHeight uint64
}

func (s *Simulation) createNode(id proof.ReplicaID) *Node {
	node := &Node{
		ID: id, Disk: memfs.New(s.Random.Uint64()), Signer: symbolic.NewSigner(fmt.Sprint("replica ", id)),
		Behavior: s.options.Liars[id], SyncDuration: s.DrawDuration(100*time.Microsecond, s.options.MaxSyncDuration),
		simulation: s, markDisk: memfs.New(s.options.Seed + uint64(len(s.Nodes))), linkLatency: s.DrawDuration(50*time.Microsecond, s.options.MaxLinkLatency),
	}
	if err := storage.Create(node.Disk, s.options.Storage, replica.GenesisState()); err != nil {
		s.Failf("create replica %s: %v", node, err)
	}
	s.Nodes = append(s.Nodes, node)
	return node
}

// String returns LEDGER/INDEX.
func (n *Node) String() string { return fmt.Sprintf("%d/%d", n.ID.Ledger, n.ID.Index) }

// IsRunning reports whether the process exists.
func (n *Node) IsRunning() bool { return n.machine != nil }

// Machine returns the running replica, or nil.
func (n *Node) Machine() Machine { return n.machine }

// Store returns the running replica's storage, or nil.
func (n *Node) Store() *storage.Store { return n.store }

// Status returns the replica's status.
func (n *Node) Status() replica.Status {
	if !n.IsRunning() {
		return replica.Status{Cause: fmt.Sprint("stopped: ", n.Err)}
	}
	return n.machine.Status()
}

func (n *Node) readClock() clock.Reading {
	return clock.Reading{Wall: n.simulation.Now().Add(n.clockOffset), Monotonic: clock.Start.Add(n.simulation.elapsed)}
}

// Start starts the process, unless it is running.
func (n *Node) Start() {
	s := n.simulation
	if n.IsRunning() {
		return
	}
	s.Tracef("%s starts %s", n, n.Behavior)
	n.startCount++
	n.Err, n.IsFaulty = nil, n.IsFaulty || n.Behavior != 0
	n.keyring = proof.NewKeyring(s.Manifest, symbolic.Verifier{})
	if err := n.keyring.AddEpochChain(n.keyProof); err != nil {
		s.Failf("the key proof of replica %s does not verify: %v", n, err)
	}
	config := replica.Config{
		ID: n.ID, Keyring: n.keyring, Genesis: s.Manifest, Signer: n.Signer, Verifier: symbolic.Verifier{}, Options: s.options.Replica,
		VerifyAuditor: verifyAuditor,
	}
	binary.BigEndian.PutUint64(config.Seed[:], s.Random.Uint64())
	if s.options.Trace != nil {
		config.Logger = slog.New(slog.NewTextHandler(s.options.Trace, &slog.HandlerOptions{
			Level: slog.LevelDebug, ReplaceAttr: s.replaceLogTime,
		})).With("replica", n.String())
	}
	machine, err := n.createMachine(config)
	if err != nil {
		n.stopWithError(err)
		return
	}
	n.machine = machine
	s.Coverage.CountIf("node.StartsFromSnapshot", n.store.SnapshotHeight() > 0)
	s.Coverage.CountIf("node.StartsWithDamagedLog", n.store.Damage() != "")
	n.observedHeight = min(machine.Status().Height, s.Height(n.ID.Ledger))
	n.requestWakeup(0)
}

func (s *Simulation) replaceLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, s.elapsed)
	}
	return attribute
}

func (n *Node) createMachine(config replica.Config) (machine Machine, err error) {
	n.store, err = storage.Open(timedFS{n.Disk, n}, n.simulation.options.Storage)
	if err != nil {
		return nil, err
	}
	config.Marks, err = storage.OpenMark(n.Disk, n.getMarkLocation())
	if err != nil {
		return nil, err
	}
	var nodeHost replica.Host = host{n}
	if configure := n.simulation.options.ConfigureReplica; configure != nil {
		nodeHost = configure(n, &config, nodeHost)
	}
	if n.Behavior != 0 {
		return byzantine.NewReplica(config, nodeHost, n.store, n.readClock(), n.Behavior)
	}
	return replica.New(config, nodeHost, keyCheckingStore{n.store, n}, n.readClock())
}

func (n *Node) stopWithError(err error) {
	s := n.simulation
	s.Tracef("%s stops: %v", n, err)
	if errors.Is(err, memfs.ErrInjected) || errors.Is(err, syscall.ENOSPC) {
		s.Coverage["node.StopsOnDiskError"]++
	} else if errors.Is(err, storagetypes.ErrDamagedFile) && n.mayHaveDamagedFile {
		s.Coverage["checkpoint.RestartAfterDamage"]++
		s.Schedule(0, n.Start) // as server.Run does
	} else if !errors.Is(err, n.ExpectedError) && !s.Dishonest.Contains(n.ID.Ledger) {
		s.Failf("replica %s stopped: %v", n, err)
	}
	n.Kill()
	n.Err = err
}

// enqueue hands input to the process. Inputs that arrive while it is busy share one Advance.
func (n *Node) enqueue(input func(now clock.Reading)) {
	if n.IsRunning() && len(n.inbox) < maxInboxLength {
		n.inbox = append(n.inbox, input)
		n.requestWakeup(0)
	}
}

func (n *Node) requestWakeup(delay time.Duration) {
	s := n.simulation
	at := max(s.elapsed+max(delay, time.Microsecond), n.busyUntil)
	if !n.IsRunning() || n.wakeupAt != 0 && n.wakeupAt <= at {
		return
	}
	n.wakeupAt = at
	s.Schedule(at-s.elapsed, func() {
		if n.wakeupAt == at {
			n.wakeupAt = 0
			n.runProcess()
		}
	})
}

func (n *Node) runProcess() {
	if n.isPaused {
		return
	}
	now, inputs := n.readClock(), n.inbox
	n.inbox, n.isInCall = nil, true
	for _, input := range inputs {
		input(now)
	}
	next, err := n.machine.Advance(now)
	n.isInCall = false
	n.simulation.observeNode(n)
	n.spinCount++
	if len(inputs) > 0 || next > now.Monotonic {
		n.spinCount = 0
	}
	switch {
	case n.deferredStop != nil:
		n.deferredStop()
	case err != nil:
		n.stopWithError(err)
	case n.spinCount > maxSpinCount:
		n.simulation.Failf("replica %s spins: its next timer is %s", n, next.Sub(now.Monotonic))
	default:
		n.requestWakeup(min(next.Sub(now.Monotonic), time.Hour))
	}
}

func (s *Simulation) describeNodes() string {
	var text strings.Builder
	for _, node := range s.Nodes {
		status := node.Status()
		fmt.Fprintf(&text, "  %s: view %d, height %d, %d pending requests %s %s\n",
			node, status.View, status.Height, status.PendingRequests, node.Behavior, status.Cause)
	}
	return text.String()
}
