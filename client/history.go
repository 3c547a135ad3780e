package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// MaxHistoryEvents is the event count at which GetHistory stops following ancestors, and drops the oldest events.
const MaxHistoryEvents = 100_000

// maxReadEvents ends the search for a ledger's newest events, because a dishonest one can invent them without end.
const maxReadEvents = 20 * MaxHistoryEvents

// Event is one step of one receipt, or one item of a settled order. Two replicas
// of Ledger vouch for it.
type Event struct {
	Ledger  label.LedgerID
	Height  uint64
	Time    receipt.Timestamp
	Details message.Event
	// Reference is that of the event's order. AddReferences sets it.
	Reference *string
	// isForeign is that of api.ArchivedEvent. No such event is returned to a caller.
	isForeign bool
}

// History is the past of a receipt and of those that were merged or split into it.
type History struct {
	// Events are in causal order, whatever the ledgers' clocks say.
	Events []Event
	// Pruned holds the ledgers whose archives may lack earlier events.
	Pruned label.Set
	// Unavailable holds the ledgers that did not answer. Their events, and those
	// that only they lead to, are missing.
	Unavailable label.Set
	// Retired holds the retired ledgers that the receipts have passed through. Their events are missing.
	Retired label.Set
	// RetiredSteps holds the transfers, merges and splits at those ledgers, as the issuers have recorded them.
	RetiredSteps []api.RetiredStep
	// IsTruncated reports that MaxHistoryEvents cut off the oldest events.
	IsTruncated bool
}

// GetHistory returns the history of id. It starts at ledger, which FindReceipts
// gives, and asks only the ledgers that the events name as sources, or as the
// destination of an export whose result is not yet among them. id may be a slot key at ledger.
func (c *Client) GetHistory(ctx context.Context, ledger label.LedgerID, id receipt.ID) (history History, err error) {
	recordKey := id
	if id.IsSlotKey() {
		views, err := c.readRecords(ctx, ledger, id)
		if err != nil {
			return History{}, err
		}
		id = views[0].State.ID
	}
	type ledgerReceipt struct {
		ledger label.LedgerID
		id     receipt.ID
	}
	readHeights, frontier := map[ledgerReceipt]uint64{}, map[label.LedgerID][]receipt.ID{}
	addUnread := func(ledger label.LedgerID, addedID receipt.ID) {
		_, isRead := readHeights[ledgerReceipt{ledger, addedID}]
		// Past the limit, any ledger of the receipt itself may still have some of the newest events.
		if !isRead && !history.Unavailable.Contains(ledger) && (addedID == id || !history.IsTruncated) {
			readHeights[ledgerReceipt{ledger, addedID}] = math.MaxUint64
			frontier[ledger] = append(frontier[ledger], addedID)
		}
	}
	retiredSteps := newRetiredStepSearch(c, &history, id)
	addToFrontier := func(ledger label.LedgerID, id receipt.ID) {
		if !c.keyring.RetiredLedgers().Contains(ledger) {
			addUnread(ledger, id)
			return
		}
		// A retired ledger cannot say where the receipt came from or went.
		history.Retired.Add(ledger)
		retiredSteps.addReceipt(id)
		for other := range c.listTrustedLedgers().All() {
			addUnread(other, id)
		}
	}
	c.RefreshManifest(ctx)
	addToFrontier(ledger, id)
	seenEvents := map[string]bool{}
	for len(frontier) > 0 {
		current, firstIndex := frontier, len(history.Events)
		frontier = map[label.LedgerID][]receipt.ID{}
		responses := callAllLedgers(c, func(ledger label.LedgerID) (ledgerHistory, error) { return c.readHistory(ctx, ledger, current[ledger]) })
		for range cap(responses) {
			response := <-responses
			if errors.Is(response.err, ErrUnavailable) {
				history.Unavailable.Add(response.ledger)
			} else if response.err != nil {
				return History{}, response.err
			}
			history.Events = appendUnseenEvents(history.Events, response.value.events, seenEvents)
			history.IsTruncated = history.IsTruncated || response.value.isTruncated || len(history.Events) >= MaxHistoryEvents
			if response.value.isPruned {
				history.Pruned.Add(response.ledger)
			}
			for _, id := range current[response.ledger] {
				readHeights[ledgerReceipt{response.ledger, id}] = response.value.height
			}
		}
		for _, event := range history.Events[firstIndex:] {
			for _, input := range event.Details.Inputs {
				if key := (ledgerReceipt{input.Source, input.ID}); input.SourceHeight > readHeights[key] && !history.IsTruncated {
					delete(readHeights, key) // The receipt has passed through the source again since that was read.
				}
				addToFrontier(input.Source, input.ID)
			}
		}
		if len(frontier) == 0 {
			for destination := range findOpenDestinations(history.Events, id).All() {
				addToFrontier(destination, id)
			}
		}
		retiredSteps.collectSteps(ctx, addToFrontier)
	}
	history.Events, err = c.removeForgedEvents(ctx, ledger, recordKey, sortCausally(history.Events))
	if !history.Retired.IsEmpty() || len(findDoubleSpends(history.Events)) > 0 {
		history.Events = removeOtherCopies(history.Events, ledger, id, history.Retired)
	}
	copyRedeemedStates(listIncompleteRedemptions(history.Events), history.Events)
	history.Events = history.Events[max(len(history.Events)-MaxHistoryEvents, 0):]
	return history, err
}

