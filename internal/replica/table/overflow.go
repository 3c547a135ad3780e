package table

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
)

// Overflow is an ordered key-value store for spilled records. It is scratch
// space: it needs no durability, because snapshots include its records.
// It must be safe for concurrent use, and must not retain its arguments.
type Overflow interface {
	// Get returns the value of key, which the caller may keep.
	Get(key []byte) (value []byte, found bool, err error)
	// Apply sets keys[i] to values[i], in order. A nil value deletes the key.
	Apply(keys, values [][]byte) error
	// DeleteRange deletes the keys in [start, end).
	DeleteRange(start, end []byte) error
	// NewView returns a view that later writes do not change. scan visits the
	// keys in [start, end) in ascending order until visit returns false.
	NewView() (scan func(start, end []byte, visit func(key, value []byte) bool) error, release func())
}

// overflowPrefixSize is the size of the namespace and table ID before each key.
const overflowPrefixSize = 8

func appendOverflowKey(buffer []byte, namespace, tableID uint32, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(namespace)<<32|uint64(tableID)), key...)
}

func deleteNamespace(overflow Overflow, namespace uint32) error {
	return overflow.DeleteRange(appendOverflowKey(nil, namespace, 0, nil), appendOverflowKey(nil, namespace+1, 0, nil))
}

// getTableRange returns the bounds of a table's keys in the overflow.
func getTableRange(namespace, tableID uint32) (start, end []byte) {
	return appendOverflowKey(nil, namespace, tableID, nil), appendOverflowKey(nil, namespace, tableID+1, nil)
}

// overflowView is the spilled records at one time.
type overflowView struct {
	namespace uint32
	scan      func(start, end []byte, visit func(key, value []byte) bool) error
	release   func()
}

func (s *Store) newOverflowView() overflowView {
	scan, release := s.overflow.NewView()
	return overflowView{s.namespace, scan, release}
}

// scanTable visits a table's records in key order, until visit fails.
func (v overflowView) scanTable(tableID uint32, visit func(key, value []byte) error) error {
	start, end := getTableRange(v.namespace, tableID)
	var visitErr error
	err := v.scan(start, end, func(key, value []byte) bool {
		visitErr = visit(key[overflowPrefixSize:], value)
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

func (v overflowView) getRecord(tableID uint32, key []byte) (value []byte, found bool, err error) {
	end := append(appendOverflowKey(nil, v.namespace, tableID, key), 0)
	err = v.scan(end[:len(end)-1], end, func(_, stored []byte) bool {
		value, found = slices.Clone(stored), true
		return false
	})
	return value, found, err
}

// overflowBatch collects copies of the arguments of one Overflow.Apply.
type overflowBatch struct {
	keys, values [][]byte
}

func (b *overflowBatch) addPut(namespace, tableID uint32, key, value []byte) {
	keySize := overflowPrefixSize + len(key)
	record := append(appendOverflowKey(make([]byte, 0, keySize+len(value)), namespace, tableID, key), value...)
	b.keys, b.values = append(b.keys, record[:keySize]), append(b.values, record[keySize:])
}

func (b *overflowBatch) addDelete(namespace, tableID uint32, key []byte) {
	b.keys, b.values = append(b.keys, appendOverflowKey(nil, namespace, tableID, key)), append(b.values, nil)
}

func (b *overflowBatch) flushTo(overflow Overflow) error {
	if len(b.keys) == 0 {
		return nil
	}
	err := overflow.Apply(b.keys, b.values)
	b.keys, b.values = b.keys[:0], b.values[:0]
	return err
}

// memoryOverflow is the Overflow of a store that has no disk.
type memoryOverflow struct {
	mutex   sync.Mutex
	records map[string]string
}

func (m *memoryOverflow) Get(key []byte) ([]byte, bool, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, found := m.records[string(key)]
	return []byte(value), found, nil
}

func (m *memoryOverflow) Apply(keys, values [][]byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.records == nil {
		m.records = map[string]string{}
	}
	for index, key := range keys {
		if values[index] == nil {
			delete(m.records, string(key))
		} else {
			m.records[string(key)] = string(values[index])
		}
	}
	return nil
}

func (m *memoryOverflow) DeleteRange(start, end []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.records, func(key, _ string) bool { return key >= string(start) && key < string(end) })
	return nil
}

func (m *memoryOverflow) NewView() (func(start, end []byte, visit func(key, value []byte) bool) error, func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	records := maps.Clone(m.records)
	keys := slices.Sorted(maps.Keys(records))
	scan := func(start, end []byte, visit func(key, value []byte) bool) error {
		first, _ := slices.BinarySearch(keys, string(start))
		for _, key := range keys[first:] {
			if key >= string(end) || !visit([]byte(key), []byte(records[key])) {
				break
			}
		}
		return nil
	}
	return scan, func() {}
}
