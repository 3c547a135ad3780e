package state

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// An individual decision is its state, reason and height.
	decisionSize = 2 + HeightSize

	decisionGroupInterval = receipt.Timestamp(time.Second / time.Microsecond)
	// MaxGroupDecisions bounds the time to index or delete a group, at a few milliseconds.
	MaxGroupDecisions = 1 << 18
	// batchPrefetchCount is the number of batches that the deletion of a group loads together.
	batchPrefetchCount = 16
	// groupedDecisionMemoryBytes includes the index.
	groupedDecisionMemoryBytes = 64
)

var groupedCountKey = []byte{0}

// DecisionStore holds the decisions of one role. Most are grouped by the second of their deadline: they
// are appended to the group's batches, and one timer deletes the group. So they need
// no table operation each. The others have individual records.
type DecisionStore struct {
	name            string
	store           *table.Store
	individual      *table.Table // request ID -> decision
	batches         *table.Table // batchKey -> decisionBatch
	counts          *table.Table // groupedCountKey -> groupedCount
	maxGroupedCount int

	// The remaining fields are derived from batches, for one generation of the store. No result depends on seed.
	seed       maphash.Seed
	generation uint64
	// storedCount is groupedCount before the current block.
	groupedCount, storedCount int
	// groups holds, by their ends, the groups that have been used.
	groups         map[receipt.Timestamp]*decisionGroup
	lastUsedGroup  *decisionGroup
	modifiedGroups []*decisionGroup

	decisionPartition
}

type decisionGroup struct {
	// end follows every deadline of the group.
	end           receipt.Timestamp
	decisionCount int
	// lastBatch is newer than its record while isModified is set.
	lastBatch  decisionBatch
	isModified bool
	index      positionIndex
}

func (g *decisionGroup) getLastBatchIndex() int { return (g.decisionCount - 1) / batchDecisionCount }

// indexDecision counts the group's next decision.
func (g *decisionGroup) indexDecision(hash uint32) {
	g.index.addPosition(hash, g.decisionCount)
	g.decisionCount++
}

func declareDecisionStore(store *table.Store, name string, groupMemoryBytes, individualMemoryBytes int) DecisionStore {
	return DecisionStore{
		name:       name,
		store:      store,
		individual: store.NewTable(name, OrderIDSize, decisionSize).PartitionBy(receipt.RoutingKeyOffset).SpillAbove(individualMemoryBytes),
		batches:    store.NewTable(name+"_batches", len(batchKey{}), len(decisionBatch{})),
		counts:     store.NewTable(name+"_counts", len(groupedCountKey), 8),

		maxGroupedCount: groupMemoryBytes / groupedDecisionMemoryBytes,
		seed:            maphash.MakeSeed(),
	}
}

func computeGroupEnd(id *receipt.OrderID) receipt.Timestamp {
	return RoundUpTime(id.Deadline(), decisionGroupInterval)
}

func (s *DecisionStore) hashID(id *idSuffix) uint32 {
	return uint32(maphash.Bytes(s.seed, id[:]))
}

// CountDecisions returns the number of decisions, in constant time.
func (s *DecisionStore) CountDecisions() int {
	return s.individual.Len() + s.loadGroupedCount()
}

func (s *DecisionStore) loadGroupedCount() int { return int(GetUint64(s.counts, groupedCountKey)) }

// HasDecision reports whether id has a decision.
func (s *DecisionStore) HasDecision(id *receipt.OrderID) bool {
	return s.GetDecision(id).State != DecisionNone
}

