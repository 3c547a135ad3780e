package transport

import (
	"sync"
	"time"
)

const (
	// A connection leaves the batch after maxEmptyReadCount collections without data,
	// because polling it then costs more than its wake-ups.
	maxEmptyReadCount = 4
	// A connection is read without delay once it has brought maxBatchedBytes since the last
	// collection, so that the kernel's receive buffer does not limit its throughput.
	maxBatchedBytes = 48 << 10
	// collectTimeout bounds the wait for readers, since Config.Receive may block them.
	collectTimeout = 5 * time.Millisecond
)

// ReadBatcher lets frames from other ledgers wait in the kernel until the replica needs them.
// A leader gets a delivery from most ledgers between two blocks, and waking it for each one
// costs more than verifying them (journal/block-cost.md). It is safe for concurrent use.
type ReadBatcher struct {
	mutex     sync.Mutex
	isEnabled bool
	// collectionCount identifies the current interval between two collections.
	collectionCount uint64
	waiting         []*batchMember
	// readingCount is the number of released members that may have more to read.
	// The last of them signals drained.
	readingCount int
	drained      chan struct{}
}

func newReadBatcher() *ReadBatcher { return &ReadBatcher{drained: make(chan struct{}, 1)} }

// SetEnabled starts or ends batching. While it is enabled, a frame may stay unread until CollectFrames.
func (b *ReadBatcher) SetEnabled(isEnabled bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isEnabled = isEnabled
	if !isEnabled {
		b.releaseMembers()
	}
}

// CollectFrames returns once the waiting frames have been passed to Config.Receive, or after collectTimeout.
func (b *ReadBatcher) CollectFrames() {
	b.mutex.Lock()
	select {
	case <-b.drained:
	default:
	}
	b.releaseMembers()
	readingCount := b.readingCount
	b.mutex.Unlock()
	if readingCount == 0 {
		return
	}
	select {
	case <-b.drained:
	case <-time.After(collectTimeout):
	}
}

// releaseMembers requires mutex.
func (b *ReadBatcher) releaseMembers() {
	b.collectionCount++
	b.readingCount += len(b.waiting)
	for _, member := range b.waiting {
		member.isReading = true
		member.released <- struct{}{}
	}
	clear(b.waiting)
	b.waiting = b.waiting[:0]
}

// batchMember is the state of one connection in a ReadBatcher. Only its reader calls the methods.
type batchMember struct {
	batcher *ReadBatcher
	// setWakeupThreshold sets how many bytes must arrive before the kernel wakes the process.
	setWakeupThreshold func(byteCount int)
	released           chan struct{}
	// isReading is set while the member counts in readingCount. The batcher's mutex guards it.
	isReading bool

	hasRaisedThreshold bool
	emptyReadCount     int
	// byteCount was read in the interval that collectionCount identifies.
	byteCount       int
	collectionCount uint64
}

func (b *ReadBatcher) newMember(setWakeupThreshold func(byteCount int)) *batchMember {
	return &batchMember{batcher: b, setWakeupThreshold: setWakeupThreshold, released: make(chan struct{}, 1)}
}

func (m *batchMember) recordRead(byteCount int) {
	m.byteCount += byteCount
	m.emptyReadCount = 0
}

// waitForCollection is called when the socket has no more data. It reports false,
// without waiting, if the reader must wait for the socket instead.
func (m *batchMember) waitForCollection() bool {
	hasJoined := m.tryJoinBatch()
	if hasJoined != m.hasRaisedThreshold {
		m.hasRaisedThreshold = hasJoined
		threshold := 1
		if hasJoined {
			threshold = maxBatchedBytes
		}
		m.setWakeupThreshold(threshold)
	}
	if hasJoined {
		<-m.released
		m.emptyReadCount++
		m.byteCount, m.collectionCount = 0, m.collectionCount+1
	}
	return hasJoined
}

func (m *batchMember) tryJoinBatch() bool {
	b := m.batcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	m.finishReading()
	// A connection that has long been silent, like one for gossip, will probably be so again.
	wasSilent := b.collectionCount-m.collectionCount > maxEmptyReadCount
	if m.collectionCount != b.collectionCount {
		m.byteCount, m.collectionCount = 0, b.collectionCount
	}
	if !b.isEnabled || wasSilent || m.emptyReadCount >= maxEmptyReadCount || m.byteCount >= maxBatchedBytes {
		return false
	}
	b.waiting = append(b.waiting, m)
	return true
}

// leaveBatch is called when the reader ends.
func (m *batchMember) leaveBatch() {
	m.batcher.mutex.Lock()
	defer m.batcher.mutex.Unlock()
	m.finishReading()
}

// finishReading requires the batcher's mutex.
func (m *batchMember) finishReading() {
	if !m.isReading {
		return
	}
	m.isReading = false
	m.batcher.readingCount--
	if m.batcher.readingCount == 0 {
		select {
		case m.batcher.drained <- struct{}{}:
		default:
		}
	}
}
