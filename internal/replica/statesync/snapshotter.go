package statesync

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// SnapshotOptions configures snapshots. The replicas of a ledger can vouch for
// each other's snapshots only if their options are equal.
type SnapshotOptions struct {
	// Period is the length of the windows of block time whose first block may take
	// a snapshot. It bounds the disk bandwidth of snapshots.
	Period time.Duration
	// A snapshot is due each time the log has grown by the size of the state,
	// but at least MinLogBytes and at most MaxLogBytes, which bounds replay time.
	MinLogBytes, MaxLogBytes int64
	// ChunkBytes is the unit of a transfer: a power of two, at most table.ChunkSize.
	ChunkBytes int
	// MaxLagBlocks is how many blocks a replica fetches rather than a snapshot.
	MaxLagBlocks uint64
}

// DefaultSnapshotOptions returns the production settings.
func DefaultSnapshotOptions() SnapshotOptions {
	return SnapshotOptions{
		Period: 15 * time.Second, MinLogBytes: 8 << 20, MaxLogBytes: 96 << 20, ChunkBytes: table.ChunkSize, MaxLagBlocks: 256,
	}
}

// SnapshotSource is the state that a Snapshotter captures.
type SnapshotSource interface {
	Tables() *table.Store
	CommittedHeight() uint64
	CommittedTime() receipt.Timestamp
	// LogBytes returns the total size of all blocks, which is equal on all replicas.
	LogBytes() int64
}

// SnapshotStore is the disk that a Snapshotter writes to. It is safe for concurrent use.
type SnapshotStore interface {
	ReadEntry(height uint64) (storagetypes.Entry, error)
	// CreateSnapshot starts the snapshot of the state after entry.
	CreateSnapshot(entry storagetypes.Entry, epochChain []byte) (storagetypes.SnapshotWriter, error)
	// SetPruneLimit protects the blocks from height on, and from time on, from pruning.
	SetPruneLimit(height uint64, time int64)
}

// SnapshotterConfig is what NewSnapshotter needs.
type SnapshotterConfig struct {
	Source  SnapshotSource
	Store   SnapshotStore
	Keyring *proof.Keyring
	// GetOldestNeededHeight returns the lowest block that the state refers to.
	GetOldestNeededHeight func() uint64
	// A write pauses while IsDiskCongested, unless GetIdleCPURatio is low. If either is nil, it never pauses.
	IsDiskCongested func() bool
	GetIdleCPURatio func() float64
	Options         SnapshotOptions
}

// Snapshotter selects the heights of a replica's own snapshots, and writes them
// in the background. It is not safe for concurrent use.
type Snapshotter struct {
	loop   *eventloop.Loop
	config SnapshotterConfig

	// window is that of the last committed block, and windowLogBytes the log's size
	// after its first block.
	window, windowLogBytes int64
	// captured awaits the end of the write in progress.
	captured       *table.Snapshot
	capturedHeight uint64
	write          *snapshotWrite
}

// NewSnapshotter returns a Snapshotter for the state at genesis.
func NewSnapshotter(loop *eventloop.Loop, config SnapshotterConfig) *Snapshotter {
	return &Snapshotter{loop: loop, config: config}
}

// computeWindow returns the window of the committed block. Ledgers have
// different phases, so that those on one disk do not write at once.
func (s *Snapshotter) computeWindow() int64 {
	const phaseStep = 157 // odd and near 256 divided by the golden ratio, so phases spread evenly
	period := max(s.config.Options.Period.Microseconds(), 1)
	phase := period * int64(uint8(s.loop.ID().Ledger)*phaseStep) / 256
	return (int64(s.config.Source.CommittedTime()) + phase) / period
}

// HandleCommit captures the state if a snapshot is due. That depends only on committed
// blocks, and not on earlier snapshots, so all replicas select the same heights.
func (s *Snapshotter) HandleCommit() {
	s.updatePruneLimit()
	source, options, window := s.config.Source, &s.config.Options, s.computeWindow()
	if window == s.window {
		return
	}
	previousBytes := s.windowLogBytes
	s.window, s.windowLogBytes = window, source.LogBytes()
	interval := max(min(source.Tables().SizeBytes(), options.MaxLogBytes), options.MinLogBytes)
	if s.windowLogBytes/interval != previousBytes/interval {
		s.releaseCaptured()
		s.captured, s.capturedHeight = source.Tables().Snapshot(), source.CommittedHeight()
	}
}

// resetSchedule continues the schedule from an installed snapshot.
func (s *Snapshotter) resetSchedule() {
	s.window, s.windowLogBytes = s.computeWindow(), s.config.Source.LogBytes()
	s.updatePruneLimit()
}

// updatePruneLimit also keeps the last period, whose outcomes clients may still retry for.
func (s *Snapshotter) updatePruneLimit() {
	s.config.Store.SetPruneLimit(s.config.GetOldestNeededHeight(), int64(s.config.Source.CommittedTime().Add(-s.config.Options.Period)))
}

func (s *Snapshotter) releaseCaptured() {
	if s.captured != nil {
		s.captured.Release()
		s.captured = nil
	}
}

// Close abandons unfinished snapshots. Background work must have ended.
func (s *Snapshotter) Close() {
	s.releaseCaptured()
	if s.write != nil {
		_ = s.write.closeFile() // The next start removes a partial file.
	}
}
