package orderstore

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

type entry struct{ key, value []byte }

// writeGroup holds the entries that arrive during one sync. Each caller adds to one group at a time, which bounds it.
type writeGroup struct {
	entries []entry
	done    chan struct{}
	err     error
}

// committer writes each group as one sorted batch. Pebble shares syncs by itself,
// but a batch per caller searches the memtable from its root for each entry.
type committer struct {
	mutex     sync.Mutex
	nextGroup *writeGroup
	// committing is held by the first caller of a group.
	committing sync.Mutex
}

// commitEntries writes entries atomically, and returns once they are synced.
func (c *committer) commitEntries(db *pebble.DB, entries []entry) error {
	c.mutex.Lock()
	isFirst := c.nextGroup == nil
	if isFirst {
		c.nextGroup = &writeGroup{done: make(chan struct{})}
	}
	group := c.nextGroup
	group.entries = append(group.entries, entries...)
	c.mutex.Unlock()
	if isFirst {
		group.err = c.commitNextGroup(db)
		close(group.done)
	}
	<-group.done
	return group.err
}

func (c *committer) commitNextGroup(db *pebble.DB) error {
	c.committing.Lock()
	defer c.committing.Unlock()
	c.mutex.Lock()
	entries := c.nextGroup.entries
	c.nextGroup = nil
	c.mutex.Unlock()
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	batch := db.NewBatch()
	defer batch.Close()
	for _, written := range entries {
		_ = batch.Set(written.key, written.value, nil) // Only an indexed batch can fail.
	}
	return batch.Commit(pebble.Sync)
}