// GetDecision returns the decision on id, or one with DecisionNone.
func (s *DecisionStore) GetDecision(id *receipt.OrderID) (result Decision) {
	if value, found := s.individual.Get(id[:]); found {
		return decodeDecision(value)
	}
	if s.buffered != nil {
		if value, found := s.buffered.Get(id[:]); found {
			return decodeDecision(value)
		}
	}
	group := s.findGroup(computeGroupEnd(id))
	if group == nil {
		return result
	}
	group.index.visitPositions(s.hashID(getIDSuffix(id)), func(position int) bool {
		batch := &group.lastBatch
		if index := position / batchDecisionCount; index != group.getLastBatchIndex() {
			batch = s.findBatch(group.end, index)
		}
		if entry := batch.getEntry(position); *entry.getIDSuffix() == *getIDSuffix(id) {
			result = batch.makeDecision(entry)
		}
		return result.State == DecisionNone
	})
	return result
}

// PrefetchDecision speeds up a later lookup of id.
func (s *DecisionStore) PrefetchDecision(id *receipt.OrderID) {
	s.individual.PrefetchAbsentNow(id[:])
	s.prefetchGroupedDecision(id)
}

func (s *DecisionStore) prefetchGroupedDecision(id *receipt.OrderID) {
	group := s.findGroup(computeGroupEnd(id))
	if group != nil {
		group.index.prefetchHash(s.hashID(getIDSuffix(id)))
	}
}

// DeleteIndividualDecision deletes a record of PutIndividualDecision.
func (s *DecisionStore) DeleteIndividualDecision(id []byte) { s.individual.Delete(id) }

// groupPruningDelay lets the channel clocks pass a group's deadlines, so that few of its decisions must outlast it.
const groupPruningDelay = time.Second

// MaybeGroupDecision reports whether it has added the decision to a group, which a timer of kind deletes.
func (s *State) MaybeGroupDecision(decisions *DecisionStore, kind TimerKind, id *receipt.OrderID, decided Decision, source label.LedgerID) bool {
	if !decisions.hasRoom(id, decided.Height) {
		return false
	}
	if s.partition != nil {
		decisions.bufferDecision(kind, id, decided, source)
	} else if isNewGroup := decisions.addToGroup(id, decided, source); isNewGroup {
		s.scheduleGroupPruning(groupTimer{kind, *id})
	}
	return true
}

// groupTimer deletes the group whose first decision is on firstID.
type groupTimer struct {
	kind    TimerKind
	firstID receipt.OrderID
}

func (s *State) scheduleGroupPruning(timer groupTimer) {
	s.Retention.AddTimer(timer.firstID.Deadline().Add(groupPruningDelay), timer.kind, AppendTime(nil, computeGroupEnd(&timer.firstID)))
}

// PutIndividualDecision stores a decision outside the groups. The caller deletes it.
func (s *DecisionStore) PutIndividualDecision(id *receipt.OrderID, decided Decision) {
	s.individual.Put(id[:], decided.appendTo(make([]byte, 0, decisionSize)))
}

// hasRoom reports whether the group of id can take a decision of the block at height.
func (s *DecisionStore) hasRoom(id *receipt.OrderID, height uint64) bool {
	group := s.findGroup(computeGroupEnd(id))
	return s.groupedCount < s.maxGroupedCount &&
		(group == nil || group.decisionCount < MaxGroupDecisions && group.lastBatch.canSetEntry(group.decisionCount, height))
}

// addToGroup adds the current block's decision on an undecided request. It follows hasRoom.
func (s *DecisionStore) addToGroup(id *receipt.OrderID, decided Decision, source label.LedgerID) (isNewGroup bool) {
	group := s.findGroup(computeGroupEnd(id))
	if group == nil {
		group = s.addGroup(computeGroupEnd(id))
	}
	group.lastBatch.setEntry(group.decisionCount, id, decided, source)
	s.groupedCount++
	group.indexDecision(s.hashID(getIDSuffix(id)))
	if group.decisionCount%batchDecisionCount == 0 {
		s.storeLastBatch(group)
	} else if !group.isModified {
		group.isModified, s.modifiedGroups = true, append(s.modifiedGroups, group)
	}
	return group.decisionCount == 1
}

func (s *DecisionStore) storeLastBatch(group *decisionGroup) {
	key := makeBatchKey(group.end, group.getLastBatchIndex())
	s.batches.Put(key[:], group.lastBatch[:])
	group.isModified = false
}

