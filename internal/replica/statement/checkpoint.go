package statement

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/receipt"
)

// A part of a checkpoint has one shard for each of ownerShardCount groups of owners, and then one with the locked or frozen receipts.
const (
	ownerShardCount = 64
	termsShardIndex = ownerShardCount
	// maxPartBytes bounds the memory of a CheckpointWriter.
	maxPartBytes        = 16 << 20
	typicalHoldingBytes = 80
)

func selectOwnerShard(owner receipt.PublicKey) int { return int(owner[0]) % ownerShardCount }

func isLockedOrFrozen(state *receipt.State) bool {
	return state.Terms.HasLock() || state.Terms.HasFreeze()
}

type checkpointMetadata struct {
	// EndHeaderHash binds the checkpoint to one chain, since a bucket outlasts a ledger's return to old disks.
	EndHeaderHash receipt.Digest `json:"end_header_hash"`
	// Outstanding is that after the block at BaseHeight.
	Outstanding map[string]*big.Int `json:"outstanding"`
}

func readHeaderHash(store archive.Store, height uint64) (receipt.Digest, error) {
	commit, err := archive.ReadCommit(store, height)
	if err != nil {
		return receipt.Digest{}, err
	}
	return commit.Certified.Header.Hash(), nil
}

// CheckpointWriter stores the results of one scan. The scan may span blocks, because a replay
// from BaseHeight corrects every receipt that changes meanwhile. It is not safe for concurrent use.
type CheckpointWriter struct {
	Checkpoints storagetypes.CheckpointStore
	Checkpoint  storagetypes.Checkpoint
	// Outstanding is that after the block at Checkpoint.BaseHeight.
	Outstanding map[string]*big.Int

	shards    [termsShardIndex + 1][]byte
	partBytes int
}

// AddHoldings takes concatenated encodings of api.Holding.
func (w *CheckpointWriter) AddHoldings(encoded []byte) error {
	err := api.VisitHoldings(encoded, func(holding *api.Holding) {
		shard := &w.shards[selectOwnerShard(holding.State.Owner)]
		*shard = holding.AppendTo(*shard)
		if isLockedOrFrozen(&holding.State) {
			w.shards[termsShardIndex] = holding.AppendTo(w.shards[termsShardIndex])
		}
	})
	w.partBytes += len(encoded)
	if err != nil || w.partBytes < maxPartBytes {
		return err
	}
	return w.writePart()
}

func (w *CheckpointWriter) writePart() error {
	err := w.Checkpoints.WritePart(w.Checkpoint, w.shards[:])
	w.Checkpoint.PartCount++
	clear(w.shards[:])
	w.partBytes = 0
	return err
}

// Finish takes the height of the last block that the scan has seen, which store must have.
func (w *CheckpointWriter) Finish(store archive.Store, endHeight uint64) error {
	headerHash, err := readHeaderHash(store, endHeight)
	if err == nil && w.partBytes > 0 {
		err = w.writePart()
	}
	if err != nil {
		return err
	}
	metadata, err := json.Marshal(checkpointMetadata{headerHash, w.Outstanding})
	if err != nil {
		return err
	}
	w.Checkpoint.EndHeight = endHeight
	firstHeight, _ := store.FirstHeight()
	return w.Checkpoints.FinishCheckpoint(w.Checkpoint, metadata, firstHeight-1)
}

// loadLastCheckpoint returns the BaseHeight of the last intact checkpoint up to the query's height, or 0 without one.
func (r *replay) loadLastCheckpoint() (uint64, error) {
	if r.Checkpoints == nil {
		return 0, nil
	}
	candidates, err := r.Checkpoints.ListCheckpoints(r.Height)
	if err != nil {
		return 0, err
	}
	for _, checkpoint := range candidates {
		if err := r.loadCheckpoint(checkpoint); !errors.Is(err, storagetypes.ErrCorrupt) {
			return checkpoint.BaseHeight, err
		}
		r.clearState()
	}
	return 0, nil
}

func (r *replay) loadCheckpoint(checkpoint storagetypes.Checkpoint) error {
	r.Store.PrefetchBlocks([]uint64{checkpoint.EndHeight})
	encoded, err := r.Checkpoints.ReadShard(checkpoint, r.getShardIndex(), func(shard []byte) error {
		return api.VisitHoldings(shard, func(holding *api.Holding) {
			r.addHolding(*holding)
			r.ReportProgress(typicalHoldingBytes)
		})
	})
	if err != nil {
		return err
	}
	metadata := checkpointMetadata{Outstanding: r.outstanding}
	if err := json.Unmarshal(encoded, &metadata); err != nil {
		return err
	}
	headerHash, err := readHeaderHash(r.Store, checkpoint.EndHeight)
	if err == nil && headerHash != metadata.EndHeaderHash {
		return fmt.Errorf("%w: the checkpoint at height %d is of another chain", storagetypes.ErrCorrupt, checkpoint.EndHeight)
	}
	return err
}
