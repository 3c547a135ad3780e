package state

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// A buffered decision is an individual one, then its source and the kind of its group's timer.
const bufferedDecisionSize = decisionSize + 2

// decisionPartition is the part of a DecisionStore that only partitions use. They read the groups of their parent.
type decisionPartition struct {
	parent *DecisionStore
	// buffered holds a partition's decisions until they are added to the parent's groups.
	buffered *table.Table
	// groupMutex lets the partitions of a parent load its groups.
	groupMutex sync.Mutex
}

func (s *DecisionStore) becomePartition(parent *DecisionStore, partition *table.Partition) {
	s.parent, s.seed, s.groups = parent, parent.seed, map[receipt.Timestamp]*decisionGroup{}
	s.buffered = partition.NewLocalTable(s.name+"_buffered", OrderIDSize, bufferedDecisionSize, receipt.RoutingKeyOffset)
}

func (s *DecisionStore) resetPartition() {
	s.parent.groupMutex.Lock()
	defer s.parent.groupMutex.Unlock()
	s.parent.refreshGroups()
	s.generation, s.groupedCount, s.lastUsedGroup = s.parent.generation, s.parent.groupedCount, nil
	clear(s.groups)
}

// findParentGroup also caches the absence of a group.
func (s *DecisionStore) findParentGroup(end receipt.Timestamp) *decisionGroup {
	group, isCached := s.groups[end]
	if !isCached {
		s.parent.groupMutex.Lock()
		defer s.parent.groupMutex.Unlock()
		group = s.parent.findGroup(end)
		s.groups[end] = group
	}
	return group
}

func (s *DecisionStore) bufferDecision(kind TimerKind, id *receipt.OrderID, decided Decision, source label.LedgerID) {
	s.buffered.Put(id[:], append(decided.appendTo(make([]byte, 0, bufferedDecisionSize)), byte(source), byte(kind)))
}

// mergeDecisions adds those of partition to their groups, and appends the timers of the new groups.
// The decisions of one block can thereby exceed the limits of hasRoom.
func (s *DecisionStore) mergeDecisions(partition *DecisionStore, timers []groupTimer) []groupTimer {
	partition.buffered.VisitWrites(func(id, _ []byte) { s.prefetchGroupedDecision((*receipt.OrderID)(id)) })
	partition.buffered.VisitWrites(func(key, value []byte) {
		id := (*receipt.OrderID)(key)
		if isNewGroup := s.addToGroup(id, decodeDecision(value), label.LedgerID(value[decisionSize])); isNewGroup {
			timers = append(timers, groupTimer{TimerKind(value[decisionSize+1]), *id})
		}
	})
	return timers
}
