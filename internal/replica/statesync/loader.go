package statesync

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// maxLagBlocksFromGenesis replaces MaxLagBlocks for a replica without a snapshot:
// a few blocks of an import can hold more than the state.
const maxLagBlocksFromGenesis = 8

// SnapshotTarget is the state that a Loader replaces.
type SnapshotTarget interface {
	Tables() *table.Store
	CommittedHeight() uint64
	InstallSnapshot(restorer *table.Restorer, certifiedHeader []byte) error
}

// LoaderStore is the disk that a Loader reads from.
type LoaderStore interface {
	Store
	AttestationStore
	// DiscardSnapshot removes the latest snapshot.
	DiscardSnapshot() error
	// SkipToEntry durably commits entry and leaves a gap below it.
	SkipToEntry(entry storagetypes.Entry) error
	// Err returns the failure of an earlier write or task.
	Err() error
}

// Consensus tells a Loader how far the replica lags.
type Consensus interface {
	// NeedsSnapshot reports whether the peers have pruned the replica's next block.
	NeedsSnapshot() bool
	// IsCatchingUp reports whether the peers' blocks are known to extend the replica's own.
	IsCatchingUp() bool
	CertifiedHeight() uint64
}

// LoaderConfig is what NewLoader needs.
type LoaderConfig struct {
	Target SnapshotTarget
	Store  LoaderStore
	// Snapshotter continues its schedule from each installed snapshot.
	Snapshotter *Snapshotter
	Keyring     *proof.Keyring
	Verifier    signing.Verifier
	Signer      signing.Signer
	// BeforeInstall and AfterInstall surround the installation of a snapshot from peers.
	// BeforeInstall must revert any uncommitted block.
	BeforeInstall, AfterInstall func()
	// FrameKind is the first byte of each frame.
	FrameKind byte
	// MaxLagBlocks is that of SnapshotOptions.
	MaxLagBlocks uint64
}

// Loader installs snapshots: the stored one at start, and one from peers when the
// replica lags. It runs the replica's Syncer. It is not safe for concurrent use.
type Loader struct {
	loop        *eventloop.Loop
	config      LoaderConfig
	syncer      *Syncer
	isRestoring bool
	// installCount counts the snapshots that were installed since the replica last kept up.
	installCount uint64
}

// NewLoader returns a Loader that has installed nothing.
func NewLoader(loop *eventloop.Loop, config LoaderConfig) *Loader {
	l := &Loader{loop: loop, config: config}
	l.syncer = New(loop.ID().Index, config.Store, syncerHost{l})
	l.syncer.attester = &attester{loop.ID(), config.Store, config.Keyring, config.Signer, config.Verifier}
	return l
}

// Close releases the snapshots that peers lease.
func (l *Loader) Close() { l.syncer.Close() }

// HandleFrame handles a frame, without its first byte, from the replica at index from.
func (l *Loader) HandleFrame(from uint8, body []byte) {
	l.syncer.HandleMessage(l.loop.Now(), from, body)
}

// Progress is Syncer.Progress.
func (l *Loader) Progress() (height uint64, storedChunks, totalChunks int) {
	return l.syncer.Progress()
}

// GetMissingHistory is Syncer.GetMissingHistory.
func (l *Loader) GetMissingHistory() (height uint64, isCopying bool) {
	return l.syncer.GetMissingHistory()
}

// Advance fetches and installs a snapshot if one is worth it, and returns when to call it again.
func (l *Loader) Advance(core Consensus) clock.Instant {
	l.loop.Halt(l.config.Store.Err())
	l.maybeRestoreFetched()
	if core.CertifiedHeight() <= l.config.Target.CommittedHeight()+consensus.MaxWindowBlocks {
		l.installCount = 0
	}
	next, err := l.syncer.Advance(l.loop.Now(), l.computeMinSnapshotHeight(core))
	l.loop.Halt(err)
	return next
}

