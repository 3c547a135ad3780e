package client

import (
	"context"
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// lineage selects the events of one receipt and its ancestors from those of their IDs.
type lineage struct {
	// produced holds the states in all events, and assets one real state per ID and asset.
	produced map[listing.HeldVersion][]*receipt.State
	assets   map[receipt.ID][]*receipt.State
}

// removeForgedEvents removes the events of forgeries under the ID of the record key at ledger, or of an ancestor. events are in causal order.
func (c *Client) removeForgedEvents(ctx context.Context, ledger label.LedgerID, key receipt.ID, events []Event) ([]Event, error) {
	l := lineage{produced: map[listing.HeldVersion][]*receipt.State{}, assets: map[receipt.ID][]*receipt.State{}}
	if !l.indexStates(events) {
		return events, nil
	}
	state, err := c.getLatestState(ctx, ledger, key)
	if errors.Is(err, ErrNotFound) {
		return events, nil
	} else if err != nil {
		return nil, err
	}
	l.assets[state.ID] = []*receipt.State{&state}
	for _, event := range slices.Backward(events) {
		if slices.ContainsFunc(event.Details.Receipts, func(view message.ReceiptView) bool { return view.State.Version == 0 && l.hasState(&view.State) }) {
			for _, input := range listing.AppendConsumedVersions(nil, event.Ledger, &event.Details) {
				l.assets[input.ID] = l.produced[input]
			}
		}
	}
	return slices.DeleteFunc(events, func(event Event) bool { return !l.hasEvent(&event) }), nil
}

func (c *Client) getLatestState(ctx context.Context, ledger label.LedgerID, id receipt.ID) (receipt.State, error) {
	found, err := c.LocateReceiptsAt(ctx, ledger, id)
	switch {
	case err != nil:
		return receipt.State{}, err
	case found[0].Status.IsLive():
		return found[0].State, nil
	}
	return c.GetLastState(ctx, &found[0])
}

// indexStates fills l.produced, and reports whether an ID occurs with several assets.
func (l *lineage) indexStates(events []Event) (hasForgery bool) {
	previous := map[receipt.ID]*receipt.State{}
	for _, event := range events {
		for index := range event.Details.Receipts {
			if view := &event.Details.Receipts[index]; view.Status.IsLive() {
				held := listing.HeldVersion{ReceiptVersion: listing.GetVersion(view), Controller: event.Ledger}
				hasForgery = hasForgery || previous[held.ID] != nil && !previous[held.ID].HasSameAsset(&view.State)
				l.produced[held], previous[held.ID] = append(l.produced[held], &view.State), &view.State
			}
		}
	}
	return hasForgery
}

// hasState accepts every state of an ancestor whose consumed version is pruned.
func (l *lineage) hasState(state *receipt.State) bool {
	assets, isAncestor := l.assets[state.ID]
	return isAncestor && (len(assets) == 0 || slices.ContainsFunc(assets, state.HasSameAsset))
}

func (l *lineage) hasEvent(event *Event) bool {
	for _, view := range event.Details.Receipts {
		if view.Status.IsLive() && (view.State.Version > 0 || l.hasState(&view.State)) {
			return l.hasState(&view.State)
		}
	}
	used := listing.AppendConsumedVersions(nil, event.Ledger, &event.Details)
	for _, version := range event.Details.Versions {
		used = append(used, listing.HeldVersion{ReceiptVersion: version, Controller: event.Ledger})
	}
	return slices.ContainsFunc(used, func(held listing.HeldVersion) bool {
		return len(l.produced[held]) == 0 || slices.ContainsFunc(l.produced[held], l.hasState)
	})
}
