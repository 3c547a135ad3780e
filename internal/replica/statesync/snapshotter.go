package statesync

import (
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// checkpointsPerPeriod shortens the replay of a ledger that logs more than MaxLogBytes in a period.
	checkpointsPerPeriod = 3
	// maxQueuedWrites bounds the incomplete checkpoints, and maxWritesInMemory those that hold records
	// in memory. Since none can be skipped, a commit beyond either limit waits for the disk.
	maxQueuedWrites   = 1024
	maxWritesInMemory = 16
)

// SnapshotOptions configures snapshots. The replicas of a ledger can attest
// each other's snapshots only if their options are equal.
type SnapshotOptions struct {
	// Period is divided into checkpointsPerPeriod windows of block time, whose first block may
	// take a snapshot. In format version 1 it is one window. It also delays pruning.
	Period time.Duration
	// A snapshot is due each time the log has grown by the size of the state, but at least MinLogBytes
	// and at most MaxLogBytes. For checkpoints, that interval is MinLogBytes times a power of two.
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
	// UsesFormatVersion1 means that the state can have no checkpoint yet.
	UsesFormatVersion1() bool
}

// SnapshotStore is the disk that a Snapshotter writes to. It is safe for concurrent use.
type SnapshotStore interface {
	ReadEntry(height uint64) (storagetypes.Entry, error)
	// CreateSnapshot starts the snapshot of the state after entry.
	CreateSnapshot(entry storagetypes.Entry, epochChain []byte) (storagetypes.SnapshotWriter, error)
	CreateDataFile(access storagetypes.FileAccess) (storagetypes.DataFileWriter, error)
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
	// SaveHeads runs on any thread before a snapshot is written, since no start replays the blocks up to that one.
	SaveHeads func() error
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
	// writes are stored one at a time, in order.
	writes []*snapshotWrite
}

// NewSnapshotter returns a Snapshotter for the state at genesis.
func NewSnapshotter(loop *eventloop.Loop, config SnapshotterConfig) *Snapshotter {
	return &Snapshotter{loop: loop, config: config}
}

// getWindowDuration keeps the windows of format version 1, because they select the first checkpoint after it.
// A replay must take the same ones, since a checkpoint changes which slots later records get.
func (s *Snapshotter) getWindowDuration() time.Duration {
	if s.config.Source.UsesFormatVersion1() {
		return s.config.Options.Period
	}
	return s.config.Options.Period / checkpointsPerPeriod
}

// computeWindow returns the window of the committed block.
func (s *Snapshotter) computeWindow() int64 {
	return s.computeWindowAt(s.config.Source.CommittedTime(), s.getWindowDuration())
}

// computeWindowAt gives ledgers different phases, so that those on one disk do not write at once.
func (s *Snapshotter) computeWindowAt(blockTime receipt.Timestamp, duration time.Duration) int64 {
	const phaseStep = 157 // odd and near 256 divided by the golden ratio, so phases spread evenly
	period := max(duration.Microseconds(), 1)
	phase := period * int64(uint8(s.loop.ID().Ledger)*phaseStep) / 256
	return (int64(blockTime) + phase) / period
}

// StartsWindow reports whether HandleCommit reads the tables for a block at blockTime, in the current format. It is safe on any thread.
func (s *Snapshotter) StartsWindow(parentTime, blockTime receipt.Timestamp) bool {
	duration := s.config.Options.Period / checkpointsPerPeriod
	return s.computeWindowAt(blockTime, duration) != s.computeWindowAt(parentTime, duration)
}

// HandleCommit captures the state if a snapshot is due. That depends only on committed
// blocks, and not on earlier snapshots, so all replicas select the same heights.
func (s *Snapshotter) HandleCommit() {
	s.updatePruneLimit()
	source, window := s.config.Source, s.computeWindow()
	if window == s.window {
		return
	}
	previousBytes := s.windowLogBytes
	s.window, s.windowLogBytes = window, source.LogBytes()
	interval := s.computeIntervalBytes()
	if s.windowLogBytes/interval != previousBytes/interval && !source.UsesFormatVersion1() {
		s.captureState()
	}
}

// computeIntervalBytes lets a replay take about as long as the loading of the state. In a longer interval,
// more writes replace each other, and more short-lived records are never written (journal/write-bandwidth.md).
func (s *Snapshotter) computeIntervalBytes() int64 {
	source, options := s.config.Source, &s.config.Options
	stateBytes := source.Tables().SizeBytes()
	// Each interval divides the longest one, so a changing size cannot postpone a checkpoint beyond that.
	interval := options.MinLogBytes
	for interval < stateBytes && 2*interval <= options.MaxLogBytes {
		interval *= 2
	}
	return interval
}

// CheckProgress returns an error if the writes are so far behind that commits would soon wait for them.
func (s *Snapshotter) CheckProgress() error {
	if percent := s.computeBacklogPercent(); percent >= 50 {
		return fmt.Errorf("%d checkpoints wait for the disk, which is %d%% of the limit, expected under 50%%", len(s.writes), percent)
	}
	return nil
}

func (s *Snapshotter) computeBacklogPercent() int {
	inMemoryCount := 0
	for _, w := range s.writes {
		if w.task.isHoldingRecords() {
			inMemoryCount++
		}
	}
	return max(100*inMemoryCount/maxWritesInMemory, 100*len(s.writes)/maxQueuedWrites)
}

func (s *Snapshotter) captureState() {
	for s.computeBacklogPercent() >= 100 && s.loop.Err() == nil {
		s.reduceBacklog()
	}
	if s.loop.Err() != nil {
		return
	}
	task := &snapshotTask{config: &s.config, ledger: s.loop.ID().Ledger, height: s.config.Source.CommittedHeight(), checkpoint: s.config.Source.Tables().Checkpoint()}
	s.writes = append(s.writes, &snapshotWrite{task: task, sizeBytes: task.checkpoint.SizeBytes()})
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

// abandonWrites must precede the replacement of the tables' contents.
func (s *Snapshotter) abandonWrites() {
	for _, w := range s.writes {
		w.task.abandonWrite()
	}
	s.writes = nil
}

// Close abandons unfinished snapshots.
func (s *Snapshotter) Close() { s.abandonWrites() }
