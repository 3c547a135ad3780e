package query

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// readTimeout is how long a job waits for a commit or for its budget.
	readTimeout = 5 * time.Second
	// maxArchiveQueries bounds the queries that read the archive at one time, and
	// maxClientArchiveQueries those of one certificate.
	maxArchiveQueries       = 32
	maxClientArchiveQueries = 4
	// maxReplays and maxClientReplays are those limits for costReplay.
	maxReplays       = 3
	maxClientReplays = 2
	// After this much work of all certificates on the event loop, the rest waits for a
	// later step, so that consensus runs first. Bulk work stops earlier.
	maxStepWork     = 2 * burstWork
	maxStepBulkWork = 2 * time.Millisecond
	// throttleInterval is the time until that step, if nothing else causes one.
	throttleInterval = 2 * time.Millisecond
)

var errBudgetExhausted = fmt.Errorf("the reads and queries of this certificate have exceeded its budget for %s", readTimeout)

// job is one read or query.
type job struct {
	session.Reply
	class cost
	// size is the memory that the job holds while it waits.
	size int
	// serve responds or calls runInBackground, and returns the work that it did on the event loop.
	// It is nil for a read of receiptIDs.
	serve           func(j job) time.Duration
	receiptIDs      []byte
	prefersRegistry bool
	// isCanceled is nil for a read, which many of a client's calls share.
	isCanceled *atomic.Bool

	// height is that of the last vote that the replica had cast on arrival. A quorum of answers
	// at that height includes one from an honest voter of each certified block.
	height    uint64
	arrivedAt clock.Instant
}

// account holds the budget and the waiting jobs of one certificate.
type account struct {
	budget
	key receipt.PublicKey
	// Each class has its own queue, because each waits for something else.
	queues          [costLimit][]job
	backgroundCount int
	replayCount     int
	// isSearching limits costSearch to one slot, so that an auditor's searches cannot starve its feeds.
	isSearching bool
}

// scheduler decides when each job runs: once the state that it needs
// is available, and within the budget of its certificate.
type scheduler struct {
	loop   *eventloop.Loop
	config *Config

	// accounts has the certificates with a job or a deficit. rotation has the same in the order of service.
	accounts               map[receipt.PublicKey]*account
	rotation               []*account
	waitingCount           int
	backgroundCount        int
	replayCount            int
	stepWork, stepBulkWork time.Duration
	// cancelable has the isCanceled of each job that waits or runs in the background.
	cancelable map[session.Reply]*atomic.Bool

	// dueReads have been charged to their budgets, and await startReads.
	dueReads         []job
	held             []*heldBatch
	heldBytes        int
	isAwaitingTables bool
	receiptsRead     uint64
}

// CancelQuery makes the query that to addresses end before it starts, or at its next read of the archive.
func (s *scheduler) CancelQuery(to session.Reply) {
	if isCanceled := s.cancelable[to]; isCanceled != nil {
		isCanceled.Store(true)
	}
}

func (s *scheduler) getAccount(to session.Reply) *account {
	key := to.Session.Client().Key
	found := s.accounts[key]
	if found == nil {
		found = &account{key: key, budget: budget{refilledAt: s.loop.Now()}}
		s.accounts[key], s.rotation = found, append(s.rotation, found)
	}
	return found
}

// submitJob serves or fails j exactly once, now or later.
func (s *scheduler) submitJob(j job) {
	if j.class&(costState|costTables) != 0 && !s.config.Consensus.CanServeReads() {
		j.SendError(api.ErrorCode_UNAVAILABLE, cmp.Or(s.config.Consensus.CheckReady(), consensus.ErrNotReady))
		return
	}
	j.height, j.arrivedAt = s.config.Consensus.LastVotedHeight(), s.loop.Now()
	requester := s.getAccount(j.Reply)
	if len(requester.queues[j.class]) == 0 && s.canStart(requester, &j) && s.hasBudget(requester, j.class) {
		s.serveJob(requester, &j)
		return
	}
	s.enqueueJob(requester, j)
}

