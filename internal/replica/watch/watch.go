// Package watch answers the clients that wait for the decision on a request, or for an issuer's registration
// of an order: from the block that has the event, from a recent block, or from the archive.
package watch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/idmap"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Engine tells the Set which blocks the state reflects.
type Engine interface {
	CommittedHeight() uint64
	CommittedTime() receipt.Timestamp
	// GetReadPoint needs the tables.
	GetReadPoint() *eventloop.ReadPoint
	CommittedSummary() *execution.Summary
}

// Ledger holds the decisions on unexpired requests, including those of uncommitted blocks. Its methods need the tables.
type Ledger interface {
	PrefetchDecision(id *receipt.OrderID)
	FindDecision(id receipt.OrderID) (height uint64, state state.DecisionState)
	PrefetchRegistration(id *receipt.OrderID)
	FindRegistration(id receipt.OrderID) (height uint64, isOpen bool)
	IsOrderAbandoned(id receipt.OrderID, destination label.LedgerID, issuers label.Set) bool
	NewUndoneOrderFinder() func(receipt.OrderID) bool
}

// Channels tells the Set which blocks of other ledgers the tables reflect.
type Channels interface {
	GetLinkedHeight(peer label.LedgerID) uint64
}

// Set holds the watches of one replica. It is not safe for concurrent use.
type Set struct {
	loop     *eventloop.Loop
	engine   Engine
	ledger   Ledger
	channels Channels
	store    archive.Store
	// isCopyingHistory reports whether the blocks that store lacks are still being fetched.
	isCopyingHistory func() bool

	decisions, registrations watchesByID
	// queue orders the sweep deterministically. It keeps ended watches until then.
	queue      []*watch
	newWatches []newWatch
	lookups    outcomeLookups
	// dueChecks holds the watches for the next startChecks.
	dueChecks  []*watch
	isChecking bool
}

type watchesByID = idmap.Map[*watch]

// NewSet returns an empty Set, which caches up to maxRecentBytes of events.
func NewSet(loop *eventloop.Loop, engine Engine, state Ledger, channels Channels, store archive.Store, isCopyingHistory func() bool, maxRecentBytes int) *Set {
	return &Set{
		loop: loop, engine: engine, ledger: state, channels: channels, store: store, isCopyingHistory: isCopyingHistory,
		lookups: outcomeLookups{maxRecentBytes: maxRecentBytes},
	}
}

// Len returns the number of watches that Sweep has yet to remove.
func (s *Set) Len() int { return len(s.queue) }

// HasDeadlineAfter reports whether a watched request expires, or has expired, after limit.
func (s *Set) HasDeadlineAfter(limit receipt.Timestamp) bool {
	return slices.ContainsFunc(s.queue, func(w *watch) bool { return w.id.Deadline() > limit })
}

// waiter is one client's entry. The other fields are for a registration.
type waiter struct {
	session.Reply
	destination label.LedgerID
	// route is nil for the usual order, of which this ledger is the only issuer.
	route *orderRoute
}

// watch holds the clients that wait for the decision on one request, or for its registration.
type watch struct {
	id receipt.OrderID
	// waiters is empty once the watch has ended. It starts in storage.
	waiters                    []waiter
	storage                    [1]waiter
	isRegistration, isCheckDue bool
	// isNew is set until the tables have been read for an earlier event.
	isNew bool
	// isComplete is set if the request was undecided and unexpired when the
	// watch started, so that no event can have escaped the watch.
	// For a registration, a search of an archive that covers the order also sets it.
	isComplete bool
	// isSearching is set while the archive is searched for the event.
	isSearching bool
	// isExported is set once this ledger has exported the order to itself, so that it will certify an outcome.
	isExported bool
	// sweepCount counts the sweeps of a registration's watch, modulo 256.
	sweepCount uint8
}

// GetOrderID implements idmap.Value.
func (w *watch) GetOrderID() *receipt.OrderID { return &w.id }

func (w *watch) hasEnded() bool { return len(w.waiters) == 0 }

// maxSessionWaiters bounds one session's waiters for one request, because a client need not cancel those that it abandons.
const maxSessionWaiters = 4

