package replica

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var errBlocksSkipped = errors.New("the replica skipped blocks by installing a snapshot")

// loadSnapshot installs the latest snapshot at start. It discards a corrupt one;
// the log or the peers then supply the state.
func (r *Replica) loadSnapshot() error {
	r.snapshots.logBytes = r.tables.NewTable("replica.log_bytes", len(logBytesKey), 8)
	r.snapshots.syncer = statesync.New(r.config.ID.Index, r.store, transferHost{r})
	height := r.store.SnapshotHeight()
	if height == 0 {
		return nil
	}
	restorer := r.tables.NewRestorer()
	defer restorer.Abort()
	snapshot, err := r.restoreSnapshot(height, restorer)
	if errors.Is(err, storagetypes.ErrCorrupt) {
		r.logger.Error("discarding a corrupt snapshot", "height", height, "error", err)
		return r.store.DiscardSnapshot()
	}
	if err != nil {
		return fmt.Errorf("load the snapshot at height %d: %w", height, err)
	}
	r.logger.Info("loaded a snapshot", "height", height, "bytes", snapshot.SizeBytes)
	return r.installSnapshot(snapshot, restorer)
}

// restoreSnapshot feeds a stored snapshot to restorer. It is safe on any thread.
func (r *Replica) restoreSnapshot(height uint64, restorer *table.Restorer) (_ *storagetypes.Snapshot, err error) {
	reader, err := r.store.OpenSnapshot(height)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	type readResult struct {
		chunk []byte
		err   error
	}
	runPipeline(r.host, len(reader.Snapshot().ChunkHashes), func(index int) (result readResult) {
		result.chunk, result.err = reader.ReadChunk(index)
		return result
	}, func(result readResult) bool {
		if err = result.err; err == nil {
			err = restorer.AddChunk(result.chunk)
		}
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	restorer.RunParallel = r.host.RunParallel
	return reader.Snapshot(), restorer.Finish()
}

func (r *Replica) installSnapshot(snapshot *storagetypes.Snapshot, restorer *table.Restorer) (err error) {
	if err := r.config.Keyring.AddEpochChain(snapshot.EpochChain); err != nil {
		return err
	}
	if r.store.CommittedHeight() < snapshot.Entry.Height {
		if err := r.store.SkipToEntry(snapshot.Entry); err != nil {
			return err
		}
	}
	if err := r.tables.Install(restorer); err != nil {
		return err
	}
	if err := r.ledger.CheckStoredRulesVersion(); err != nil {
		return fmt.Errorf("snapshot at height %d: %w", snapshot.Entry.Height, err)
	}
	r.committed, err = proof.ParseCertifiedHeader(snapshot.Entry.CertifiedHeader)
	r.snapshots.window, r.snapshots.windowLogBytes = r.computeSnapshotWindow(), r.snapshots.getLogBytes()
	r.updatePruneLimit()
	return err
}

// maybeRestoreFetched installs a snapshot that the Syncer has fetched. Blocks
// keep committing while its tables are built.
func (r *Replica) maybeRestoreFetched() {
	s, height := &r.snapshots, r.store.SnapshotHeight()
	if s.isRestoring || height <= r.committed.Header.Height {
		return
	}
	s.isRestoring = true
	restorer := r.tables.NewRestorer()
	var snapshot *storagetypes.Snapshot
	var err error
	r.host.RunInBackground(func() { snapshot, err = r.restoreSnapshot(height, restorer) }, func(now receipt.Timestamp) {
		defer restorer.Abort()
		switch r.now, s.isRestoring = now, false; {
		case r.err != nil || height <= r.committed.Header.Height || height < r.store.SnapshotHeight():
		case err != nil:
			r.halt(fmt.Errorf("load the fetched snapshot at height %d: %w", height, err))
		default:
			r.continueFromSnapshot(snapshot, restorer)
		}
	})
}

func (r *Replica) continueFromSnapshot(snapshot *storagetypes.Snapshot, restorer *table.Restorer) {
	r.core.RevertExecution()
	if r.halt(r.installSnapshot(snapshot, restorer)); r.err != nil {
		return
	}
	r.inputs = nil
	r.adoptState()
	r.failWatches(errBlocksSkipped)
	r.core.InstallSnapshot(r.now, r.committed)
	r.removeDecidedRequests()
	r.logger.Info("installed a snapshot from peers", "height", snapshot.Entry.Height, "bytes", snapshot.SizeBytes)
}