func (s *scheduler) enqueueJob(requester *account, j job) {
	isReserved := j.ReserveMemory(j.size + session.EntryOverheadBytes)
	if isReserved {
		requester.queues[j.class] = append(requester.queues[j.class], j)
		s.waitingCount++
		if j.isCanceled != nil {
			s.cancelable[j.Reply] = j.isCanceled
		}
	}
}

// getMinHeight returns the height that the response to j must reflect. A view change can drop blocks that the replica had voted for.
func (s *scheduler) getMinHeight(j *job) uint64 {
	return min(j.height, s.config.Consensus.LastVotedHeight())
}

func (s *scheduler) isStateReady(j *job) bool {
	if j.class&(costState|costTables) == 0 {
		return true
	}
	return s.config.Consensus.CanServeReads() && (j.class&costTables == 0 || s.heldBytes < maxHeldBytes) &&
		(j.class&costState == 0 || s.config.Engine.CommittedHeight() >= s.getMinHeight(j))
}

func (s *scheduler) canStart(requester *account, j *job) bool {
	return s.isStateReady(j) && s.hasSlot(requester, j.class) && (!j.needsTablesOnLoop() || !s.loop.IsExecuting())
}

func (s *scheduler) hasSlot(requester *account, class cost) bool {
	if class&costSearch != 0 && requester.isSearching || class&costReplay != 0 && (s.replayCount == maxReplays || requester.replayCount == maxClientReplays) {
		return false
	}
	return class&costArchive == 0 || (s.backgroundCount < maxArchiveQueries && requester.backgroundCount < maxClientArchiveQueries)
}

func (s *scheduler) hasBudget(requester *account, class cost) bool {
	return requester.permitsWork(class) && s.stepWork < maxStepWork && (!class.isBulk() || s.stepBulkWork < maxStepBulkWork)
}

func (s *scheduler) serveJob(requester *account, j *job) {
	var work time.Duration
	if j.isRead() {
		work = s.scheduleRead(j)
	} else {
		work = j.serve(*j)
	}
	requester.chargeWork(j.class, work)
	s.stepWork += work
	if j.class.isBulk() {
		s.stepBulkWork += work
	}
}

// runInBackground continues a job of costArchive. done returns the work of both functions.
func (s *scheduler) runInBackground(to session.Reply, class cost, work func(), done func() time.Duration) {
	requester := s.getAccount(to)
	requester.backgroundCount++
	s.backgroundCount++
	isSearch := class&costSearch != 0
	requester.isSearching = requester.isSearching || isSearch
	addReplays := func(count int) {
		if class&costReplay != 0 {
			s.replayCount, requester.replayCount = s.replayCount+count, requester.replayCount+count
		}
	}
	addReplays(1)
	s.loop.RunWithoutTables(work, func() {
		addReplays(-1)
		requester.backgroundCount--
		s.backgroundCount--
		requester.isSearching = requester.isSearching && !isSearch
		requester.chargeWork(costArchive, done())
	})
}

func (s *scheduler) takeFirstJob(queue *[]job) job {
	first := (*queue)[0]
	(*queue)[0], *queue = job{}, (*queue)[1:]
	first.Session.ChargeMemory(-first.size - session.EntryOverheadBytes)
	s.waitingCount--
	delete(s.cancelable, first.Reply)
	return first
}

// ServeDeferred starts a step, and serves the waiting reads and queries that can run in it.
func (s *scheduler) ServeDeferred() {
	s.stepWork, s.stepBulkWork = 0, 0
	if len(s.rotation) == 0 {
		return
	}
	firstThrottled := -1
	for index, requester := range s.rotation {
		requester.refillTokens(s.loop.Now(), s.computeWorkRate(requester))
		if firstThrottled < 0 && (s.stepWork >= maxStepWork || s.stepBulkWork >= maxStepBulkWork) {
			firstThrottled = index
		}
		s.serveAccount(requester)
	}
	if firstThrottled > 0 {
		s.rotation = slices.Concat(s.rotation[firstThrottled:], s.rotation[:firstThrottled])
	}
	s.rotation = slices.DeleteFunc(s.rotation, s.maybeDeleteAccount)
	s.startReads()
}

