package auditor

// recentMap keeps at least the capacity/2 entries that were set last.
type recentMap[V any] struct {
	capacity          int
	current, previous *hashTable[V]
	// evictedCount is the number of entries that were evicted, or dropped by setOldValue.
	evictedCount uint64
}

func newRecentMap[V any](capacity int) recentMap[V] {
	return recentMap[V]{capacity: capacity, current: newHashTable[V](), previous: newHashTable[V]()}
}

// findValue returns nil if key is absent.
func (m *recentMap[V]) findValue(key uint64) *V {
	if value := m.current.findValue(key); value != nil {
		return value
	}
	return m.previous.findValue(key)
}

func (m *recentMap[V]) getValue(key uint64) (value V, found bool) {
	if stored := m.findValue(key); stored != nil {
		return *stored, true
	}
	return value, false
}

// prefetchCount is the number of keys whose entries are loaded together.
const prefetchCount = 64

// prefetchKey loads the entry of key into the CPU's cache. In a loop of its own, the misses overlap.
func (m *recentMap[V]) prefetchKey(key uint64) {
	m.current.prefetchKey(key)
	m.previous.prefetchKey(key)
}

func (m *recentMap[V]) countEntries() int { return m.current.length + m.previous.length }

func (m *recentMap[V]) deleteKey(key uint64) {
	m.current.deleteKey(key)
	m.previous.deleteKey(key)
}

// setValue sets the value of key. With isOld, it drops a new key rather than evict an entry.
func (m *recentMap[V]) setValue(key uint64, value V, isOld bool) {
	if isOld {
		m.setOldValue(key, value)
		return
	}
	m.previous.deleteKey(key)
	if m.current.length >= m.capacity/2 {
		m.evictedCount += uint64(m.previous.length)
		m.previous.deleteAll()
		m.current, m.previous = m.previous, m.current
		m.previous.deleteKey(key)
	}
	m.current.setValue(key, value)
}

// addKey sets key to the zero value.
func (m *recentMap[V]) addKey(key uint64) (isNew bool) {
	var zero V
	_, found := m.getValue(key)
	m.setValue(key, zero, false)
	return !found
}

func (m *recentMap[V]) setOldValue(key uint64, value V) {
	if stored := m.findValue(key); stored != nil {
		*stored = value
	} else if m.previous.length < m.capacity/2 {
		m.previous.setValue(key, value)
	} else {
		m.evictedCount++
	}
}
