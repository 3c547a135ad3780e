package auditor

// recentMap keeps at least the capacity/2 entries that were set last.
type recentMap[V any] struct {
	capacity          int
	current, previous map[uint64]V
	// evictedCount is the number of entries that were evicted, or dropped by setOldValue.
	evictedCount uint64
}

func newRecentMap[V any](capacity int) recentMap[V] {
	return recentMap[V]{capacity: capacity, current: map[uint64]V{}, previous: map[uint64]V{}}
}

func (m *recentMap[V]) getValue(key uint64) (value V, found bool) {
	value, found = m.current[key]
	if !found {
		value, found = m.previous[key]
	}
	return value, found
}

// prefetchCount is the number of keys whose entries are loaded together.
const prefetchCount = 64

// prefetchKey loads the entry of key into the CPU's cache. In a loop of its own, the misses overlap.
func (m *recentMap[V]) prefetchKey(key uint64) {
	_, _ = m.current[key], m.previous[key]
}

func (m *recentMap[V]) countEntries() int { return len(m.current) + len(m.previous) }

func (m *recentMap[V]) deleteKey(key uint64) {
	delete(m.current, key)
	delete(m.previous, key)
}

// setValue sets the value of key. With isOld, it drops a new key rather than evict an entry.
func (m *recentMap[V]) setValue(key uint64, value V, isOld bool) {
	if isOld {
		m.setOldValue(key, value)
		return
	}
	delete(m.previous, key)
	if len(m.current) >= m.capacity/2 {
		m.evictedCount += uint64(len(m.previous))
		// A cleared map keeps its tables, and each refill splits more of them.
		m.current, m.previous = map[uint64]V{}, m.current
		delete(m.previous, key)
	}
	m.current[key] = value
}

// addKey sets key to the zero value.
func (m *recentMap[V]) addKey(key uint64) (isNew bool) {
	var zero V
	_, found := m.getValue(key)
	m.setValue(key, zero, false)
	return !found
}

func (m *recentMap[V]) setOldValue(key uint64, value V) {
	if _, found := m.current[key]; found {
		m.current[key] = value
	} else if _, found := m.previous[key]; found || len(m.previous) < m.capacity/2 {
		m.previous[key] = value
	} else {
		m.evictedCount++
	}
}
