// Package server runs one replica as a process: the event loop around package
// replica, the gRPC service, the configuration file and the monitoring endpoints.
package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/buildinfo"
	"github.com/tevora-clearing/tessera/internal/common/heapsize"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/bucket"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/sharedmachine"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/overflow"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/internal/replica/transport"
	"github.com/tevora-clearing/tessera/internal/replica/workers"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// allocationSampleBytes makes the heap profile cheap. Go's default rate costs 1% of CPU here.
const allocationSampleBytes = 16 << 20

func init() { runtime.MemProfileRate = allocationSampleBytes }

// Machine is what the server calls on a *replica.Replica, one call at a time.
type Machine interface {
	HandlePeerMessage(now clock.Reading, from proof.ReplicaID, frame []byte)
	HandlePeerDisconnect(peer proof.ReplicaID)
	HandleClientRequests(now clock.Reading, client session.Client, batch *api.RequestBatch)
	HandleClientClose(client session.ClientID)
	Advance(now clock.Reading) (next clock.Instant, err error)
	NextProposalTime() clock.Instant
	HandOver() (isComplete bool)
	Status() replica.Status
	Statistics() replica.Statistics
	Close()
}

// Dependencies are what a server takes from its process. A nil field selects
// the production one.
type Dependencies struct {
	// FS replaces Config.DataDirectory.
	FS    storage.FS
	Clock func() time.Time
	// Logger replaces JSON lines on standard error.
	Logger *slog.Logger
	// NewReplica replaces replica.New. The Host's Send and Respond are safe for
	// concurrent use.
	NewReplica func(replica.Config, replica.Host, *storage.Store, clock.Reading) (Machine, error)
}

func (d Dependencies) applyDefaults(config Config) Dependencies {
	if d.FS == nil {
		d.FS = storage.NewDirectoryFS(config.DataDirectory)
	}
	if d.Clock == nil {
		d.Clock = time.Now
	}
	if d.Logger == nil {
		d.Logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel}))
	}
	if d.NewReplica == nil {
		d.NewReplica = func(config replica.Config, host replica.Host, store *storage.Store, now clock.Reading) (Machine, error) {
			return replica.New(config, host, store, now)
		}
	}
	return d
}

type server struct {
	identity  *identity.Replica
	logger    *slog.Logger
	loop      *eventLoop
	transport *transport.Transport
	streams   streamTable
	disk      *syncMonitor
	// bucket is nil unless Config.ArchiveURL is set.
	bucket *bucket.Archive
	// trace is nil unless Config.Profiling is set.
	trace *tracing.Buffer

	backgroundTasks  sync.WaitGroup
	stageNanoseconds [eventloop.StageCount]atomic.Int64
	workers.Runner
	peerQuotas [label.MaxLedgers][proof.ReplicaCount]sourceQuota

	// Only the event loop uses these.
	store       *storage.Store
	machine     Machine
	keyringFile keyringFile
	// keyProofPath is beside the high-water mark, so that it outlasts the data directory.
	keyProofPath string
	// tuner is nil unless Config.SharedMachine is set.
	tuner  *sharedmachine.Tuner
	remote remoteFrames
}

// Run serves as the configured replica until ctx ends or the replica fails. An
// empty data directory never means a new ledger: the replica then recovers from
// its peers. CreateDataDirectory creates a ledger.
func Run(ctx context.Context, config Config, dependencies Dependencies) error {

	err := runOnce(ctx, config, dependencies)
	for restartCount := 0; restartCount < maxDamageRestarts && needsRestart(err) && ctx.Err() == nil; restartCount++ {
		err = runOnce(ctx, config, dependencies)
	}
	return err
}

// needsRestart reports whether err has invalidated only the state in memory. A start
// repairs a damaged data file, and loads the manifest that has won a conflict.
func needsRestart(err error) bool {
	_, isConflict := errors.AsType[*replica.ManifestConflictError](err)
	return isConflict || errors.Is(err, storagetypes.ErrDamagedFile)
}

