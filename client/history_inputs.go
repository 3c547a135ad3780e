package client

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// An event names an input only by ID and version, which a forgery can share with the real receipt.
// An order conserves kind and backing, so its outputs show which of the two it has consumed.

// maxFilteredCandidates bounds the work per input, because a dishonest ledger can invent any number of states.
const maxFilteredCandidates = 64

// orderInput identifies an input in the export and in the outcome of one order.
type orderInput struct {
	orderID receipt.OrderID
	// settledAt and exportHeight separate settlements whose orderID the replicas withhold, as they do from participants.
	settledAt    label.Set
	exportHeight uint64
	listing.HeldVersion
}

func newSettledInput(orderID receipt.OrderID, destination label.LedgerID, held listing.HeldVersion, exportHeight uint64) orderInput {
	if orderID != (receipt.OrderID{}) {
		return orderInput{orderID: orderID, HeldVersion: held}
	}
	if destination != held.Controller {
		exportHeight = 0 // Any later header may have proved the export to another ledger.
	}
	return orderInput{settledAt: label.NewSet(destination), exportHeight: exportHeight, HeldVersion: held}
}

// eventInput identifies an input of one event by the address of its first output, which copies of the event share.
type eventInput struct {
	firstOutput *message.ReceiptView
	listing.HeldVersion
}

// assetSets holds one state per key and asset. An empty list matches every asset.
type assetSets[Key comparable] map[Key][]*receipt.State

// addAssets makes key match every asset if states is empty, or if the set exceeds maxFilteredCandidates.
func (s assetSets[Key]) addAssets(key Key, states []*receipt.State) {
	for _, state := range states {
		if !s.hasAsset(key, state) {
			s[key] = append(s[key], state)
		}
		if len(s[key]) == 0 || len(s[key]) > maxFilteredCandidates {
			break
		}
	}
	if len(states) == 0 || len(s[key]) > maxFilteredCandidates {
		s[key] = nil
	}
}

func (s assetSets[Key]) hasAsset(key Key, state *receipt.State) bool {
	assets, found := s[key]
	return found && (len(assets) == 0 || slices.ContainsFunc(assets, state.HasSameAsset))
}

// assetTotal is a sum of states of one kind.
type assetTotal struct {
	kind       string
	quantities map[label.LedgerID]uint64
}

func sumAssets(views []message.ReceiptView) assetTotal {
	total := assetTotal{views[0].State.Kind, map[label.LedgerID]uint64{}}
	for index := range views {
		for _, share := range views[index].State.Backing {
			total.quantities[share.Issuer] += share.Quantity
		}
	}
	return total
}

func (t assetTotal) excludesState(state *receipt.State) bool {
	return state.Kind != t.kind || slices.ContainsFunc(state.Backing, func(share receipt.Share) bool { return share.Quantity > t.quantities[share.Issuer] })
}

func (t assetTotal) subtractState(state *receipt.State) {
	for _, share := range state.Backing {
		t.quantities[share.Issuer] -= share.Quantity
	}
}

func (t assetTotal) buildState(id receipt.ID) *receipt.State {
	state := &receipt.State{ID: id, Kind: t.kind}
	for issuer, quantity := range t.quantities {
		if quantity > 0 {
			state.Backing = append(state.Backing, receipt.Share{Issuer: issuer, Quantity: quantity})
		}
	}
	slices.SortFunc(state.Backing, func(a, b receipt.Share) int { return cmp.Compare(a.Issuer, b.Issuer) })
	return state
}

// indexInputs fills l.eventInputs and l.orderInputs, and reports whether an input has another asset than the states of its ID.
func (l *lineage) indexInputs(events []Event) (hasForgery bool) {
	for index := range events {
		event := &events[index].Details
		inputs := listing.AppendConsumedVersions(nil, events[index].Ledger, event)
		if event.Kind == message.EventRestored {
			for inputIndex, input := range inputs {
				l.addInput(event, orderInput{orderID: event.ID, HeldVersion: input}, &event.Receipts[inputIndex].State)
			}
		} else if event.Kind == message.EventSettled && len(event.Receipts) > 0 {
			for inputIndex, candidates := range l.resolveInputs(inputs, sumAssets(event.Receipts)) {
				known := l.variants[inputs[inputIndex].ID]
				hasForgery = hasForgery || len(known) > 0 && !known[0].HasSameAsset(candidates[0])
				l.addInput(event, newSettledInput(event.ID, events[index].Ledger, inputs[inputIndex], event.Inputs[inputIndex].SourceHeight), candidates...)
				l.recordMaxExportHeight(inputs[inputIndex], event.Inputs[inputIndex].SourceHeight, candidates)
			}
		}
	}
	return hasForgery
}

