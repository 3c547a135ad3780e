package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// orderedReadTimeout is how long a read that was submitted as a request waits
	// before it starts over.
	orderedReadTimeout = 3 * time.Second
	// Each ordered read that fails doubles both timeouts of its entries, up to maxReadBackoffCount times.
	maxReadBackoffCount = 2
	// unansweredReadTimeout applies while a quorum has a batch and no answer has arrived. The answers
	// may be on a slow link, where those to a repeat would only wait behind them.
	unansweredReadTimeout = 10 * time.Second
	// After an answer, a batch waits for the next until answerSpreadFactor times that latency.
	answerSpreadFactor = 3
	// One mismatch is usually a race with a commit. After maxMismatches, all four
	// replicas are asked.
	maxMismatches = 2
	// A block cannot read the registry, so such a read fails after maxRegistryRounds.
	maxRegistryRounds = 4 * maxMismatches
	// A call with bulkReadCount IDs is a batch by itself, and does not linger.
	bulkReadCount = 64
)

// readCall is one call of Read or ReadAsync.
type readCall struct {
	ctx context.Context
	// views is allocated with the first answer, when it is about to be written.
	views          []message.ReceiptView
	remainingCount int // 0 once the call has ended
	ledger         label.LedgerID
	// addsTaint adds the proven faults, and verifiesTaint also requires another ledger's report.
	addsTaint, verifiesTaint bool
	// prefersRegistry is that of api.Read.
	prefersRegistry bool
	// endsOnOutage fails the call once its ledger is unresponsive.
	endsOnOutage bool
	// ambiguousIndexes are those of the views that the ledger selected from several records of an ID.
	ambiguousIndexes []int
	// knownIndexes, unless nil, makes views omit the IDs without a record. It has each view's index among the IDs.
	knownIndexes []int
	// One of these is set.
	done    func([]message.ReceiptView, error)
	doneOne func(message.ReceiptView, error)
}

func (call *readCall) finishCall(c *Client) {
	switch {
	case len(call.ambiguousIndexes) > 0:
		go c.completeAmbiguousRead(call)
	case call.addsTaint:
		c.completeTaint(call)
	default:
		call.runCallback(call.views, nil)
	}
}

func (call *readCall) runCallback(views []message.ReceiptView, err error) {
	switch {
	case call.done != nil:
		call.done(views, err)
	case views == nil:
		call.doneOne(message.ReceiptView{}, err)
	default:
		call.doneOne(views[0], err)
	}
}

// readEntry is one receipt ID of a readCall.
type readEntry struct {
	call         *readCall // nil once the entry is resolved
	index        int
	id           receipt.ID
	startedAt    time.Duration // 0 until it is sent
	roundCount   int32         // of the rounds that ended without a quorum
	backoffCount uint8
}

func (e readEntry) isResolved() bool { return e.call == nil || e.call.remainingCount == 0 }

func (e readEntry) getView() *message.ReceiptView {
	switch call := e.call; {
	case call.knownIndexes != nil:
		if len(call.views) == len(call.knownIndexes) {
			call.views = append(call.views, message.ReceiptView{})
		}
		return &call.views[len(call.knownIndexes)]
	case call.views != nil:
	case call.remainingCount == 1:
		call.views = allocateView()
	default:
		call.views = make([]message.ReceiptView, call.remainingCount)
	}
	return &e.call.views[e.index]
}

// readBatch is one round of a quorum read, shared by the entries of many calls.
type readBatch struct {
	request    *api.Read
	entries    []readEntry
	answers    [proof.ReplicaCount][][]byte
	sent       tracking.ReplicaSet
	answered   tracking.ReplicaSet // sent views
	failed     tracking.ReplicaSet // sent an error
	invalid    tracking.ReplicaSet // sent a permanent error
	lastError  error
	sentAt     time.Duration
	needsSpare bool
	// isProbe means that the spare has the batch only because of tracking.Machine.TakeReadProbe.
	isProbe bool
	// Of the replicas that were not in the quorum of a resolved entry, outvoted had answered and late had not.
	outvoted, late tracking.ReplicaSet
	// lastLatency is that of the latest answer.
	lastLatency time.Duration
	// inFlightCount is that of the session's read window just after the batch was sent.
	inFlightCount int
	backoffCount  uint8 // the highest of the entries
}

