package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// MaxHistoryEvents is the event count at which GetHistory stops following ancestors.
const MaxHistoryEvents = 100_000

// Event is one step of one receipt, or one item of a settled order. Two replicas
// of Ledger vouch for it.
type Event struct {
	Ledger  label.LedgerID
	Height  uint64
	Time    receipt.Timestamp
	Details message.Event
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
	// IsTruncated reports that MaxHistoryEvents cut off the oldest events.
	IsTruncated bool
}

// GetHistory returns the history of id. It starts at ledger, which FindReceipts
// gives, and asks only the ledgers that the events name as sources, or as the
// destination of an export whose result is not yet among them.
func (c *Client) GetHistory(ctx context.Context, ledger label.LedgerID, id receipt.ID) (history History, err error) {
	visited := map[receipt.ID]label.Set{id: label.NewSet(ledger)}
	frontier := map[label.LedgerID][]receipt.ID{ledger: {id}}
	addToFrontier := func(ledger label.LedgerID, id receipt.ID) {
		if !visited[id].Union(history.Unavailable).Contains(ledger) {
			visited[id] = visited[id].Union(label.NewSet(ledger))
			frontier[ledger] = append(frontier[ledger], id)
		}
	}
	for len(frontier) > 0 && !history.IsTruncated {
		current := frontier
		frontier = map[label.LedgerID][]receipt.ID{}
		responses := callAllLedgers(c, func(ledger label.LedgerID) (History, error) { return c.readHistory(ctx, ledger, current[ledger]) })
		for range cap(responses) {
			response := <-responses
			if errors.Is(response.err, ErrUnavailable) {
				history.Unavailable.Add(response.ledger)
			} else if response.err != nil {
				return History{}, response.err
			}
			history.Events = append(history.Events, response.value.Events...)
			history.Pruned = history.Pruned.Union(response.value.Pruned)
			for _, event := range response.value.Events {
				for _, input := range event.Details.Inputs {
					addToFrontier(input.Source, input.ID)
				}
			}
		}
		if len(frontier) == 0 {
			for destination := range findOpenDestinations(history.Events, id).All() {
				addToFrontier(destination, id)
			}
		}
		history.IsTruncated = len(history.Events) >= MaxHistoryEvents
	}
	history.Events = sortCausally(history.Events)
	return history, nil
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
		for _, event := range history.Events {
			for _, view := range event.Details.Receipts {
				if view.Status.IsLive() && view.State.ID == consumed.ID && view.State.Version == consumed.Version {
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

// readHistory returns the events of ids at one ledger, including all that it
// certified before the call.
func (c *Client) readHistory(ctx context.Context, ledger label.LedgerID, ids []receipt.ID) (history History, err error) {
	if len(ids) == 0 {
		return History{}, nil
	}
	height, err := c.getHeight(ctx, ledger)
	if err != nil {
		return History{}, err
	}
	for chunk := range slices.Chunk(ids, api.MaxHistoryReceipts) {
		query := api.HistoryQuery{ReceiptIDs: chunk, FromHeight: 1, MinHeight: height}
		for query.FromHeight != 0 && len(history.Events) < MaxHistoryEvents {
			events, result, err := c.queryHistoryPage(ctx, ledger, query)
			if err != nil {
				return History{}, err
			}
			if history.Events, query.FromHeight = append(history.Events, events...), result.NextHeight; result.Pruned {
				history.Pruned.Add(ledger)
			}
		}
	}
	return history, nil
}

// queryHistoryPage skips the oldest events if no two replicas have them. Each replica
// prunes its archive to a height of its own, so all four answers can differ.
func (c *Client) queryHistoryPage(ctx context.Context, ledger label.LedgerID, query api.HistoryQuery) ([]Event, api.EventsResult, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for hasSkipped := false; ; hasSkipped = true {
		var commonStart uint64
		answer, err := c.queryUntilMatch(ctx, ledger, api.QueryHistory, encodeQuery(query), func(answers map[uint8][]byte) bool {
			commonStart = findCommonStart(answers)
			return commonStart > query.FromHeight
		})
		if err != nil {
			return nil, api.EventsResult{}, err
		}
		if answer != nil {
			events, result, err := parseEvents(ledger, answer)
			result.Pruned = result.Pruned || hasSkipped
			return events, result, err
		}
		query.FromHeight = commonStart
	}
}

// findCommonStart returns the second highest height at which the pruned ones of a quorum
// of answers start, or 0. A liar cannot raise it above the start of an honest answer.
func findCommonStart(answers map[uint8][]byte) uint64 {
	var starts []uint64
	for _, answer := range answers {
		var result api.EventsResult
		switch {
		case json.Unmarshal(answer, &result) != nil || !result.Pruned:
		case len(result.Events) == 0:
			starts = append(starts, math.MaxUint64)
		default:
			starts = append(starts, result.Events[0].Height)
		}
	}
	if len(answers) < proof.QuorumSize || len(starts) <= proof.MaxFaultyReplicas {
		return 0
	}
	slices.Sort(starts)
	return starts[len(starts)-1-proof.MaxFaultyReplicas]
}

func (c *Client) queryEvents(ctx context.Context, ledger label.LedgerID, kind string, query any) (events []Event, result api.EventsResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	answer, err := c.QueryMatching(ctx, ledger, kind, encodeQuery(query))
	if err != nil {
		return nil, result, err
	}
	return parseEvents(ledger, answer)
}

func parseEvents(ledger label.LedgerID, answer []byte) (events []Event, result api.EventsResult, err error) {
	if err := json.Unmarshal(answer, &result); err != nil {
		return nil, result, fmt.Errorf("events of ledger %d: %w", ledger, err)
	}
	for _, archived := range result.Events {
		details, err := message.ParseEvent(archived.Event)
		if err != nil {
			return nil, result, fmt.Errorf("event of ledger %d at height %d: %w", ledger, archived.Height, err)
		}
		events = append(events, Event{Ledger: ledger, Height: archived.Height, Time: archived.Time, Details: details})
	}
	return events, result, nil
}

// sortCausally removes repeated events and orders the rest by time, except that
// an event always follows those that produced or annotated a state that it uses.
func sortCausally(events []Event) []Event {
	seen := map[string]bool{}
	events = slices.DeleteFunc(events, func(event Event) bool {
		key := string(event.Details.AppendTo(fmt.Appendf(nil, "%d/%d/", event.Ledger, event.Height)))
		isRepeated := seen[key]
		seen[key] = true
		return isRepeated
	})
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
