package query

import (
	"math"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// storeWithGap has an event at heights 2 and 9, and lacks blocks between them.
type storeWithGap struct{ archive.Store }

func (storeWithGap) FirstHeight() (uint64, int64) { return 8, 0 }

func (storeWithGap) FindHeightsOfKeys([]uint64, int64) ([]uint64, error) { return []uint64{2, 9}, nil }

func (storeWithGap) BoundHeightByTime(int64) (uint64, uint64, error) { return 0, math.MaxUint64, nil }

func (storeWithGap) PrefetchBlocks([]uint64) {}

func (storeWithGap) ReadCommit(height uint64) (certified, events []byte, err error) {
	header := proof.CertifiedHeader{Header: proof.Header{Height: height, Time: receipt.Timestamp(10 * height)}}
	for index := range uint8(proof.QuorumSize) {
		header.Certificate.AddSignature(index, [64]byte{})
	}
	event := message.Event{Kind: message.EventEndorsed, Versions: []message.ReceiptVersion{{Version: height}}}
	return header.AppendTo(nil), codec.AppendBytes(nil, event.AppendTo(nil)), nil
}

func TestHistoryStartsAboveAGapInTheArchive(t *testing.T) {
	var result api.EventsResult
	err := searchHistory(storeWithGap{}, &api.HistoryQuery{ReceiptIDs: []receipt.ID{{}}, FromHeight: 1}, nil, true, &result)
	if err != nil || len(result.Events) != 1 || result.Events[0].Height != 9 || !result.Pruned {
		t.Fatalf("result is %+v with error %v, expected a pruned history of height 9 only", result, err)
	}
}

func TestHistoryAboveTheStartOfTheArchiveIsComplete(t *testing.T) {
	var result api.EventsResult
	err := searchHistory(storeWithGap{}, &api.HistoryQuery{ReceiptIDs: []receipt.ID{{}}, FromHeight: 8}, nil, true, &result)
	if err != nil || len(result.Events) != 1 || result.Pruned {
		t.Fatalf("result is %+v with error %v, expected a complete history with one event", result, err)
	}
}

// storeWithNewGap gets the gap of storeWithGap after the first call of FirstHeight.
type storeWithNewGap struct {
	storeWithGap
	hasGap bool
}

func (s *storeWithNewGap) FirstHeight() (uint64, int64) {
	if s.hasGap {
		return s.storeWithGap.FirstHeight()
	}
	s.hasGap = true
	return 1, 0
}

func TestHistoryFailsIfAGapAppearsDuringTheSearch(t *testing.T) {
	var result api.EventsResult
	if searchHistory(&storeWithNewGap{}, &api.HistoryQuery{ReceiptIDs: []receipt.ID{{}}, FromHeight: 1}, nil, true, &result) == nil {
		t.Fatalf("result has %d events around the gap, expected an error", len(result.Events))
	}
}

func TestHeightBeforeATimeIsWithinTheArchive(t *testing.T) {
	for time, expected := range map[receipt.Timestamp]uint64{0: 7, 80: 7, 81: 8, 125: 12, 1000: 20} {
		height, err := archive.FindHeightBefore(storeWithGap{}, time, 20)
		if err != nil || height != expected {
			t.Errorf("the height before time %d is %d with error %v, expected %d", time, height, err, expected)
		}
	}
}
