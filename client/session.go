package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxQueuedBytes bounds the unsent entries of one stream. Further entries wait
	// for the next tick.
	maxQueuedBytes = api.MaxRequestBatchBytes / 2
	// A queue of fullBatchBytes, or fullBatchEntries in all queues of a session, gain nothing from more than the least linger.
	fullBatchBytes   = 64 << 10
	fullBatchEntries = 128
)

// clockOrigin is what the times in a session are measured from. It makes time 0 long ago.
var clockOrigin = time.Now().Add(-time.Hour)

// finishedCall is a call whose callback is due.
type finishedCall interface{ finishCall(*Client) }

type callbackFunc func()

func (callback callbackFunc) finishCall(*Client) { callback() }

// session multiplexes all calls to one ledger onto one stream per replica. Its
// methods need its lock unless they take it themselves.
type session struct {
	client              *Client
	ledger              label.LedgerID
	streams             [proof.ReplicaCount]*stream
	headerCache         [headerCacheSize]atomic.Pointer[proof.CertifiedHeader]
	certifiedHeight     atomic.Uint64
	reportedAt          atomic.Int64 // the time since which a quorum has sent a fault report
	polledAt            atomic.Int64 // the time of the oldest poll that no quorum has answered, or 0
	pollExtendedAt      atomic.Int64 // the time from which extendFirstPolls has restarted the age of the first poll
	isLate              atomic.Bool  // a callWithGracePeriod has ended without this ledger since its last report
	readyAt             atomic.Int64 // when the last readinessCheck passed, or 0 if it failed or a quorum was lost since
	readinessCheckedAt  atomic.Int64 // when isReady last started a check
	callCount           atomic.Int64 // the calls between beginCall and endCall
	readinessCheck      singleflight.Group
	hasCheckedReadiness atomic.Bool
	feedSlots           *semaphore.Weighted
	pendingReads        pendingReads
	// These bound the queries by which searches verify their records.
	archiveSlots, registrySlots searchSemaphore

	mutex     sync.Mutex
	now       time.Duration  // when the lock was taken
	callbacks []finishedCall // run after the lock is released

	lastTag     uint64
	machine     *tracking.Machine
	readBatches map[uint64]*readBatch
	queuedReads []readEntry
	// These hold the entries of large calls, which join queuedReads as the read window frees. The calls in bulkReads have more IDs than any order.
	basketReads, bulkReads []readEntry
	readWindow             tracking.ReadWindow
	queries                map[uint64]*queryCall

	fatalError   error // fails every call
	needsRefresh bool
	refreshedAt  time.Duration
	faultReports faultReports

	tickScheduled  bool
	flushTimer     *time.Timer // nil unless a flush is scheduled
	flushInterval  time.Duration
	flushedAt      time.Duration
	unflushedCount int
	scannedAt      time.Duration
	createdAt      time.Duration
	busySince      time.Duration // 0 while no call is open
}

func newSession(client *Client, ledger label.LedgerID) *session {
	s := &session{
		client: client, ledger: ledger, readBatches: map[uint64]*readBatch{}, queries: map[uint64]*queryCall{},
		feedSlots: semaphore.NewWeighted(maxLedgerFeedReads), createdAt: time.Since(clockOrigin),
	}
	s.polledAt.Store(int64(s.createdAt)) // Each stream starts with the keys query.
	s.refreshedAt = s.createdAt
	s.archiveSlots.freeCount, s.registrySlots.freeCount = maxConcurrentSelections, maxRegistryQueries
	for index := range s.streams {
		s.streams[index] = &stream{id: proof.ReplicaID{Ledger: ledger, Index: uint8(index)}, flushed: make(chan struct{}, 1), refreshedAt: s.createdAt}
	}
	s.machine = tracking.NewMachine(trackingHost{s}, ledger, client.linger, rand.Uint64())
	s.machine.Pacer.ClientLatency = &client.outcomeLatency
	return s
}

func (s *session) lock() {
	s.mutex.Lock()
	s.now = time.Since(clockOrigin)
	s.machine.SetTime(s.now)
}

func (s *session) unlock() {
	callbacks := s.callbacks
	s.callbacks = nil
	s.mutex.Unlock()
	if len(callbacks) > 0 {
		s.client.inFlight.Add(-int64(len(callbacks)))
	}
	for _, callback := range callbacks {
		callback.finishCall(s.client)
	}
}

// queueCallback ends one call: unlock frees its slot and runs callback.
func (s *session) queueCallback(callback finishedCall) { s.callbacks = append(s.callbacks, callback) }

// endCall is queueCallback for a call that Client.beginCall has admitted.
func (s *session) endCall(callback finishedCall) {
	s.callCount.Add(-1)
	s.queueCallback(callback)
}

func (s *session) allocateTag() uint64 {
	s.lastTag++
	return s.lastTag
}

func (s *session) getSpare() *stream { return s.streams[s.machine.GetSpare()] }

func (c *Client) findMaxRoundTrip() (longest time.Duration) {
	for ledger := range c.keyring.LedgerCount() {
		s := c.sessions[ledger].Load()
		if s != nil {
			longest = max(longest, s.machine.Pacer.GetRoundTrip())
		}
	}
	return longest
}

// explainDelay returns the most specific known cause of a call's timeout, or nil.
func (s *session) explainDelay(lastError error) error { return cmp.Or(lastError, s.getSpare().err) }

