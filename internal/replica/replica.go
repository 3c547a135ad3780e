// Package replica connects the components of one replica: it routes input to them and
// orders their steps. It has no clock, goroutine, socket or file, so the server and the
// simulator run the same code.
package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/detection"
	"github.com/tevora-clearing/tessera/internal/replica/diskguard"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/heads"
	"github.com/tevora-clearing/tessera/internal/replica/idmirror"
	"github.com/tevora-clearing/tessera/internal/replica/memoryguard"
	"github.com/tevora-clearing/tessera/internal/replica/mempool"
	"github.com/tevora-clearing/tessera/internal/replica/pacing"
	"github.com/tevora-clearing/tessera/internal/replica/query"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/upgrade"
	"github.com/tevora-clearing/tessera/internal/replica/watch"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// sweepInterval is the period at which pending client entries are checked for expiry.
	sweepInterval = 250 * time.Millisecond
	// idleSyncDelay is how long the last commit may stay unsynced. Its vote is already durable.
	idleSyncDelay = time.Second
	// minPreparedEventBytes is the size of events whose compression is worth a thread's wake-up.
	minPreparedEventBytes = 256 << 10
	// blockRequestLifetime is the lifetime of the request that advances the time of an idle ledger.
	blockRequestLifetime = 10 * time.Second
	// maxFirstBlockLead is how far past its clients' deadlines a network's only ledger starts its chain to prove their expiry.
	maxFirstBlockLead = 10 * time.Minute
)

// Replica is one replica of one ledger. One thread calls all its methods, and
// calls Advance after each burst of Handle calls.
type Replica struct {
	config Config
	host   Host
	store  Store
	loop   *eventloop.Loop

	engine       *execution.Engine
	endpoint     *channel.Endpoint
	heads        *heads.Set
	backpressure channel.Backpressure
	snapshotter  *statesync.Snapshotter
	loader       *statesync.Loader
	diskGuard    *diskguard.Guard
	memoryGuard  *memoryguard.Guard
	sessions     *session.Registry
	pacer        *pacing.Pacer
	partitions   execution.PartitionPolicy
	// idMirror is nil without Config.HasEarlierIDs.
	idMirror *idmirror.Mirror

	// startConsensus sets these, so they are nil while New replays the log.
	core     *consensus.Core
	pool     *mempool.Pool
	monitor  *pacing.Monitor
	watches  *watch.Set
	queries  *query.Service
	detector *detection.Detector
	upgrader *upgrade.Upgrader

	// repair is nil unless the replay waits for blocks from peers.
	repair *statesync.LogRepair
	// repairSnapshotCount is how many snapshots were installed before core replaced the one of a repair.
	repairSnapshotCount uint64
	loggedRecovery      recoveryStatus

	// ledgerTimer is the block time at which the committed state next needs a block.
	ledgerTimer receipt.Timestamp
	// ledgerTimerDueAt is since when a new block would have reached ledgerTimer, or clock.Never.
	ledgerTimerDueAt                 clock.Instant
	committedAt, sweepAt, idleSyncAt clock.Instant
	view                             uint64
	comparedManifests                manifestPair
	isInspectionDeferred             bool
	usedReserveBytes                 int
	tracedSends                      tracedSends
	// preparedPoint identifies the last block that maybePrepareCommit has taken.
	preparedPoint *eventloop.ReadPoint
	// counters holds those that no component counts.
	counters        Counters
	suspicionCounts map[string]uint64
}

// HandlePeerMessage records a frame from an authenticated replica, and keeps it.
func (r *Replica) HandlePeerMessage(now clock.Reading, from proof.ReplicaID, frame []byte) {
	r.loop.SetTime(now)
	if len(frame) == 0 || from == r.config.ID || from.Index >= proof.ReplicaCount {
		return
	}
	kind, body := frame[0], frame[1:]
	switch {
	case r.loop.Err() != nil, r.repair != nil && kind != FrameSnapshot:
	case kind == FrameDelivery:
		r.handleDelivery(from, body)
	case kind == FrameDetection:
		r.detector.HandleFrame(from, body)
	case kind == FrameMemoryShortage:
		r.memoryGuard.HandleAnnouncement(from, body)
	case kind == FrameIDList && r.idMirror != nil:
		r.idMirror.HandleFrame(from, body)
	case from.Ledger != r.config.ID.Ledger:
		// The other kinds are valid only inside a ledger.
	case kind == FrameConsensus:
		r.core.HandleMessage(r.loop.Reading(), from.Index, body)
	case kind == FrameRequests:
		r.pool.HandleForwardedRequests(from.Index, body)
	case kind == FrameStorageShortage:
		r.diskGuard.HandleAnnouncement(from.Index, body)
	case kind == FrameSnapshot:
		r.loader.HandleFrame(from.Index, body)
	}
}

