package watch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// An issuer can register an order long after its deadline, so no time ends the watch of a registration.
// The client cancels it when the order is refused.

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

// addRegistrationWatch is AddWatch for this issuer's Registered event.
func (s *Set) addRegistrationWatch(to waiter, id receipt.OrderID) {
	w := s.registrations[id]
	if w != nil {
		w.addWaiter(to)
		return
	}
	w = s.startWatch(s.registrations, to, id)
	w.isRegistration = true
	switch height, _ := s.ledger.FindRegistration(id); {
	case height > s.engine.CommittedHeight() || height == 0 && s.engine.ExecutedTime() <= id.Deadline():
		w.isComplete = true
	case height > 0:
		w.isSearching = true
		s.lookups.addHeight(height, w)
	default:
		s.lookups.addSearch(w)
	}
}

func (s *Set) finishRegistrationSearch(w *watch, result archive.SearchResult) {
	w.isSearching, w.isComplete = false, result.IsCovered
	s.scheduleCheck(w)
}

// maybeScheduleCheck selects the few watches that can end without an event.
func (s *Set) maybeScheduleCheck(w *watch, retired label.Set) {
	needsCheck := func(to waiter) bool { return retired.Contains(to.destination) || to.getRoute().settledHeight > 0 }
	if !w.isSearching && (!w.isComplete || slices.ContainsFunc(w.waiters, needsCheck)) {
		s.scheduleCheck(w)
	}
}

func (s *Set) scheduleCheck(w *watch) {
	if !w.isCheckDue {
		w.isCheckDue, s.dueChecks = true, append(s.dueChecks, w)
	}
}

// runChecks needs exactly the committed state.
func (s *Set) runChecks() {
	for _, w := range s.dueChecks {
		w.isCheckDue = false
		if _, isOpen := s.ledger.FindRegistration(w.id); isOpen || w.hasEnded() {
			continue
		}
		w.waiters = slices.DeleteFunc(w.waiters, func(to waiter) bool {
			hasResponse := s.maybeRespondWithoutEvent(w, to)
			if hasResponse {
				to.Session.ChargeMemory(-session.EntryOverheadBytes)
			}
			return hasResponse
		})
		if w.hasEnded() {
			delete(s.registrations, w.id)
		}
	}
	s.dueChecks = nil
}

// maybeRespondWithoutEvent takes a waiter of an order that is not open at this issuer.
func (s *Set) maybeRespondWithoutEvent(w *watch, to waiter) (hasResponse bool) {
	route := to.getRoute()
	route.issuers.Add(s.loop.ID().Ledger)
	switch {
	case route.settledHeight > 0:
		if s.channels.GetLinkedHeight(to.destination) < route.settledHeight {
			return false
		}
		batch := to.Session.GetResponse(binary.MaxVarintLen64)
		batch.AcceptedTags = append(batch.AcceptedTags, to.Tag)
	case !w.isComplete || s.ledger.IsOrderAbandoned(w.id, to.destination, route.issuers):
		sendNotFound(to.Reply, archive.SearchResult{IsCovered: w.isComplete})
	default:
		return false
	}
	return true
}