// Read returns what ledger holds for each of ids, in order. Each view is
// linearizable: it shows every order that the ledger acknowledged before the
// call. Different views may be of different blocks.
//
// If ledger has a receipt and a forgery under one ID, Read asks the other ledgers
// which is real. It returns ErrDuplicateReceipt if they cannot tell.
//
// TaintedBy also has each ledger of the label against which another ledger has valid evidence, so the
// first read of a Client waits for some of them. If none answers, Read returns the views together with
// ErrTaintUnverified. A live view has IsTaintUnverified if a ledger of its label does not answer.
func (c *Client) Read(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	return c.readViews(ledger, ids, &readCall{ctx: ctx, addsTaint: true, verifiesTaint: true})
}

// ReadClaims is Read with TaintedBy as ledger claims it, which a faulty ledger
// can understate. It is for auditing a ledger, and contacts no other. Of several records
// under one ID, it returns the one that ledger prefers.
func (c *Client) ReadClaims(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	return c.readViews(ledger, ids, &readCall{ctx: ctx})
}

func (c *Client) readViews(ledger label.LedgerID, ids []receipt.ID, call *readCall) ([]message.ReceiptView, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	ctx, cancel := c.newLedgerContext(call.ctx, ledger)
	defer cancel()
	call.ctx = ctx
	return waitForResult(func(done func([]message.ReceiptView, error)) {
		call.done = done
		c.startRead(ledger, ids, call)
	})
}

// ReadAsync is Read for one ID, under the callback rules of SubmitAsync.
// Concurrent reads of one ledger share their messages.
func (c *Client) ReadAsync(ctx context.Context, ledger label.LedgerID, id receipt.ID, done func(message.ReceiptView, error)) {
	c.startRead(ledger, []receipt.ID{id}, &readCall{ctx: ctx, addsTaint: true, verifiesTaint: true, doneOne: done})
}

func (c *Client) startRead(ledger label.LedgerID, ids []receipt.ID, call *readCall) {
	s, err := c.beginCall(call.ctx, ledger)
	if err != nil {
		call.runCallback(nil, err)
		return
	}
	if call.addsTaint {
		c.startFaultMonitor()
	}
	call.ledger, call.remainingCount = ledger, len(ids)
	s.lock()
	defer s.unlock()
	queue := &s.queuedReads
	if len(ids) > receipt.MaxInputs {
		queue = &s.bulkReads
	} else if len(ids) >= bulkReadCount {
		queue = &s.basketReads
	}
	for index, id := range ids {
		*queue = append(*queue, readEntry{call: call, index: index, id: id})
	}
	if len(ids) >= bulkReadCount {
		s.scheduleFlush(0)
	}
	s.scheduleBatchFlush(s.machine.Pacer.GetLinger())
}

// admitBulkReads queues what the read window leaves to basketReads and bulkReads, but at least half of its
// free capacity. They share that in the same way, so that calls of no size starve the others.
func (s *session) admitBulkReads() {
	freeCount := s.readWindow.GetFreeCount()
	freeCount = max(freeCount-len(s.queuedReads), (freeCount+1)/2)
	basketCount := min(len(s.basketReads), max(freeCount-len(s.bulkReads), (freeCount+1)/2))
	s.admitReads(&s.basketReads, basketCount)
	s.admitReads(&s.bulkReads, min(len(s.bulkReads), freeCount-basketCount))
}

func (s *session) admitReads(queue *[]readEntry, count int) {
	s.queuedReads, *queue = append(s.queuedReads, (*queue)[:count]...), (*queue)[count:]
	if len(*queue) > 0 {
		s.scheduleTick()
	} else {
		*queue = nil
	}
}

func (s *session) countQueuedReads() int {
	return len(s.queuedReads) + len(s.basketReads) + len(s.bulkReads)
}

// sendQueuedReads sends as many entries as fit in the read window.
func (s *session) sendQueuedReads() {
	s.admitBulkReads()
	queued := s.queuedReads
	if freeCount := s.readWindow.GetFreeCount(); len(queued) > freeCount {
		queued, s.queuedReads = queued[:freeCount], queued[freeCount:]
		s.scheduleTick()
	} else {
		s.queuedReads = make([]readEntry, 0, min(len(queued)*5/4, message.MaxReceiptIDs))
	}
	var registryEntries []readEntry
	queued = slices.DeleteFunc(queued, func(entry readEntry) bool {
		if entry.call.prefersRegistry {
			registryEntries = append(registryEntries, entry)
		}
		return entry.call.prefersRegistry
	})
	s.sendReadBatches(queued, false)
	s.sendReadBatches(registryEntries, true)
}

