package archive

import (
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

// emptyStore has no matching block. Each call of FirstHeight takes the next of firstHeights.
type emptyStore struct {
	Store
	firstHeights []uint64
}

func (*emptyStore) FindHeightsSince(uint64, int64) ([]uint64, error) { return nil, nil }

func (*emptyStore) PrefetchBlocks([]uint64) {}

func (s *emptyStore) FirstHeight() (height uint64, time int64) {
	height, s.firstHeights = s.firstHeights[0], s.firstHeights[1:]
	return height, 1
}

func TestSearchIsCoveredOnlyIfTheArchiveStaysComplete(t *testing.T) {
	for firstHeights, expected := range map[[2]uint64]bool{{1, 1}: true, {1, 9}: false, {9, 1}: false} {
		result, err := SearchDecision(&emptyStore{firstHeights: firstHeights[:]}, receipt.OrderID{})
		if err != nil || result.IsCovered != expected {
			t.Errorf("with first heights %v, IsCovered is %t with error %v, expected %t", firstHeights, result.IsCovered, err, expected)
		}
	}
}

func (*emptyStore) LacksKeyBelow(uint64, uint64, int64) (bool, error) { return false, nil }
