package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// An ID names its home, an issuer of the real receipt. A record with the state that the home has registered
// is therefore the real receipt, unless a ledger of that receipt's own label is dishonest.

const (
	// maxHomeAttempts is how often a search starts at the home, while the receipt moves or its registration is in transit.
	maxHomeAttempts = 6
	// maxRegistrationAttempts leave 1.3 s for the registration of a confirmed record.
	maxRegistrationAttempts = 8
	// homeRetryDelay doubles with each attempt.
	homeRetryDelay = 10 * time.Millisecond
)

// homeSearch follows one ID from its home to its controller.
type homeSearch struct {
	id   receipt.ID
	home label.LedgerID
	// ledger is the one to read next. view is its answer, which is nil if it gave none.
	ledger label.LedgerID
	view   *message.ReceiptView
	// entry is the home's answer.
	entry *message.ReceiptView
	// found is nil until the controller has shown the state of entry.
	found    *Receipt
	hasMoved bool
}

// readAtLedgers sets the view of each of searches.
func (c *Client) readAtLedgers(ctx context.Context, searches []*homeSearch, prefersRegistry bool) {
	groups := map[label.LedgerID][]*homeSearch{}
	for _, search := range searches {
		groups[search.ledger], search.view = append(groups[search.ledger], search), nil
	}
	var reads sync.WaitGroup
	for ledger, group := range groups {
		ids := make([]receipt.ID, len(group))
		for index, search := range group {
			ids[index] = search.id
		}
		reads.Add(1)
		c.startRead(ledger, ids, &readCall{ctx: ctx, prefersRegistry: prefersRegistry, endsOnOutage: true, done: func(views []message.ReceiptView, _ error) {
			for index := range views {
				group[index].view = &views[index]
			}
			reads.Done()
		}})
	}
	reads.Wait()
}

// readEntries sets the entry of each of searches whose home has registered a state, and is not known to be faulty.
func (c *Client) readEntries(ctx context.Context, searches []*homeSearch) {
	for _, search := range searches {
		*search = homeSearch{id: search.id, home: search.home, ledger: search.home}
	}
	c.readAtLedgers(ctx, searches, true)
	for _, search := range searches {
		view := search.view
		if view != nil && isRegisteredBy(view, search.ledger) && !c.faults.getProvenFaults().Contains(search.ledger) {
			search.entry = view
		}
	}
}

// isRegisteredBy reports whether view, which is the answer of ledger, shows it as an issuer of a confirmed receipt.
func isRegisteredBy(view *message.ReceiptView, ledger label.LedgerID) bool {
	return view.Status.IsLive() && view.Confirmed && view.State.Backing.Contains(ledger)
}

// isRegisteredAtHome is matchesEntry, but also accepts the digest that stands for an entry just after an upgrade.
func (c *Client) isRegisteredAtHome(ctx context.Context, search *homeSearch, view *message.ReceiptView) bool {
	mayHaveDigest := !c.Network().HasOnlyHomeIDs() && search.view != nil && search.entry == nil && c.listTrustedLedgers().Contains(search.home)
	return search.matchesEntry(view) || mayHaveDigest && c.isRegistered(ctx, &view.State, label.NewSet(search.home))
}

// matchesEntry reports whether view is live with the state of entry, and nothing is held against the home.
func (s *homeSearch) matchesEntry(view *message.ReceiptView) bool {
	entry := s.entry
	return entry != nil && view.Status.IsLive() && view.State.Equal(&entry.State) && (entry.Status == message.StatusActive || view.Status == message.StatusOutgoing) &&
		!view.TaintedBy.Union(view.Label.DisputedBy).Contains(s.home)
}

// followEntries sets found or hasMoved of each of searches that has an entry, if its controller answers.
func (c *Client) followEntries(ctx context.Context, searches []*homeSearch) {
	var remote, outgoing []*homeSearch
	for _, search := range searches {
		// An answer with a label is the home's own record.
		if search.entry != nil && len(search.entry.Label.Entries) == 0 {
			search.ledger, remote = search.entry.State.Controller, append(remote, search)
		}
	}
	c.readAtLedgers(ctx, remote, false)
	for _, search := range searches {
		switch view := search.view; {
		case search.entry == nil || view == nil:
		case search.matchesEntry(view):
			search.found = &Receipt{ReceiptView: *view, Ledger: search.ledger}
			if view.Status == message.StatusOutgoing {
				search.ledger, outgoing = view.MovedTo, append(outgoing, search)
			}
		default:
			search.hasMoved = isLater(view, &message.ReceiptView{Status: message.StatusOutgoing, State: search.entry.State})
		}
	}
	c.readAtLedgers(ctx, outgoing, false)
	for _, search := range outgoing {
		switch {
		case search.view == nil && c.keyring.RetiredLedgers().Contains(search.ledger):
			search.found = nil
		case search.view == nil:
			search.found.Unavailable, search.found.IsControllerUnverified = label.NewSet(search.ledger), true
		case search.view.Slot != receipt.NoSlot: // It may be a forgery that hides the successor.
			search.found = nil
		case isLater(search.view, &search.found.ReceiptView):
			search.found, search.hasMoved = nil, true
		}
	}
}

