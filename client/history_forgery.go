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
	assets   assetSets[receipt.ID]
	// variants holds one state per ID and asset, real or not. Past maxFilteredCandidates it may repeat assets.
	variants map[receipt.ID][]*receipt.State
	// eventInputs holds the possible assets of the inputs of settled and returned orders, and orderInputs their unions.
	eventInputs map[eventInput][]*receipt.State
	orderInputs assetSets[orderInput]
	// withoutOpenExport holds the assets of a version that are known to be ACTIVE, settled or returned.
	withoutOpenExport map[listing.HeldVersion][]*receipt.State
	// producedHeights has the block of each element of produced. Its Export is not later than the block in maxExportHeights.
	producedHeights, maxExportHeights map[*receipt.State]uint64
}

// removeForgedEvents removes the events of forgeries under the ID of the record key at ledger, or of an ancestor. events are in causal order.
func (c *Client) removeForgedEvents(ctx context.Context, ledger label.LedgerID, key receipt.ID, events []Event) ([]Event, error) {
	l, hasForgery := newLineage(events)
	if !hasForgery {
		return events, nil
	}
	state, isActive, err := c.getLatestState(ctx, ledger, key)
	if errors.Is(err, ErrNotFound) {
		return events, nil
	} else if err != nil {
		return nil, err
	}
	return l.selectEvents(&state, isActive, events), nil
}

func newLineage(events []Event) (l *lineage, hasForgery bool) {
	l = &lineage{
		produced: map[listing.HeldVersion][]*receipt.State{}, assets: assetSets[receipt.ID]{},
		variants: map[receipt.ID][]*receipt.State{}, eventInputs: map[eventInput][]*receipt.State{}, orderInputs: assetSets[orderInput]{},
		withoutOpenExport: map[listing.HeldVersion][]*receipt.State{},
		producedHeights:   map[*receipt.State]uint64{}, maxExportHeights: map[*receipt.State]uint64{},
	}
	hasForgery = l.indexStates(events)
	return l, l.indexInputs(events) || hasForgery
}

// selectEvents deletes from events all but those of state and its ancestors.
func (l *lineage) selectEvents(state *receipt.State, isActive bool, events []Event) []Event {
	if isActive {
		held := listing.HeldVersion{ReceiptVersion: message.ReceiptVersion{ID: state.ID, Version: state.Version}, Controller: state.Controller}
		l.withoutOpenExport[held] = append(l.withoutOpenExport[held], state)
	}
	l.assets[state.ID] = []*receipt.State{state}
	for _, event := range slices.Backward(events) {
		if slices.ContainsFunc(event.Details.Receipts, func(view message.ReceiptView) bool { return view.State.Version == 0 && l.hasState(&view.State) }) {
			for _, input := range listing.AppendConsumedVersions(nil, event.Ledger, &event.Details) {
				candidates := l.listCandidates(&event, input)
				if event.Details.Kind == message.EventReclaimed && slices.ContainsFunc(candidates, event.mayConcernState) {
					candidates = slices.DeleteFunc(slices.Clone(candidates), func(state *receipt.State) bool { return !event.mayConcernState(state) })
				}
				l.assets.addAssets(input.ID, candidates)
			}
		}
	}
	return slices.DeleteFunc(events, func(event Event) bool { return !l.hasEvent(&event) })
}

func (c *Client) getLatestState(ctx context.Context, ledger label.LedgerID, id receipt.ID) (state receipt.State, isActive bool, err error) {
	found, err := c.LocateReceiptsAt(ctx, ledger, id)
	switch {
	case err != nil:
		return state, false, err
	case found[0].Status.IsLive():
		return found[0].State, found[0].Status == message.StatusActive, nil
	}
	state, err = c.GetLastState(ctx, &found[0])
	return state, false, err
}

// indexStates fills l.produced, and reports whether an ID occurs with several assets.
func (l *lineage) indexStates(events []Event) (hasForgery bool) {
	for _, event := range events {
		for index := range event.Details.Receipts {
			if view := &event.Details.Receipts[index]; view.Status.IsLive() {
				held := listing.HeldVersion{ReceiptVersion: listing.GetVersion(view), Controller: event.Ledger}
				l.produced[held], l.producedHeights[&view.State] = append(l.produced[held], &view.State), event.Height
				known := l.variants[held.ID]
				if !slices.ContainsFunc(known[:min(len(known), maxFilteredCandidates)], view.State.HasSameAsset) {
					l.variants[held.ID], hasForgery = append(known, &view.State), hasForgery || len(known) > 0
				}
			}
		}
	}
	return hasForgery
}

// hasState accepts every state of an ancestor whose consumed version is pruned.
func (l *lineage) hasState(state *receipt.State) bool {
	return l.assets.hasAsset(state.ID, state)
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
		candidates := l.listCandidates(event, held)
		return len(candidates) == 0 || slices.ContainsFunc(candidates, func(state *receipt.State) bool { return l.hasState(state) && event.mayConcernState(state) })
	})
}

// mayConcernState compares the issuers and the metal that e names with those of state.
func (e *Event) mayConcernState(state *receipt.State) bool {
	switch e.Details.Kind {
	case message.EventRedeemed:
		// The event of an earlier release lacks the state.
		return state.Backing.Issuers() == label.NewSet(e.Ledger) && slices.ContainsFunc(e.Details.Receipts, func(view message.ReceiptView) bool {
			return len(view.State.Backing) == 0 || view.State.HasSameAsset(state)
		})
	case message.EventReclaimed:
		return state.Backing.Contains(e.Ledger) && slices.ContainsFunc(e.Details.Receipts, func(view message.ReceiptView) bool {
			return view.State.HasSameAsset(new(state.SelectShare(e.Ledger)))
		})
	case message.EventDisputed:
		return state.Backing.Contains(e.Details.Ledger)
	default:
		return e.Details.ConfirmedBy.IsSubsetOf(state.Backing.Issuers())
	}
}