// addWaiter ignores a repeated tag. At maxSessionWaiters, it makes the session's oldest waiter ask again.
func (w *watch) addWaiter(to waiter) {
	waiterCount, oldestIndex := 0, 0
	for index, existing := range slices.Backward(w.waiters) {
		if existing.Session != to.Session {
			continue
		}
		if existing.Tag == to.Tag {
			to.Session.ChargeMemory(-session.EntryOverheadBytes)
			return
		}
		waiterCount, oldestIndex = waiterCount+1, index
	}
	if waiterCount >= maxSessionWaiters {
		to.Session.ChargeMemory(-session.EntryOverheadBytes)
		w.waiters[oldestIndex].SendError(api.ErrorCode_UNAVAILABLE, fmt.Errorf("the stream has %d newer watches of request %v", maxSessionWaiters, w.id))
		w.waiters = slices.Delete(w.waiters, oldestIndex, oldestIndex+1)
	}
	w.waiters = append(w.waiters, to)
}

// HandleWatches answers each of a client's entries with the event that it waits for.
func (s *Set) HandleWatches(from *session.Session, entries []*api.Watch) {
	const idBytes = len(receipt.OrderID{})
	for _, entry := range entries {
		if len(entry.OrderId) == idBytes {
			s.selectWatches(entry.IsRegistration).Prefetch((*receipt.OrderID)(entry.OrderId))
		}
	}
	for _, entry := range entries {
		to := session.Reply{Session: from, Tag: entry.Tag}
		if len(entry.OrderId) != idBytes {
			to.SendError(api.ErrorCode_INVALID, fmt.Errorf("order_id has %d bytes, expected %d", len(entry.OrderId), idBytes))
			continue
		}
		parsed, err := parseRegistrationWaiter(to, entry)
		switch {
		case err != nil:
			to.SendError(api.ErrorCode_INVALID, err)
		case !to.ReserveMemory(session.EntryOverheadBytes):
		default:
			s.addWaiter(parsed, watch{id: receipt.OrderID(entry.OrderId), isRegistration: entry.IsRegistration, isNew: true})
		}
	}
}

// AddWatch answers to with the decision on id, now or later. The caller has
// charged session.EntryOverheadBytes. With isUndecided, it knows that no committed block has a decision on id.
func (s *Set) AddWatch(to session.Reply, id receipt.OrderID, isUndecided bool) {
	s.addWaiter(waiter{Reply: to}, watch{id: id, isNew: !isUndecided, isComplete: isUndecided})
}

// PrefetchWatch speeds up a later AddWatch.
func (s *Set) PrefetchWatch(id *receipt.OrderID) { s.decisions.Prefetch(id) }

func (s *Set) selectWatches(isRegistration bool) *watchesByID {
	if isRegistration {
		return &s.registrations
	}
	return &s.decisions
}

// addWaiter starts a watch like initial, unless there is one.
func (s *Set) addWaiter(to waiter, initial watch) {
	byID := s.selectWatches(initial.isRegistration)
	w := new(initial)
	if existing := byID.Get(&w.id); existing != nil {
		existing.addWaiter(to)
		return
	}
	w.waiters = append(w.storage[:0], to)
	byID.Add(w)
	s.queue = append(s.queue, w)
	if w.isNew {
		s.newWatches = append(s.newWatches, newWatch{watch: w, startHeight: s.engine.CommittedHeight()})
	}
}

// CancelWatch removes the waiter to of request id without a response. The watch of a decision that needs the
// archive stays, so that its lookup remains charged, and a repeated watch gets the result.
func (s *Set) CancelWatch(to session.Reply, id receipt.OrderID) {
	if w := s.decisions.Get(&id); w != nil && (w.isComplete || w.isNew) {
		s.removeWaiter(w, to)
	}
	if w := s.registrations.Get(&id); w != nil {
		s.removeWaiter(w, to)
	}
}

func (s *Set) removeWaiter(w *watch, to session.Reply) {
	switch index := slices.IndexFunc(w.waiters, func(existing waiter) bool { return existing.Reply == to }); {
	case index < 0:
	case len(w.waiters) == 1:
		s.endWatch(w, func(session.Reply) {})
	default:
		to.Session.ChargeMemory(-session.EntryOverheadBytes)
		w.waiters = slices.Delete(w.waiters, index, index+1)
	}
}

// HandleCommit answers the watches that a new block decides, and keeps events.
func (s *Set) HandleCommit(events *blockdata.Events) {
	s.lookups.cacheBlock(events)
	s.resolveWatches(events)
}

// endWatch calls respond for each waiter of w and removes w.
func (s *Set) endWatch(w *watch, respond func(to session.Reply)) {
	if w.hasEnded() {
		return
	}
	for _, to := range w.waiters {
		to.Session.ChargeMemory(-session.EntryOverheadBytes)
		respond(to.Reply)
	}
	w.waiters = nil
	s.selectWatches(w.isRegistration).Delete(&w.id)
}

