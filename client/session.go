package client

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxQueuedBytes bounds the unsent entries of one stream. Further entries wait
	// for the next tick.
	maxQueuedBytes = api.MaxRequestBatchBytes / 2
	// With more than maxFullScanCount trackers, a scan skips those without a due
	// timeout, and so notices their canceled contexts up to a silence timeout late.
	maxFullScanCount = 32
)

// clockOrigin is what the times in a session are measured from. It makes time 0 long ago.
var clockOrigin = time.Now().Add(-time.Hour)

// finishedCall is a call whose callback is due.
type finishedCall interface{ finishCall(*Client) }

type callbackFunc func()

func (callback callbackFunc) finishCall(*Client) { callback() }

// replicaSet is a set of the replicas of one ledger.
type replicaSet uint8

const allReplicas replicaSet = 1<<proof.ReplicaCount - 1

func (r replicaSet) contains(replica *stream) bool { return r&(1<<replica.id.Index) != 0 }
func (r *replicaSet) add(replica *stream)          { *r |= 1 << replica.id.Index }
func (r *replicaSet) remove(replica *stream)       { *r &^= 1 << replica.id.Index }
func (r replicaSet) count() int                    { return bits.OnesCount8(uint8(r)) }
func (r replicaSet) hasHonestReplica() bool        { return r.count() > proof.MaxFaultyReplicas }

// session multiplexes all calls to one ledger onto one stream per replica. Its
// methods need its lock unless they take it themselves.
type session struct {
	client          *Client
	ledger          label.LedgerID
	streams         [proof.ReplicaCount]*stream
	headerCache     [headerCacheSize]atomic.Pointer[proof.CertifiedHeader]
	certifiedHeight atomic.Uint64
	roundTrip       atomic.Int64 // the lowest latency so far in nanoseconds, or 0
	reportedAt      atomic.Int64 // the time since which a quorum has sent a fault report
	isReady         atomic.Bool  // the last readinessCheck passed, and no quorum was lost since
	readinessCheck  singleflight.Group

	mutex     sync.Mutex
	now       time.Duration  // when the lock was taken
	callbacks []finishedCall // run after the lock is released

	lastTag     uint64
	trackers    trackerTable
	readBatches map[uint64]*readBatch
	queuedReads []readEntry
	queries     map[uint64]*queryCall
	// submitEntry and watchEntry are the scratch space of sendTracker.
	submitEntry api.Submit
	watchEntry  api.Watch

	view         uint64
	suspect      *stream // the replica that was last slow or wrong; it is asked last
	fatalError   error   // fails every call
	needsRefresh bool
	refreshedAt  time.Duration
	faultReports faultReports

	tickScheduled bool
	pacer         pacer
	flushTimer    *time.Timer // nil unless a flush is scheduled
	flushInterval time.Duration
	flushedAt     time.Duration
	trackedAt     time.Duration
}

func newSession(client *Client, ledger label.LedgerID) *session {
	s := &session{
		client: client, ledger: ledger, pacer: pacer{minLinger: client.linger},
		trackers: trackerTable{pages: map[uint64]*trackerPage{}}, readBatches: map[uint64]*readBatch{}, queries: map[uint64]*queryCall{},
	}
	for index := range s.streams {
		s.streams[index] = &stream{id: proof.ReplicaID{Ledger: ledger, Index: uint8(index)}, flushed: make(chan struct{}, 1)}
	}
	s.suspect = s.streams[proof.ReplicaCount-1]
	return s
}

func (s *session) lock() {
	s.mutex.Lock()
	s.now = time.Since(clockOrigin)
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

func (s *session) allocateTag() uint64 {
	s.lastTag++
	return s.lastTag
}

func (s *session) getLeader() *stream { return s.streams[proof.LeaderIndex(s.view)] }

// getSpare returns the replica that is asked only when another one fails.
func (s *session) getSpare() *stream {
	for _, replica := range s.streams {
		if replica.err != nil {
			return replica
		}
	}
	return s.suspect
}

// getWatcher returns a follower, which has more time than the leader to prove outcomes.
func (s *session) getWatcher() *stream {
	if next := s.streams[proof.LeaderIndex(s.view+1)]; next != s.getSpare() {
		return next
	}
	return s.streams[proof.LeaderIndex(s.view+2)]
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
		linger = min(linger, s.pacer.minLinger)
	}
	s.scheduleFlush(linger)
	return true
}

// scheduleFlush makes the next flush follow the last one within interval, and so
// at once after a quiet period.
func (s *session) scheduleFlush(interval time.Duration) {
	if s.flushTimer != nil && (interval >= s.flushInterval || !s.flushTimer.Stop()) {
		return
	}
	s.flushTimer, s.flushInterval = time.AfterFunc(s.flushedAt+interval-s.now, s.flush), interval
}

func (s *session) flush() {
	s.lock()
	defer s.unlock()
	s.sendQueuedReads()
	s.flushTimer, s.flushedAt = nil, s.now
	s.pacer.expireEstimates(s.now)
	for _, replica := range s.streams {
		if len(replica.queued) > 0 {
			select {
			case replica.flushed <- struct{}{}:
			default:
			}
		}
	}
}

// scheduleTick keeps the timeout checks running. An idle session has no timer.
func (s *session) scheduleTick() {
	if !s.tickScheduled {
		s.tickScheduled = true
		time.AfterFunc(s.pacer.getTickInterval(), s.handleTick)
	}
}

func (s *session) handleTick() {
	s.lock()
	defer s.unlock()
	if s.client.ctx.Err() != nil {
		s.fatalError = ErrClosed
	}
	if s.now-s.trackedAt >= s.pacer.getScanInterval() {
		s.pacer.addRetryBudget(retryBudgetPerScan)
		s.pacer.maxRoundTrip, s.pacer.callCount = s.client.findMaxRoundTrip(), s.client.inFlight.Load()
		s.trackedAt = s.now
		dueTime := s.now
		if s.trackers.count <= maxFullScanCount || s.fatalError != nil {
			dueTime = math.MaxInt64
		}
		s.trackers.scanTrackers(dueTime, s.advanceTracker)
	}
	for _, batch := range s.readBatches {
		s.advanceReadBatch(batch)
	}
	for _, call := range s.queries {
		s.advanceQuery(call)
	}
	s.maybeRefresh()
	s.tickScheduled = false
	if s.trackers.count+len(s.readBatches)+len(s.queries) > 0 {
		s.scheduleTick()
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
	s.learnView(replica, batch.View)
	s.handleFaultReport(replica, batch.FaultyLedgers)
	for _, tag := range batch.AcceptedTags {
		s.handleAccepted(replica, tag)
	}
	for _, response := range batch.NotFound {
		s.handleNotFound(replica, response)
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
	if t := s.trackers.findTracker(response.Tag); t != nil {
		s.handleTrackerError(t, replica, err)
	}
	s.handleReadResponse(replica, response.Tag, nil, err)
	s.completeQuery(replica, response.Tag, nil, err)
}

// learnView adopts the highest view that an honest replica must have reached.
func (s *session) learnView(replica *stream, view uint64) {
	if view != replica.view {
		replica.view = view
		var views [proof.ReplicaCount]uint64
		for index, other := range s.streams {
			views[index] = other.view
		}
		slices.Sort(views[:])
		s.view = views[proof.ReplicaCount-1-proof.MaxFaultyReplicas]
	}
	s.needsRefresh = s.needsRefresh || view > s.view
}
