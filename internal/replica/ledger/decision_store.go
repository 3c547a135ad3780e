package ledger

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// An individual decision is its state, reason and height.
	decisionSize = 2 + heightSize
	// A batch is a height, then up to maxBatchDecisions of groupedDecision.
	maxBatchDecisions   = 256
	groupedDecisionSize = orderIDSize + 3

	decisionGroupInterval = receipt.Timestamp(time.Second / time.Microsecond)
	// maxGroupDecisions bounds the time to index or delete a group, at a few milliseconds.
	maxGroupDecisions = 1 << 18
	// groupedDecisionMemoryBytes includes the index and the unused part of a batch's slot.
	groupedDecisionMemoryBytes = 80
)

// groupedDecision is a request ID, a state, a reason, and the source of a settled order.
type groupedDecision [groupedDecisionSize]byte

func (d *groupedDecision) getID() *receipt.OrderID   { return (*receipt.OrderID)(d[:]) }
func (d *groupedDecision) getSource() label.LedgerID { return label.LedgerID(d[orderIDSize+2]) }

func (d *groupedDecision) makeDecision(batch []byte) decision {
	return decision{DecisionState(d[orderIDSize]), message.Reason(d[orderIDSize+1]), binary.BigEndian.Uint64(batch)}
}

// batchKey is a group's end and a batch's index in it. The zero key holds decisionStore.groupedCount.
type batchKey [timeSize + 8]byte

func makeBatchKey(end receipt.Timestamp, index uint32) (key batchKey) {
	binary.BigEndian.AppendUint64(appendTime(key[:0], end), uint64(index))
	return key
}

// decisionStore holds the decisions of one role. Most are grouped by the second of their deadline: a
// block adds them to a group as one record, and one timer deletes the group. So they need
// no table operation each. The others, and all before rulesVersion2, have individual records.
type decisionStore struct {
	store           *table.Store
	individual      *table.Table // request ID -> decision
	batches         *table.Table // batchKey -> batch
	maxGroupedCount int

	// The remaining fields are derived from batches, for one generation of the store. No result depends on seed.
	seed         maphash.Seed
	generation   uint64
	groupedCount int
	// groups holds, by their ends, the groups that have been used.
	groups         map[receipt.Timestamp]*decisionGroup
	lastUsedGroup  *decisionGroup
	modifiedGroups []*decisionGroup
	spareIndex     decisionIndex
	spareBatch     []byte
}

type decisionGroup struct {
	// end follows every deadline of the group.
	end           receipt.Timestamp
	decisionCount int
	batchCount    uint32
	// openBatch follows the stored batches until the block ends.
	openBatch []byte
	// A position is a batch's index times maxBatchDecisions, plus the index in that batch.
	index decisionIndex
}

func declareDecisionStore(store *table.Store, name string, groupMemoryBytes, individualMemoryBytes int) decisionStore {
	return decisionStore{
		store:      store,
		individual: store.NewTable(name, orderIDSize, decisionSize).SpillAbove(individualMemoryBytes),
		batches:    store.NewBlobTable(name+"_batches", len(batchKey{})),

		maxGroupedCount: groupMemoryBytes / groupedDecisionMemoryBytes,
		seed:            maphash.MakeSeed(),
	}
}

func computeGroupEnd(id *receipt.OrderID) receipt.Timestamp {
	return roundUpTime(id.Deadline(), decisionGroupInterval)
}

func (s *decisionStore) hashID(id *receipt.OrderID) uint32 {
	return uint32(maphash.Bytes(s.seed, id[:]))
}

func (s *decisionStore) countDecisions() int {
	return s.individual.Len() + s.loadGroupedCount()
}

func (s *decisionStore) loadGroupedCount() int { return int(getUint64(s.batches, new(batchKey)[:])) }

func (s *decisionStore) hasDecision(id *receipt.OrderID) bool {
	return s.getDecision(id).state != DecisionNone
}

func (s *decisionStore) getDecision(id *receipt.OrderID) (result decision) {
	if value, found := s.individual.Get(id[:]); found {
		return decision{DecisionState(value[0]), message.Reason(value[1]), binary.BigEndian.Uint64(value[2:])}
	}
	group := s.findGroup(computeGroupEnd(id))
	if group == nil {
		return result
	}
	group.index.visitPositions(s.hashID(id), func(position uint32) bool {
		batch := s.getBatch(group, position/maxBatchDecisions)
		if candidate := (*groupedDecision)(batch[heightSize+int(position%maxBatchDecisions)*groupedDecisionSize:]); *candidate.getID() == *id {
			result = candidate.makeDecision(batch)
		}
		return result.state == DecisionNone
	})
	return result
}

func (s *decisionStore) prefetchDecision(id *receipt.OrderID) {
	s.individual.PrefetchAbsentNow(id[:])
	group := s.findGroup(computeGroupEnd(id))
	if group != nil {
		group.index.prefetchHash(s.hashID(id))
	}
}

