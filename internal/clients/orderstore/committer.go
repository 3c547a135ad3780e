package orderstore

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxRetainedBatchBytes lets Pebble reuse the buffer of a batch with the proofs of a few thousand orders.
const maxRetainedBatchBytes = 8 << 20

type entry struct{ key, value []byte }

// writeGroup holds the entries that arrive during one sync. Each caller adds to one group at a time, which bounds it.
type writeGroup struct {
	entries []entry
	// locks are released once the commit has ended.
	locks []sync.Locker
	done  chan struct{}
	err   error
}

// committer writes each group as one sorted batch. Pebble shares syncs by itself,
// but a batch per caller searches the memtable from its root for each entry.
type committer struct {
	mutex     sync.Mutex
	nextGroup *writeGroup
	// lastSize is the number of entries of the last group.
	lastSize int
	// committing is held while a group is committed.
	committing sync.Mutex
	marker     vfs.File
	lastNumber uint64
	// startedAt is nil unless a commit is in progress.
	startedAt atomic.Pointer[time.Time]
	// failure is permanent, because the entries of a failed commit may be visible without being durable.
	failure atomic.Pointer[error]
}

// checkProgress returns an error if a commit has failed or is stalled.
func (c *committer) checkProgress() error {
	if failure := c.failure.Load(); failure != nil {
		return fmt.Errorf("a write has failed; check the disk, and restart the gateway: %w", *failure)
	}
	if startedAt := c.startedAt.Load(); startedAt != nil && time.Since(*startedAt) > maxWriteStall {
		return fmt.Errorf("writes have been blocked for over %v; check the disk", maxWriteStall)
	}
	return nil
}

// commitEntries writes entries atomically, and returns once they are synced.
func (c *committer) commitEntries(db *pebble.DB, entries []entry) error {
	group := c.addEntries(db, entries)
	<-group.done
	return group.err
}

// addEntries starts an atomic write of entries, and takes over locks. It does not block.
func (c *committer) addEntries(db *pebble.DB, entries []entry, locks ...sync.Locker) *writeGroup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextGroup == nil {
		c.nextGroup = &writeGroup{entries: make([]entry, 0, c.lastSize), locks: make([]sync.Locker, 0, 2*c.lastSize), done: make(chan struct{})}
		go c.commitNextGroup(db)
	}
	group := c.nextGroup
	group.entries, group.locks = append(group.entries, entries...), append(group.locks, locks...)
	return group
}

func (c *committer) commitNextGroup(db *pebble.DB) {
	c.committing.Lock()
	c.mutex.Lock()
	group := c.nextGroup
	c.nextGroup, c.lastSize = nil, len(group.entries)
	c.mutex.Unlock()
	group.err = c.commitBatch(db, group.entries)
	c.committing.Unlock()
	for _, lock := range group.locks {
		lock.Unlock()
	}
	close(group.done)
}

func (c *committer) commitBatch(db *pebble.DB, entries []entry) error {
	if err := c.checkProgress(); err != nil {
		return err
	}
	c.startedAt.Store(new(time.Now()))
	defer c.startedAt.Store(nil)
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	batch := db.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
	defer batch.Close()
	for _, written := range entries {
		_ = batch.Set(written.key, written.value, nil) // Only an indexed batch can fail.
	}
	c.lastNumber++
	_ = batch.Merge([]byte{prefixCommitSummary}, (&commitSummary{count: 1, lastNumber: c.lastNumber}).encodeValue(), nil)
	err := batch.Commit(pebble.Sync)
	if err == nil { // The syncs cannot overlap: after a power loss, the marker must not be ahead of the database.
		err = writeMarker(c.marker, c.lastNumber)
	}
	if err != nil {
		c.failure.Store(&err)
	}
	return err
}
