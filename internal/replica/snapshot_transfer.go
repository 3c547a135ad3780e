package replica

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxLagBlocksFromGenesis replaces MaxLagBlocks for a replica without a snapshot:
// a few blocks of an import can hold more than the state.
const maxLagBlocksFromGenesis = 8

func (r *Replica) handleSnapshotFrame(from uint8, body []byte) {
	r.snapshots.syncer.HandleMessage(r.now, from, body)
}

func (r *Replica) advanceSnapshots() receipt.Timestamp {
	r.halt(r.store.Err())
	r.maybeRestoreFetched()
	next, err := r.snapshots.syncer.Advance(r.now, r.computeMinSnapshotHeight())
	r.halt(err)
	return min(next, r.advanceSnapshotWrite())
}

// computeMinSnapshotHeight returns the lowest height of a snapshot that is worth
// fetching, or 0 if none is.
func (r *Replica) computeMinSnapshotHeight() uint64 {
	maxLag := r.config.Options.Snapshot.MaxLagBlocks
	if r.store.SnapshotHeight() == 0 {
		maxLag = min(maxLag, maxLagBlocksFromGenesis)
	}
	switch height := r.committed.Header.Height; {
	case r.snapshots.isRestoring:
		return 0
	case r.core.NeedsSnapshot():
		return height + 1
	case r.core.CertifiedHeight() > height+maxLag:
		return height + maxLag
	default:
		return 0
	}
}

// transferHost implements statesync.Host.
type transferHost struct{ *Replica }

func (h transferHost) Send(to uint8, message *statesync.Message) {
	h.sendToReplica(to, message.AppendTo([]byte{FrameSnapshot}))
}

func (h transferHost) RunInBackground(work func(), done func(receipt.Timestamp)) {
	h.host.RunInBackground(work, done)
}

func (h transferHost) AddEpochChain(chain []byte) ([]byte, error) {
	err := h.config.Keyring.AddEpochChain(chain)
	return h.config.Keyring.EncodeEpochChain(h.config.ID.Ledger), err
}

func (h transferHost) VerifyCertificates(entries []storagetypes.Entry) error {
	var items []signature.Item
	for _, entry := range entries {
		certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
		if err != nil {
			return err
		}
		block, err := consensus.ParseBlock(entry.Block)
		if err != nil {
			return err
		}
		if certified.Header.Ledger != h.config.ID.Ledger || certified.Header.Height != entry.Height || certified.Header.InputsDigest != block.Hash() {
			return fmt.Errorf("%w: it is not for the block at height %d", proof.ErrInvalidCertificate, entry.Height)
		}
		if items, err = h.config.Keyring.AppendCertificateItems(items, &certified); err != nil {
			return err
		}
	}
	valid := make([]bool, len(items))
	h.config.Verifier.VerifyBatch(items, valid)
	if index := slices.Index(valid, false); index >= 0 {
		return fmt.Errorf("%w: bad signature at height %d", proof.ErrInvalidCertificate, entries[index/proof.QuorumSize].Height)
	}
	return nil
}