// maxDamageRestarts ends a replica whose disk keeps failing.
const maxDamageRestarts = 16

func runOnce(ctx context.Context, config Config, dependencies Dependencies) (err error) {
	dependencies = dependencies.applyDefaults(config)
	self, genesis, err := config.loadIdentity()
	if err != nil {
		return err
	}
	installedManifest, err := config.loadInstalledManifest(genesis)
	if err != nil {
		return err
	}
	disk := &syncMonitor{FS: dependencies.FS}
	logger := dependencies.Logger.With("replica", self.ID.String())
	memory := newMemoryBudget(heapsize.ReadMemoryBytes(), config.SharedMachine)
	memory.configureHeap()
	var tuner *sharedmachine.Tuner
	if config.SharedMachine {
		tuner = sharedmachine.NewTuner()
	}
	s := &server{identity: self, disk: disk, logger: logger, tuner: tuner}
	// The lock precedes the listener, so that a second process reports the lock.
	storageOptions := config.buildServingOptions(ctx, genesis, logger, tuner, disk)
	storageOptions.RecentBytes, storageOptions.Yield = memory.recentCommitBytes, s.WaitForPriorityWork
	store, remote, err := config.openStore(config.joinArchiveVolume(disk), storageOptions, self, genesis)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, store.Close()) }()
	marks, err := storage.OpenMark(dependencies.FS, config.LocateDisk().Mark)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, marks.Close()) }()
	spilled, err := overflow.New(filepath.Join(config.DataDirectory, "overflow"))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, spilled.Close()) }()

	s.store, s.bucket, s.loop = store, remote, newEventLoop(dependencies.Clock)
	if config.Profiling {
		s.trace = tracing.NewBuffer(func() receipt.Timestamp { return s.loop.readClock().Wall })
	}
	s.keyProofPath = config.FindMarkPath() + identity.KeyProofSuffix
	err = loadKeyProof(self.Keyring, s.keyProofPath)
	if err != nil {
		s.logger.Warn("ignoring the saved key proof", "error", err)
	}
	s.checkKeyProof(config.KeyFile)
	s.keyringFile = keyringFile{path: filepath.Join(config.DataDirectory, keyringFileName), keyring: self.Keyring}
	if err := s.keyringFile.load(); err != nil {
		s.logger.Warn("ignoring damaged keys", "path", s.keyringFile.path, "error", err)
	}
	s.saveKeyProof()
	// The learned manifest comes first: the profile can be too old to know that the signer of manifest_file is revoked.
	if err := self.Keyring.UpdateManifest(installedManifest); err != nil {
		s.logger.Error("ignoring manifest_file, which conflicts with the network's manifest", "path", config.ManifestFile, "error", err)
	}
	defer func() { err = errors.Join(err, s.keyringFile.maybeResolveConflict(err)) }()
	closeListeners, err := s.startListeners(config)
	if err != nil {
		return err
	}
	defer closeListeners()
	defer s.loop.stop()

	replicaConfig := replica.Config{
		Keyring: self.Keyring, Genesis: genesis, ID: self.ID, Signer: signature.NewSigner(self.Key), BinaryVersion: buildinfo.GetVersion(),
		Marks: marks, Verifier: self.Keyring.Verifier(), Tables: table.Options{Overflow: spilled}, Logger: s.logger, Options: replica.DefaultOptions(),
		VerifyAuditor: self.VerifyAuditor, Trace: s.trace, HasEarlierIDs: !genesis.Network.HasOnlyHomeIDs(),
	}
	space := newDiskSpaceMonitor(checkDiskSpace, config.DataDirectory, config.getArchiveDirectory())
	replicaConfig.Checkpoints, err = config.openCheckpoints(remote, genesis, self, logger, func() error {
		return checkSpareSpace(space.stateBytes.Load(), config.DataDirectory)
	})
	if err != nil {
		return err
	}
	replicaConfig.Sleep = func(duration time.Duration) { timing.Sleep(ctx, duration) }
	clockFile := openClockFile(config.DataDirectory, s.logger)
	defer clockFile.startSynchronizing()()
	replicaConfig.ConfirmedTime = &clockFile.confirmedTime
	replicaConfig.GetIdleCPURatio = s.tuner.GetIdleCPURatio
	replicaConfig.Options.Detection.ReceiptMemoryBytes, replicaConfig.Options.MaxPendingBytes = memory.receiptBytes, memory.pendingBytes
	replicaConfig.Options.RecentEventBytes = memory.recentEventBytes
	replicaConfig.CheckStorage = space.pollShortage
	replicaConfig.IsDiskCongested = func() bool { return disk.isCongested(time.Now()) }
	_, _ = rand.Read(replicaConfig.Seed[:]) // crypto/rand.Read never returns an error.
	s.machine, err = dependencies.NewReplica(replicaConfig, s, store, s.loop.readClock())
	if err != nil {
		return fmt.Errorf("start replica %s: %w", self.ID, err)
	}
	if remote != nil {
		if !remote.GetStatus().IsKnown {
			config.maybeCreateArchiveDirectory(ctx, logger)
		}
		remote.Start(func() { s.loop.submit(func(clock.Reading) {}) })
	}
	return s.runMachine(ctx)
}

