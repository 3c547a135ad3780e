package statement

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func compareIDs(a, b receipt.ID) int { return bytes.Compare(a[:], b[:]) }

// idRange has the IDs from start on and, unless end is nil, below end.
type idRange struct {
	start receipt.ID
	end   *receipt.ID
}

func (r idRange) contains(id receipt.ID) bool {
	return compareIDs(id, r.start) >= 0 && (r.end == nil || compareIDs(id, *r.end) < 0)
}

// holdingSet has the holdings of one idRange. It lowers the end of that range to keep at most maxIDCount IDs.
type holdingSet struct {
	idRange
	maxIDCount int
	// byID has several values for an ID only if all but one are forged.
	byID map[receipt.ID][]*api.Holding
	// exports has the holdings whose order is open, and unendorsedCount counts those with an Upstream.
	exports         map[receipt.OrderID]map[*api.Holding]bool
	unendorsedCount int
}

func newHoldingSet(ids idRange, maxIDCount int) holdingSet {
	return holdingSet{idRange: ids, maxIDCount: maxIDCount, byID: map[receipt.ID][]*api.Holding{}, exports: map[receipt.OrderID]map[*api.Holding]bool{}}
}

// insertHolding retains holding, unless its ID is outside the range.
func (s *holdingSet) insertHolding(holding *api.Holding) {
	id := holding.State.ID
	if !s.contains(id) {
		return
	}
	s.byID[id] = append(s.byID[id], holding)
	if !holding.Upstream.IsEmpty() {
		s.unendorsedCount++
	}
	if holding.IsOutgoing() {
		if s.exports[holding.OrderID] == nil {
			s.exports[holding.OrderID] = map[*api.Holding]bool{}
		}
		s.exports[holding.OrderID][holding] = true
	}
	if len(s.byID) > s.maxIDCount {
		s.lowerEnd(&s.listSortedIDs()[s.maxIDCount-s.maxIDCount/4])
	}
}

func (s *holdingSet) removeHolding(holding *api.Holding) {
	if !holding.Upstream.IsEmpty() {
		s.unendorsedCount--
	}
	delete(s.exports[holding.OrderID], holding)
	if len(s.exports[holding.OrderID]) == 0 {
		delete(s.exports, holding.OrderID)
	}
	id := holding.State.ID
	s.byID[id] = slices.DeleteFunc(s.byID[id], func(other *api.Holding) bool { return other == holding })
	if len(s.byID[id]) == 0 {
		delete(s.byID, id)
	}
}

// lowerEnd removes the holdings from end on. It ignores nil.
func (s *holdingSet) lowerEnd(end *receipt.ID) {
	if end == nil {
		return
	}
	s.end = new(*end)
	for id := range s.byID {
		for !s.contains(id) && len(s.byID[id]) > 0 {
			s.removeHolding(s.byID[id][0])
		}
	}
}

func (s *holdingSet) listSortedIDs() []receipt.ID {
	return slices.SortedFunc(maps.Keys(s.byID), compareIDs)
}

// findHolding returns the first holding of version for which isSelected holds, or nil.
func (s *holdingSet) findHolding(version message.ReceiptVersion, isSelected func(*api.Holding) bool) *api.Holding {
	for _, holding := range s.byID[version.ID] {
		if holding.State.Version == version.Version && isSelected(holding) {
			return holding
		}
	}
	return nil
}