// findOpenDestinations returns the destinations of the exports of id that events
// neither settle nor restore.
func findOpenDestinations(events []Event, id receipt.ID) (destinations label.Set) {
	isConsumed := map[message.ReceiptVersion]bool{}
	for index := range events {
		for _, version := range listing.AppendConsumedVersions(nil, events[index].Ledger, &events[index].Details) {
			isConsumed[version.ReceiptVersion] = true
		}
	}
	for index := range events {
		event := &events[index].Details
		for _, version := range event.Versions {
			if event.Kind == message.EventExported && version.ID == id && !isConsumed[version] {
				destinations.Add(event.Ledger)
			}
		}
	}
	return destinations
}

// GetLastState returns the state that the tombstone replaced, from the archive
// of the ledger that controlled it. It returns ErrNotFound if that is pruned.
func (c *Client) GetLastState(ctx context.Context, tombstone *Receipt) (receipt.State, error) {
	consumed := message.ReceiptVersion{ID: tombstone.State.ID, Version: tombstone.State.Version}
	var visited label.Set
	for ledger := tombstone.Ledger; !visited.Contains(ledger); {
		visited.Add(ledger)
		history, err := c.readHistory(ctx, ledger, []receipt.ID{consumed.ID})
		if err != nil {
			return receipt.State{}, err
		}
		for _, event := range history.events {
			for _, view := range event.Details.Receipts {
				if view.Status.IsLive() && view.State.ID == consumed.ID && view.State.Version == consumed.Version && tombstone.mayHaveVariant(&view.State) {
					return view.State, nil
				}
			}
			for _, input := range event.Details.Inputs {
				if input.ReceiptVersion == consumed {
					ledger = input.Source
				}
			}
		}
	}
	return receipt.State{}, fmt.Errorf("%w: ledgers %v have no version %d of receipt %v", ErrNotFound, visited, consumed.Version, consumed.ID)
}

// ledgerHistory holds the events of some receipts in one ledger's blocks up to height.
type ledgerHistory struct {
	events      []Event
	height      uint64
	isPruned    bool
	isTruncated bool
}

