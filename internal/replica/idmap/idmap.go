// Package idmap maps order IDs to values that contain their ID. Unlike Go's map, it can prefetch
// a key, so a batch of operations overlaps the cache misses that take most of their time.
package idmap

import (
	"hash/maphash"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// PrefetchDistance is how many operations a Prefetch should precede the use of its key.
const PrefetchDistance = 16

const minSlotCount = 16

// Clients choose the IDs, so the hash is keyed. No result depends on it.
var seed = maphash.MakeSeed()

// Value is a pointer whose ID does not change.
type Value interface {
	comparable
	GetOrderID() *receipt.OrderID
}

type slot[V Value] struct {
	// hash is 0 in an empty slot.
	hash  uint64
	value V
}

// Map uses linear probing, and keeps half of its slots empty. The zero value is an empty Map.
type Map[V Value] struct {
	slots []slot[V]
	count int
}

func hashID(id *receipt.OrderID) uint64 { return maphash.Comparable(seed, *id) | 1<<63 }

// Len returns the number of values.
func (m *Map[V]) Len() int { return m.count }

func (m *Map[V]) wrapIndex(index uint64) uint64 { return index & uint64(len(m.slots)-1) }

// Prefetch speeds up a later operation on id.
func (m *Map[V]) Prefetch(id *receipt.OrderID) {
	if len(m.slots) > 0 {
		table.PrefetchValue(&m.slots[m.wrapIndex(hashID(id))])
	}
}

// findIndex returns the slot of id, or the empty one that it would get.
func (m *Map[V]) findIndex(id *receipt.OrderID, hash uint64) uint64 {
	for index := m.wrapIndex(hash); ; index = m.wrapIndex(index + 1) {
		if found := &m.slots[index]; found.hash == 0 || found.hash == hash && *found.value.GetOrderID() == *id {
			return index
		}
	}
}

// Get returns the value with id, or nil.
func (m *Map[V]) Get(id *receipt.OrderID) (value V) {
	if m.count == 0 {
		return value
	}
	return m.slots[m.findIndex(id, hashID(id))].value
}

// Add adds a value whose ID m does not have.
func (m *Map[V]) Add(value V) {
	if 2*m.count >= len(m.slots) {
		previous := m.slots
		m.slots = make([]slot[V], max(2*len(previous), minSlotCount))
		for _, moved := range previous {
			if moved.hash != 0 {
				m.insertSlot(moved)
			}
		}
	}
	m.insertSlot(slot[V]{hashID(value.GetOrderID()), value})
	m.count++
}

func (m *Map[V]) insertSlot(added slot[V]) {
	index := m.wrapIndex(added.hash)
	for m.slots[index].hash != 0 {
		index = m.wrapIndex(index + 1)
	}
	m.slots[index] = added
}

// Delete removes the value with id, which m must have.
func (m *Map[V]) Delete(id *receipt.OrderID) {
	hole := m.findIndex(id, hashID(id))
	// A later slot of the cluster fills the hole unless that would put it before its first probe.
	for index := m.wrapIndex(hole + 1); m.slots[index].hash != 0; index = m.wrapIndex(index + 1) {
		if m.wrapIndex(index-m.slots[index].hash) >= m.wrapIndex(index-hole) {
			m.slots[hole], hole = m.slots[index], index
		}
	}
	m.slots[hole] = slot[V]{}
	m.count--
}
