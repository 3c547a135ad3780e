package replica

import (
	"encoding/binary"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

// blockOverheadBytes charges each block for its certificate, its lock and the
// fixed cost of its replay.
const blockOverheadBytes = 1024

// logBytesKey is the key of the only record of snapshots.logBytes.
var logBytesKey = []byte{0}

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

func defaultSnapshotOptions() SnapshotOptions {
	return SnapshotOptions{
		Period: 15 * time.Second, MinLogBytes: 8 << 20, MaxLogBytes: 96 << 20, ChunkBytes: table.ChunkSize, MaxLagBlocks: 256,
	}
}

type snapshotStore interface {
	statesync.Store
	// CreateSnapshot starts the snapshot of the state after entry, on any thread.
	CreateSnapshot(entry storagetypes.Entry, epochChain []byte) (storagetypes.SnapshotWriter, error)
	// DiscardSnapshot removes the latest snapshot.
	DiscardSnapshot() error
	// SkipToEntry durably commits entry and leaves a gap below it.
	SkipToEntry(entry storagetypes.Entry) error
	// SetPruneLimit protects the blocks from height on, and from time on, from pruning.
	SetPruneLimit(height uint64, time int64)
	// Err returns the failure of an earlier write or task.
	Err() error
}

type snapshots struct {
	// logBytes holds the replicated total size of all blocks and their events.
	logBytes *table.Table
	// window is that of the last committed block, and windowLogBytes the total
	// after its first block.
	window, windowLogBytes int64
	// captured awaits the end of the write in progress.
	captured       *table.Snapshot
	capturedHeight uint64
	write          *snapshotWrite

	syncer      *statesync.Syncer
	isRestoring bool
}

func (s *snapshots) getLogBytes() int64 {
	if value, found := s.logBytes.Get(logBytesKey); found {
		return int64(binary.BigEndian.Uint64(value))
	}
	return 0
}

// recordBlockSize runs inside the block's transaction.
func (r *Replica) recordBlockSize(block *consensus.Block) {
	total := r.snapshots.getLogBytes() + int64(blockOverheadBytes+len(block.Payload)+len(r.executed.events.encoded))
	var value [8]byte
	binary.BigEndian.PutUint64(value[:], uint64(total))
	r.snapshots.logBytes.Put(logBytesKey, value[:])
}

// computeSnapshotWindow returns the window of the committed block. Ledgers have
// different phases, so that those on one disk do not write at once.
func (r *Replica) computeSnapshotWindow() int64 {
	const phaseStep = 157 // odd and near 256 divided by the golden ratio, so phases spread evenly
	period := max(r.config.Options.Snapshot.Period.Microseconds(), 1)
	phase := period * int64(uint8(r.config.ID.Ledger)*phaseStep) / 256
	return (int64(r.committed.Header.Time) + phase) / period
}

// maybeTakeSnapshot runs after each commit. Its decision depends only on committed
// blocks, and not on earlier snapshots, so all replicas select the same heights.
func (r *Replica) maybeTakeSnapshot(block *consensus.Block) {
	r.updatePruneLimit()
	s, options, window := &r.snapshots, &r.config.Options.Snapshot, r.computeSnapshotWindow()
	if window == s.window {
		return
	}
	previousBytes := s.windowLogBytes
	s.window, s.windowLogBytes = window, s.getLogBytes()
	interval := max(min(r.tables.SizeBytes(), options.MaxLogBytes), options.MinLogBytes)
	if s.windowLogBytes/interval != previousBytes/interval {
		s.releaseCaptured()
		s.captured, s.capturedHeight = r.tables.Snapshot(), block.Height
	}
}

// updatePruneLimit also keeps the last period, whose outcomes clients may still retry for.
func (r *Replica) updatePruneLimit() {
	r.store.SetPruneLimit(r.ledger.OldestNeededHeight(), int64(r.committed.Header.Time.Add(-r.config.Options.Snapshot.Period)))
}

func (s *snapshots) releaseCaptured() {
	if s.captured != nil {
		s.captured.Release()
		s.captured = nil
	}
}

func (r *Replica) closeSnapshots() {
	r.snapshots.releaseCaptured()
	if r.snapshots.write != nil {
		_ = r.snapshots.write.closeFile() // The next start removes a partial file.
	}
	r.snapshots.syncer.Close()
}
