package gateway

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/receipt"
)

// summarizedHistory adds what a reader could otherwise learn only from the last page.
type summarizedHistory struct {
	display.History
	// LastState is the latest live state of the receipt among the events.
	LastState *display.Receipt `json:"last_state,omitempty"`
	// Successors are the outputs of the merge or split that consumed the receipt.
	Successors []display.Receipt `json:"successors,omitempty"`
	// Copies locates the copy of each ID that the events concern.
	Copies map[receipt.ID]copyLocation `json:"copies"`
}

func summarizeHistory(history display.History, id receipt.ID) summarizedHistory {
	summary := summarizedHistory{History: history, Copies: locateCopies(history.Events)}
	for _, event := range history.Events {
		outputIndex := slices.IndexFunc(event.Receipts, func(output display.Receipt) bool { return output.ID == id })
		isInput := slices.ContainsFunc(event.Inputs, func(input display.Input) bool { return input.ID == id })
		switch {
		case outputIndex >= 0 && event.Receipts[outputIndex].Controller != nil:
			summary.LastState = &event.Receipts[outputIndex]
		case outputIndex < 0 && isInput:
			summary.Successors = append(summary.Successors, event.Receipts...)
		}
	}
	return summary
}

// hashEvent identifies event in every listing of a history.
func hashEvent(event *display.Event) uint64 {
	hash := xxhash.New()
	_, _ = fmt.Fprintln(hash, event.Type, event.Ledger, event.Height, event.OrderID) // A hash does not fail.
	for index := range event.Receipts {
		_, _ = fmt.Fprintln(hash, event.Receipts[index].ID, event.Receipts[index].Version)
	}
	return hash.Sum64()
}

// findResumeIndex returns the index after the last event of the earlier pages. It can differ in a history that was read again.
func findResumeIndex(events []display.Event, cursor *listCursor) (int, error) {
	count := cursor.EventCount
	if count == 0 || count > 0 && count <= len(events) && hashEvent(&events[count-1]) == cursor.EventHash {
		return count, nil
	}
	for index := range events {
		if hashEvent(&events[index]) == cursor.EventHash {
			return index + 1, nil
		}
	}
	return 0, fmt.Errorf("%w: the history no longer has the last listed event", errCursorExpired)
}

func (g *gateway) loadHistory(list *listRequest) (*summarizedHistory, error) {
	if cached, isCached := g.lists.findList(list.getCacheKey()).(*summarizedHistory); isCached {
		return cached, nil
	}
	history, found, err := getWallet(list.Request).GetHistory(list.Context(), getLedgerParameter(list.Request), list.PathValue("id"))
	if err != nil {
		return nil, err
	}
	if !list.isFirstPage {
		if err := checkSameLedgers(list.cursor.Part.Unavailable, history.Unavailable); err != nil {
			return nil, err
		}
	}
	history.Unavailable = history.Unavailable.Union(list.cursor.Part.Unavailable)
	list.cursor.Part.Unavailable = history.Unavailable
	if err := getCall(list.Request).memory.reserveBytes(int64(len(history.Events)) * listedEventBytes); err != nil {
		return nil, err
	}
	return new(summarizeHistory(display.NewHistory(g.getManifestForEvents(list.Context(), history.Events), &history, &found), found.State.ID)), nil
}

func (g *gateway) getHistory(request *http.Request) (any, error) {
	list, err := parseListRequest(request)
	if err != nil {
		return nil, err
	}
	whole, err := g.loadHistory(list)
	if err != nil {
		return nil, err
	}
	start, err := findResumeIndex(whole.Events, &list.cursor)
	if err != nil {
		return nil, err
	}
	selected := selectPage(len(whole.Events), uint32(start), list.limit, func(end uint32) any {
		g.lists.storeList(list.getCacheKey(), whole, int64(len(whole.Events))*listedEventBytes)
		list.cursor.EventCount, list.cursor.EventHash = int(end), hashEvent(&whole.Events[end-1])
		return list.cursor
	})
	history := *whole
	history.Events = history.Events[selected.start:selected.end]
	history.Copies = selectCopies(history.Copies, history.Events)
	return struct {
		summarizedHistory
		page
	}{history, selected}, nil
}