func (s *session) sendReadBatches(queued []readEntry, prefersRegistry bool) {
	// If the replicas disagree, the batch becomes one Read request in a block, so it must stay
	// within MaxReceiptIDs.
	for entries := range slices.Chunk(queued, message.MaxReceiptIDs) {
		ids := make([]byte, 0, len(entries)*len(receipt.ID{}))
		s.readWindow.InFlightCount += len(entries)
		batch := &readBatch{entries: entries, sentAt: s.now, inFlightCount: s.readWindow.InFlightCount}
		for index := range entries {
			entry := &entries[index]
			ids, entry.startedAt = append(ids, entry.id[:]...), cmp.Or(entry.startedAt, s.now)
			batch.needsSpare = batch.needsSpare || entry.roundCount >= maxMismatches
			batch.backoffCount = max(batch.backoffCount, entry.backoffCount)
		}
		batch.isProbe = !batch.needsSpare && s.machine.TakeReadProbe()
		batch.request = &api.Read{Tag: s.allocateTag(), ReceiptIds: ids, PrefersRegistry: prefersRegistry}
		s.readBatches[batch.request.Tag] = batch
		s.scheduleTick()
		s.advanceReadBatch(batch)
	}
}

// releaseReadWindow frees the capacity of entryCount entries for the queued ones.
func (s *session) releaseReadWindow(entryCount int) {
	s.readWindow.InFlightCount -= entryCount
	if s.countQueuedReads() > 0 {
		s.scheduleFlush(s.machine.Pacer.GetLinger())
	}
}

// failCanceledReads ends the calls of entries whose contexts have ended, or all after a fatal error.
// It reports whether all entries are resolved.
func (s *session) failCanceledReads(entries []readEntry, lastError error) (isComplete bool) {
	isComplete = true
	for _, entry := range entries {
		switch {
		case entry.isResolved():
		case s.fatalError != nil:
			s.failRead(entry.call, s.fatalError)
		case entry.call.ctx.Err() != nil:
			s.failRead(entry.call, s.client.newTimeoutError(entry.call.ctx, s.ledger, s.explainDelay(lastError)))
		case entry.call.endsOnOutage && s.isUnresponsive():
			s.failRead(entry.call, s.newUnresponsiveError())
		default:
			isComplete = false
		}
	}
	return isComplete
}

// pruneQueuedReads ends the calls that cannot succeed while their entries wait for the read window.
func (s *session) pruneQueuedReads() {
	for _, queue := range []*[]readEntry{&s.queuedReads, &s.basketReads, &s.bulkReads} {
		s.failCanceledReads(*queue, nil)
		*queue = slices.DeleteFunc(*queue, readEntry.isResolved)
	}
}

func (s *session) getReadBatchTimeout(batch *readBatch) time.Duration {
	timeout := s.machine.Pacer.GetQuorumReadTimeout()
	switch {
	case (batch.answered | batch.sent&^batch.failed).Len() < proof.QuorumSize:
		return timeout
	case batch.answered == 0:
		return unansweredReadTimeout
	}
	return min(max(timeout<<batch.backoffCount, answerSpreadFactor*batch.lastLatency), unansweredReadTimeout)
}

func (s *session) advanceReadBatch(batch *readBatch) {
	age, responded := s.now-batch.sentAt, batch.answered|batch.failed
	isLate, hasQuorum := age > s.machine.Pacer.GetSpareReadDelay(), batch.answered.Len() >= proof.QuorumSize
	if age > unansweredReadTimeout {
		s.readWindow.AddSample(batch.inFlightCount, age, s.machine.Pacer.GetRoundTrip())
	}
	if s.fatalError != nil || age > s.getReadBatchTimeout(batch) || hasQuorum && batch.sent&^responded == 0 ||
		isLate && (responded == tracking.AllReplicas || hasQuorum || s.failCanceledReads(batch.entries, batch.lastError)) {
		s.endReadBatch(batch)
		return
	}
	needsSpare, spare := isLate || batch.failed != 0 || batch.needsSpare || batch.isProbe, s.machine.GetReadSpare()
	for _, replica := range s.streams {
		if (batch.sent | responded).Contains(replica.id.Index) || replica.id.Index == spare && !needsSpare {
			continue
		}
		if s.queueEntry(replica, batch.request, 0) {
			batch.sent.Add(replica.id.Index)
		}
	}
}