// flushGroups stores the decisions that the block has added to groups.
func (s *DecisionStore) flushGroups() {
	for _, group := range s.modifiedGroups {
		if group.isModified {
			s.storeLastBatch(group)
		}
	}
	clear(s.modifiedGroups)
	s.modifiedGroups = s.modifiedGroups[:0]
	if s.groupedCount != s.storedCount {
		s.storedCount = s.groupedCount
		s.counts.Put(groupedCountKey, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(s.groupedCount)))
	}
}

// DeleteGroup deletes a group whose deadlines have passed, and calls visit for each of its decisions.
func (s *DecisionStore) DeleteGroup(end receipt.Timestamp, visit func(id receipt.OrderID, decided Decision, source label.LedgerID)) {
	s.refreshGroups()
	for index, batch := range s.iterateBatches(end) {
		if index%batchPrefetchCount == 1 {
			s.prefetchBatches(end, index+1)
		}
		for entry := range batch.iterateEntries {
			visit(entry.makeID(end), batch.makeDecision(entry), entry.getSource())
			s.groupedCount--
		}
		s.batches.Delete(new(makeBatchKey(end, index))[:])
	}
	delete(s.groups, end)
	s.lastUsedGroup = nil
}

// findBatch returns a stored batch, or nil.
func (s *DecisionStore) findBatch(end receipt.Timestamp, index int) *decisionBatch {
	key := makeBatchKey(end, index)
	value, found := s.batches.Get(key[:])
	if !found {
		return nil
	}
	return (*decisionBatch)(value)
}

// iterateBatches yields the stored batches of a group with their indexes.
func (s *DecisionStore) iterateBatches(end receipt.Timestamp) iter.Seq2[int, *decisionBatch] {
	return func(yield func(int, *decisionBatch) bool) {
		for index := 0; ; index++ {
			if batch := s.findBatch(end, index); batch == nil || !yield(index, batch) {
				return
			}
		}
	}
}

func (s *DecisionStore) prefetchBatches(end receipt.Timestamp, firstIndex int) {
	for index := range batchPrefetchCount {
		key := makeBatchKey(end, firstIndex+index)
		s.batches.Prefetch(key[:])
	}
	s.store.FinishPrefetches()
}

func (s *DecisionStore) refreshGroups() {
	if s.groups == nil || s.generation != s.store.Generation() {
		s.generation, s.groupedCount = s.store.Generation(), s.loadGroupedCount()
		s.groups, s.lastUsedGroup, s.storedCount = map[receipt.Timestamp]*decisionGroup{}, nil, s.groupedCount
	}
}

// findGroup returns nil if the group has no decision.
func (s *DecisionStore) findGroup(end receipt.Timestamp) *decisionGroup {
	s.refreshGroups()
	switch {
	case s.lastUsedGroup != nil && s.lastUsedGroup.end == end:
	case s.parent != nil:
		s.lastUsedGroup = s.findParentGroup(end)
	default:
		s.lastUsedGroup = s.groups[end]
		if s.lastUsedGroup == nil {
			s.lastUsedGroup = s.loadGroup(end)
		}
	}
	return s.lastUsedGroup
}

// loadGroup indexes a group at its first use, so that a start or a rollback need not index them all.
func (s *DecisionStore) loadGroup(end receipt.Timestamp) (group *decisionGroup) {
	for index, batch := range s.iterateBatches(end) {
		if index == 0 {
			group = s.addGroup(end)
		}
		group.lastBatch = *batch
		for entry := range batch.iterateEntries {
			group.indexDecision(s.hashID(entry.getIDSuffix()))
		}
	}
	return group
}

func (s *DecisionStore) addGroup(end receipt.Timestamp) *decisionGroup {
	s.groups[end] = &decisionGroup{end: end, index: make(positionIndex, minPositionIndexSize)}
	return s.groups[end]
}