// computeMinSnapshotHeight returns the lowest height of a snapshot that is worth
// fetching, or 0 if none is.
func (l *Loader) computeMinSnapshotHeight(core Consensus) uint64 {
	// If a restore takes as long as MaxLagBlocks, a constant limit would start one after another.
	maxLag := l.config.MaxLagBlocks * (1 + l.installCount)
	if l.config.Store.SnapshotHeight() == 0 {
		maxLag = min(maxLag, maxLagBlocksFromGenesis)
	}
	height := l.config.Target.CommittedHeight()
	switch {
	case l.isRestoring:
		return 0
	case core.NeedsSnapshot():
		return height + 1
	case core.CertifiedHeight() > height+maxLag && (height == 0 || core.IsCatchingUp()):
		return height + maxLag
	default:
		return 0
	}
}

// LoadSnapshot installs the latest snapshot at start. It discards a corrupt one;
// the log or the peers then supply the state. One with a damaged data file awaits its repair.
func (l *Loader) LoadSnapshot() error {
	height := l.config.Store.SnapshotHeight()
	if height == 0 {
		return nil
	}
	restorer := l.config.Target.Tables().NewRestorer()
	defer restorer.Abort()
	snapshot, err := RestoreSnapshot(l.loop, l.config.Store, height, restorer)
	if errors.Is(err, storagetypes.ErrDamagedFile) {
		l.logDamagedFile(height, err)
		return nil
	}
	if errors.Is(err, storagetypes.ErrCorrupt) {
		l.loop.Logger().Error("discarding a corrupt snapshot", "height", height, "error", err)
		return l.config.Store.DiscardSnapshot()
	}
	if err != nil {
		return fmt.Errorf("load the snapshot at height %d: %w", height, err)
	}
	l.loop.Logger().Info("loaded a snapshot", "height", height, "bytes", snapshot.SumBytes())
	return l.installSnapshot(snapshot, restorer)
}

func (l *Loader) logDamagedFile(height uint64, err error) {
	l.loop.Logger().Error("the snapshot cannot be loaded until a peer has supplied a data file", "height", height, "error", err)
}

func (l *Loader) installSnapshot(snapshot *storagetypes.Snapshot, restorer *table.Restorer) error {
	err := l.config.Keyring.AddEpochChain(snapshot.EpochChain)
	if err == nil && l.config.Store.CommittedHeight() < snapshot.Entry.Height {
		err = l.config.Store.SkipToEntry(snapshot.Entry)
	}
	if err != nil {
		return err
	}
	l.config.Snapshotter.abandonWrites()
	err = l.config.Target.InstallSnapshot(restorer, snapshot.Entry.CertifiedHeader)
	if err != nil {
		return err
	}
	l.config.Snapshotter.resetSchedule()
	return nil
}

// maybeRestoreFetched installs a snapshot that the Syncer has fetched. Blocks
// keep committing while its tables are built.
func (l *Loader) maybeRestoreFetched() {
	height := l.config.Store.SnapshotHeight()
	if l.isRestoring || height <= l.config.Target.CommittedHeight() || len(l.config.Store.ListDamagedFiles()) > 0 {
		return
	}
	l.isRestoring = true
	restorer := l.config.Target.Tables().NewRestorer()
	var snapshot *storagetypes.Snapshot
	var err error
	l.loop.RunInBackground(func() { snapshot, err = RestoreSnapshot(l.loop, l.config.Store, height, restorer) }, func() {
		defer restorer.Abort()
		l.isRestoring = false
		switch {
		case l.loop.Err() != nil || height <= l.config.Target.CommittedHeight() || height < l.config.Store.SnapshotHeight():
		case errors.Is(err, storagetypes.ErrDamagedFile):
			l.logDamagedFile(height, err)
		case err != nil:
			l.loop.Halt(fmt.Errorf("load the fetched snapshot at height %d: %w", height, err))
		default:
			l.continueFromSnapshot(snapshot, restorer)
		}
	})
}

func (l *Loader) continueFromSnapshot(snapshot *storagetypes.Snapshot, restorer *table.Restorer) {
	l.config.BeforeInstall()
	l.loop.Halt(l.installSnapshot(snapshot, restorer))
	if l.loop.Err() != nil {
		return
	}
	l.installCount++
	l.config.AfterInstall()
	l.loop.Logger().Info("installed a snapshot from peers", "height", snapshot.Entry.Height, "bytes", snapshot.SumBytes())
}
