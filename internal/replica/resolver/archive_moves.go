package resolver

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxMovesPerAuthor keeps a receipt that alternates between two ledgers from displacing a third one's Export.
const maxMovesPerAuthor = 64

// FindMoves returns the latest Exports and Returns of receipt id, from up to blockLimit blocks.
func (a Archive) FindMoves(id receipt.ID, blockLimit int) ([]proof.StatementProof, error) {
	heights, err := a.FindHeights(indexkey.ForReceipt(id))
	if err != nil {
		return nil, err
	}
	s := a.newStatementSearch(id[:], maxMovesPerAuthor, func(statement *transition.Statement) bool {
		return (statement.Kind == message.KindExport || statement.Kind == message.KindReturn) && challenge.FindState(statement, id) != nil
	})
	slices.Sort(heights)
	for _, height := range slices.Backward(heights[max(0, len(heights)-blockLimit):]) {
		if len(s.results) == proof.MaxRelayStatements {
			break
		}
		a.searchBlock(s, height)
	}
	return s.results, nil
}

// findArrival returns the arrival of gap, or else whether the archive has every block that could hold it.
func (a Archive) findArrival(gap *challenge.Gap) (arrival *proof.StatementProof, isCovered bool) {
	// Pruning shrinks the archive during the search, and recovery extends it.
	wasCovered := a.CoversSince(gap.FirstTime)
	heights, err := a.FindHeightsSince(indexkey.ForReceipt(gap.Receipt), int64(gap.FirstTime))
	s := a.newStatementSearch(gap.Receipt[:], 1, gap.IsArrival)
	slices.Sort(heights)
	for _, height := range heights {
		a.searchBlock(s, height)
		if len(s.results) > 0 {
			return &s.results[0], true
		}
	}
	return nil, err == nil && !s.hasSkippedBlock && wasCovered && a.CoversSince(gap.FirstTime)
}
