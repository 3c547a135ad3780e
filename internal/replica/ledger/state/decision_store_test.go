package state

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

type modelDecision struct {
	Decision
	source label.LedgerID
}

// decisionModel runs random blocks on a DecisionStore and on a map.
type decisionModel struct {
	t         *testing.T
	random    *rand.Rand
	decisions DecisionStore
	expected  map[receipt.OrderID]modelDecision
	usedIDs   []receipt.OrderID
	height    uint64
}

// drawID covers the edges of groups, on both sides of a multiple of deadlineModulus.
func (m *decisionModel) drawID() receipt.OrderID {
	offsets := []receipt.Timestamp{0, 1, decisionGroupInterval / 2, decisionGroupInterval - 1}
	groupStart := RoundUpTime(1<<50, decisionGroupInterval) + receipt.Timestamp(m.random.IntN(4)-2)*decisionGroupInterval
	return receipt.NewOrderID(groupStart+offsets[m.random.IntN(len(offsets))], [32]byte{23: byte(m.random.IntN(40))})
}

func (m *decisionModel) addDecisions() {
	for range m.random.IntN(60) {
		id := m.drawID()
		if m.decisions.HasDecision(&id) {
			continue
		}
		added := modelDecision{Decision{State: DecisionState(1 + m.random.IntN(4)), Height: m.height}, label.LedgerID(m.random.IntN(label.MaxLedgers))}
		isAdded := m.decisions.hasRoom(&id, added.Height)
		if isAdded != (len(m.expected) < m.decisions.maxGroupedCount) {
			m.t.Fatalf("isAdded is %t with %d of %d decisions", isAdded, len(m.expected), m.decisions.maxGroupedCount)
		}
		if isAdded {
			m.decisions.addToGroup(&id, added.Decision, added.source)
			m.expected[id], m.usedIDs = added, append(m.usedIDs, id)
		}
	}
}

func (m *decisionModel) deleteGroup() {
	end := computeGroupEnd(new(m.drawID()))
	m.decisions.DeleteGroup(end, func(id receipt.OrderID, decided Decision, source label.LedgerID) {
		if actual := (modelDecision{decided, source}); actual != m.expected[id] || computeGroupEnd(&id) != end {
			m.t.Fatalf("group %v has decision %+v on %v, expected %+v", end, actual, id, m.expected[id])
		}
		delete(m.expected, id)
	})
}

func (m *decisionModel) checkDecisions() {
	for _, id := range m.usedIDs {
		if actual := m.decisions.GetDecision(&id); actual != m.expected[id].Decision {
			m.t.Fatalf("height %d: decision on %v is %+v, expected %+v", m.height, id, actual, m.expected[id])
		}
	}
	if count := m.decisions.CountDecisions(); count != len(m.expected) {
		m.t.Fatalf("height %d: decision count is %d, expected %d", m.height, count, len(m.expected))
	}
}

func TestDecisionStoreMatchesModel(t *testing.T) {
	store := table.NewStore(table.Options{})
	defer store.Close()
	m := &decisionModel{
		t: t, random: rand.New(rand.NewPCG(1, 2)), expected: map[receipt.OrderID]modelDecision{},
		decisions: declareDecisionStore(store, "decisions", 250*groupedDecisionMemoryBytes, 0),
	}
	for range 400 {
		previous := maps.Clone(m.expected)
		m.height++
		store.Begin()
		if m.random.IntN(5) == 0 {
			m.deleteGroup()
		} else {
			m.addDecisions()
		}
		m.decisions.flushGroups()
		if m.random.IntN(4) == 0 {
			store.Rollback()
			m.expected = previous
		} else if err := store.Commit(); err != nil {
			t.Fatal(err)
		}
		if m.random.IntN(2) == 0 { // Otherwise the next block may meet groups without an index.
			m.checkDecisions()
		}
	}
}

func TestDecisionGroupRefusesLargeHeightOffset(t *testing.T) {
	store := table.NewStore(table.Options{})
	defer store.Close()
	decisions := declareDecisionStore(store, "decisions", 1<<20, 0)
	store.Begin()
	for index, heightOffset := range []uint64{0, 1<<heightOffsetBits - 1, 1 << heightOffsetBits} {
		id, expected := receipt.NewOrderID(1, [32]byte{byte(index)}), Decision{State: DecisionSettled, Height: 7 + heightOffset}
		isAdded := decisions.hasRoom(&id, expected.Height)
		if isAdded {
			decisions.addToGroup(&id, expected, 1)
		}
		if actual := decisions.GetDecision(&id); isAdded != (index < 2) || isAdded != (actual == expected) {
			t.Errorf("height offset %d: isAdded is %t and the decision is %+v", heightOffset, isAdded, actual)
		}
	}
}
