package legacy

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// An individual decision is its state, reason and height.
	decisionSize = 2 + heightSize

	decisionGroupInterval = receipt.Timestamp(time.Second / time.Microsecond)
	// maxGroupDecisions bounds the time to index or delete a group, at a few milliseconds.
	maxGroupDecisions = 1 << 18
	// groupedDecisionMemoryBytes includes the index.
	groupedDecisionMemoryBytes = 64
)

var groupedCountKey = []byte{0}

// decisionStore holds the decisions of one role. Most are grouped by the second of their deadline: they
// are appended to the group's batches, and one timer deletes the group. So they need
// no table operation each. The others, and all before rulesVersion2, have individual records.
type decisionStore struct {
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

func declareDecisionStore(store *table.Store, name string, groupMemoryBytes, individualMemoryBytes int) decisionStore {
	return decisionStore{
		store:      store,
		individual: store.NewTable(name, orderIDSize, decisionSize).SpillAbove(individualMemoryBytes),
		batches:    store.NewTable(name+"_batches", len(batchKey{}), len(decisionBatch{})),
		counts:     store.NewTable(name+"_counts", len(groupedCountKey), 8),

		maxGroupedCount: groupMemoryBytes / groupedDecisionMemoryBytes,
		seed:            maphash.MakeSeed(),
	}
}

func computeGroupEnd(id *receipt.OrderID) receipt.Timestamp {
	return roundUpTime(id.Deadline(), decisionGroupInterval)
}

func (s *decisionStore) hashID(id *idSuffix) uint32 {
	return uint32(maphash.Bytes(s.seed, id[:]))
}

func (s *decisionStore) loadGroupedCount() int { return int(getUint64(s.counts, groupedCountKey)) }

func (s *decisionStore) hasDecision(id *receipt.OrderID) bool {
	return s.getDecision(id).state != decisionNone
}

func (s *decisionStore) getDecision(id *receipt.OrderID) (result decision) {
	if value, found := s.individual.Get(id[:]); found {
		return decision{decisionState(value[0]), message.Reason(value[1]), binary.BigEndian.Uint64(value[2:])}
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
		return result.state == decisionNone
	})
	return result
}

func (s *decisionStore) putIndividualDecision(id *receipt.OrderID, decided decision) {
	value := [decisionSize]byte{byte(decided.state), byte(decided.reason)}
	binary.BigEndian.PutUint64(value[2:], decided.height)
	s.individual.Put(id[:], value[:])
}

// maybeAddToGroup adds the current block's decision on an undecided request, and returns its
// group. It returns nil if the decision exceeds a limit.
func (s *decisionStore) maybeAddToGroup(id *receipt.OrderID, decided decision, source label.LedgerID) *decisionGroup {
	group := s.findGroup(computeGroupEnd(id))
	if s.groupedCount >= s.maxGroupedCount || group != nil && group.decisionCount == maxGroupDecisions {
		return nil
	}
	if group == nil {
		group = s.addGroup(computeGroupEnd(id))
	}
	isAdded := group.lastBatch.maybeSetEntry(group.decisionCount, id, decided, source)
	if !isAdded {
		return nil
	}
	s.groupedCount++
	group.indexDecision(s.hashID(getIDSuffix(id)))
	if group.decisionCount%batchDecisionCount == 0 {
		s.storeLastBatch(group)
	} else if !group.isModified {
		group.isModified, s.modifiedGroups = true, append(s.modifiedGroups, group)
	}
	return group
}

func (s *decisionStore) storeLastBatch(group *decisionGroup) {
	key := makeBatchKey(group.end, group.getLastBatchIndex())
	s.batches.Put(key[:], group.lastBatch[:])
	group.isModified = false
}

// flushGroups stores the decisions that the block has added to groups.
func (s *decisionStore) flushGroups() {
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

// deleteGroup deletes a group whose deadlines have passed, and calls visit for each of its decisions.
func (s *decisionStore) deleteGroup(end receipt.Timestamp, visit func(id receipt.OrderID, decided decision, source label.LedgerID)) {
	s.refreshGroups()
	for index, batch := range s.iterateBatches(end) {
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
func (s *decisionStore) findBatch(end receipt.Timestamp, index int) *decisionBatch {
	key := makeBatchKey(end, index)
	value, found := s.batches.Get(key[:])
	if !found {
		return nil
	}
	return (*decisionBatch)(value)
}

// iterateBatches yields the stored batches of a group with their indexes.
func (s *decisionStore) iterateBatches(end receipt.Timestamp) iter.Seq2[int, *decisionBatch] {
	return func(yield func(int, *decisionBatch) bool) {
		for index := 0; ; index++ {
			if batch := s.findBatch(end, index); batch == nil || !yield(index, batch) {
				return
			}
		}
	}
}

func (s *decisionStore) refreshGroups() {
	if s.groups == nil || s.generation != s.store.Generation() {
		s.generation, s.groupedCount = s.store.Generation(), s.loadGroupedCount()
		s.groups, s.lastUsedGroup, s.storedCount = map[receipt.Timestamp]*decisionGroup{}, nil, s.groupedCount
	}
}

// findGroup returns nil if the group has no decision.
func (s *decisionStore) findGroup(end receipt.Timestamp) *decisionGroup {
	s.refreshGroups()
	if s.lastUsedGroup == nil || s.lastUsedGroup.end != end {
		s.lastUsedGroup = s.groups[end]
	}
	if s.lastUsedGroup == nil {
		s.lastUsedGroup = s.loadGroup(end)
	}
	return s.lastUsedGroup
}

// loadGroup indexes a group at its first use, so that a start or a rollback need not index them all.
func (s *decisionStore) loadGroup(end receipt.Timestamp) (group *decisionGroup) {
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

func (s *decisionStore) addGroup(end receipt.Timestamp) *decisionGroup {
	s.groups[end] = &decisionGroup{end: end, index: make(positionIndex, minPositionIndexSize)}
	return s.groups[end]
}
