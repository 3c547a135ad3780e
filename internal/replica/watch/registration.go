package watch

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/label"
)

// An issuer can register an order long after its deadline, so no time ends the watch of a registration.
// The client cancels it when the order is refused.

// undoneCheckPeriod is the number of sweeps between two checks of whether a retirement has undone a fast order. Most watches end earlier.
const undoneCheckPeriod = 4

// orderRoute is what one client says about an order. It affects only the response to that client.
type orderRoute struct {
	issuers       label.Set
	settledHeight uint64
}

func parseRegistrationWaiter(to session.Reply, entry *api.Watch) (waiter, error) {
	if entry.Destination >= label.MaxLedgers {
		return waiter{}, fmt.Errorf("destination is %d, expected less than %d", entry.Destination, label.MaxLedgers)
	}
	parsed := waiter{Reply: to, destination: label.LedgerID(entry.Destination)}
	if len(entry.Issuers) == 0 && entry.SettledHeight == 0 {
		return parsed, nil
	}
	parsed.route = &orderRoute{settledHeight: entry.SettledHeight}
	if len(entry.Issuers) > 0 {
		reader := codec.NewReader(entry.Issuers)
		reader.Advance(parsed.route.issuers.DecodeAt(reader.Position()))
		if err := reader.Finish(); err != nil {
			return waiter{}, fmt.Errorf("issuers: %w", err)
		}
	}
	return parsed, nil
}

func (w *waiter) getRoute() orderRoute {
	if w.route == nil {
		return orderRoute{}
	}
	return *w.route
}

func (s *Set) finishRegistrationSearch(w *watch, result archive.SearchResult) {
	w.isSearching, w.isComplete = false, result.IsCovered
	s.scheduleCheck(w)
}

// maybeScheduleCheck selects the few watches that can end without an event.
func (s *Set) maybeScheduleCheck(w *watch, retired label.Set) {
	needsCheck := func(to waiter) bool { return retired.Contains(to.destination) || to.getRoute().settledHeight > 0 }
	w.sweepCount++
	mayBeUndone := !retired.IsEmpty() && w.sweepCount%undoneCheckPeriod == 0
	if !w.isNew && !w.isSearching && (!w.isComplete || mayBeUndone || slices.ContainsFunc(w.waiters, needsCheck)) {
		s.scheduleCheck(w)
	}
}

func (s *Set) scheduleCheck(w *watch) {
	if !w.isCheckDue {
		w.isCheckDue, s.dueChecks = true, append(s.dueChecks, w)
	}
}

// check asks whether one waiter can end without an event.
type check struct {
	watch      *watch
	waiter     waiter
	isComplete bool
	// hasResponse is the result.
	hasResponse bool
}

// startChecks responds once the state that it has read is committed. After a revert, Sweep schedules the checks again.
func (s *Set) startChecks() {
	if s.isChecking || len(s.dueChecks) == 0 {
		return
	}
	var checks []check
	for _, w := range s.dueChecks {
		w.isCheckDue = false
		for _, to := range w.waiters {
			checks = append(checks, check{watch: w, waiter: to, isComplete: w.isComplete})
		}
	}
	s.dueChecks, s.isChecking = nil, true
	var point *eventloop.ReadPoint
	s.loop.ReadTables(func() {
		point = s.engine.GetReadPoint()
		isUndone := s.ledger.NewUndoneOrderFinder()
		for index := range checks {
			c := &checks[index]
			if isUndone(c.watch.id) { // Its Settle is still parked, so no pruned block has a Registered event.
				c.hasResponse, c.isComplete = true, true
			} else {
				c.hasResponse = s.canEndWithoutEvent(c)
			}
		}
	}, func() {
		point.AfterCommit(func(isCommitted bool) {
			s.isChecking = false
			for _, c := range checks {
				if isCommitted && c.hasResponse && slices.Contains(c.watch.waiters, c.waiter) {
					s.respondWithoutEvent(c)
				}
			}
		})
	})
}

// canEndWithoutEvent needs the tables.
func (s *Set) canEndWithoutEvent(c *check) bool {
	if _, isOpen := s.ledger.FindRegistration(c.watch.id); isOpen {
		return false
	}
	route := c.waiter.getRoute()
	if route.settledHeight > 0 {
		return s.channels.GetLinkedHeight(c.waiter.destination) >= route.settledHeight
	}
	route.issuers.Add(s.loop.ID().Ledger)
	return !c.isComplete || s.ledger.IsOrderAbandoned(c.watch.id, c.waiter.destination, route.issuers)
}

func (s *Set) respondWithoutEvent(c check) {
	s.removeWaiter(c.watch, c.waiter.Reply)
	if c.waiter.getRoute().settledHeight > 0 {
		sendAcceptance(c.waiter.Reply)
	} else {
		sendNotFound(c.waiter.Reply, archive.SearchResult{IsCovered: c.isComplete})
	}
}