func (s *session) handleReadResponse(replica *stream, tag uint64, views [][]byte, err error) {
	batch := s.readBatches[tag]
	if batch == nil || (batch.answered | batch.failed).Contains(replica.id.Index) {
		return
	}
	if len(views) == len(batch.entries) {
		if batch.answered.Len() == proof.QuorumSize-1 {
			s.machine.RecordReadQuorum(replica.id.Index, s.now-batch.sentAt, batch.lastLatency)
		}
		batch.answers[replica.id.Index], batch.lastLatency = views, s.now-batch.sentAt
		// The last answer of the quorum could be a liar's, who would inflate the estimate.
		batch.answered.Add(replica.id.Index)
		if batch.answered.Len() == proof.QuorumSize-proof.MaxFaultyReplicas {
			s.machine.Pacer.AddReadSample(batch.sentAt, s.now)
			s.readWindow.AddSample(batch.inFlightCount, batch.lastLatency, s.machine.Pacer.GetRoundTrip())
		}
	} else {
		batch.failed.Add(replica.id.Index)
		batch.lastError = err
		if isPermanent(err) {
			batch.invalid.Add(replica.id.Index)
		}
	}
	if batch.invalid.HasHonestReplica() || batch.answered.Len() >= proof.QuorumSize && s.resolveReads(batch) {
		s.endReadBatch(batch)
		return
	}
	s.advanceReadBatch(batch)
}

// resolveReads resolves the entries that have a quorum of equal answers, and
// reports whether none remains.
func (s *session) resolveReads(batch *readBatch) bool {
	isComplete := true
	for index := range batch.entries {
		entry := &batch.entries[index]
		if entry.isResolved() {
			continue
		}
		encoded, agreeing := batch.findQuorum(index)
		if agreeing == 0 {
			isComplete = false
			continue
		}
		batch.outvoted, batch.late = batch.outvoted|batch.answered&^agreeing, batch.late|batch.sent&^batch.answered
		reader := codec.NewReader(encoded)
		reader.Advance(entry.getView().DecodeAt(reader.Position()))
		if err := reader.Finish(); err != nil {
			s.failRead(entry.call, fmt.Errorf("ledger %d: receipt %v: %w", s.ledger, entry.id, err))
			continue
		}
		s.resolveRead(entry)
	}
	return isComplete
}

// findQuorum returns the answer at index that a quorum gave, and that quorum.
func (b *readBatch) findQuorum(index int) (encoded []byte, agreeing tracking.ReplicaSet) {
	// A quorum omits at most f replicas, so it contains one of the first f+1, and only their
	// answers are candidates.
	for _, candidate := range b.answers[:proof.MaxFaultyReplicas+1] {
		agreeing = 0
		for replicaIndex, answer := range b.answers {
			if candidate != nil && answer != nil && bytes.Equal(candidate[index], answer[index]) {
				agreeing |= 1 << replicaIndex
			}
		}
		if agreeing.Len() >= proof.QuorumSize {
			return candidate[index], agreeing
		}
	}
	return nil, 0
}

// resolveRead checks the view of entry, which the caller has filled.
func (s *session) resolveRead(entry *readEntry) {
	call, view := entry.call, entry.getView()
	if view.State.ID != entry.id && view.ComputeKey() != entry.id {
		s.failRead(call, fmt.Errorf("%w: ledger %d answered with receipt %v, expected %v", ErrDishonestLedger, s.ledger, view.State.ID, entry.id))
		return
	}
	isRegistryEntry := call.prefersRegistry && len(view.Label.Entries) == 0
	if err := checkView(s.ledger, view); err != nil && !isRegistryEntry {
		s.failRead(call, err)
		return
	}
	if view.Slot != receipt.NoSlot && view.State.ID == entry.id && call.verifiesTaint {
		call.ambiguousIndexes = append(call.ambiguousIndexes, entry.index)
	}
	if call.knownIndexes != nil {
		if view.Status != message.StatusUnknown || view.Slot != receipt.NoSlot {
			call.knownIndexes = append(call.knownIndexes, entry.index)
		}
		call.views = call.views[:len(call.knownIndexes)]
	}
	entry.call = nil
	call.remainingCount--
	if call.remainingCount == 0 {
		s.endCall(call)
	}
}

