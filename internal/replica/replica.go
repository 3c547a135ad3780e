// Package replica joins consensus, channels, the ledger and detection into one
// replica, and serves clients from it. It has no clock, goroutine, socket or
// file, so the server and the simulator run the same code.
package replica

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// sweepInterval is the period at which pending client entries are checked for expiry.
	sweepInterval = 250 * time.Millisecond
	// idleSyncDelay is how long the last commit may stay unsynced. Its vote is already durable.
	idleSyncDelay = time.Second
)

// Config identifies a replica.
type Config struct {
	ID      proof.ReplicaID
	Keyring *proof.Keyring
	// Genesis is the manifest that the ledger was created with.
	Genesis  *proof.Manifest
	Signer   signature.Signer
	Verifier signature.Verifier
	// Marks holds the high-water mark of the Store.
	Marks consensus.MarkStore
	// VerifyAuditor checks the certificate in a challenge. It must be safe on any thread.
	VerifyAuditor challenge.AuditorVerifier
	// Seed must be unpredictable and fresh at each start.
	Seed   [32]byte
	Tables table.Options
	// NewExecutor, unless nil, decorates the ledger's execution of blocks.
	NewExecutor func(*ledger.Ledger, *table.Store) Executor
	// GetIdleCPUShare returns the share of the machine's CPU time that was recently idle. Nil means 0.
	GetIdleCPUShare func() float64
	// IsDiskCongested reports whether recent syncs were unusually slow. Nil means false.
	IsDiskCongested func() bool
	// BinaryVersion is only reported in Status.
	BinaryVersion string
	// ConfirmedTime, unless nil, holds the latest receipt.Timestamp at which the clock was
	// trusted. The host keeps it across restarts, and sets it when the operator confirms the clock.
	ConfirmedTime *atomic.Int64
	// Logger may be nil.
	Logger  *slog.Logger
	Options Options
}

// Executor executes the inputs of a block, as ledger.Ledger does.
type Executor interface {
	ExecuteBlock(ledger.BlockContext, []ledger.PreparedRequest, []ledger.PreparedBatch, ledger.Output)
}

// Replica is one replica of one ledger. One thread calls all its methods, and
// calls Advance after each burst of Handle calls.
type Replica struct {
	config Config
	host   Host
	store  Store
	logger *slog.Logger
	// now is the time of the current call.
	now receipt.Timestamp
	// err is the cause of a halt.
	err error

	tables   *table.Store
	ledger   *ledger.Ledger
	executor Executor
	channels *channel.State
	endpoint *channel.Endpoint
	// core is nil while New replays the log.
	core           *consensus.Core
	snapshots      snapshots
	detection      detection
	loggedRecovery recoveryStatus
	// repair is nil unless the replay waits for blocks from peers.
	repair *logRepair
	// repairSnapshotCount is how many snapshots were installed before core replaced the one of a repair.
	repairSnapshotCount uint64

	warrantMigrator warrantMigrator

	// committed is the last committed block's header, or zero at genesis.
	committed proof.CertifiedHeader
	// committedAt is the local time of that commit, and ledgerTimer the ledger's next timer after it.
	committedAt, ledgerTimer receipt.Timestamp
	// congestedPeers have a backlog as of that commit.
	congestedPeers label.Set
	// inputs caches the decoded payload of the block in flight.
	inputs *blockInputs
	// executed is the result of the uncommitted block that tables hold, or nil.
	executed     *executedBlock
	pacer        pacer
	channelTurns channelTurns

	sessions sessions
	pool     requestPool
	watches  watchSet
	lookups  outcomeLookups
	reads    []deferredRead

	sweepAt, idleSyncAt receipt.Timestamp
	view                uint64
	counters            Counters
}

