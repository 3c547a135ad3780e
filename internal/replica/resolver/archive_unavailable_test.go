package resolver

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

func TestPageOfMovesFailsWhileABlockIsUnavailable(t *testing.T) {
	archive := Archive{
		FindHeights: func(uint64) ([]uint64, error) { return []uint64{1}, nil },
		ReadBlock: func(uint64) ([]*proof.Delivery, []proof.StatementProof, error) {
			return nil, nil, storagetypes.ErrUnavailable
		},
	}
	if _, err := archive.FindMoves(challenge.MoveScan{}); !errors.Is(err, storagetypes.ErrUnavailable) {
		t.Fatalf("error is %v, expected %v", err, storagetypes.ErrUnavailable)
	}
}