func (s *server) runMachine(ctx context.Context) (err error) {
	s.logger.Info("replica started", "height", s.machine.Status().Height)
	s.loop.beforeRound = s.maybeCollectFrames
	defer context.AfterFunc(ctx, s.stopAfterHandOver)()
	err = s.loop.run(s.advance)
	if err != nil {
		s.logger.Error("replica failed", "error", err)
	} else {
		s.logger.Info("replica is stopping")
	}
	if s.bucket != nil {
		s.bucket.Close() // This ends the queries that wait for it.
	}
	s.backgroundTasks.Wait()
	s.machine.Close()
	return err
}

func (s *server) advance(now clock.Reading) (clock.Instant, error) {
	if now.Monotonic >= s.remote.collectAt {
		// The proposal became due during this round's inputs, and must not miss the batched frames.
		return now.Monotonic, nil
	}
	next, err := s.machine.Advance(now)
	next = min(next, s.scheduleCollection(now.Monotonic))
	s.tuner.AdjustThreads()
	if s.keyringFile.checkForChange() {
		keyring := s.identity.Keyring
		s.logger.Info("learned keys", "manifest_version", keyring.Manifest().Version, "key_epoch", keyring.CurrentEpoch(s.identity.ID.Ledger))
		s.streams.endRevokedStreams(keyring.Manifest(), now.Wall.Time())
		err = cmp.Or(err, s.keyringFile.save(keyring.Manifest()))
		s.saveKeyProof()
	}
	return next, err
}

func (s *server) startListeners(config Config) (closeListeners func(), err error) {
	id := s.identity.ID
	address := cmp.Or(config.ListenAddress, s.identity.Keyring.Manifest().Ledgers[id.Ledger].Replicas[id.Index].Address)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen_address: %w", err)
	}
	clients := newClientListener(s, listener.Addr())
	s.transport = transport.New(transport.Config{
		Identity: s.identity, Listener: listener, Receive: s.receiveFrame, NotifyFrames: s.submitRemoteFrames, HandleDisconnect: s.handleDisconnect,
		AcceptClient: clients.addConnection, Logger: s.logger,
	})
	closeMonitor, err := s.startMonitor(config)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	service := s.newGRPCServer()
	go s.transport.Serve()
	go func() { _ = service.Serve(clients) }() // It returns only once it is stopped.
	s.logger.Info("listening", "address", address, "monitor_address", config.MonitorAddress)
	return func() {
		_ = s.transport.Close()
		service.Stop()
		closeMonitor()
	}, nil
}
