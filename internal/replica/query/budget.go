package query

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

// Work is charged as estimated time. Measured time would include the waits of a busy
// machine, and would not replay in the simulator.
const (
	readCost          = 500 * time.Nanosecond
	receiptCost       = 300 * time.Nanosecond
	recordCost        = 100 * time.Nanosecond // in a scan
	keyCost           = 10 * time.Nanosecond  // of a record that a scan skips by its key
	holdingsRangeCost = 20 * time.Microsecond
	queryCost         = 10 * time.Microsecond
	bodyByteCost      = 8 * time.Nanosecond // of a query or its response
	copiedByteCost    = 2 * time.Nanosecond // of a response that is already encoded
	signatureCost     = 30 * time.Microsecond
	indexLookupCost   = 30 * time.Microsecond
	blockReadCost     = 100 * time.Microsecond
	blockByteCost     = time.Nanosecond
	frameReadCost     = 3 * time.Millisecond // of an archive file
	evidenceReadCost  = 2 * time.Millisecond
)

const (
	// A certificate may use this fraction of one core: the first on a saturated machine, the second on an idle one.
	minWorkRate = 0.1
	maxWorkRate = 0.5
	// burstWork is the small work that a certificate can have done at once, and so bounds the delay that it causes.
	burstWork = 10 * time.Millisecond
	// maxBulkDeficit is the excess over its rate at which a certificate starts no more bulk work.
	maxBulkDeficit = 50 * time.Millisecond
)

// budget is a token bucket for all streams of one certificate. Bulk work gets the tokens that small
// work leaves, so that a gateway's scans do not delay its reads. The zero value is a full bucket.
type budget struct {
	smallDeficit, bulkDeficit time.Duration
	refilledAt                clock.Instant
}

func (b *budget) refillTokens(now clock.Instant, rate float64) {
	tokens := time.Duration(rate * float64(now.Sub(b.refilledAt)))
	smallTokens := min(tokens, b.smallDeficit)
	b.smallDeficit -= smallTokens
	b.bulkDeficit -= min(tokens-smallTokens, b.bulkDeficit)
	b.refilledAt = now
}

func (b *budget) permitsWork(class cost) bool {
	return b.smallDeficit < burstWork && (!class.isBulk() || b.bulkDeficit < maxBulkDeficit)
}

func (b *budget) chargeWork(class cost, work time.Duration) {
	if class.isBulk() {
		b.bulkDeficit += work
	} else {
		b.smallDeficit += work
	}
}

var errCanceled = errors.New("the client has canceled the query")

// meter sums the work of one query. It is also that query's view of the archive.
type meter struct {
	Store
	// isCanceled makes each further read of a block fail.
	isCanceled atomic.Bool
	work       time.Duration
	// needsOlderBlocks is set if blocks below the start of the archive could change the answer.
	needsOlderBlocks bool
}

func (m *meter) addWork(count int, unitCost time.Duration) { m.work += time.Duration(count) * unitCost }

// takeWork returns the work since the last call.
func (m *meter) takeWork() time.Duration {
	work := m.work
	m.work = 0
	return work
}

// addRead precedes the read, which puts its frame in the cache.
func (m *meter) addRead(height uint64) {
	m.work += blockReadCost
	if m.NeedsDecode(height) {
		m.work += frameReadCost
	}
}

func (m *meter) ReadArchivedBlock(height uint64) ([]byte, error) {
	if m.isCanceled.Load() {
		return nil, errCanceled
	}
	m.addRead(height)
	block, err := m.Store.ReadArchivedBlock(height)
	m.addWork(len(block), blockByteCost)
	return block, err
}

func (m *meter) ReadCommit(height uint64) (certified, events []byte, err error) {
	if m.isCanceled.Load() {
		return nil, nil, errCanceled
	}
	m.addRead(height)
	certified, events, err = m.Store.ReadCommit(height)
	m.addWork(len(events), blockByteCost)
	return certified, events, err
}

func (m *meter) FindHeights(indexKey uint64) ([]uint64, error) {
	m.work += indexLookupCost
	return m.Store.FindHeights(indexKey)
}

func (m *meter) FindHeightsSince(indexKey uint64, minTime int64) ([]uint64, error) {
	m.work += indexLookupCost
	return m.Store.FindHeightsSince(indexKey, minTime)
}

func (m *meter) FindHeightsFrom(indexKey, fromHeight uint64, limit int) ([]uint64, error) {
	m.work += indexLookupCost
	return m.Store.FindHeightsFrom(indexKey, fromHeight, limit)
}

func (m *meter) FindHeightsOfKeys(indexKeys []uint64, minTime int64) ([]uint64, error) {
	m.addWork(len(indexKeys), indexLookupCost)
	return m.Store.FindHeightsOfKeys(indexKeys, minTime)
}
