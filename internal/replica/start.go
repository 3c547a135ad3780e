package replica

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/detection"
	"github.com/tevora-clearing/tessera/internal/replica/diskguard"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/heads"
	"github.com/tevora-clearing/tessera/internal/replica/idmirror"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/memoryguard"
	"github.com/tevora-clearing/tessera/internal/replica/mempool"
	"github.com/tevora-clearing/tessera/internal/replica/pacing"
	"github.com/tevora-clearing/tessera/internal/replica/query"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/upgrade"
	"github.com/tevora-clearing/tessera/internal/replica/watch"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// New loads the latest snapshot from store, replays the committed blocks after
// it and returns the replica.
func New(config Config, host Host, store Store, now clock.Reading) (*Replica, error) {
	config.ConfirmedTime = cmp.Or(config.ConfirmedTime, new(atomic.Int64))
	options := &config.Options
	r := &Replica{config: config, host: host, store: store, loop: eventloop.New(config.ID, host, config.Logger, now), idleSyncAt: clock.Never}
	r.heads, r.suspicionCounts = heads.LoadSet(store), map[string]uint64{}
	r.engine = execution.New(r.loop, execution.Config{
		Ledger: ledger.Config{
			ID: config.ID.Ledger, Genesis: config.Genesis, Keyring: config.Keyring, VerifyAuditor: config.VerifyAuditor,
			TombstoneMemoryBytes: options.TombstoneMemoryBytes, ParkedStepMemoryBytes: options.ParkedStepMemoryBytes,
			MinParallelBytes: options.MinParallelBytes,
		},
		Verifier: config.Verifier, Tables: config.Tables, Channel: options.Channel, NewExecutor: config.NewExecutor,
		AfterCommit: func(result *execution.Result) {
			r.heads.RecordDeliveries(result.Inputs.Deliveries)
			r.adoptState(result.ChannelOutput)
			r.snapshotter.HandleCommit()
		},
		MayTakeSnapshot: func(parentTime, time receipt.Timestamp) bool { return r.snapshotter.StartsWindow(parentTime, time) },
	})
	r.endpoint = channel.NewEndpoint(channel.Config{
		ID: config.ID, Keyring: config.Keyring, State: r.engine.Channels(),
		FrameKind: FrameDelivery, Send: r.sendDelivery, RunParallel: host.RunParallel, WallTime: r.loop.WallTime,
		IsExecuting: r.loop.IsExecuting, RunWithTables: r.loop.RunWithTables, RunWithoutTables: r.loop.RunWithoutTables,
	})
	r.snapshotter = statesync.NewSnapshotter(r.loop, statesync.SnapshotterConfig{
		Source: r.engine, Store: store, Keyring: config.Keyring, SaveHeads: r.heads.Save,
		GetOldestNeededHeight: func() uint64 { return r.engine.CommittedSummary().OldestNeededHeight },
		IsDiskCongested:       config.IsDiskCongested, GetIdleCPURatio: config.GetIdleCPURatio, Options: options.Snapshot,
	})
	r.loader = statesync.NewLoader(r.loop, statesync.LoaderConfig{
		Target: r.engine, Store: store, Snapshotter: r.snapshotter, Keyring: config.Keyring, Verifier: config.Verifier, Signer: config.Signer,
		BeforeInstall: r.prepareSnapshotInstall, AfterInstall: r.adoptSnapshot,
		FrameKind: FrameSnapshot, MaxLagBlocks: options.Snapshot.MaxLagBlocks,
	})
	r.diskGuard = diskguard.New(r.loop, r.checkStorage, FrameStorageShortage)
	if config.HasEarlierIDs {
		r.idMirror = idmirror.New(r.loop, idmirror.Config{
			Ledger: r.engine.Ledger(), GetReadPoint: r.engine.GetReadPoint, Store: store, Keyring: config.Keyring, Signer: config.Signer, FrameKind: FrameIDList,
		})
	}
	r.sessions = session.NewRegistry(options.MaxPendingBytes, r.sendResponse)
	r.pacer = pacing.NewPacer(pacing.Config{
		BlockInterval: options.BlockInterval, MaxBlockInterval: options.MaxBlockInterval, GetIdleCPURatio: config.GetIdleCPURatio,
		CountActivePeers: r.endpoint.CountActivePeers,
	})
	err := r.startFromStore()
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// statelessLog makes the Core of a replica under repair a recovering one, which
// neither signs nor permits a read. That Core gets no message and no tick.
type statelessLog struct{ Store }

func (statelessLog) State() []byte { return nil }

// startFromStore restores the state and starts consensus, or starts a repair at the first unreadable block.
func (r *Replica) startFromStore() error {
	err := r.loader.LoadSnapshot()
	if err != nil {
		return err
	}
	r.adoptState(nil)
	err = r.engine.ReplayLog(r.store, r.store.CommittedHeight())
	if errors.Is(err, storagetypes.ErrCorrupt) || errors.Is(err, storagetypes.ErrPruned) {
		r.loop.Logger().Error("the log is damaged; repairing it from peers", "height", r.engine.CommittedHeight()+1, "error", err)
		r.repair = statesync.NewLogRepair(r.loop, r.engine, r.store, r.loader)
		return r.startConsensus(statelessLog{r.store})
	}
	if err != nil {
		return err
	}
	return r.startConsensus(r.store)
}

// startConsensus creates the Core and the components that depend on it. The end of a
// repair replaces them all, which loses nothing: a repair accepts no request or watch.
func (r *Replica) startConsensus(log consensus.Log) error {
	config, state := &r.config, r.engine.Ledger()
	core, err := consensus.New(consensus.Config{
		ID: config.ID, Keyring: config.Keyring, Signer: config.Signer, Seed: config.Seed,
		FramePrefix: FrameConsensus, Committed: r.engine.Committed(), Log: log, Marks: config.Marks,
		Network: application{r}, Application: application{r}, Options: config.Options.Consensus,
	}, r.loop.Reading())
	if err != nil {
		return err
	}
	r.core = core
	committed := committedLedger{state, r.engine}
	r.watches = watch.NewSet(r.loop, r.engine, state, r.engine.Channels(), r.store, r.isCopyingHistory, config.Options.RecentEventBytes)
	r.memoryGuard = memoryguard.New(r.loop, memoryguard.Config{
		Ledger: state, ListLedgers: config.Keyring.RemainingLedgers,
		MemoryBytes: config.Options.Detection.ReceiptMemoryBytes, FrameKind: FrameMemoryShortage,
	})
	r.pool = mempool.New(r.loop, mempool.Config{
		Consensus: core, Engine: r.engine, Ledger: state, Sessions: r.sessions,
		FindCongestedPeers: r.endpoint.FindCongestedPeers, FindFullPeers: r.endpoint.FindFullPeers,
		CheckStorage: r.diskGuard.CheckAdmission, CheckMemory: r.memoryGuard.CheckAdmission, Watches: r.watches,
		CheckAdmission: func(client session.Client, kind message.RequestKind) (api.ErrorCode, error) {
			return r.upgrader.CheckAdmission(client, kind)
		},
		FrameKind: FrameRequests, MaxAdmissionDelay: config.Options.MaxBlockInterval,
	})
	r.monitor = pacing.NewMonitor(pacing.MonitorConfig{
		Requests: r.pool, Deliveries: r.endpoint, IsLeader: core.IsLeader, FullDeliveryBytes: config.Options.Channel.DeliveryBytes,
	})
	r.upgrader = upgrade.New(r.loop, upgrade.Config{
		NeedsUpgrade: r.engine.NeedsUpgrade, Ledger: committed, Store: r.store, SubmitPayload: r.pool.SubmitPayload, IsCopyingHistory: r.isCopyingHistory,
	})
	r.detector = detection.New(r.loop, detection.Config{
		Engine: r.engine, Ledger: committed, Channels: r.endpoint, Store: r.store, Heads: r.heads, Keyring: config.Keyring, Signer: config.Signer,
		VerifyAuditor: config.VerifyAuditor, Seed: config.Seed, ConfirmedTime: config.ConfirmedTime, SubmitPayload: r.pool.SubmitPayload,
		HandleOwnCertificate: func(certified proof.CertifiedHeader) { core.HandleCertificate(r.loop.Reading(), certified) },
		FrameKind:            FrameDetection, Options: config.Options.Detection,
	})
	r.queries = query.New(r.loop, query.Config{
		Consensus: core, Engine: r.engine, Channels: r.endpoint, Evidence: r.detector, Ledger: state, Store: r.store, Checkpoints: config.Checkpoints, Sleep: config.Sleep, ReadIDList: r.store.ReadIDList,
		Keyring: config.Keyring, Verifier: config.Verifier, GetStatus: r.getStatusResult, IsUpgradeRunning: r.upgrader.IsMigrating,
		GetIdleCPURatio: config.GetIdleCPURatio, IsCopyingHistory: r.isCopyingHistory, ListPeerHeights: r.engine.Channels().ListPeerHeights,
	})
	return nil
}

func (r *Replica) isCopyingHistory() bool {
	_, isCopying := r.loader.GetMissingHistory()
	return isCopying
}

// Close releases the replica's memory. Background work other than an execution must have ended.
func (r *Replica) Close() {
	r.loop.WaitForExecution()
	r.snapshotter.Close()
	r.loader.Close()
	r.engine.Close()
}