func (l *lineage) addInput(event *message.Event, input orderInput, candidates ...*receipt.State) {
	l.eventInputs[eventInput{&event.Receipts[0], input.HeldVersion}] = candidates
	l.orderInputs.addAssets(input, candidates)
	if known := l.withoutOpenExport[input.HeldVersion]; len(candidates) == 1 && len(known) < maxFilteredCandidates {
		l.withoutOpenExport[input.HeldVersion] = append(known, candidates[0])
	}
}

// recordMaxExportHeight takes a settled input. A double spend has several, of which the last counts.
func (l *lineage) recordMaxExportHeight(input listing.HeldVersion, sourceHeight uint64, candidates []*receipt.State) {
	produced := l.produced[input]
	for _, state := range produced[:min(len(produced), maxFilteredCandidates)] {
		if len(candidates) == 1 && state.HasSameAsset(candidates[0]) {
			l.maxExportHeights[state] = max(l.maxExportHeights[state], sourceHeight)
		}
	}
}

// resolveInputs returns at least one possible asset for each of inputs, which add up to total.
func (l *lineage) resolveInputs(inputs []listing.HeldVersion, total assetTotal) [][]*receipt.State {
	resolved := make([][]*receipt.State, len(inputs))
	var ambiguousIndexes []int
	for index, input := range inputs {
		resolved[index] = l.variants[input.ID]
		if len(resolved[index]) <= maxFilteredCandidates {
			resolved[index] = slices.DeleteFunc(slices.Clone(resolved[index]), total.excludesState)
		}
		if len(resolved[index]) == 1 && len(inputs) > 1 {
			total.subtractState(resolved[index][0])
			continue
		}
		ambiguousIndexes = append(ambiguousIndexes, index)
		if len(resolved[index]) == 0 {
			resolved[index] = []*receipt.State{{ID: input.ID}} // It matches no known asset.
		}
	}
	if len(ambiguousIndexes) == 1 {
		index := ambiguousIndexes[0]
		resolved[index] = []*receipt.State{total.buildState(inputs[index].ID)}
	}
	return resolved
}

// listCandidates returns the states that event may mean by held, or none if those are pruned.
func (l *lineage) listCandidates(event *Event, held listing.HeldVersion) []*receipt.State {
	if event.Details.Kind == message.EventExported {
		return l.listExportCandidates(&event.Details, event.Height, held)
	}
	if outputs := event.Details.Receipts; len(outputs) > 0 {
		if consumed, found := l.eventInputs[eventInput{&outputs[0], held}]; found {
			return consumed
		}
	}
	return l.produced[held]
}

func (l *lineage) listExportCandidates(export *message.Event, height uint64, held listing.HeldVersion) []*receipt.State {
	settled, restored := newSettledInput(export.ID, export.Ledger, held, height), orderInput{orderID: export.ID, HeldVersion: held}
	consumed, hasOutcome := l.orderInputs[settled]
	hasOutcome = hasOutcome && export.ID != receipt.OrderID{} // Without an ID, the outcome may be another order's.
	produced := l.produced[held]
	if hasOutcome && len(produced) == 0 {
		return consumed
	}
	if len(produced) > maxFilteredCandidates {
		return produced
	}
	candidates := slices.DeleteFunc(slices.Clone(produced), func(state *receipt.State) bool {
		if maxHeight := l.maxExportHeights[state]; height < l.producedHeights[state] || maxHeight > 0 && height > maxHeight {
			return true
		}
		if l.orderInputs.hasAsset(settled, state) || l.orderInputs.hasAsset(restored, state) {
			return false
		}
		return hasOutcome || slices.ContainsFunc(l.withoutOpenExport[held], state.HasSameAsset)
	})
	if len(candidates) == 0 {
		return produced // A dishonest destination's outputs must not hide the source's export.
	}
	return candidates
}
