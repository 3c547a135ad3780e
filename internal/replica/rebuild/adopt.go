package rebuild

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// AdoptionOptions are what the operator knows about a moved or restored ledger.
type AdoptionOptions struct {
	// MinHeight is the last height that the ledger is known to have committed.
	MinHeight uint64
	// SkippedLedgers are not asked for a later certificate.
	SkippedLedgers label.Set
	// SkippedReplicas has the peer, if any, whose answer is not needed.
	SkippedReplicas proof.SignerSet
	// MinHistoryBytes is the size below which pruning does not explain that the first blocks are missing.
	MinHistoryBytes int64
	// RemoteBlocks are in the replica's object storage, and count as its archive.
	RemoteBlocks storage.HeightSet
}

// Adoption is the result of AdoptDisk.
type Adoption struct {
	DataDirectory string `json:"data_directory"`
	// Height is that of the directory's last block, committed or not.
	Height uint64 `json:"height"`
}

// AdoptDisk declares a copied or restored data directory to be its replica's latest.
// It refuses one that ends before options.MinHeight, its archive or its high-water mark. The replica
// completes the check with its peers and the other ledgers when it starts.
func AdoptDisk(disk Disk, identity string, options AdoptionOptions) (_ Adoption, err error) {
	opened, err := openDisk(disk, identity)
	if err != nil {
		return Adoption{}, err
	}
	defer func() { err = errors.Join(err, opened.close()) }()
	opened.store.SetRemoteState(storage.RemoteState{Blocks: options.RemoteBlocks})
	if firstHeight, _ := opened.store.FirstHeight(); firstHeight > 1 && opened.store.ArchiveBytes() < options.MinHistoryBytes {
		return Adoption{}, fmt.Errorf("%s: the blocks below height %d are missing; copy archive_directory too, or pass --without-archive", disk.Name, firstHeight)
	}
	state, mark, err := opened.planAdoption(max(options.MinHeight, opened.archivedHeight, max(options.RemoteBlocks.GetEndHeight(), 1)-1))
	if err != nil {
		return Adoption{}, fmt.Errorf("%s: %w", disk.Name, err)
	}
	result := Adoption{DataDirectory: disk.Name, Height: mark.VotedHeight()}
	mark.SkippedLedgers, mark.SkippedReplicas = options.SkippedLedgers, options.SkippedReplicas
	if err := opened.marks.BindMark(mark.Encode()); err != nil {
		return Adoption{}, err
	}
	return result, opened.syncState(state)
}

func (d *openedDisk) planAdoption(minHeight uint64) (consensus.State, consensus.Mark, error) {
	if d.committedErr != nil {
		return consensus.State{}, consensus.Mark{}, d.committedErr
	}
	return consensus.PlanAdoption(d.store, d.marks, d.committed, minHeight)
}