func (s *session) failRead(call *readCall, err error) {
	call.remainingCount = 0
	s.endCall(callbackFunc(func() { call.runCallback(nil, err) }))
}

// endReadBatch fails or retries the unresolved entries of batch.
func (s *session) endReadBatch(batch *readBatch) {
	delete(s.readBatches, batch.request.Tag)
	if omitted := cmp.Or(batch.outvoted, batch.late); omitted.Len() == 1 {
		s.machine.RecordOmittedReader(omitted.First(), batch.isProbe)
	}
	s.failCanceledReads(batch.entries, batch.lastError)
	var overdue []readEntry
	for _, entry := range batch.entries {
		switch {
		case entry.isResolved():
		case batch.invalid.HasHonestReplica():
			s.failRead(entry.call, batch.lastError)
		case batch.request.PrefersRegistry && batch.answered.Len() >= proof.QuorumSize && entry.roundCount >= maxRegistryRounds:
			s.failRead(entry.call, fmt.Errorf("%w: the replicas of ledger %d disagree on the registration of receipt %v", ErrUnavailable, s.ledger, entry.id))
		case s.now-entry.startedAt > s.machine.Pacer.GetQuorumReadTimeout() && batch.answered != 0 && !batch.request.PrefersRegistry:
			overdue = append(overdue, entry)
		default:
			entry.roundCount++
			s.queuedReads = append(s.queuedReads, entry)
			s.scheduleFlush(s.machine.Pacer.GetLinger())
		}
	}
	s.releaseReadWindow(len(batch.entries) - len(overdue))
	if len(overdue) > 0 {
		go s.readThroughConsensus(overdue, orderedReadTimeout<<batch.backoffCount)
	}
}

// readThroughConsensus resolves entries by a certified event, which needs no
// agreement between the replicas' answers, or returns them to the queue.
func (s *session) readThroughConsensus(entries []readEntry, timeout time.Duration) {
	ids, deadline := make([]receipt.ID, len(entries)), time.Now().Add(timeout)
	for index, entry := range entries {
		ids[index] = entry.id
		if callDeadline, found := entry.call.ctx.Deadline(); found && callDeadline.Before(deadline) {
			deadline = callDeadline
		}
	}
	ctx, cancel := context.WithDeadline(s.client.ctx, deadline)
	defer cancel()
	outcome, _ := s.client.Submit(ctx, s.client.newReadRequest(s.ledger, ids)) // An error leaves no receipts.
	s.lock()
	defer s.unlock()
	s.releaseReadWindow(len(entries))
	for index, entry := range entries {
		switch {
		case entry.isResolved():
		case len(outcome.Receipts) == len(entries):
			*entry.getView() = outcome.Receipts[index]
			s.resolveRead(&entry)
		case entry.call.ctx.Err() != nil:
			s.failRead(entry.call, s.client.newTimeoutError(entry.call.ctx, s.ledger, outcome.Cause))
		default:
			entry.startedAt, entry.backoffCount = 0, min(entry.backoffCount+1, maxReadBackoffCount)
			s.queuedReads = append(s.queuedReads, entry)
			s.scheduleFlush(s.machine.Pacer.GetLinger())
		}
	}
}

// newReadRequest returns a request whose random reference rules out an earlier result.
func (c *Client) newReadRequest(ledger label.LedgerID, ids []receipt.ID) *Request {
	return c.buildRequest(message.Request{Kind: message.RequestRead, Ledger: ledger, ReceiptIDs: ids}, Options{Reference: rand.Text()})
}

func (c *Client) newTimeoutError(ctx context.Context, ledger label.LedgerID, cause error) error {
	return addLastError(fmt.Errorf("%w: %s did not answer: %w", ErrUnavailable, c.Manifest().DescribeLedger(ledger), ctx.Err()), cause)
}

// addLastError appends only the text of cause, which is one replica's claim and may be nil.
func addLastError(err, cause error) error {
	if cause != nil {
		return fmt.Errorf("%w (last error: %s)", err, cause.Error())
	}
	return err
}
