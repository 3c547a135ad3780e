package table

// SpillAbove makes each Finish move records to the Overflow, approximately oldest
// first, until the table's records occupy at most memoryBytes of memory (0: no
// limit). Replicas need equal limits for equal snapshots. It returns t.
func (t *Table) SpillAbove(memoryBytes int) *Table {
	t.setLimit(&t.spillLimit, memoryBytes)
	return t
}

// ScanSpilled calls visit for the spilled records whose keys follow afterKey (nil
// at first), in key order, until visit returns false. It reports whether it
// reached the end. Together with Scan it covers the table.
func (t *Table) ScanSpilled(afterKey []byte, visit func(key, value []byte) bool) (done bool) {
	t.requireWholeTable()
	if t.spilledCount == 0 {
		return true
	}
	s := t.store
	start := appendOverflowKey(nil, s.namespace, t.id, afterKey)
	if len(afterKey) > 0 {
		start = append(start, 0)
	}
	scan, release := s.overflow.NewView()
	defer release()
	done = true
	s.recordError(scan(start, appendOverflowKey(nil, s.namespace, t.id+1, nil), func(key, value []byte) bool {
		key = key[overflowPrefixSize:]
		if _, isShadowed := t.shadowedKeys[string(key)]; !isShadowed {
			done = visit(key, value)
		}
		return done
	}))
	return done
}

func (t *Table) getSpilled(keyHash uint64, key []byte) ([]byte, bool) {
	if t.spilledCount == 0 {
		return nil, false
	}
	if _, isShadowed := t.shadowedKeys[string(key)]; isShadowed {
		return nil, false
	}
	return t.readOverflow(&t.contents, keyHash, key)
}

// readOverflow looks for key among the spilled records of source, the table's current or frozen contents.
func (t *Table) readOverflow(source *contents, keyHash uint64, key []byte) ([]byte, bool) {
	if source.spilledCount == 0 || !source.spillFilter.mayContain(keyHash) {
		return nil, false
	}
	s := t.store
	s.keyBuffer = appendOverflowKey(s.keyBuffer[:0], s.namespace, t.id, key)
	value, found, err := s.overflow.Get(s.keyBuffer)
	s.recordError(err)
	if err != nil || !found {
		return nil, false
	}
	return value, true
}

// deleteSpilled hides a spilled record until Finish deletes it, so that the
// overflow gets one batch per transaction. It reports whether key was spilled.
func (t *Table) deleteSpilled(keyHash uint64, key []byte) bool {
	value, found := t.getSpilled(keyHash, key)
	if found {
		if t.shadowedKeys == nil {
			t.shadowedKeys = map[string][]byte{}
		}
		t.shadowedKeys[string(key)] = value
		t.spilledCount--
		t.spilledBytes -= int64(len(key) + len(value))
	}
	return found
}

// spillRecords adds the table's overflow writes of this transaction to batch.
func (t *Table) spillRecords(batch *overflowBatch) {
	// Deletions of distinct keys commute, so the map order has no effect.
	undo := &t.store.undo
	for key, value := range t.shadowedKeys {
		batch.addDelete(t.store.namespace, t.id, []byte(key))
		undo.spills = append(undo.spills, spillChange{table: t, key: key, isDeleted: true, oldValue: value})
	}
	if t.spilledCount == 0 {
		t.spillFilter = bloomFilter{}
	}
	usesColdFiles := t.cold != nil && t.store.sequence > 0
	for !usesColdFiles && t.spillLimit > 0 && t.residentBytes > t.spillLimit {
		class := t.findLargestClass()
		oldCursor := t.slabs[class].spillCursor
		index := t.slabs[class].advanceSpillCursor()
		slot := t.slabs[class].getSlot(index)
		key, value := t.getKey(slot), t.getValue(slot)
		keyHash := t.hashKey(key)
		batch.addPut(t.store.namespace, t.id, key, value)
		undo.spills = append(undo.spills, spillChange{table: t, key: string(key), class: class, oldCursor: oldCursor})
		t.countSpilled(keyHash, len(key)+len(value))
		t.removeRecord(makeIndexEntry(keyHash, t.makeLocation(class, index)), slot)
	}
}

func (t *Table) markSpilledKeyChanged(key string) {
	if t.store.sequence == 0 {
		return // The first checkpoint writes all spilled records.
	}
	if t.changedSpilledKeys == nil {
		t.changedSpilledKeys = map[string]struct{}{}
	}
	t.changedSpilledKeys[key] = struct{}{}
}

func (c *contents) countSpilled(keyHash uint64, size int) {
	c.spillFilter.addHash(keyHash)
	c.spilledCount++
	c.spilledBytes += int64(size)
}

func (c *contents) findLargestClass() int {
	largestClass, largestSize := 0, 0
	for class := range c.slabs {
		if size := int(c.slabs[class].liveCount) * c.slabs[class].slotSize; size > largestSize {
			largestClass, largestSize = class, size
		}
	}
	return largestClass
}

// advanceSpillCursor returns the next live slot in circular order. New records
// reuse the slots behind the cursor, so it reaches the oldest records first.
func (s *slab) advanceSpillCursor() uint32 {
	for {
		index := s.spillCursor % s.slotCount
		s.spillCursor = index + 1
		if s.getSlot(index)[0] == tagLive {
			return index
		}
	}
}
