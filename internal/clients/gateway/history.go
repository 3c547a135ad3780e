package gateway

import (
	"net/http"
	"slices"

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

func (g *gateway) getHistory(request *http.Request) (any, error) {
	history, selected, err := g.histories.getPage(request, func() (summarizedHistory, int, error) {
		history, found, err := getWallet(request).GetHistory(request.Context(), getLedgerParameter(request), request.PathValue("id"))
		return summarizeHistory(display.NewHistory(g.client.Manifest(), &history, &found), found.State.ID), len(history.Events), err
	})
	history.Events = history.Events[selected.start:selected.end]
	history.Copies = selectCopies(history.Copies, history.Events)
	return struct {
		summarizedHistory
		page
	}{history, selected}, err
}