// New loads the latest snapshot from store, replays the committed blocks after
// it and returns the replica.
func New(config Config, host Host, store Store, now receipt.Timestamp) (*Replica, error) {
	config.ConfirmedTime = cmp.Or(config.ConfirmedTime, new(atomic.Int64))
	r := &Replica{
		config: config, host: host, store: store, now: now, idleSyncAt: receipt.Never,
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		tables: table.NewStore(config.Tables),
		pacer:  pacer{getIdleShare: config.GetIdleCPUShare},
	}
	r.sessions.clients = map[ClientID]*session{}
	r.pool.byID = map[receipt.OrderID]*pooledRequest{}
	r.watches.byID = map[receipt.OrderID]*watch{}
	r.ledger = ledger.New(ledger.Config{
		ID: config.ID.Ledger, Genesis: config.Genesis, Keyring: config.Keyring, VerifyAuditor: config.VerifyAuditor,
		TombstoneMemoryBytes:  config.Options.TombstoneMemoryBytes,
		ParkedStepMemoryBytes: config.Options.ParkedStepMemoryBytes,
	}, r.tables, config.Verifier)
	if r.executor = r.ledger; config.NewExecutor != nil {
		r.executor = config.NewExecutor(r.ledger, r.tables)
	}
	r.channels = channel.NewState(r.tables, config.ID.Ledger,
		func() int { return len(r.ledger.Manifest().Ledgers) }, config.Options.Channel)
	r.endpoint = channel.NewEndpoint(channel.Config{
		ID: config.ID, Keyring: config.Keyring, State: r.channels,
		FrameKind: FrameDelivery, Send: host.Send, RunParallel: host.RunParallel,
	})
	if err := r.start(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Replica) start() error {
	if err := r.loadSnapshot(); err != nil {
		return err
	}
	r.adoptState()
	return r.startFromLog()
}

func (r *Replica) startConsensus(log Store) (err error) {
	r.core, err = consensus.New(consensus.Config{
		ID: r.config.ID, Keyring: r.config.Keyring, Signer: r.config.Signer, Seed: r.config.Seed,
		FramePrefix: FrameConsensus, Committed: r.committed, Log: log, Marks: r.config.Marks,
		Network: application{r}, Application: application{r}, Options: r.config.Options.Consensus,
	}, r.now)
	if err == nil {
		r.startDetection()
	}
	return err
}

// Close releases the replica's memory. Background work must have ended.
func (r *Replica) Close() {
	r.closeSnapshots()
	r.tables.Close()
}

// halt stops the replica permanently: Advance returns the first cause.
func (r *Replica) halt(cause error) {
	if r.err == nil {
		r.err = cause
	}
}

// sendToReplica sends frame to the replica of this ledger at index.
func (r *Replica) sendToReplica(index uint8, frame []byte) {
	if r.err == nil {
		r.host.Send(proof.ReplicaID{Ledger: r.config.ID.Ledger, Index: index}, frame)
	}
}

// HandlePeerMessage records a frame from an authenticated replica, and keeps it.
func (r *Replica) HandlePeerMessage(now receipt.Timestamp, from proof.ReplicaID, frame []byte) {
	if r.now = now; r.err != nil || len(frame) == 0 || from == r.config.ID || from.Index >= proof.ReplicaCount {
		return
	}
	switch kind, body := frame[0], frame[1:]; {
	case r.repair != nil && kind != FrameSnapshot:
	case kind == FrameDelivery && !r.admitDelivery(from, len(body)):
	case kind == FrameDelivery:
		if err := r.endpoint.HandleDelivery(now, from, body); err != nil {
			r.logger.Debug("dropped a delivery", "from", from, "error", err)
		}
	case kind == FrameDetection:
		r.handleDetectionFrame(from, body)
	case from.Ledger != r.config.ID.Ledger:
		// The other kinds are valid only inside a ledger.
	case kind == FrameConsensus:
		r.core.HandleMessage(now, from.Index, body)
	case kind == FrameRequests:
		r.handleForwardedRequests(from.Index, body)
	case kind == FrameSnapshot:
		r.handleSnapshotFrame(from.Index, body)
	}
}

// HandlePeerDisconnect records that an established connection to peer has
// broken. It is a hint that replaces a killed leader without a timer.
func (r *Replica) HandlePeerDisconnect(peer proof.ReplicaID) {
	if peer.Ledger == r.config.ID.Ledger && peer.Index < proof.ReplicaCount {
		r.core.HandleDisconnect(peer.Index)
	}
}

// Advance takes every step that the recorded input and the time allow, and
// returns when to call it again if no input arrives. An error is final.
func (r *Replica) Advance(now receipt.Timestamp) (next receipt.Timestamp, err error) {
	if r.now = now; r.err != nil {
		return receipt.Never, r.err
	}
	if r.repair != nil {
		next = r.advanceRepair()
		return next, r.err
	}
	r.advanceRecovery()
	r.core.SuspendPrepares(r.checkDetectionReady())
	if r.halt(r.core.Tick(now)); r.err != nil {
		return receipt.Never, r.err
	}
	r.followView()
	// Results of a commit leave before the work on the next block starts.
	next = r.endpoint.Advance(now)
	r.serveDeferredReads()
	r.flushResponses()

	next = min(next, r.advanceSnapshots(), r.advanceDetection(), r.maybeSweep(), r.maybePropose(), r.advanceStorage())
	r.maybeAdmitArrivals()
	r.startLookups()
	r.flushResponses()
	return min(next, r.getAdmissionTime(), r.core.NextTimer()), r.err
}

// followView hands pending input to the leader of a new view.
func (r *Replica) followView() {
	view := r.core.View()
	r.endpoint.LimitForwards(r.core.CongestionWindow())
	r.endpoint.SetView(r.now, view)
	if view != r.view {
		r.view = view
		r.logger.Info("entered a view", "view", view, "leader", r.core.Leader(), "height", r.committed.Header.Height)
		r.restartForwards()
	}
}

// maybeSweep expires client entries and repeats forwards that may have been lost.
func (r *Replica) maybeSweep() receipt.Timestamp {
	if len(r.pool.arrivals)+len(r.pool.queue)+len(r.watches.queue)+len(r.reads) == 0 {
		return receipt.Never
	}
	// The second condition holds after the clock was set back.
	if r.now >= r.sweepAt || r.sweepAt.Sub(r.now) > sweepInterval {
		r.sweepAt = r.now.Add(sweepInterval)
		r.sweepPool()
		r.sweepWatches()
		r.sweepReads()
	}
	return r.sweepAt
}

func (r *Replica) advanceStorage() receipt.Timestamp {
	if work := r.store.NextTask(); work != nil {
		r.host.RunInBackground(work, func(receipt.Timestamp) {})
	}
	if r.now >= r.idleSyncAt {
		r.idleSyncAt = receipt.Never
		r.halt(r.store.SyncIdle())
	}
	return r.idleSyncAt
}

// getLedgerTime returns the time that a block proposed now would have.
func (r *Replica) getLedgerTime() receipt.Timestamp { return max(r.now, r.committed.Header.Time) }
