package statement

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// fakeHistory has one checkpoint, and only empty blocks.
type fakeHistory struct {
	archive.Store
	checkpoint storagetypes.Checkpoint
	parts      [][][]byte
	metadata   []byte
	readCount  int
}

func (*fakeHistory) FirstHeight() (uint64, int64) { return 1, 0 }
func (*fakeHistory) PrefetchBlocks([]uint64)      {}

func (*fakeHistory) ReadCommit(height uint64) (certified, events []byte, err error) {
	header := prooftest.CertifyHeader(proof.Header{Height: height}, 1)
	return header.AppendTo(nil), nil, nil
}

func (h *fakeHistory) WritePart(_ storagetypes.Checkpoint, shards [][]byte) error {
	h.parts = append(h.parts, slices.Clone(shards))
	return nil
}

func (h *fakeHistory) FinishCheckpoint(checkpoint storagetypes.Checkpoint, metadata []byte, _ uint64) error {
	h.checkpoint, h.metadata = checkpoint, metadata
	return nil
}

func (h *fakeHistory) ListCheckpoints(uint64) ([]storagetypes.Checkpoint, error) {
	return []storagetypes.Checkpoint{h.checkpoint}, nil
}

func (h *fakeHistory) ReadShard(checkpoint storagetypes.Checkpoint, shardIndex int, visit func([]byte) error) ([]byte, error) {
	h.readCount++
	for _, part := range h.parts[:checkpoint.PartCount] {
		if err := visit(part[shardIndex]); err != nil {
			return nil, err
		}
	}
	return h.metadata, nil
}

func TestPagesOfSeveralPartsDoNotDependOnTheWindows(t *testing.T) {
	const receiptCount, ownerCount, height = 400_000, 80, 7
	history, random, selector := new(fakeHistory), rand.New(rand.NewPCG(1, 1)), Selector{Height: height, Owner: receipt.PublicKey{3}}
	writer := CheckpointWriter{Checkpoints: history, Checkpoint: storagetypes.Checkpoint{BaseHeight: height}}
	var owned [][]byte
	for range receiptCount {
		holding := api.Holding{State: prooftest.NewState(0, 1)}
		binary.BigEndian.PutUint64(holding.State.ID[:], random.Uint64())
		holding.State.Owner = receipt.PublicKey{byte(random.IntN(ownerCount))} // Owner 67 shares the shard.
		if holding.State.Owner == selector.Owner {
			owned = append(owned, holding.AppendTo(nil))
		}
		if err := writer.AddHoldings(holding.AppendTo(nil)); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Finish(history, height); err != nil || history.checkpoint.PartCount < 2 {
		t.Fatalf("the checkpoint has %d parts and error %v, expected several parts", history.checkpoint.PartCount, err)
	}
	slices.SortFunc(owned, bytes.Compare)

	var expectedPages []api.StatementPage
	for _, maxIDCount := range []int{len(owned), 3000, 200} {
		pager, source := NewPager(), Source{Store: history, Checkpoints: history, ReportProgress: func(int) {}}
		pager.maxIDCount, pager.pageBytes, history.readCount = maxIDCount, 64<<10, 0
		var pages []api.StatementPage
		var encoded []byte
		for startID := new(receipt.ID); startID != nil; {
			page, err := pager.ReadPage(source, selector, *startID)
			if err != nil {
				t.Fatal(err)
			}
			pages, encoded, startID = append(pages, page), append(encoded, page.Holdings...), page.NextID
		}
		if expectedPages == nil {
			expectedPages = pages
		}
		if !bytes.Equal(encoded, slices.Concat(owned...)) || !reflect.DeepEqual(pages, expectedPages) {
			t.Errorf("with maxIDCount %d the %d pages differ from the %d of one window, or from the owner's receipts", maxIDCount, len(pages), len(expectedPages))
		}
		if minCount := (len(owned) + maxIDCount - 1) / maxIDCount; history.readCount < minCount || history.readCount > 2*minCount-1 || pager.windows.Len() > 0 {
			t.Errorf("with maxIDCount %d there are %d replays and %d cached windows, expected %d to %d and 0", maxIDCount, history.readCount, pager.windows.Len(), minCount, 2*minCount-1)
		}
	}
}
