package cold

import "slices"

// mergeReadBytes is the size of each read of a merge.
const mergeReadBytes = 64 * blockBytes

// runCursor reads a run in order.
type runCursor struct {
	run       *Run
	buffer    []byte
	nextBlock int
	remaining []byte
	// current has a nil record at the end of the run.
	current sortedRecord
}

func (c *runCursor) readNext() (err error) {
	c.current = sortedRecord{}
	if len(c.remaining) == 0 && c.nextBlock < c.run.countBlocks() {
		c.remaining, err = c.run.readRecords(c.buffer, c.nextBlock)
		c.nextBlock += len(c.buffer) / blockBytes
	}
	if len(c.remaining) > 0 {
		record := c.remaining[:c.run.layout.getRecordSize()]
		c.current, c.remaining = sortedRecord{c.run.layout.getSortKey(record), record}, c.remaining[len(record):]
	}
	return err
}

// merger yields the newest record of each key in several runs.
type merger struct {
	cursors []runCursor // newest first
	// keepsDeletions is false if no other run has older records.
	keepsDeletions bool
	record         []byte
}

func newMerger(runs []*Run, keepsDeletions bool) (*merger, error) {
	m := &merger{keepsDeletions: keepsDeletions}
	for _, run := range slices.Backward(runs) {
		cursor := runCursor{run: run, buffer: make([]byte, min(mergeReadBytes, run.countBlocks()*blockBytes))}
		if err := cursor.readNext(); err != nil {
			return nil, err
		}
		m.cursors = append(m.cursors, cursor)
	}
	return m, nil
}

func (m *merger) findLowest() (lowest *sortedRecord) {
	for index := range m.cursors {
		current := &m.cursors[index].current
		if current.record != nil && (lowest == nil || compareSortKeys(current.sortKey, lowest.sortKey) < 0) {
			lowest = current
		}
	}
	return lowest
}

// readNext returns the next record, if isInRange accepts its hash. It is valid until the next call.
func (m *merger) readNext(isInRange func(keyHash uint64) bool) (sortedRecord, error) {
	for lowest := m.findLowest(); lowest != nil && isInRange(lowest.hash); lowest = m.findLowest() {
		m.record = append(m.record[:0], lowest.record...)
		next := sortedRecord{sortKey{lowest.hash, m.record[1:][:len(lowest.key)]}, m.record}
		for index := range m.cursors {
			cursor := &m.cursors[index]
			if cursor.current.record == nil || compareSortKeys(cursor.current.sortKey, next.sortKey) != 0 {
				continue
			}
			if err := cursor.readNext(); err != nil {
				return sortedRecord{}, err
			}
		}
		if m.keepsDeletions || next.record[0] == TagLive {
			return next, nil
		}
	}
	return sortedRecord{}, nil
}