// resolveWatches answers the watches that a committed block decides.
func (s *Set) resolveWatches(events *blockdata.Events) {
	if s.decisions.Len()+s.registrations.Len() == 0 {
		return
	}
	// A ledger that is both source and destination can reject and refuse an
	// order in one block. Only the refusal is final, so it goes first.
	var rejections []int
	for index, event := range events.List {
		if later := index + idmap.PrefetchDistance; later < len(events.List) {
			s.prefetchEventWatch(events.List[later])
		}
		switch kind := message.EventKind(event[0]); {
		case kind == message.EventRejected:
			rejections = append(rejections, index)
		case kind == message.EventExported:
			s.respondWithAcceptance(event)
		case kind == message.EventRegistered:
			s.respondWithEvent(&s.registrations, events, index)
		case kind.IsOutcome():
			s.respondWithEvent(&s.decisions, events, index)
		}
	}
	for _, index := range rejections {
		s.respondWithEvent(&s.decisions, events, index)
	}
}

func (s *Set) prefetchEventWatch(event []byte) {
	kind := message.EventKind(event[0])
	if byID := s.selectWatches(kind == message.EventRegistered); byID.Len() > 0 && (kind.IsOutcome() || kind == message.EventExported || kind == message.EventRegistered) {
		id := wire.PeekOrderID(event)
		byID.Prefetch(&id)
	}
}

func (s *Set) respondWithEvent(byID *watchesByID, events *blockdata.Events, index int) {
	id := wire.PeekOrderID(events.List[index])
	if w := byID.Get(&id); w != nil {
		s.endWatch(w, func(to session.Reply) {
			events.AppendOutcome(to.Session.GetResponse(len(events.List[index])+session.EntryOverheadBytes), to.Tag, index)
		})
	}
}

func (s *Set) respondWithAcceptance(event []byte) {
	id, destination := wire.PeekExported(event)
	switch w := s.decisions.Get(&id); {
	case w == nil:
	case destination == s.loop.ID().Ledger:
		w.isExported = true
	default:
		s.endWatch(w, sendAcceptance)
	}
}

func sendAcceptance(to session.Reply) {
	batch := to.Session.GetResponse(binary.MaxVarintLen64)
	batch.AcceptedTags = append(batch.AcceptedTags, to.Tag)
}

func (s *Set) respondWithNotFound(w *watch, result archive.SearchResult) {
	s.endWatch(w, func(to session.Reply) { sendNotFound(to, result) })
}

func sendNotFound(to session.Reply, result archive.SearchResult) {
	batch := to.Session.GetResponse(binary.MaxVarintLen64)
	batch.NotFound = append(batch.NotFound, &api.NotFound{Tag: to.Tag, Covered: result.IsCovered, FirstHeight: result.FirstHeight})
}

func (s *Set) failWatch(w *watch, cause error) {
	s.endWatch(w, func(to session.Reply) { to.SendError(api.ErrorCode_UNAVAILABLE, cause) })
}

// FailAll makes every waiting client ask again. A replica that skips blocks
// must call it, because the decisions in them escape the watches.
func (s *Set) FailAll(cause error) {
	for _, w := range s.queue {
		s.failWatch(w, cause)
	}
}

// maybeExpireWatch ends w if a committed block is past its deadline.
func (s *Set) maybeExpireWatch(w *watch) {
	switch {
	case w.isNew || w.isSearching || s.engine.CommittedTime() <= w.id.Deadline():
	case w.isComplete && w.isExported: // The refusal follows.
	case w.isComplete:
		s.respondWithNotFound(w, archive.SearchResult{IsCovered: true})
	default:
		s.lookups.addSearch(w)
	}
}

// Sweep removes the watches that have ended, expired or lost their clients. It reports
// whether a deadline has passed that only a new block can confirm.
func (s *Set) Sweep() (needsBlock bool) {
	blockTime, now, retired := s.engine.CommittedTime(), s.loop.WallTime(), s.engine.CommittedSummary().Retired
	s.queue = slices.DeleteFunc(s.queue, func(w *watch) bool {
		if !slices.ContainsFunc(w.waiters, func(to waiter) bool { return to.Session.IsOpen() }) {
			s.endWatch(w, func(session.Reply) {})
			return true
		}
		if w.isRegistration {
			s.maybeScheduleCheck(w, retired)
			return false
		}
		s.maybeExpireWatch(w)
		needsBlock = needsBlock || (blockTime <= w.id.Deadline() && w.id.Deadline() < now)
		return w.hasEnded()
	})
	s.lookups.removeEnded()
	return needsBlock
}