// queueEntry adds entry to the next batch for replica, unless replica is
// disconnected or its queue is full. It passes linger to scheduleFlush.
func (s *session) queueEntry(replica *stream, entry api.RequestEntry, linger time.Duration) (isQueued bool) {
	if !replica.canQueue() {
		return false
	}
	replica.queued.AppendEntry(entry)
	if len(replica.queued) >= fullBatchBytes {
		linger = min(linger, s.client.linger)
	}
	s.scheduleBatchFlush(linger)
	return true
}

// scheduleBatchFlush is scheduleFlush for one more entry or read.
func (s *session) scheduleBatchFlush(linger time.Duration) {
	s.unflushedCount++
	if s.unflushedCount >= fullBatchEntries {
		linger = min(linger, s.client.linger)
	}
	s.scheduleFlush(linger)
}

// scheduleFlush makes the next flush follow the last one within interval, and so
// at once after a quiet period.
func (s *session) scheduleFlush(interval time.Duration) {
	if s.flushTimer != nil && (interval >= s.flushInterval || !s.flushTimer.Stop()) {
		return
	}
	s.flushTimer, s.flushInterval = time.AfterFunc(s.alignDelay(s.flushedAt+interval-s.now), s.flush), interval
}

// alignDelay moves the end of delay to the nearest multiple of half the least linger, so
// that one wake-up of the process serves the timers of many sessions. It postpones nothing that is due.
func (s *session) alignDelay(delay time.Duration) time.Duration {
	if delay <= 0 {
		return 0
	}
	return (s.now + delay).Round(min(s.client.linger, DefaultLinger)/2) - s.now
}

func (s *session) flush() {
	s.lock()
	defer s.unlock()
	s.sendQueuedReads()
	// A quiet period allows a few flushes at once, so that the dependent steps of one call do not each linger.
	const maxEarlyFlushes = 4
	s.flushedAt = min(max(s.flushedAt+s.flushInterval, s.now-maxEarlyFlushes*s.client.linger), s.now)
	s.flushTimer, s.unflushedCount = nil, 0
	s.machine.Pacer.ExpireEstimates(s.now)
	for _, replica := range s.streams {
		if len(replica.queued) > 0 {
			s.maybeAppendRefresh(replica)
			select {
			case replica.flushed <- struct{}{}:
			default:
			}
		}
	}
}

// scheduleTick keeps the timeout checks running. An idle session has no timer.
func (s *session) scheduleTick() {
	if s.tickScheduled {
		return
	}
	s.tickScheduled, s.busySince = true, cmp.Or(s.busySince, s.now)
	delay := tracking.MinScanInterval - s.now%tracking.MinScanInterval // All sessions share that wake-up.
	if len(s.readBatches)+s.countQueuedReads()+len(s.queries) > 0 {
		delay = s.alignDelay(s.machine.Pacer.GetTickInterval())
	}
	time.AfterFunc(delay, s.handleTick)
}

func (s *session) handleTick() {
	s.lock()
	defer s.unlock()
	if s.client.ctx.Err() != nil {
		s.fatalError = ErrClosed
	}
	s.machine.SetExcludedLedgers(s.client.faults.getProvenFaults(), s.client.keyring.RetiredLedgers())
	if s.fatalError != nil && !errors.Is(s.fatalError, ErrLedgerRetired) {
		s.machine.FailOperations(s.fatalError)
	}
	if pacer := &s.machine.Pacer; s.now-s.scannedAt >= pacer.GetScanInterval()-tracking.MinScanInterval/10 {
		pacer.MaxRoundTrip, pacer.CallCount = s.client.findMaxRoundTrip(), s.client.inFlight.Load()
		s.client.limiter.SetRoundTrip(pacer.MaxRoundTrip)
		s.scannedAt, s.machine.IsLedgerDown = s.now, s.hasOutage()
		s.machine.Scan()
	}
	s.pruneQueuedReads()
	for _, batch := range s.readBatches {
		s.advanceReadBatch(batch)
	}
	for _, call := range s.queries {
		s.advanceQuery(call)
	}
	s.maybeRefresh()
	if s.now-s.busySince > busyPollDelay && s.getReportAge(s.now) > reportLifetime {
		s.pollReplicas()
	}
	s.tickScheduled = false
	if s.machine.Len()+len(s.readBatches)+s.countQueuedReads()+len(s.queries) > 0 {
		s.scheduleTick()
	} else {
		s.busySince = 0
	}
}

func (s *session) handleResponses(replica *stream, batch *api.ResponseBatch) {
	for _, response := range batch.Queries {
		if response.Tag == refreshTag {
			s.client.learnKeys(response.Body)
		}
	}
	if len(batch.Headers)+len(batch.Outcomes) > 0 {
		s.handleOutcomes(replica, batch)
	}
	s.lock()
	defer s.unlock()
	s.needsRefresh = s.machine.LearnView(replica.id.Index, batch.View) || s.needsRefresh
	s.handleFaultReport(replica, batch.FaultyLedgers)
	for _, tag := range batch.AcceptedTags {
		s.machine.HandleAccepted(replica.id.Index, tag)
	}
	for _, response := range batch.NotFound {
		s.machine.HandleNotFound(replica.id.Index, response)
	}
	for _, response := range batch.Reads {
		s.handleReadResponse(replica, response.Tag, response.Views, nil)
	}
	for _, response := range batch.Queries {
		s.completeQuery(replica, response.Tag, response.Body, nil)
	}
	for _, response := range batch.Errors {
		s.handleError(replica, response)
	}
}

func (s *session) handleError(replica *stream, response *api.Error) {
	err := convertError(replica.id, response)
	s.machine.HandleError(replica.id.Index, response.Tag, tracking.ClassifyError(response.Code), err)
	s.handleReadResponse(replica, response.Tag, nil, err)
	s.completeQuery(replica, response.Tag, nil, err)
}
