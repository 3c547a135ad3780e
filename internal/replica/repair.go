package replica

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// logRepair is a replay that waits for peers to supply blocks that the log has lost.
// The log still has the replica's last vote, so the repair needs no quorum, unlike a
// recovery. Until it ends, the replica only exchanges blocks and snapshots.
type logRepair struct {
	// missingHeight is where the last replay stopped, or 0.
	missingHeight uint64
	// fetched holds the executed entries that are not stored yet, in ascending order.
	fetched      []storagetypes.Entry
	fetchedBytes int
}

// statelessLog makes the Core of a replica under repair a recovering one, which
// neither signs nor permits a read. That Core gets no message and no tick.
type statelessLog struct{ Store }

func (statelessLog) State() []byte { return nil }

// startFromLog replays the log and starts consensus, or starts a repair at the first unreadable block.
func (r *Replica) startFromLog() error {
	err := r.replayLog()
	if errors.Is(err, storagetypes.ErrCorrupt) || errors.Is(err, storagetypes.ErrPruned) {
		r.logger.Error("the log is damaged; repairing it from peers", "height", r.committed.Header.Height+1, "error", err)
		r.repair = &logRepair{}
		return r.startConsensus(statelessLog{r.store})
	}
	if err != nil {
		return err
	}
	return r.startConsensus(r.store)
}

// checkLogIntact returns why the replica is not ready during a repair.
func (r *Replica) checkLogIntact() error {
	if r.repair == nil {
		return nil
	}
	return fmt.Errorf("recovering a damaged log: waiting for a peer that has block %d of %d",
		r.committed.Header.Height+1, r.store.CommittedHeight())
}

// refuseOutcomeRequests responds to the submits and watches of batch and removes them.
// A replay resolves no watch, which would then report a decided order as unknown.
func (r *Replica) refuseOutcomeRequests(s *session, batch *api.RequestBatch) {
	for _, submit := range batch.Submits {
		r.respondWithError(replyAddress{s, submit.Tag}, api.ErrorCode_UNAVAILABLE, r.checkLogIntact())
	}
	for _, entry := range batch.Watches {
		r.respondWithError(replyAddress{s, entry.Tag}, api.ErrorCode_UNAVAILABLE, r.checkLogIntact())
	}
	batch.Submits, batch.Watches = nil, nil
}

// advanceRepair replaces Advance during a repair.
func (r *Replica) advanceRepair() receipt.Timestamp {
	r.halt(r.store.Err())
	r.halt(r.continueRepair())
	if r.repair == nil || r.err != nil {
		return r.now
	}
	r.maybeRestoreFetched()
	r.flushResponses()
	if r.snapshots.isRestoring {
		return receipt.Never
	}
	retryTime, err := r.snapshots.syncer.AdvanceRepair(r.now, r.repair.missingHeight, r.config.Options.Snapshot.MaxLagBlocks)
	r.halt(err)
	return retryTime
}

// continueRepair executes the block that a peer has sent, and then the logged blocks after it.
func (r *Replica) continueRepair() error {
	entry, found := r.snapshots.syncer.TakeRepairEntry(r.committed.Header.Height + 1)
	if found {
		r.halt(r.executeFetchedEntry(entry))
	}
	height := r.committed.Header.Height + 1
	if r.err != nil || height == r.repair.missingHeight {
		return r.err
	}
	err := r.replayLog()
	// A read of damaged records schedules the task that turns them into a gap.
	for failedHeight := uint64(0); errors.Is(err, storagetypes.ErrCorrupt) && failedHeight <= r.committed.Header.Height; {
		failedHeight = r.committed.Header.Height + 1
		runTask := r.store.NextTask()
		if runTask != nil {
			runTask()
		}
		r.halt(r.store.Err())
		err = r.replayLog()
	}
	if err != nil && !errors.Is(err, storagetypes.ErrPruned) {
		return err
	}
	isComplete := err == nil
	r.repair.missingHeight = r.committed.Header.Height + 1
	if isComplete || r.repair.missingHeight > height || statesync.IsSegmentFull(len(r.repair.fetched), r.repair.fetchedBytes) {
		r.halt(r.storeFetchedEntries())
	}
	if !isComplete || r.err != nil {
		return r.err
	}
	r.repair, r.repairSnapshotCount = nil, r.core.Counters().SnapshotsInstalled
	r.logger.Info("repaired the log", "height", r.committed.Header.Height)
	return r.startConsensus(r.store)
}

// executeFetchedEntry trusts only the certified parts of entry, and derives the
// events and index keys itself. One peer is therefore enough, even if it lies.
func (r *Replica) executeFetchedEntry(entry storagetypes.Entry) error {
	block, blockErr := consensus.ParseBlock(entry.Block)
	certified, headerErr := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	if err := errors.Join(blockErr, headerErr); err != nil {
		return err
	}
	if fetched := r.repair.fetched; len(fetched) > 0 && fetched[len(fetched)-1].Height+1 != block.Height {
		r.halt(r.storeFetchedEntries()) // A snapshot has skipped the heights in between.
	}
	r.replayBlock(&replayedBlock{block: block, certified: certified, inputs: r.decodeCertifiedBlock(block)}, func(executed *executedBlock) {
		r.indexDeliveries(block.Height, executed)
		entry.Time, entry.Events = int64(block.Time), executed.events.encoded
		entry.Fingerprints = storagetypes.AppendFingerprints(nil, executed.indexKeys)
		r.repair.fetched = append(r.repair.fetched, entry)
		r.repair.fetchedBytes += entry.SizeBytes()
	})
	return r.err
}

func (r *Replica) storeFetchedEntries() error {
	entries := r.repair.fetched
	if len(entries) == 0 {
		return nil
	}
	r.repair.fetched, r.repair.fetchedBytes = nil, 0
	return r.store.FillGap(entries)
}