func (r *Replica) handleDelivery(from proof.ReplicaID, encoded []byte) {
	isAdmitted := r.diskGuard.HasQuota(from.Ledger) && r.detector.AdmitDelivery(from, len(encoded))
	if !isAdmitted {
		return
	}
	err := r.endpoint.HandleDelivery(r.loop.Now(), from, encoded)
	if err != nil {
		r.loop.Logger().Debug("dropped a delivery", "from", from, "error", err)
	}
}

// HandlePeerDisconnect records that an established connection to peer has
// broken. It is a hint that replaces a killed leader without a timer.
func (r *Replica) HandlePeerDisconnect(peer proof.ReplicaID) {
	if peer.Ledger == r.config.ID.Ledger && peer.Index < proof.ReplicaCount {
		r.core.HandleDisconnect(peer.Index)
	}
}

// HandOver gives up the leadership. It reports whether the replica can stop without
// delaying its ledger: it has no successor, or one that has committed a block.
func (r *Replica) HandOver() (isComplete bool) {
	hasSuccessor := r.repair == nil && r.core.HandOver()
	if !hasSuccessor {
		return true
	}
	return !r.core.IsLeader() && (r.engine.Committed().Certificate.View == r.core.View() || r.getOldestPendingTime() == clock.Never)
}

// Advance takes every step that the recorded input and the time allow, and
// returns when to call it again if no input arrives. An error is final.
func (r *Replica) Advance(now clock.Reading) (next clock.Instant, err error) {
	r.loop.SetTime(now)
	if r.loop.Err() != nil {
		return clock.Never, r.loop.Err()
	}
	if r.repair != nil {
		next = r.advanceRepair()
		return next, r.loop.Err()
	}
	r.loop.RunDeferredEvents()
	r.advanceRecovery()
	r.tickConsensus()
	r.loop.DispatchTableWork()
	if r.loop.Err() != nil {
		return clock.Never, r.loop.Err()
	}
	next = r.advanceComponents()
	r.loop.DispatchTableWork()
	return next, r.loop.Err()
}

func (r *Replica) tickConsensus() {
	if r.loop.Err() == nil {
		r.updateLedgerTimer()
		r.core.SuspendPrepares(r.detector.CheckReady())
		r.loop.Halt(r.core.Tick(r.loop.Reading()))
	}
}

// advanceComponents takes the steps that follow those of consensus, and returns when the next is due.
func (r *Replica) advanceComponents() (next clock.Instant) {
	r.followView()
	r.maybeProtectReserve()
	// Results of a commit leave before the work on the next block starts.
	next = r.endpoint.Advance(r.loop.Now())
	r.queries.ServeDeferred()
	r.flushResponses()

	next = min(next, r.maybeInspectTables(), r.snapshotter.Advance())
	next = min(next, r.maybeSweep(), r.maybePropose(), r.advanceStorage(), r.diskGuard.Advance())
	if r.idMirror != nil {
		next = min(next, r.idMirror.Advance())
	}
	r.maybeAdmitArrivals()
	r.watches.StartLookups()
	r.flushResponses()
	return min(next, r.pool.NextAdmissionTime(), r.queries.NextServeTime(), r.core.NextTimer())
}

// maybeInspectTables advances the components that read the tables, now or before the next execution.
func (r *Replica) maybeInspectTables() clock.Instant {
	if !r.loop.IsExecuting() {
		return r.inspectTables()
	}
	if !r.isInspectionDeferred {
		r.isInspectionDeferred = true
		r.loop.RunWithTables(0, func() {
			r.isInspectionDeferred = false
			r.inspectTables()
		})
	}
	return clock.Never // The end of the execution causes the next Advance.
}