// computeWorkRate samples the idle CPU time only for a requester near its limit, because a sample costs hundreds of reads.
func (s *scheduler) computeWorkRate(requester *account) float64 {
	if s.config.GetIdleCPURatio == nil || requester.smallDeficit+requester.bulkDeficit < burstWork/2 {
		return minWorkRate
	}
	return minWorkRate + (maxWorkRate-minWorkRate)*s.config.GetIdleCPURatio()
}

// waitsOnlyForBudget reports whether queue has a job that neither a commit nor a background task has to release.
func (s *scheduler) waitsOnlyForBudget(requester *account, queue []job) bool {
	return len(queue) > 0 && s.canStart(requester, &queue[0])
}

func (s *scheduler) serveAccount(requester *account) {
	for class := range costLimit {
		for s.waitsOnlyForBudget(requester, requester.queues[class]) && s.hasBudget(requester, class) {
			j := s.takeFirstJob(&requester.queues[class])
			if j.Session.IsOpen() && (j.isCanceled == nil || !j.isCanceled.Load()) {
				s.serveJob(requester, &j)
			}
		}
		if queue := requester.queues[class]; len(queue) > 0 && queue[0].needsTablesOnLoop() && s.loop.IsExecuting() && s.isStateReady(&queue[0]) {
			s.awaitTables()
		}
	}
}

func (s *scheduler) maybeDeleteAccount(requester *account) (isDeleted bool) {
	hasJob := slices.ContainsFunc(requester.queues[:], func(queue []job) bool { return len(queue) > 0 })
	if hasJob || requester.backgroundCount > 0 || requester.smallDeficit+requester.bulkDeficit > 0 {
		return false
	}
	delete(s.accounts, requester.key)
	return true
}

// NextServeTime returns when to call ServeDeferred if no commit and no other event precedes it.
func (s *scheduler) NextServeTime() clock.Instant {
	if len(s.dueReads) > 0 {
		return s.loop.Now()
	}
	for _, requester := range s.rotation {
		if slices.ContainsFunc(requester.queues[:], func(queue []job) bool { return s.waitsOnlyForBudget(requester, queue) }) {
			return s.loop.Now().Add(throttleInterval)
		}
	}
	return clock.Never
}

// Sweep fails the reads and queries that have waited for readTimeout, and cancels those of closed streams.
func (s *scheduler) Sweep() {
	for to, isCanceled := range s.cancelable {
		if !to.Session.IsOpen() {
			isCanceled.Store(true)
		}
	}
	s.sweepHeldBatches()
	for _, requester := range s.rotation {
		for class := range costLimit {
			queue := &requester.queues[class]
			for len(*queue) > 0 && s.loop.Now().Sub((*queue)[0].arrivedAt) >= readTimeout {
				s.failJob(s.takeFirstJob(queue))
			}
		}
	}
}

func (s *scheduler) failJob(j job) {
	if s.isStateReady(&j) || s.config.Engine.CommittedHeight() > j.height {
		j.SendError(api.ErrorCode_OVERLOADED, errBudgetExhausted)
		return
	}
	s.sendCommitTimeout(j)
}

func (s *scheduler) sendCommitTimeout(j job) {
	j.SendError(api.ErrorCode_UNAVAILABLE, fmt.Errorf("height %d did not commit within %s", s.config.Engine.CommittedHeight()+1, readTimeout))
}

// DeferredCount returns the number of reads and queries that wait.
func (s *scheduler) DeferredCount() int { return s.waitingCount + len(s.dueReads) }
