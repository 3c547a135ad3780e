package statesync

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// Replayer executes certified blocks, as execution.Engine does.
type Replayer interface {
	CommittedHeight() uint64
	PreparePayload(encoded []byte) *execution.Inputs
	ReplayBlock(block *consensus.Block, inputs *execution.Inputs, certified *proof.CertifiedHeader) *execution.Result
	ReplayCompactEntry(entry *storagetypes.Entry) error
	ReplayLog(store archive.Store, lastHeight uint64) error
}

// RepairStore is the damaged log.
type RepairStore interface {
	archive.Store
	CommittedHeight() uint64
	ReadEntry(height uint64) (storagetypes.Entry, error)
	FillGap(entries []storagetypes.Entry) error
	// NextTask returns slow work for a background thread, or nil.
	NextTask() func()
	Err() error
}

// LogRepair is a replay that waits for peers to supply blocks that the log has lost,
// and executes the archive if they have no snapshot.
// The log still has the replica's last vote, so the repair needs no quorum, unlike a
// recovery. Until it ends, the replica only exchanges blocks and snapshots.
type LogRepair struct {
	loop     *eventloop.Loop
	replayer Replayer
	store    RepairStore
	loader   *Loader

	// missingHeight is where the last replay stopped, or 0.
	missingHeight uint64
	// fetched holds the executed entries that are not stored yet, in ascending order.
	fetched      []storagetypes.Entry
	fetchedBytes int

	startTime clock.Instant
	// isReplayingArchive reports that the last step has executed compact blocks, and archiveErr why it could not.
	isReplayingArchive bool
	archiveErr         error
}

// NewLogRepair starts a repair after the committed block of replayer.
func NewLogRepair(loop *eventloop.Loop, replayer Replayer, store RepairStore, loader *Loader) *LogRepair {
	return &LogRepair{loop: loop, replayer: replayer, store: store, loader: loader, startTime: loop.Now()}
}

// CheckReady returns what the repair waits for, or nil if r is nil.
func (r *LogRepair) CheckReady() error {
	if r == nil {
		return nil
	}
	if r.isReplayingArchive {
		return fmt.Errorf("recovering without a snapshot: replaying the archive at block %d of %d", r.getNextHeight(), r.store.CommittedHeight())
	}
	err := fmt.Errorf("recovering a damaged log: waiting for a peer that has block %d of %d", r.getNextHeight(), r.store.CommittedHeight())
	if r.archiveErr != nil {
		return fmt.Errorf("%w: %w; if no peer has a snapshot, use 'replica restore --snapshot-only'", err, r.archiveErr)
	}
	return err
}

func (r *LogRepair) getNextHeight() uint64 { return r.replayer.CommittedHeight() + 1 }

// FetchMissing replaces Loader.Advance during the repair, and returns when to call it again.
func (r *LogRepair) FetchMissing() clock.Instant {
	r.loader.maybeRestoreFetched()
	if r.loader.isRestoring {
		return clock.Never
	}
	retryTime, err := r.loader.syncer.AdvanceRepair(r.loop.Now(), r.missingHeight, r.loader.config.MaxLagBlocks)
	r.loop.Halt(err)
	if r.isReplayingArchive {
		return r.loop.Now()
	}
	return retryTime
}

// ContinueReplay executes the block that a peer has sent, and then the logged blocks
// after it. It reports whether the whole log is replayed. A failure halts the loop.
func (r *LogRepair) ContinueReplay() (isComplete bool) {
	r.loop.Halt(r.store.Err())
	entry, found := r.loader.syncer.TakeRepairEntry(r.getNextHeight())
	if found {
		r.loop.Halt(r.executeFetchedEntry(entry))
	}
	height := r.getNextHeight()
	r.isReplayingArchive = r.maybeReplayArchive()
	if r.loop.Err() != nil || r.getNextHeight() == r.missingHeight {
		return false
	}
	err := r.replayUntilGap()
	if err != nil && !errors.Is(err, storagetypes.ErrPruned) {
		r.loop.Halt(err)
		return false
	}
	isComplete = err == nil
	r.missingHeight = r.getNextHeight()
	if isComplete || r.missingHeight > height || IsSegmentFull(len(r.fetched), r.fetchedBytes) {
		r.loop.Halt(r.storeFetchedEntries())
	}
	return isComplete && r.loop.Err() == nil
}

func (r *LogRepair) replayUntilGap() error {
	err := r.replayer.ReplayLog(r.store, r.store.CommittedHeight())
	// A read of damaged records schedules the task that turns them into a gap.
	for failedHeight := uint64(0); errors.Is(err, storagetypes.ErrCorrupt) && failedHeight < r.getNextHeight(); {
		failedHeight = r.getNextHeight()
		runTask := r.store.NextTask()
		if runTask != nil {
			runTask()
		}
		r.loop.Halt(r.store.Err())
		err = r.replayer.ReplayLog(r.store, r.store.CommittedHeight())
	}
	return err
}

// executeFetchedEntry trusts only the certified parts of entry, and derives the
// events and index keys itself. One peer is therefore enough, even if it lies.
func (r *LogRepair) executeFetchedEntry(entry storagetypes.Entry) error {
	block, blockErr := consensus.ParseBlock(entry.Block)
	certified, headerErr := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	err := errors.Join(blockErr, headerErr)
	if err != nil {
		return err
	}
	if len(r.fetched) > 0 && r.fetched[len(r.fetched)-1].Height+1 != block.Height {
		r.loop.Halt(r.storeFetchedEntries()) // A snapshot has skipped the heights in between.
	}
	result := r.replayer.ReplayBlock(block, r.replayer.PreparePayload(block.Payload), &certified)
	if r.loop.Err() != nil {
		return r.loop.Err()
	}
	entry.Time, entry.Events = int64(block.Time), result.Events.Encoded
	storedKeys, _ := result.SplitIndexKeys()
	entry.Fingerprints = storagetypes.AppendFingerprints(nil, storedKeys)
	r.fetched = append(r.fetched, entry)
	r.fetchedBytes += entry.SizeBytes()
	return nil
}

func (r *LogRepair) storeFetchedEntries() error {
	entries := r.fetched
	if len(entries) == 0 {
		return nil
	}
	r.fetched, r.fetchedBytes = nil, 0
	return r.store.FillGap(entries)
}