func (s *decisionStore) putIndividualDecision(id *receipt.OrderID, decided decision) {
	value := [decisionSize]byte{byte(decided.state), byte(decided.reason)}
	binary.BigEndian.PutUint64(value[2:], decided.height)
	s.individual.Put(id[:], value[:])
}

// maybeAddToGroup adds the current block's decision on an undecided request, and returns its
// group. It returns nil if the group or the store is full.
func (s *decisionStore) maybeAddToGroup(id *receipt.OrderID, decided decision, source label.LedgerID) *decisionGroup {
	group := s.findGroup(computeGroupEnd(id))
	if s.groupedCount >= s.maxGroupedCount || group != nil && group.decisionCount == maxGroupDecisions {
		return nil
	}
	if group == nil {
		group = s.addGroup(computeGroupEnd(id))
	}
	if len(group.openBatch) == 0 {
		group.openBatch, s.spareBatch = binary.BigEndian.AppendUint64(s.spareBatch, decided.height), nil
		s.modifiedGroups = append(s.modifiedGroups, group)
	}
	batchSize := uint32(len(group.openBatch) / groupedDecisionSize)
	group.openBatch = append(append(group.openBatch, id[:]...), byte(decided.state), byte(decided.reason), byte(source))
	group.decisionCount, s.groupedCount = group.decisionCount+1, s.groupedCount+1
	group.index.addPosition(s.hashID(id), group.batchCount*maxBatchDecisions+batchSize, group.decisionCount)
	if batchSize+1 == maxBatchDecisions {
		s.storeOpenBatch(group)
	}
	return group
}

func (s *decisionStore) storeOpenBatch(group *decisionGroup) {
	key := makeBatchKey(group.end, group.batchCount)
	s.batches.Put(key[:], group.openBatch)
	s.spareBatch, group.openBatch, group.batchCount = group.openBatch[:0], nil, group.batchCount+1
}

// flushGroups stores the decisions that the block has added to groups.
func (s *decisionStore) flushGroups() {
	if len(s.modifiedGroups) == 0 {
		return
	}
	for _, group := range s.modifiedGroups {
		if len(group.openBatch) > 0 {
			s.storeOpenBatch(group)
		}
	}
	clear(s.modifiedGroups)
	s.modifiedGroups = s.modifiedGroups[:0]
	s.storeGroupedCount()
}

func (s *decisionStore) storeGroupedCount() {
	s.batches.Put(new(batchKey)[:], binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(s.groupedCount)))
}

// deleteGroup deletes a group whose deadlines have passed, and calls visit for each of its decisions.
func (s *decisionStore) deleteGroup(end receipt.Timestamp, visit func(id *receipt.OrderID, decided decision, source label.LedgerID)) {
	s.refreshGroups()
	for index := uint32(0); ; index++ {
		key := makeBatchKey(end, index)
		batch, found := s.batches.Get(key[:])
		if !found {
			break
		}
		for encoded := range slices.Chunk(batch[heightSize:], groupedDecisionSize) {
			deleted := (*groupedDecision)(encoded)
			visit(deleted.getID(), deleted.makeDecision(batch), deleted.getSource())
			s.groupedCount--
		}
		s.batches.Delete(key[:])
	}
	if group := s.groups[end]; group != nil && !group.index.isSparse(group.decisionCount) {
		s.spareIndex = group.index
	}
	delete(s.groups, end)
	s.lastUsedGroup = nil
	s.storeGroupedCount()
}

// getBatch returns the stored or open batch at index.
func (s *decisionStore) getBatch(group *decisionGroup, index uint32) []byte {
	key := makeBatchKey(group.end, index)
	if batch, found := s.batches.Get(key[:]); found {
		return batch
	}
	return group.openBatch
}

func (s *decisionStore) refreshGroups() {
	if s.groups == nil || s.generation != s.store.Generation() {
		s.generation, s.groupedCount = s.store.Generation(), s.loadGroupedCount()
		s.groups, s.lastUsedGroup = map[receipt.Timestamp]*decisionGroup{}, nil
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
func (s *decisionStore) loadGroup(end receipt.Timestamp) *decisionGroup {
	if firstKey := makeBatchKey(end, 0); !hasKey(s.batches, firstKey[:]) {
		return nil
	}
	group := s.addGroup(end)
	for batch := s.getBatch(group, 0); batch != nil; batch = s.getBatch(group, group.batchCount) {
		position := group.batchCount * maxBatchDecisions
		for encoded := range slices.Chunk(batch[heightSize:], groupedDecisionSize) {
			group.decisionCount++
			group.index.addPosition(s.hashID((*groupedDecision)(encoded).getID()), position, group.decisionCount)
			position++
		}
		group.batchCount++
	}
	return group
}

// addGroup reuses the index of the last deleted group, which under steady load has the right size.
func (s *decisionStore) addGroup(end receipt.Timestamp) *decisionGroup {
	group := &decisionGroup{end: end, index: s.spareIndex}
	if group.index == nil {
		group.index = make(decisionIndex, minDecisionIndexSize)
	}
	clear(group.index)
	s.groups[end], s.spareIndex = group, nil
	return group
}
