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

// A page of moves ends after maxMovePageBlocks blocks, or once its messages have movePageBytes.
const (
	maxMovePageBlocks = 1024
	movePageBytes     = 1 << 20
)

// FindMoves returns one page of the Exports and Returns of a receipt, latest block first.
func (a Archive) FindMoves(scan challenge.MoveScan) (page challenge.MovePage, err error) {
	heights, err := a.FindHeights(indexkey.ForReceipt(scan.Receipt))
	if err != nil {
		return page, err
	}
	heights = sortLatestFirst(slices.DeleteFunc(heights, func(height uint64) bool { return scan.Height != 0 && height > scan.Height }))
	s, size := a.newSearch(scan.Receipt[:]), 0
	for blockCount, height := range heights {
		page.Height, page.Cursor = height, 0
		if blockCount == maxMovePageBlocks {
			return page, s.unavailableErr
		}
		for archived, statement := range s.scanStatements(height) {
			if len(page.Statements) == proof.MaxRelayStatements || size >= movePageBytes {
				return page, s.unavailableErr
			}
			page.Cursor++
			isMove := (statement.Kind == message.KindExport || statement.Kind == message.KindReturn) && challenge.FindState(statement, scan.Receipt) != nil
			if !isMove || height == scan.Height && page.Cursor <= scan.Cursor {
				continue
			}
			if proven, err := archived.buildProof(); err == nil {
				page.Statements, size = append(page.Statements, proven), size+len(proven.Message)
			}
		}
	}
	page.Height, page.Cursor = 0, 0
	return page, s.unavailableErr
}

// findArrival returns an arrival of gap, or else whether the archive has every block that could hold one.
// An arrival's author chose its size and its proof, so one that other ledgers reject ends no search.
func (a Archive) findArrival(gap *challenge.Gap) (arrival *proof.StatementProof, isCovered bool) {
	// The arrival settled after the first export, but its Export may have waited here since before that.
	earliestTime := max(gap.FirstTime, 0).Add(-transition.DecisionHorizon)
	// Pruning shrinks the archive during the search, and recovery extends it.
	isCovered = a.CoversSince(earliestTime)
	s, searchedHeights := a.newSearch(gap.Receipt[:]), map[uint64]bool{}
	for _, minTime := range []receipt.Timestamp{gap.FirstTime, earliestTime} {
		heights, err := a.FindHeightsSince(indexkey.ForReceipt(gap.Receipt), int64(minTime))
		heights, isCovered = slices.DeleteFunc(heights, func(height uint64) bool { return searchedHeights[height] }), isCovered && err == nil
		slices.Sort(heights)
		for archived, statement := range s.scanStatements(heights...) {
			if !gap.IsArrival(statement) {
				continue
			}
			proven, err := archived.buildProof()
			if err != nil {
				isCovered = false
				continue
			}
			arrival = &proven
			if a.isAcceptedAnswer(&challenge.Answer{Gap: *gap, Arrival: arrival}) {
				return arrival, true
			}
		}
		for _, height := range heights {
			searchedHeights[height] = true
		}
	}
	return arrival, isCovered && !s.hasSkippedBlock && a.CoversSince(earliestTime)
}

// isAcceptedAnswer reports whether other ledgers accept answer as a request.
func (a Archive) isAcceptedAnswer(answer *challenge.Answer) bool {
	return len(answer.AppendTo(nil)) <= message.MaxPayloadSize && answer.Verify(a.Keyring) == nil
}