// readHistory returns the events of ids at one ledger, including all that it
// certified before the call. Past MaxHistoryEvents it omits the oldest ones, and the last of ids.
func (c *Client) readHistory(ctx context.Context, ledger label.LedgerID, ids []receipt.ID) (history ledgerHistory, err error) {
	if len(ids) == 0 {
		return ledgerHistory{}, nil
	}
	heightContext, cancel := listing.WithHalfTimeout(ctx)
	defer cancel()
	height, err := c.getHeight(heightContext, ledger)
	if err != nil {
		return ledgerHistory{}, err
	}
	seenEvents := map[string]bool{} // An event can concern several chunks.
	for chunk := range slices.Chunk(ids, api.MaxHistoryReceipts) {
		var events []Event
		for lastHeight, readCount := uint64(0), 0; lastHeight < height && len(history.events) < MaxHistoryEvents; {
			if readCount > maxReadEvents {
				return ledgerHistory{}, fmt.Errorf("%w: ledger %d lists over %d events", ErrUnavailable, ledger, maxReadEvents)
			}
			query := api.HistoryQuery{ReceiptIDs: chunk, FromHeight: lastHeight + 1, MinHeight: height}
			page, err := c.queryHistoryPage(ctx, ledger, query, selectHistoryPageTimeout(ctx))
			if err != nil {
				return ledgerHistory{}, err
			}
			if page.isPruned { // The earlier pages would hide a gap before this one.
				events, history.isPruned = nil, true
			}
			events, err = appendEvents(events, ledger, page.events)
			if err != nil {
				return ledgerHistory{}, err
			}
			history.isTruncated = history.isTruncated || len(events) > MaxHistoryEvents
			events = events[max(len(events)-MaxHistoryEvents, 0):]
			lastHeight, readCount = page.lastHeight, readCount+len(page.events)
		}
		history.events = appendUnseenEvents(history.events, events, seenEvents)
		history.isTruncated = history.isTruncated || len(history.events) >= MaxHistoryEvents
	}
	history.height = height
	return history, nil
}

// readFirstPage returns the oldest events that match query.
func (c *Client) readFirstPage(ctx context.Context, ledger label.LedgerID, query api.HistoryQuery) (events []Event, isPruned bool, err error) {
	query.MinHeight, err = c.getHeight(ctx, ledger)
	if err != nil {
		return nil, false, err
	}
	page, err := c.queryHistoryPage(ctx, ledger, query, pageTimeout)
	if err != nil {
		return nil, false, err
	}
	events, err = appendEvents(nil, ledger, page.events)
	return events, page.isPruned, err
}

func appendEvents(events []Event, ledger label.LedgerID, archivedEvents []api.ArchivedEvent) ([]Event, error) {
	for _, archived := range archivedEvents {
		details, err := message.ParseEvent(archived.Event)
		if err != nil {
			return nil, fmt.Errorf("event of ledger %d at height %d: %w", ledger, archived.Height, err)
		}
		events = append(events, Event{Ledger: ledger, Height: archived.Height, Time: archived.Time, Details: details, isForeign: archived.IsForeign})
	}
	return events, nil
}

// appendUnseenEvents appends those of added that are not in seen, and adds them to it.
func appendUnseenEvents(events, added []Event, seen map[string]bool) []Event {
	for _, event := range added {
		if key := string(event.Details.AppendTo(fmt.Appendf(nil, "%d/%d/", event.Ledger, event.Height))); !seen[key] {
			events, seen[key] = append(events, event), true
		}
	}
	return events
}

// sortCausally removes repeated events and orders the rest by time, except that
// an event always follows those that produced or annotated a state that it uses.
func sortCausally(events []Event) []Event {
	events = appendUnseenEvents(events[:0], events, map[string]bool{})
	slices.SortStableFunc(events, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Height, b.Height))
	})
	producers, annotations := map[message.ReceiptVersion][]int{}, map[message.ReceiptVersion][]int{}
	for index := range events {
		for _, view := range events[index].Details.Receipts {
			if version := (message.ReceiptVersion{ID: view.State.ID, Version: view.State.Version}); view.Status.IsLive() {
				producers[version] = append(producers[version], index)
			}
		}
		for _, version := range events[index].Details.Versions {
			annotations[version] = append(annotations[version], index)
		}
	}
	sorted, isVisited := make([]Event, 0, len(events)), make([]bool, len(events))
	var visit func(indexes ...int)
	visit = func(indexes ...int) {
		for _, index := range indexes {
			if isVisited[index] {
				continue
			}
			isVisited[index] = true
			for _, version := range events[index].Details.Versions {
				visit(producers[version]...)
			}
			for _, version := range listing.AppendConsumedVersions(nil, events[index].Ledger, &events[index].Details) {
				visit(producers[version.ReceiptVersion]...)
				visit(annotations[version.ReceiptVersion]...)
			}
			sorted = append(sorted, events[index])
		}
	}
	for index := range events {
		visit(index)
	}
	return sorted
}
