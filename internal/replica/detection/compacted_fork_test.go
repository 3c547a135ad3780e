package detection

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/archivetest"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

// compactedStore serves blocks by height instead of those that Store has indexed.
type compactedStore struct {
	archivetest.Store
	blocks map[uint64][]byte
}

func (s *compactedStore) ReadArchivedBlock(height uint64) ([]byte, error) {
	return s.blocks[height], nil
}

func TestCompactedDeliveryStillProvesAFork(t *testing.T) {
	knownbug.ExpectFailure(t, "no header of height 1 after compaction", func(t *testing.T) {
		blockCount := compaction.GetWindowEnd(1)
		chain, store := prooftest.Chain{Ledger: 1}, compactedStore{blocks: map[uint64][]byte{}}
		var previous proof.Hash
		for sequence := range blockCount {
			// Compaction requires consecutive deliveries. Neither it nor findSegment verifies their signatures.
			delivery := chain.SendMessages(0, []byte{1})
			delivery.FirstSequence, delivery.Previous, delivery.Links = sequence, previous, proof.Links{}
			previous = proof.HashPair(previous, delivery.Batches[0].ComputeDigest(sequence))
			delivery.Certified.Header.ChannelsRoot = proof.ChannelLeaf{SentRoot: previous}.Hash()
			store.AppendBlock(blockdata.Payload{Deliveries: [][]byte{delivery.AppendTo(nil)}})
		}
		for entry, err := range compaction.IterateEntries(1, blockCount, func(height uint64) (storagetypes.Entry, error) {
			block, err := store.Store.ReadArchivedBlock(height)
			return storagetypes.Entry{Height: height, Block: block}, err
		}) {
			if err != nil {
				t.Fatal(err)
			}
			store.blocks[entry.Height] = entry.Block
		}
		for _, height := range []uint64{blockCount, 1} {
			if findSegment(&store, chain.Ledger, height) == nil {
				t.Fatalf("the archive has no header of height %d after compaction", height)
			}
		}
	})
}