func (r *Replica) inspectTables() clock.Instant {
	next := min(r.loader.Advance(r.core), r.detector.Advance(), r.memoryGuard.Advance())
	r.upgrader.Advance()
	return next
}

// followView hands pending input to the leader of a new view.
func (r *Replica) followView() {
	if suspicion := r.core.TakeSuspicion(); suspicion != nil {
		r.suspicionCounts[suspicion.Reason]++
		r.loop.Logger().Info("suspected the leader", "view", suspicion.View, "reason", suspicion.Reason, "ratio", suspicion.Ratio)
	}
	view := r.core.View()
	r.endpoint.LimitForwards(r.core.CongestionWindow())
	r.endpoint.SetView(r.loop.Now(), view)
	if view != r.view {
		r.view, r.usedReserveBytes = view, 0
		r.loop.Logger().Info("entered a view", "view", view, "leader", r.core.Leader(), "height", r.engine.CommittedHeight())
		r.pool.ReverifyProofs()
		r.pool.RestartForwards()
		r.sessions.NotifySessions()
	}
}

// maybeSweep expires client entries and repeats forwards that may have been lost.
func (r *Replica) maybeSweep() clock.Instant {
	if r.pool.Len()+r.watches.Len()+r.queries.DeferredCount() == 0 {
		return clock.Never
	}
	if r.loop.Now() >= r.sweepAt {
		r.sweepAt = r.loop.Now().Add(sweepInterval)
		r.pool.Sweep()
		needsBlock := r.watches.Sweep()
		if needsBlock && r.getOldestPendingTime() == clock.Never && !r.isFirstBlockTimeSuspect() {
			r.pool.RequestBlock(blockRequestLifetime)
		}
		r.queries.Sweep()
	}
	return r.sweepAt
}

// isFirstBlockTimeSuspect reports whether the watched deadlines, which are all that a network of one ledger can compare
// its first block's time with, are far behind the clock. Block time never decreases, so that block would expire all later orders.
func (r *Replica) isFirstBlockTimeSuspect() bool {
	return r.engine.CommittedHeight() == 0 && r.config.Keyring.LedgerCount() == 1 && !r.watches.HasDeadlineAfter(r.loop.WallTime().Add(-maxFirstBlockLead))
}

// maybePrepareCommit compresses the events of a large block while its votes travel, so that no stage and no commit waits for that.
func (r *Replica) maybePrepareCommit() {
	result := r.engine.GetNewestUncommitted()
	if result == nil || result.ReadPoint == r.preparedPoint || len(result.Events.Encoded) < minPreparedEventBytes {
		return
	}
	r.preparedPoint = result.ReadPoint
	height, events := result.ReadPoint.Height, result.Events.Encoded
	r.loop.RunWithoutTables(func() { r.store.PrepareCommit(height, events) }, func() {})
}

func (r *Replica) advanceStorage() clock.Instant {
	r.maybePrepareCommit()
	work := r.store.NextTask()
	if work != nil {
		r.loop.RunWithoutTables(work, func() {})
	}
	if r.loop.Now() >= r.idleSyncAt {
		if r.core.IsLogBusy() {
			return clock.Never // The end of its task causes the next Advance.
		}
		r.idleSyncAt = clock.Never
		r.loop.Halt(r.store.SyncIdle())
	}
	return r.idleSyncAt
}

func (r *Replica) checkStorage() error {
	err := r.snapshotter.CheckProgress()
	if err != nil || r.config.CheckStorage == nil {
		return err
	}
	return r.config.CheckStorage(r.engine.CommittedSummary().StateBytes)
}

// adoptState updates what is derived from replicated state, after a commit with output or a snapshot's installation.
func (r *Replica) adoptState(output *channel.BlockOutput) {
	r.committedAt, r.ledgerTimer, r.ledgerTimerDueAt = r.loop.Now(), r.engine.CommittedSummary().NextTimer, clock.Never
	r.updateLedgerTimer()
	r.adoptManifest()
	if r.engine.CommittedHeight() > 0 {
		certified := r.engine.Committed()
		r.endpoint.HandleCommit(r.loop.Now(), &certified, output)
	}
}