// searchHomes returns the live record of each of ids whose state its home has registered, and nil for the others.
func (c *Client) searchHomes(ctx context.Context, ids []receipt.ID) []*Receipt {
	searches, results := newHomeSearches(ids), make([]*Receipt, len(ids))
	c.startFaultMonitor()
	open := slices.Clone(searches)
	for attempt := 1; ; attempt++ {
		c.readEntries(ctx, open)
		c.followEntries(ctx, open)
		open = slices.DeleteFunc(open, func(search *homeSearch) bool { return !search.hasMoved })
		if len(open) == 0 || attempt == maxHomeAttempts || !timing.Sleep(ctx, homeRetryDelay<<(attempt-1)) {
			break
		}
	}
	_ = c.waitForFirstReports(ctx) // After an error, the caller's context has ended.
	for index, search := range searches {
		if search.found != nil && !c.faults.getProvenFaults().Contains(search.id.GetHome()) {
			c.faults.addTaint(&search.found.ReceiptView)
			results[index] = search.found
		}
	}
	return results
}

func newHomeSearches(ids []receipt.ID) []*homeSearch {
	searches := make([]*homeSearch, len(ids))
	for index, id := range ids {
		searches[index] = &homeSearch{id: id, home: id.GetHome()}
	}
	return searches
}

// searchHomesAndPanel is searchHomes without the records of which a ledger of the panel has a second copy. A dishonest home
// can have confirmed both.
func (c *Client) searchHomesAndPanel(ctx context.Context, ids []receipt.ID) []*Receipt {
	var results []*Receipt
	var search sync.WaitGroup
	search.Go(func() { results = c.searchHomes(ctx, ids) })
	answers, unavailable := callWithGracePeriod(ctx, c, c.listPanel(), minPanelAnswers, func(ctx context.Context, ledger label.LedgerID) ([][]Receipt, error) {
		return c.readAllSlots(&readCall{ctx: ctx, endsOnOutage: true}, ledger, ids...)
	})
	search.Wait()
	for index, found := range results {
		if found == nil {
			continue
		}
		found.Unavailable = found.Unavailable.Union(unavailable.Subtract(found.Label.Ledgers())) // AddTaint waits longer for those.
		for _, answer := range answers {
			if answer.ledger != found.Ledger && slices.ContainsFunc(answer.value[index], func(other Receipt) bool {
				return isActive(other) && other.State.Backing.Contains(ids[index].GetHome())
			}) {
				results[index] = nil
			}
		}
	}
	return results
}

// searchAllLedgersAndHomes is searchAllLedgers, and also marks each confirmed record that its home does not register. Only
// its controller claims that it is confirmed, and that no other ledger has a live record does not make it the real receipt.
func (c *Client) searchAllLedgersAndHomes(ctx context.Context, ids []receipt.ID) ([]Receipt, error) {
	results, err := c.searchAllLedgers(ctx, ids)
	if err != nil {
		return nil, err
	}
	var checked []*Receipt
	records := map[*homeSearch]*Receipt{}
	for index := range results {
		found := &results[index]
		home := c.getHome(&found.ReceiptView)
		isHomeTrusted := c.listTrustedLedgers().Subtract(found.TaintedBy.Union(found.Label.DisputedBy)).Contains(home)
		// markUnverified has checked a record with unavailable ledgers.
		if !isActive(*found) || !found.Confirmed || found.IsControllerUnverified || !found.Unavailable.IsEmpty() {
			continue
		}
		checked = append(checked, found)
		if isHomeTrusted {
			records[&homeSearch{id: ids[index], home: home}] = found
		}
	}
	for attempt := 0; len(records) > 0 && attempt < maxRegistrationAttempts && (attempt == 0 || timing.Sleep(ctx, homeRetryDelay<<(attempt-1))); attempt++ {
		open := slices.Collect(maps.Keys(records))
		c.readEntries(ctx, open)
		c.followEntries(ctx, open)
		maps.DeleteFunc(records, func(search *homeSearch, record *Receipt) bool {
			isRegistered := c.isRegisteredAtHome(ctx, search, &record.ReceiptView)
			if !isRegistered && search.found != nil { // The receipt has moved since the search.
				*record = *search.found
				record.addMissingShares(&record.State, c.keyring.RetiredLedgers(), label.Set{})
			}
			return isRegistered || search.found != nil
		})
	}
	for _, record := range records {
		record.IsControllerUnverified = true
	}
	c.markContestedIDs(ctx, checked)
	return results, nil
}

// markUnverified sets IsControllerUnverified of the results of a search of all ledgers.
func (c *Client) markUnverified(ctx context.Context, results []Receipt) {
	var searches []*homeSearch
	var candidates []*Receipt
	for index := range results {
		found := &results[index]
		found.IsControllerUnverified = !found.Unavailable.IsEmpty() || c.isForeignToHome(&found.ReceiptView)
		if home := c.getHome(&found.ReceiptView); found.IsControllerUnverified && isActive(*found) && found.State.Backing.Contains(home) && !found.Unavailable.Contains(home) {
			searches, candidates = append(searches, &homeSearch{id: found.State.ID, home: home}), append(candidates, found)
		}
	}
	c.readEntries(ctx, searches)
	for index, found := range candidates {
		found.IsControllerUnverified = !c.isRegisteredAtHome(ctx, searches[index], &found.ReceiptView)
	}
	c.markContestedIDs(ctx, slices.DeleteFunc(candidates, func(found *Receipt) bool { return found.IsControllerUnverified }))
}

// isForeignToHome reports whether view is live although the ledger that its ID names is none of its issuers.
func (c *Client) isForeignToHome(view *message.ReceiptView) bool {
	return c.Network().HasOnlyHomeIDs() && view.Status.IsLive() && !view.State.Backing.Contains(view.State.ID.GetHome())
}
